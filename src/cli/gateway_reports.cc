#include "cli/gateway_reports.h"

#include <algorithm>
#include <format>
#include <mutex>
#include <ranges>

#include "cli/await_gateways.h"
#include "cli/quantities.h"
#include "proto/access.pb.h"

namespace shellcube::cli {
namespace {

constexpr std::size_t kSessionsShown = 5;
// The logs count as full once they have taken nine tenths of their room, as a node's disk does.
constexpr std::uint64_t kLogBytesPerFreeByte = 9;
// Whatever has filled the disk, this is room for only a few thousand more statements.
constexpr std::uint64_t kLeastFreeBytes = 1 << 20;

}  // namespace

GatewayReports AskGateways(const cluster::Config& config, const std::vector<std::string>& names) {
  GatewayReports reports;
  const auto network = net::Network::Create(config.CredentialsFor(net::Role::kAdmin), 1);
  if (!network) return reports;
  std::mutex mutex;
  std::ignore = OnEachGateway(config, [&](const cluster::Member& gateway) -> Status {
    if (!std::ranges::contains(names, gateway.name)) return {};
    const auto subjects = AskGateway<pb::Subjects>(**network, gateway, pb::OutOfStepRequest());
    if (!subjects) return {};
    const auto disk = AskGateway<pb::LogDisk>(**network, gateway, pb::LogDiskRequest());
    const auto list = AskGateway<pb::SqlSessions>(**network, gateway, pb::ListSessionsRequest());
    const std::scoped_lock lock(mutex);
    const auto& behind = subjects->message.names();
    reports.out_of_step[gateway.name].assign(behind.begin(), behind.end());
    if (disk) reports.log_disks[gateway.name] = disk->message;
    if (!list) return {};
    for (const pb::SqlSession& session : list->message.sessions()) {
      if (session.holds_up_purge()) reports.holding_up_purge.emplace_back(gateway.name, session);
    }
    return {};
  });
  std::ranges::sort(reports.holding_up_purge, std::greater(),
                    [](const GatewaySession& one) { return one.session.transaction_s(); });
  return reports;
}

std::vector<Error> LogDiskProblems(const GatewayReports& reports) {
  std::vector<Error> problems;
  for (const auto& [gateway, disk] : reports.log_disks) {
    const std::string remedy =
        std::format("Free some of the disk under {}, such as by moving away earlier days' files.",
                    disk.folder());
    if (!disk.failure().empty()) {
      problems.push_back(
          {.cause =
               std::format("analysts can't query {}, since its log disk is full or has failed: {}",
                           gateway, disk.failure()),
           .remedy = remedy});
    } else if (disk.free_bytes() < std::max(kLeastFreeBytes, disk.bytes() / kLogBytesPerFreeByte)) {
      problems.push_back({.cause = std::format("the log disk of {} is nearly full, with {} left",
                                               gateway, Size(disk.free_bytes())),
                          .remedy = remedy});
    }
  }
  return problems;
}

std::string PurgeHolders(const GatewayReports& reports) {
  const std::vector<GatewaySession>& holders = reports.holding_up_purge;
  std::string text = "the purge waits for ";
  for (const GatewaySession& holder : std::views::take(holders, kSessionsShown)) {
    text += std::format("{}session {}", &holder == &holders.front() ? "" : ", ", holder.Text());
  }
  if (holders.size() > kSessionsShown) {
    text += std::format(" and {} more", holders.size() - kSessionsShown);
  }
  return text + ". 'shellcube query cancel ID' ends one.";
}

}  // namespace shellcube::cli
