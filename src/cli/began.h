#pragma once

#include <chrono>

namespace shellcube::cli {

// When the command began, which is before anything that could hold it up.
inline const std::chrono::system_clock::time_point kBegan = std::chrono::system_clock::now();

}  // namespace shellcube::cli
