#include "cluster/runtime/control_group.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <unistd.h>

#include <format>
#include <string>

#include "base/file.h"

namespace shellcube::cluster {

namespace fs = std::filesystem;

fs::path ControlGroupOf(pid_t pid) {
  const std::string lines = ReadFile(std::format("/proc/{}/cgroup", pid)).value_or("");
  for (std::string_view line : absl::StrSplit(lines, '\n')) {
    if (absl::ConsumePrefix(&line, "0::/")) return line;
  }
  return {};
}

MemoryLimit LowestMemoryLimit(const fs::path& top, const fs::path& group,
                              std::uint64_t machine_bytes) {
  MemoryLimit lowest{.bytes = machine_bytes, .folder = top};
  const auto consider = [&](const fs::path& folder) {
    std::uint64_t bytes = 0;
    if (absl::SimpleAtoi(ReadFile(folder / "memory.max").value_or(""), &bytes) &&
        bytes < lowest.bytes) {
      lowest = {.bytes = bytes, .folder = folder};
    }
  };
  consider(top);
  for (fs::path folder = top; const fs::path& name : group) consider(folder /= name);
  return lowest;
}

MemoryLimit OwnMemoryLimit() {
  return LowestMemoryLimit("/sys/fs/cgroup", ControlGroupOf(getpid()),
                           static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize());
}

}  // namespace shellcube::cluster
