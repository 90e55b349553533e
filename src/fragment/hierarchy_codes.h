// Packs the members that one run uses into hierarchy codes.
//
// Codes follow the order of paths, with NULL first. At each level a member owns a range of code
// prefixes, so rolling up is a shift and a coarse filter reads only the leading planes. A large
// member owns several prefixes, which is what keeps uneven fan-out from wasting bits.
#pragma once

#include <cstdint>
#include <vector>

#include "base/column.h"

namespace shellcube::fragment {

inline constexpr std::uint32_t kMaxCodeBits = 24;

struct LevelCodes {
  std::uint32_t bits = 0;  // The length of this level's prefixes.
  Column labels;           // Of its members, in code order.
  std::vector<std::uint32_t>
      starts;  // Each member's first prefix. Its last is just before the next's.
};

struct HierarchyCodes {
  std::vector<LevelCodes> levels;
  std::vector<std::uint32_t> codes;  // For each path.

  [[nodiscard]] std::uint32_t bits() const { return levels.back().bits; }
};

// Requires: paths[level][member] holds 1 to 2^20 distinct paths.
HierarchyCodes AssignCodes(const std::vector<Column>& paths);

}  // namespace shellcube::fragment
