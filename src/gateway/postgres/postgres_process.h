// A gateway's PostgreSQL as files and a process. docs/reference/cluster-folder.md gives its
// settings.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/runtime/config.h"
#include "gateway/postgres/postgres_account.h"
#include "gateway/postgres/shared_site.h"
#include "gateway/postgres/site_files.h"

namespace shellcube::gateway {

// For the audit log and PostgreSQL's own. They outlive the gateway's folder, which can be rebuilt.
std::filesystem::path LogFolder(const cluster::Config& config, const cluster::Member& self);

// PostgreSQL ends with the thread that started it, so killing the gateway kills all of it.
// Thread-safety: one thread, which also destroys it.
class PostgresProcess {
 public:
  PostgresProcess(cluster::Config config, cluster::Member self, PostgresAccount account);
  PostgresProcess(const PostgresProcess&) = delete;
  PostgresProcess& operator=(const PostgresProcess&) = delete;
  ~PostgresProcess() { Stop(); }

  // Makes the gateway's folders, and chooses the account that can use them.
  static Result<PostgresAccount> PrepareFolders(const cluster::Config& config,
                                                const cluster::Member& self);

  // Makes the data folder if there is none, and starts PostgreSQL, with its port open or not.
  Status Start(bool open);
  // Call it once PostgreSQL has let a session in.
  [[nodiscard]] Status NoteStart() const;
  // Later starts take the settings of the last that succeeded, and the present ones count as
  // refused. Some fail only at a start, as for a library or a TLS file.
  void FallBack();
  void Stop();
  bool Running();
  [[nodiscard]] bool open() const { return open_; }

  // From the next Configure on, these stand in for the files that site/ lacks.
  void Inherit(SiteContents files) { inherited_ = std::move(files); }
  // This gateway's own settings files, less any that PostgreSQL has not accepted.
  [[nodiscard]] SiteContents AcceptedFiles() const;

  // Passes on renewed certificates and the site's settings. Returns whether any had changed.
  Result<bool> Configure();
  // For its postgresql.conf. A running server doesn't tell a bad value from one that needs a
  // restart.
  [[nodiscard]] Result<bool> WouldRefuseToStart() const;
  // Remembers which of those files PostgreSQL has refused, so that it can start without them.
  [[nodiscard]] Status NoteRefusals(const Obstacles& refused) const;
  [[nodiscard]] const Obstacles& unreadable_files() const { return site_.unreadable(); }

 private:
  Status Initialize();
  Result<pid_t> Run(const std::string& program, std::vector<std::string> arguments,
                    const std::filesystem::path& folder,
                    const std::filesystem::path& log = {}) const;
  // Fails with kInvalid if PostgreSQL would not start with the files as they are.
  [[nodiscard]] Result<std::string> SettingAtStart(const std::string& name) const;
  [[nodiscard]] std::string Settings(const std::string& of_site) const;

  const cluster::Config config_;
  const cluster::Member self_;
  const PostgresAccount account_;
  const std::filesystem::path data_ = self_.folder / "postgres";
  SiteFiles site_{config_.folder / "site", self_.folder / "site"};
  SiteContents own_;
  SiteContents inherited_;
  std::map<std::string, std::string> written_;
  std::map<std::string, std::string> of_site_;  // The site's parts of those.
  std::string started_with_;                    // The site's postgresql.conf, as is the next.
  std::optional<std::string> unstartable_;
  pid_t pid_ = 0;
  bool open_ = false;
};

}  // namespace shellcube::gateway
