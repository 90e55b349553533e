// Counts the distinct items in each group, one slice at a time. An entity is in only one slice,
// so counts of entities add across slices.
#pragma once

#include <cstdint>
#include <span>

#include "base/work_vector.h"
#include "query/scan/accumulate/entity_lists.h"
#include "query/scan/group/grouper.h"

namespace shellcube::query::scan {

// As groups multiply, it moves from a byte for each group and item, to a bit, to a list of the
// pairs that occur. Bytes are quickest, since setting one never waits for the last.
class DistinctCounts {
 public:
  // If the items are a slice's entities, `starts` is its entity_starts().
  void Add(const Groups& groups, const std::uint32_t* items,
           std::span<const std::uint32_t> starts = {});

  // Counts what was added since the last call. Requires: every item was below `items`.
  void EndSlice(std::size_t items);

  [[nodiscard]] std::int64_t Of(std::size_t group) const {
    return group < counts_.size() ? counts_[group] : 0;
  }
  [[nodiscard]] std::size_t memory_bytes() const {
    return 8 * (counts_.size() + bits_.size() + items_.capacity()) + 4 * first_group_.size() +
           flags_.size() + lists_.memory_bytes();
  }

 private:
  enum class Form : std::uint8_t { kNothing, kFlags, kBits, kPairs };

  [[nodiscard]] Form FormFor(std::size_t cells) const;
  void MoveOnTo(Form form);
  void AddPairs(const Groups& groups, const std::uint32_t* items,
                std::span<const std::uint32_t> starts);
  void CountPairs(std::size_t items);
  void CountFirstPairs();
  void CountSortedPairs(std::size_t items);
  void CountBits();

  WorkVector<std::int64_t> counts_;
  Form form_ = Form::kNothing;
  std::size_t stride_ = 0;  // Flags or bits for each group. They are all clear between slices.
  WorkVector<std::uint8_t> flags_;
  WorkVector<Word> bits_;
  WorkVector<std::uint32_t> groups_;  // With `items_`, the pairs.
  WorkVector<std::uint32_t> items_;
  EntityLists lists_;                      // Takes the pairs once they are more than the entities.
  WorkVector<std::uint32_t> first_group_;  // Of each item. All kUnnumbered between uses.
  std::size_t added_ = 0;
  std::size_t added_before_ = 0;  // In the last slice, which this one will be like.
};

}  // namespace shellcube::query::scan
