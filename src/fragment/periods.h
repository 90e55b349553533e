// Compaction merges only runs of the same period, so that an expired year leaves as whole files.
#pragma once

#include <cstdint>
#include <limits>

namespace shellcube::fragment {

// Of a run of key rows. Among facts, their NULLs would make every level look varied.
inline constexpr std::int32_t kKeysPeriod = std::numeric_limits<std::int32_t>::min();

}  // namespace shellcube::fragment
