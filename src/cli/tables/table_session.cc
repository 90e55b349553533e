#include "cli/tables/table_session.h"

#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <print>

#include "base/parallel.h"
#include "cli/began.h"
#include "cli/connection.h"

namespace shellcube::cli {
namespace {

// Outlasts another writer's ordinary load, and the ten minutes for which a lost node is awaited.
constexpr int kDefaultTimeoutS = 1800;

// Says each reason once, in place of any progress bar.
void Tell(const std::string& reason) {
  static std::mutex mutex;
  static std::string last;
  const std::scoped_lock lock(mutex);
  if (std::exchange(last, reason) == reason) return;
  std::println(stderr, "{}{}", isatty(STDERR_FILENO) != 0 ? "\r\x1b[K" : "", reason);
}

}  // namespace

ClusterAction WithSession(CLI::App& app, std::function<Status(const load::Session&)> work) {
  auto timeout_s = std::make_shared<int>(kDefaultTimeoutS);
  app.add_option("--timeout", *timeout_s,
                 "Seconds to wait for another writer, or for the cluster to recover")
      ->check(CLI::Range(1, 7 * 86'400))
      ->capture_default_str();
  return [timeout_s, work = std::move(work)](const cluster::Config& config) -> Status {
    const int threads = std::clamp(static_cast<int>(CoreCount()) / 4, 1, 8);
    const auto in_session = [&](cluster::Cluster& cluster) {
      return work({.config = config,
                   .cluster = cluster,
                   .timeout = std::chrono::seconds(*timeout_s),
                   .tell = Tell,
                   .arrival = std::make_shared<cluster::Arrival>(kBeganMs)});
    };
    return WithCluster(config, in_session, threads);
  };
}

void AddTableOption(CLI::App& app, std::string& table) {
  app.add_option("--table", table, "The table's name")->type_name("NAME")->required();
}

}  // namespace shellcube::cli
