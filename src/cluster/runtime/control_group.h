// What the kernel's control groups (version 2) say of a process: its unit, and its memory.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>

namespace shellcube::cluster {

// Such as "system.slice/cron.service". Empty for the top group, and if it can't be told.
std::filesystem::path ControlGroupOf(pid_t pid);

struct MemoryLimit {
  std::uint64_t bytes = 0;
  std::filesystem::path folder;  // Of the group that sets it, or of the top group.
};

// The lowest of `machine_bytes` and the limits of `group` and the groups above it, all under `top`.
MemoryLimit LowestMemoryLimit(const std::filesystem::path& top, const std::filesystem::path& group,
                              std::uint64_t machine_bytes);

// This process's: the machine's memory, or its container's or its unit's limit if that is lower.
MemoryLimit OwnMemoryLimit();

}  // namespace shellcube::cluster
