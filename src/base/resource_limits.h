// The memory and CPU that the kernel's control groups allow a process, in either of their versions.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

namespace shellcube {

struct ControlGroups {
  std::filesystem::path top;  // Where they are mounted.
  std::string membership;     // As in /proc/self/cgroup.

  static ControlGroups Own();
};

struct MemoryLimit {
  std::uint64_t bytes = 0;
  std::filesystem::path folder;  // Of the group that sets it. Empty if none does.

  // What the programs in that group hold, apart from cached files. 0 if there is no group.
  [[nodiscard]] std::uint64_t HeldBytes() const;
};

// The lowest of `machine_bytes` and the limits of the process's groups and of those above them.
MemoryLimit LowestMemoryLimit(const ControlGroups& groups, std::uint64_t machine_bytes);

// This process's: the machine's memory, or its container's or its unit's limit if that is lower.
MemoryLimit OwnMemoryLimit();

// The lowest CPU quota of the same groups, in cores and rounded up, if there is one.
std::optional<std::size_t> LowestCpuQuota(const ControlGroups& groups);

}  // namespace shellcube
