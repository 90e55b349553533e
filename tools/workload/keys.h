// Chooses GROUP BY keys among all levels of all dimensions.
#pragma once

#include <cmath>
#include <string>
#include <vector>

#include "workload/analyst.h"

namespace shellcube::workload {

inline constexpr double kAnyGroups = HUGE_VAL;

// `count` levels of different dimensions, which make at most `most_groups` groups in a table of any
// size. Gives fewer if no more will fit.
std::vector<std::string> ChooseKeys(Analyst& analyst, std::size_t count, double most_groups);

}  // namespace shellcube::workload
