// Finds the group of each chosen row, in every grouping set at once.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/error.h"
#include "proto/cuboid.pb.h"
#include "query/scan/group/buckets.h"
#include "query/scan/group/formula_key.h"
#include "query/scan/group/level_key.h"
#include "query/scan/group/numbering.h"
#include "query/scan/selection.h"

namespace shellcube::query::scan {

struct Groups {
  const std::uint32_t* ids = nullptr;  // One for each row. Null means that all are in group 0.
  std::size_t rows = 0;
  std::size_t count = 0;         // More than any id.
  bool follow_segments = false;  // Whether all the rows of a segment are surely in one group.

  // The rows whose bit is set, or clear if `invert`. Null bits are all set.
  [[nodiscard]] Groups Where(const Word* bits, std::size_t kept, bool invert = false) const;
  // The groups of a few rows.
  [[nodiscard]] Groups At(std::span<const std::uint16_t> listed) const;
};

// Numbers the values of one expression.
class KeyReader {
 public:
  explicit KeyReader(const pb::Expr& expr);

  void Bind(Source& source);
  Result<const std::uint32_t*> Read(Selection& selection);

  [[nodiscard]] bool follows_segments() const { return is_of_entity_ || level_.follows_segments(); }
  // More than any number so far.
  [[nodiscard]] std::size_t count() const {
    return is_bucket() ? static_cast<std::size_t>(expr_.value()) : numbering_.values().size();
  }
  [[nodiscard]] Column ValuesOf(std::span<const std::uint32_t> numbers) const;
  [[nodiscard]] std::size_t memory_bytes() const { return numbering_.memory_bytes(); }

 private:
  // A bucket is its own number.
  [[nodiscard]] bool is_bucket() const { return expr_.op() == pb::Expr::BUCKET; }

  const pb::Expr& expr_;
  bool is_of_entity_;
  bool is_of_level_ = false;
  ValueNumbering numbering_;
  LevelKey level_;
  Column entity_values_;
  std::vector<std::uint32_t> of_entity_;
  std::optional<BucketReader> buckets_;
  FormulaKey formula_;
};

class Grouper {
 public:
  // `cuboid` must outlive this.
  explicit Grouper(const pb::Cuboid& cuboid);

  void Bind(Source& source);

  // One for each set. They live in the current scratch frame.
  Result<std::span<const Groups>> Read(Selection& selection);

  [[nodiscard]] std::size_t GroupCount(std::size_t set) const;
  // Of the groups from `first` on.
  [[nodiscard]] std::vector<Column> Keys(std::size_t set, std::uint32_t first = 0) const;
  // The set's groups, if they are found by hashing, and otherwise 0.
  [[nodiscard]] std::size_t HashedGroups(std::size_t set) const;
  // How many values each of the set's keys has had.
  [[nodiscard]] std::vector<std::size_t> KeyValues(std::size_t set) const;
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  static constexpr std::size_t kNoPrefix = ~std::size_t{0};

  // Some set's first few keys. Sets that begin alike, as a ROLLUP's do, share the work.
  struct Prefix {
    std::size_t shorter = kNoPrefix;
    std::size_t key = 0;
    PairNumbering pairs;  // Unused for a single key.
    const std::uint32_t* ids = nullptr;
    bool follows_segments = false;
  };

  [[nodiscard]] std::size_t CountOf(const Prefix& prefix) const;

  std::vector<KeyReader> keys_;
  std::vector<Prefix> prefixes_;  // Each comes after its shorter one.
  std::vector<std::size_t> sets_;
  std::vector<const std::uint32_t*> key_numbers_;
  std::vector<Groups> groups_;
};

}  // namespace shellcube::query::scan
