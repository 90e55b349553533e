#include "gateway/door.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <format>

#include "base/file.h"
#include "cluster/runtime/metrics.h"
#include "cluster/waiting.h"
#include "gateway/door_sign.h"
#include "gateway/postgres/postgres_session.h"

namespace shellcube::gateway {
namespace {

using namespace std::chrono_literals;

constexpr auto kLookEvery = 100ms;

// Counts the clients whose transactions began before that time, and ends the others' sessions.
constexpr std::string_view kEndFreeSessions = R"(
  SELECT count(*) FILTER (WHERE CASE WHEN xact_start < {} THEN true
                                     ELSE pg_terminate_backend(pid) IS NULL END)
  FROM pg_stat_activity WHERE backend_type = 'client backend' AND client_addr IS NOT NULL)";

void PutUpSign(std::string_view why) {
  if (const Status put = ReplaceFile(kDoorSign, why, 0644); !put) {
    spdlog::warn("logins go on: {}", put.error().cause);
  }
}

Status EndSessions(std::uint16_t port) {
  const auto deadline = std::chrono::steady_clock::now() + cluster::kDrainTime;
  PostgresSession session = SC_TRY(PostgresSession::Connect(port, cluster::kDatabase));
  const std::string now = session.Literal(SC_TRY(session.Run("SELECT now()"))[0][0]);
  while (cluster::Daemon::MayLinger() && std::chrono::steady_clock::now() < deadline &&
         SC_TRY(session.Run(std::format(kEndFreeSessions, now)))[0][0] != "0") {
    std::this_thread::sleep_for(kLookEvery);
  }
  return {};
}

}  // namespace

Door::Door(const cluster::Daemon& daemon, const ViewKeeper& views) : daemon_(daemon) {
  unlink(kDoorSign);
  watcher_ = std::jthread([this, &views](const std::stop_token& stop) { Watch(stop, views); });
}

Status Door::Health() const {
  const std::scoped_lock lock(mutex_);
  return health_;
}

void Door::Watch(const std::stop_token& stop, const ViewKeeper& views) {
  const bool has_peers = daemon_.config().WithRole(net::Role::kGateway).size() > 1;
  auto& cut_off = metrics::Gauge("gateway_cut_off", "1 while it can't learn the epoch");
  while (cluster::Sleep(stop, kLookEvery)) {
    Status look = views.LastLook();
    cut_off.Set(look ? 0 : 1);
    if (look.has_value() == Health().has_value()) continue;
    if (look) {
      spdlog::info("it can answer again");
      unlink(kDoorSign);
    } else {
      look =
          Fail(code::kUnavailable, "it can't reach the nodes that it needs: " + look.error().cause,
               "If other gateways can, check this one's network.");
      spdlog::warn("{}", look.error().cause);
      if (has_peers) PutUpSign(look.error().cause);
    }
    const std::scoped_lock lock(mutex_);
    health_ = look;
  }
}

void Door::Drain() {
  watcher_ = {};
  PutUpSign("it is stopping");
  if (const Status ended = EndSessions(daemon_.self().sql_port); !ended) {
    spdlog::warn("the sessions were not drained: {}", ended.error().cause);
  }
}

}  // namespace shellcube::gateway
