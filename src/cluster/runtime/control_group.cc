#include "cluster/runtime/control_group.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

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

}  // namespace shellcube::cluster
