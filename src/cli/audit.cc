#include "cli/audit.h"

#include <fcntl.h>
#include <pwd.h>
#include <spdlog/spdlog.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <format>
#include <nlohmann/json.hpp>

#include "base/file.h"
#include "base/line_log.h"
#include "cli/connection.h"
#include "cli/file_owner.h"
#include "store/file_system.h"

namespace shellcube::cli {
namespace {

using Json = nlohmann::ordered_json;

Json Caller() {
  utsname machine{};
  uname(&machine);
  const passwd* account = getpwuid(getuid());
  Json caller = {{"user", account != nullptr ? account->pw_name : std::to_string(getuid())},
                 {"host", machine.nodename},
                 {"pid", getpid()}};
  if (const char* original = std::getenv("SUDO_USER")) caller["sudo_user"] = original;
  return caller;
}

Status Append(const std::filesystem::path& path, const Json& event) {
  const auto now = std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
  Json record = {{"time", std::format("{:%FT%TZ}", now)}};
  record.update(Caller());
  record.update(event);
  const std::string line = record.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
  const AsOwnerOf owner(path);
  SC_TRY(MakeFolder(path.parent_path(), 0755));
  const Descriptor file = SC_TRY(Descriptor::Open(path, O_RDWR | O_CREAT | O_APPEND));
  if (!EndLastLine(file)) return FailFromErrno("write", path);
  errno = ENOSPC;  // A short write sets none.
  if (write(file.get(), line.data(), line.size()) != std::ssize(line) ||
      fdatasync(file.get()) != 0) {
    return FailFromErrno("write", path);
  }
  return store::LocalFileSystem().SyncFolder(path.parent_path());
}

Json PublishedEpoch(const cluster::Config& config) {
  Json epoch;
  std::ignore = WithCluster(config, [&](cluster::Cluster& cluster) -> Status {
    epoch = SC_TRY(cluster.Published())->state.epoch();
    return {};
  });
  return epoch;
}

}  // namespace

Status RunAudited(const cluster::Config& config, const std::vector<std::string>& arguments,
                  const std::function<Status()>& action) {
  const std::filesystem::path path = config.folder / "logs" / "changes.jsonl";
  if (const Status begun = Append(path, {{"event", "began"}, {"command", arguments}}); !begun) {
    return Fail(begun.error().sqlstate, begun.error().cause,
                "Every change is recorded there, so run this as a user who can write it.");
  }
  Status outcome = action();
  // An error's text may quote facts, so only its code is kept.
  const Status ended = Append(path, outcome ? Json{{"event", "succeeded"},
                                                   {"command", arguments},
                                                   {"epoch", PublishedEpoch(config)}}
                                            : Json{{"event", "failed"},
                                                   {"command", arguments},
                                                   {"sqlstate", outcome.error().sqlstate}});
  if (!ended) spdlog::warn("{}", ended.error().Text());
  return outcome;
}

}  // namespace shellcube::cli
