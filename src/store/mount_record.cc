#include "store/mount_record.h"

#include <sys/stat.h>

#include <format>
#include <tuple>

#include "base/file.h"

namespace shellcube::store {
namespace {

namespace fs = std::filesystem;

Result<bool> IsMountPoint(const fs::path& path) {
  struct stat own = {};
  struct stat parent = {};
  if (stat(path.c_str(), &own) != 0 || stat((path / "..").c_str(), &parent) != 0) {
    return FailFromErrno("examine", path);
  }
  return own.st_dev != parent.st_dev || own.st_ino == parent.st_ino;
}

}  // namespace

Status MountRecord::Check(std::string_view mark) const {
  if (IsPresent(disk_ / mark).value_or(false)) return {};
  const std::optional<std::string> point = SC_TRY(ReadIfPresent(file_));
  if (!point || IsMountPoint(*point).value_or(false)) return {};
  return Fail(code::kIo,
              std::format("nothing is mounted at {}; mount it, or delete {} if that is meant",
                          *point, file_.string()));
}

void MountRecord::Update() const {
  if (file_.empty()) return;
  std::error_code ignored;
  fs::path point = fs::canonical(disk_, ignored);
  for (; point.has_relative_path(); point = point.parent_path()) {
    const Result<bool> is_mounted = IsMountPoint(point);
    if (!is_mounted) return;
    if (*is_mounted) break;
  }
  if (!point.empty() && ReadFile(file_) != point.string())
    std::ignore = ReplaceFile(file_, point.string());
}

}  // namespace shellcube::store
