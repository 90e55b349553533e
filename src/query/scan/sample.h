// Chooses the slices of a cuboid's sample, the same way every time.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "proto/cuboid.pb.h"
#include "query/slice.h"

namespace shellcube::query::scan {

// Gives 1 or 2, or 0 for a slice that isn't in the sample. Requires: the slice has rows.
inline std::uint32_t HalfOf(const pb::Sample& sample, const Slice& slice) {
  std::uint64_t draw = sample.seed();
  const auto& checksums = slice.parts().front().run->directory().section_checksums();
  // Any few of them tell the slice from others.
  for (int i = 0; i < checksums.size(); i += 1 + i) draw += checksums[i];
  const std::uint64_t lot = Mix(draw + slice.rows()) % (std::uint64_t{2} << sample.halvings());
  return lot < 2 ? lot + 1 : 0;
}

}  // namespace shellcube::query::scan
