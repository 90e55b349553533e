#pragma once

#include <cstdint>

namespace shellcube::cli {

// The machine's uptime when the command began, which is before anything that could hold it up.
extern const std::int64_t kBeganMs;

}  // namespace shellcube::cli
