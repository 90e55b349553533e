// Counts the distinct items in each group, a band of tiles at a time. An entity is in only one band
// of one slice, so counts add across them.
#pragma once

#include <cstdint>
#include <span>

#include "base/work_vector.h"
#include "query/scan/group/grouper.h"

namespace shellcube::query::scan {

// A band's pairs of a group and an item are marked with a byte for each possible pair, as soon as
// they are enough to repay that. Otherwise they wait until the band ends, and are marked with a bit
// or, among yet more groups, put in the order of their entities.
class DistinctCounts {
 public:
  // The entities are of that band.
  void AddEntities(const Groups& groups, const std::uint32_t* entities, Band band);
  // The groups are of that band, and the items are any numbers.
  void AddValues(const Groups& groups, const std::uint32_t* items, Band band);

  // Counts what waits. Call it at the end of each slice.
  void EndBand();

  [[nodiscard]] std::int64_t Of(std::size_t group) const {
    return (group < counts_.size() ? counts_[group] : 0) +
           (group < met_.size() ? met_[group].entities : 0);
  }
  [[nodiscard]] std::size_t memory_bytes() const {
    return (8 * (counts_.size() + met_.size() + wide_pairs_.size())) +
           (4 * (pairs_.size() + slots_.size())) + marks_.size();
  }

 private:
  // What a group has had of the entities that came in order.
  struct Met {
    std::uint32_t last = 0;
    std::uint32_t entities = 0;
  };

  void CountInOrder(std::span<const std::uint32_t> pairs);
  // Turns the bytes that are set back into pairs that wait.
  void Unflag();
  void Begin(const Groups& groups, Band band);
  void AddWide(const Groups& groups, const std::uint32_t* items);

  WorkVector<std::int64_t> counts_;
  WorkVector<Met> met_;
  std::uint32_t last_met_ = 0;  // Those entities are numbered from 1, through all bands.
  Band band_;
  // A pair is its group, and then so many bits for its entity in the band. The array only grows.
  int entity_bits_ = 0;
  WorkVector<std::uint32_t> pairs_;
  std::size_t waiting_ = 0;
  std::size_t flags_ = 0;                 // The bytes in use. If there are any, no pair waits.
  WorkVector<std::uint64_t> wide_pairs_;  // In their place where that is too many bits.
  WorkVector<std::uint8_t> marks_;        // All 0 between bands.
  WorkVector<std::uint32_t> slots_;
};

}  // namespace shellcube::query::scan
