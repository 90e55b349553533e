#include "gateway/postgres/postgres_account.h"

#include <grp.h>
#include <linux/capability.h>
#include <linux/securebits.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/file.h"

namespace shellcube::gateway {
namespace {

namespace fs = std::filesystem;

constexpr uid_t kNobody = 65534;
constexpr int kAmbient = 47;  // PR_CAP_AMBIENT and PR_CAP_AMBIENT_RAISE, which older headers lack.
constexpr int kRaise = 2;

bool OpenToAll(const fs::path& folder) {
  std::error_code error;
  fs::path above;
  for (const fs::path& part : fs::weakly_canonical(folder, error)) {
    above /= part;
    const fs::perms permissions = fs::status(above, error).permissions();
    if ((permissions & fs::perms::others_exec) == fs::perms::none) return false;
  }
  return true;
}

bool KeepOnly(int capability) {
  const unsigned bit = 1U << capability;
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, 2> sets{
      {{.effective = bit, .permitted = bit, .inheritable = bit}}};
  return syscall(SYS_capset, &header, sets.data()) == 0 &&
         prctl(kAmbient, kRaise, capability, 0, 0) == 0;
}

}  // namespace

Result<PostgresAccount> PostgresAccount::Choose(const std::vector<fs::path>& needed) {
  PostgresAccount account;
  if (geteuid() != 0) return account;
  account.ours_ = false;
  account.user_ = kNobody;
  account.group_ = kNobody;
  const auto closed = std::ranges::find_if_not(needed, OpenToAll);
  if (closed == needed.end()) return account;

  // Containers usually have only the second, which is the wider.
  for (const int capability : {CAP_DAC_READ_SEARCH, CAP_DAC_OVERRIDE}) {
    if (prctl(PR_CAPBSET_READ, capability) != 1) continue;
    spdlog::warn("only root can reach {}, so PostgreSQL may pass file permissions",
                 closed->string());
    account.capability_ = capability;
    return account;
  }
  return Fail(code::kDenied,
              "PostgreSQL can't run as root, and only root can reach " + closed->string(),
              "Move that folder, or run Shellcube as an ordinary user.");
}

Status PostgresAccount::Give(const fs::path& path) const {
  struct stat now{};
  if (ours_ || (lstat(path.c_str(), &now) == 0 && now.st_uid == user_)) return {};
  std::error_code not_a_folder;
  for (const auto& entry : fs::recursive_directory_iterator(path, not_a_folder)) {
    const fs::path& inside = entry.path();
    if (lchown(inside.c_str(), user_, group_) != 0) return FailFromErrno("hand over", inside);
  }
  if (lchown(path.c_str(), user_, group_) != 0) return FailFromErrno("hand over", path);
  return {};
}

Status PostgresAccount::Admit(const fs::path& folder) const {
  if (ours_ || (chown(folder.c_str(), 0, group_) == 0 && chmod(folder.c_str(), 0750) == 0))
    return {};
  return FailFromErrno("let PostgreSQL into", folder);
}

bool PostgresAccount::Become() const {
  if (ours_) return true;
  // Without this bit, access(2) would ignore the capability, and PostgreSQL checks itself with it.
  if (capability_ && prctl(PR_SET_SECUREBITS, SECBIT_NO_SETUID_FIXUP) != 0) return false;
  return setgroups(0, nullptr) == 0 && setgid(group_) == 0 && setuid(user_) == 0 &&
         (!capability_ || KeepOnly(*capability_));
}

}  // namespace shellcube::gateway
