// Each step of a load waits for its slowest machine, so the last few are hurried: see base/pace.h,
// and journal/stragglers-and-the-cache.md.
#pragma once

#include <chrono>
#include <cstddef>

#include "base/pace.h"

namespace shellcube::cluster {

inline constexpr auto kHurryEvery = kHurryLasts / 2;

// Their hurried shares then add up to less than the least that all had.
constexpr bool AreLastFew(std::size_t left, std::size_t all) { return 8 * left <= all; }

}  // namespace shellcube::cluster
