#include "store/mount_record.h"

#include <sys/stat.h>

#include <format>
#include <tuple>

#include "base/file.h"

namespace shellcube::store {
namespace {

namespace fs = std::filesystem;

bool IsMountPoint(const fs::path& path) {
  struct stat own = {};
  struct stat parent = {};
  return stat(path.c_str(), &own) == 0 && stat((path / "..").c_str(), &parent) == 0 &&
         (own.st_dev != parent.st_dev || own.st_ino == parent.st_ino);
}

}  // namespace

Status MountRecord::Check(std::string_view mark) const {
  const Result<std::string> point = ReadFile(file_);
  if (std::error_code ignored; !point || IsMountPoint(*point) || fs::exists(disk_ / mark, ignored))
    return {};
  return Fail(code::kIo,
              std::format("nothing is mounted at {}; mount it, or delete {} if that is meant",
                          *point, file_.string()));
}

void MountRecord::Update() const {
  if (file_.empty()) return;
  std::error_code ignored;
  fs::path point = fs::canonical(disk_, ignored);
  while (point.has_relative_path() && !IsMountPoint(point)) point = point.parent_path();
  if (!point.empty() && ReadFile(file_) != point.string())
    std::ignore = ReplaceFile(file_, point.string());
}

}  // namespace shellcube::store
