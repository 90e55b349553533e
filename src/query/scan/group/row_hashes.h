// Hashes each row's keys together, so that most rows can be counted or passed over by one look at a
// small table, and only a few need to be told apart exactly.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/error.h"
#include "query/scan/group/key_reader.h"
#include "query/scan/group/mixed_radix.h"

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

class RowHashes {
 public:
  // A hash is the keys' numbers in those radices, times kHashFactor, less its lowest bits.
  RowHashes(std::vector<KeyReader> keys, std::span<const std::uint64_t> radices,
            std::uint32_t dropped_bits = 0);

  void Bind(Source& source);
  // One for each chosen row, in scratch memory.
  Result<std::span<const std::uint64_t>> Read(Selection& selection);

  [[nodiscard]] std::span<const KeyReader> keys() const { return keys_; }
  // The keys' numbers, in the rows of the last Read.
  [[nodiscard]] std::span<const Digits> digits() const { return digits_; }

 private:
  std::vector<KeyReader> keys_;
  std::vector<Digits> digits_;
  MixedRadix radix_;
  std::uint32_t dropped_bits_;
};

}  // namespace shellcube::query::scan
