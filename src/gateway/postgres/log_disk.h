#pragma once

#include <filesystem>

#include "proto/sessions.pb.h"

namespace shellcube::gateway {

// Measures the folder and its disk, and tries to write there.
pb::LogDisk InspectLogDisk(const std::filesystem::path& folder);

}  // namespace shellcube::gateway
