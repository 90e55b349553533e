// Hashes each row's keys together, so that most rows can be counted or passed over by one look at a
// small table, and only a few need to be told apart exactly.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/error.h"
#include "query/scan/group/key_reader.h"
#include "query/scan/group/term_sums.h"

namespace shellcube::query::scan {

// How far ahead to fetch a table's cells. So many hashes past the last may be read.
inline constexpr std::size_t kRowsAhead = 48;

// Some of the chosen rows. Everything lives in scratch memory.
struct Flagged {
  // Those whose flag isn't 0, of which `flags` and `hashes` have one for each chosen row.
  static Flagged Of(const std::uint8_t* flags, std::span<const std::uint64_t> hashes);

  Word* bits = nullptr;                 // One for each chosen row.
  std::span<const std::uint16_t> rows;  // Their places among the chosen.
  std::span<const std::uint64_t> hashes;
};

// A hash is the sum of a term for each key's value.
class RowHashes {
 public:
  // Its hashes are that screen's, which must outlive it.
  explicit RowHashes(const pb::Screen& screen);
  // Its hashes are of the first set's keys, and only seldom the same for two groups. The cuboid
  // must outlive it.
  explicit RowHashes(const pb::Cuboid& cuboid);

  void Bind(Source& source);
  // One for each chosen row, in scratch memory.
  Result<std::span<const std::uint64_t>> Read(Selection& selection);

 private:
  struct Key {
    const pb::Expr* expr = nullptr;
    const pb::Screen::Key* digits = nullptr;  // If null, a term is the value's own hash.
    std::uint64_t weight = 0;

    SliceColumn* level = nullptr;  // Null unless it is one in this slice.
    fragment::CodebookId codebook = fragment::kNoCodebook;
    WorkVector<std::uint64_t> terms;  // By code.
    bool is_summed = false;           // Whether `sums_` has it.
    std::optional<ValueNumbering> numbering;
    std::optional<KeyReader> reader;  // For the digits of any other key.

    [[nodiscard]] std::uint64_t TermOf(Value value);
    // Returns whether its terms have changed.
    bool Bind(Source& source);
    Status AddTo(std::span<std::uint64_t> hashes, Selection& selection);
  };

  std::vector<Key> keys_;
  TermSums<std::uint64_t> sums_;
  std::uint32_t dropped_bits_ = 0;
};

}  // namespace shellcube::query::scan
