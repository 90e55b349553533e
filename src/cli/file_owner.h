// Root may operate a cluster that another account runs, and must leave that account its files.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

namespace shellcube::cli {

struct Owner {
  uid_t user = 0;
  gid_t group = 0;
};

// If this process is root's and `path` is another account's, that account. A path that doesn't
// exist yet has the owner of its folder.
std::optional<Owner> OtherOwnerOf(std::filesystem::path path);

// While it lives, this thread uses files as OtherOwnerOf(path), if there is one who can reach it.
class AsOwnerOf {
 public:
  explicit AsOwnerOf(const std::filesystem::path& path);
  AsOwnerOf(const AsOwnerOf&) = delete;
  AsOwnerOf& operator=(const AsOwnerOf&) = delete;
  ~AsOwnerOf();
};

}  // namespace shellcube::cli
