// Finds rows' slots in a pb::Screen.
#pragma once

#include <cstdint>
#include <span>

#include "base/error.h"
#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/scan/group/key_table.h"
#include "query/scan/group/row_hashes.h"

namespace shellcube::query::scan {

// Immutable, and shared by all threads. What its functions give lives in scratch memory.
class SlotPlan {
 public:
  // `screen` has passed Validate, and must outlive this.
  explicit SlotPlan(const pb::Screen& screen);

  [[nodiscard]] std::span<const std::uint64_t> candidates() const { return hashes_; }
  // Requires: the hashes came from Take.
  [[nodiscard]] std::uint32_t* SlotsOf(std::span<const std::uint64_t> hashes) const;
  // A bit for each hash, which is set if its slot is wanted, or for a census of repeats, if it is a
  // candidate's. Requires: the screen is one of those.
  [[nodiscard]] const Word* Mark(std::span<const std::uint64_t> hashes) const;

 private:
  void Want(const pb::ValueSet& slots);

  const pb::Screen& screen_;
  WorkVector<std::uint64_t> hashes_;
  KeyTable table_;
  WorkVector<Word> wanted_;  // By slot.
  // By a hash's top bits, whether it may have a wanted slot.
  WorkVector<std::uint8_t> likely_;
  int likely_shift_ = 0;
};

}  // namespace shellcube::query::scan
