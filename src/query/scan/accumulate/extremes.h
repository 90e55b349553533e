// The least or the greatest value of each group.
#pragma once

#include <cstdint>

#include "base/work_vector.h"
#include "query/scan/group/grouper.h"
#include "query/scan/kernels.h"

namespace shellcube::query::scan {

enum class Extreme : std::uint8_t { kLeast, kGreatest };

// What a group has until it meets a value.
constexpr std::int64_t WorstFor(Extreme extreme) {
  return extreme == Extreme::kLeast ? INT64_MAX : INT64_MIN;
}

// `best` grows to have every group. Requires: the arrays came from Take.
void KeepExtremes(Extreme extreme, const Groups& groups, const Numbers& read,
                  WorkVector<std::int64_t>& best);

}  // namespace shellcube::query::scan
