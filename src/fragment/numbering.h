// The numbers that a slice's entities have in all of its runs.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/work_vector.h"
#include "fragment/bits.h"

namespace shellcube::fragment {

// A slice can't have more, and so no number reaches this.
inline constexpr std::size_t kMostEntities = 1 << 28;

struct RunEntities {
  WorkVector<std::int64_t> ids;       // Ascending.
  WorkVector<std::uint32_t> numbers;  // Of each id. An old run has none.
};

// Thread-safety: one owner.
class Numbering {
 public:
  // What opening a slice and building for it both arrive at. First the runs whose numbers agree
  // are joined, those with most entities first. Then the others' ids are added, and `misfits` lists
  // those runs.
  static Numbering Of(std::span<const RunEntities> runs, std::vector<std::size_t>& misfits);

  // The number of each of `ids`, which ascend. A new one gets the lowest that is free.
  WorkVector<std::uint32_t> Add(std::span<const std::int64_t> ids);

  // Those in use, in the order of their ids.
  [[nodiscard]] const WorkVector<std::uint32_t>& numbers() const { return numbers_; }

  // Some of the entities, in the same order, with no number left free.
  [[nodiscard]] Numbering Only(absl::FunctionRef<bool(std::int64_t)> is_kept) const;

 private:
  // Changes nothing and returns false if an id or a number would then have two partners.
  bool Join(std::span<const std::int64_t> ids, std::span<const std::uint32_t> numbers);
  [[nodiscard]] bool IsUsed(std::size_t number) const {
    return number < 64 * used_.size() && TestBit(used_.data(), number);
  }

  WorkVector<std::int64_t> ids_;  // Ascending.
  WorkVector<std::uint32_t> numbers_;
  WorkVector<Word> used_;
};

}  // namespace shellcube::fragment
