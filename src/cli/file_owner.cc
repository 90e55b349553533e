#include "cli/file_owner.h"

#include <sys/fsuid.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

namespace shellcube::cli {
namespace {

void UseFilesAs(const Owner& owner) {
  setfsgid(owner.group);
  setfsuid(owner.user);
}

void UseFilesAsSelf() { UseFilesAs({.user = geteuid(), .group = getegid()}); }

}  // namespace

std::optional<Owner> OtherOwnerOf(std::filesystem::path path) {
  if (geteuid() != 0) return std::nullopt;
  struct stat found{};
  while (stat(path.c_str(), &found) != 0) {
    if (errno != ENOENT || !path.has_relative_path()) return std::nullopt;
    path = path.parent_path();
  }
  if (found.st_uid == 0) return std::nullopt;
  return Owner{.user = found.st_uid, .group = found.st_gid};
}

AsOwnerOf::AsOwnerOf(const std::filesystem::path& path) {
  const std::optional<Owner> owner = OtherOwnerOf(path);
  if (!owner) return;
  UseFilesAs(*owner);
  if (!OtherOwnerOf(path)) UseFilesAsSelf();
}

AsOwnerOf::~AsOwnerOf() { UseFilesAsSelf(); }

}  // namespace shellcube::cli
