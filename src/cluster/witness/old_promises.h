// Under 0.4.1 a node promised, in a file, to take an interrupted recovery's root. Another node may
// have that root, so a promise that is left counts as an unfinished recovery.
#pragma once

#include <filesystem>

#include "proto/control.pb.h"

namespace shellcube::cluster {

// Empty if there is no such file. One that can't be read stands for a promise.
pb::Fork ReadOldPromises(const std::filesystem::path& file);

}  // namespace shellcube::cluster
