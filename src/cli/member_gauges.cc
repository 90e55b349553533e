#include "cli/member_gauges.h"

#include <mutex>
#include <vector>

#include "base/parallel.h"
#include "cli/quantities.h"
#include "cluster/runtime/health_endpoint.h"

namespace shellcube::cli {
namespace {

constexpr std::size_t kAskingThreads = 128;  // They only wait.
constexpr std::chrono::seconds kPatience{2};

}  // namespace

std::map<std::string, double> AskGauge(const cluster::Config& config, std::string_view gauge) {
  std::mutex mutex;
  std::map<std::string, double> found;
  std::ignore = ParallelFor(config.members.size(), kAskingThreads, [&](std::size_t at) -> Status {
    const cluster::Member& member = config.members[at];
    if (member.role == net::Role::kCatalog) return {};
    const auto value = cluster::GaugeOf(member, gauge, kPatience, cluster::OwnCredentials(config));
    const std::scoped_lock lock(mutex);
    if (value) found[member.name] = *value;
    return {};
  });
  return found;
}

Status CheckMembersAnchors(const cluster::Config& config) {
  std::vector<std::string> others;
  const double own = config.AnchorsChecksum();
  for (const auto& [name, checksum] : AskGauge(config, "anchors_checksum")) {
    if (checksum != own) others.push_back(name);
  }
  if (others.empty()) return {};
  return Fail(code::kInvalid,
              std::format("{} started with a cluster.toml that has other addresses for the {}s",
                          FirstNames(others), cluster::NameOfRole(config.Anchors().front().role)),
              "Give every host the current file, and restart those, before any other address "
              "changes.");
}

}  // namespace shellcube::cli
