#pragma once

#include <chrono>

namespace shellcube::cli {

// When the command began, which is before anything that could hold it up.
extern const std::chrono::system_clock::time_point kBegan;

}  // namespace shellcube::cli
