// What the kernel's control groups (version 2) say of a process's unit.
#pragma once

#include <sys/types.h>

#include <filesystem>

namespace shellcube::cluster {

// Such as "system.slice/cron.service". Empty for the top group, and if it can't be told.
std::filesystem::path ControlGroupOf(pid_t pid);

}  // namespace shellcube::cluster
