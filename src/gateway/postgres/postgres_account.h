// The account that PostgreSQL runs under. It is ours, unless we are root, which PostgreSQL refuses.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <vector>

#include "base/error.h"

namespace shellcube::gateway {

class PostgresAccount {
 public:
  // Under root it is `nobody`. If a folder in `needed` lies where only root can go, the account
  // keeps the one capability that lets it get there.
  static Result<PostgresAccount> Choose(const std::vector<std::filesystem::path>& needed);

  // Gives it the file, or the folder and all that is in it.
  [[nodiscard]] Status Give(const std::filesystem::path& path) const;

  // Lets it read a folder that stays ours, and shuts others out.
  [[nodiscard]] Status Admit(const std::filesystem::path& folder) const;

  // Switches a forked child to it. Async-signal-safe; false sets errno.
  [[nodiscard]] bool Become() const;

 private:
  bool ours_ = true;
  uid_t user_ = 0;
  gid_t group_ = 0;
  std::optional<int> capability_;
};

}  // namespace shellcube::gateway
