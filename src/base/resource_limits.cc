#include "base/resource_limits.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

#include "base/file.h"

namespace shellcube {
namespace {

namespace fs = std::filesystem;

// The process's groups that may limit `resource`, and all above them. A container sees its own
// group at the top, whatever that is called outside, so some of these may not exist.
std::vector<fs::path> FoldersFor(const ControlGroups& groups, std::string_view resource) {
  std::vector<fs::path> folders;
  for (const std::string_view line : absl::StrSplit(groups.membership, '\n')) {
    // The hierarchy's number, its resources, and the group. Version 2 lists no resources.
    const std::vector<std::string_view> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    const std::vector<std::string_view> resources = absl::StrSplit(fields[1], ',');
    if (!fields[1].empty() && !std::ranges::contains(resources, resource)) continue;
    folders.push_back(fields[1].empty() ? groups.top : groups.top / resource);
    for (const fs::path& name : fs::path(fields[2]).relative_path()) {
      folders.push_back(folders.back() / name);
    }
  }
  return folders;
}

// Nothing for "max" and -1, which mean no limit.
std::optional<std::uint64_t> Number(std::string_view text) {
  std::uint64_t number = 0;
  return absl::SimpleAtoi(text, &number) && number > 0 ? std::optional(number) : std::nullopt;
}

std::string Contents(const fs::path& path) { return ReadFile(path).value_or(""); }

}  // namespace

ControlGroups ControlGroups::Own() {
  return {.top = "/sys/fs/cgroup", .membership = Contents("/proc/self/cgroup")};
}

std::uint64_t MemoryLimit::HeldBytes() const {
  const std::string figures = folder.empty() ? "" : Contents(folder / "memory.stat");
  return FigureIn(figures, "anon").value_or(FigureIn(figures, "total_rss").value_or(0));
}

MemoryLimit LowestMemoryLimit(const ControlGroups& groups, std::uint64_t machine_bytes) {
  MemoryLimit lowest{.bytes = machine_bytes};
  for (const fs::path& folder : FoldersFor(groups, "memory")) {
    for (const char* name : {"memory.max", "memory.limit_in_bytes"}) {
      const std::uint64_t bytes = Number(Contents(folder / name)).value_or(machine_bytes);
      if (bytes < lowest.bytes) lowest = {.bytes = bytes, .folder = folder};
    }
  }
  return lowest;
}

MemoryLimit OwnMemoryLimit() {
  return LowestMemoryLimit(ControlGroups::Own(),
                           static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize());
}

std::optional<std::size_t> LowestCpuQuota(const ControlGroups& groups) {
  std::optional<std::size_t> lowest;
  const auto consider = [&](const std::pair<std::string, std::string>& quota_and_period) {
    const auto quota = Number(quota_and_period.first);
    const auto period = Number(quota_and_period.second);
    if (!quota || !period) return;
    const std::size_t cores = (*quota + *period - 1) / *period;
    lowest = std::min(lowest.value_or(cores), cores);
  };
  for (const fs::path& folder : FoldersFor(groups, "cpu")) {
    consider(absl::StrSplit(Contents(folder / "cpu.max"), ' '));
    consider({Contents(folder / "cpu.cfs_quota_us"), Contents(folder / "cpu.cfs_period_us")});
  }
  return lowest;
}

}  // namespace shellcube
