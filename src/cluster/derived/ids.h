// A derived table's files name its id long before any commit could hand that out. So it is drawn at
// random, from a range that fact tables never reach, and a restore keeps it.
#pragma once

#include <cstdint>

namespace shellcube::cluster {

inline constexpr std::uint32_t kFirstDerivedId = 1U << 30;
inline constexpr std::uint32_t kDerivedIds = 1U << 29;

constexpr bool IsDerivedId(std::uint32_t table) { return table >= kFirstDerivedId; }

}  // namespace shellcube::cluster
