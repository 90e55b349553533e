#include "cli/members/cluster_folder.h"

#include <fcntl.h>
#include <sys/file.h>

#include "cli/file_owner.h"
#include "net/certificates.h"

namespace shellcube::cli {

namespace fs = std::filesystem;
using cluster::Config;
using cluster::Member;
using net::Role;

Status WriteClusterFolder(const Config& config) {
  if (fs::exists(config.folder / "cluster.toml") || fs::exists(config.folder / "data")) {
    return Fail(code::kDuplicate, config.folder.string() + " already holds a cluster or other data",
                "Name a new folder.");
  }
  SC_TRY(MakeFolder(config.folder, 0755));
  SC_TRY(MakeCredentials(config, config.credentials_folder()));
  return config.Save();
}

Result<Descriptor> LockFolder(const fs::path& folder) {
  Descriptor lock = SC_TRY(Descriptor::Open(folder, O_RDONLY | O_DIRECTORY));
  if (flock(lock.get(), LOCK_EX) != 0) return FailFromErrno("lock", folder);
  return lock;
}

Status EditConfig(Config& config, const std::function<Status(Config&)>& edit) {
  const Descriptor lock = SC_TRY(LockFolder(config.folder));
  config = SC_TRY(Config::Load(config.folder));
  SC_TRY(edit(config));
  const AsOwnerOf owner(config.folder);
  return config.Save();
}

Status RenewCertificates(const Config& config, const fs::path& folder) {
  std::vector<std::string> hosts;
  for (const Member& member : config.members) {
    if (member.role == Role::kCatalog || member.role == Role::kGateway)
      hosts.push_back(member.host);
  }
  return net::IssueCertificates(folder, hosts);
}

Status MakeCredentials(const Config& config, const fs::path& folder) {
  SC_TRY(RenewCertificates(config, folder));
  return ReplaceFile(folder / "password", net::RandomHex(16));
}

}  // namespace shellcube::cli
