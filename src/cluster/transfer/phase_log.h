// Says how a step that many machines share came to its end, so that a long tail can be traced.
#pragma once

#include <chrono>
#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

namespace shellcube::cluster {

// One machine's part of a step.
struct PhaseEnd {
  std::string name;
  std::chrono::duration<double> after{};  // Since the step began, and so far if it is still open.
  std::size_t work = 0;                   // In the step's own unit, such as shards or rows.
  bool is_open = false;
};

// When half had ended, nine tenths and all, and who came last. Requires: `ends` isn't empty.
std::string DescribePhase(std::vector<PhaseEnd> ends);

// Logs that, unless the step was too short to matter.
void LogPhase(std::string_view step, std::vector<PhaseEnd> ends);

}  // namespace shellcube::cluster
