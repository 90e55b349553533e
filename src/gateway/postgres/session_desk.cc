#include "gateway/postgres/session_desk.h"

#include <absl/strings/numbers.h>

#include <condition_variable>
#include <deque>
#include <format>
#include <mutex>
#include <optional>

#include "cluster/runtime/metrics.h"
#include "gateway/postgres/log_disk.h"
#include "gateway/postgres/postgres_process.h"
#include "gateway/postgres/removed_users.h"

namespace shellcube::gateway {
namespace {

// The gateway's own connections, over the Unix socket, have no address. The last column says
// whether the session is as old as one of those transactions, or holds an index that is to be
// rebuilt.
constexpr std::string_view kSessions = R"(
  SELECT pid, usename, host(client_addr), state,
    extract(epoch FROM clock_timestamp() - state_change),
    coalesce(extract(epoch FROM clock_timestamp() - xact_start), 0), query,
    '{0}'::xid <> 0 AND greatest(age(backend_xmin), age(backend_xid)) >= age('{0}'::xid)
      OR '{3}'::xid <> 0 AND age(backend_xid) > age('{3}'::xid)
      OR {1} AND pid IN (SELECT pid FROM ({2}) holders)
  FROM pg_stat_activity
  WHERE backend_type = 'client backend' AND client_addr IS NOT NULL AND state <> 'starting'
  ORDER BY xact_start)";

// Thread-safety: Post from any thread, and the rest from one.
class Desk {
 public:
  Desk(const cluster::Daemon& daemon, const QueryLog& log,
       std::shared_ptr<const ErasureProgress> erasures)
      : port_(daemon.self().sql_port),
        log_folder_(LogFolder(daemon.config(), daemon.self())),
        log_(log),
        erasures_(std::move(erasures)) {}

  void Post(std::function<void()> task) {
    const std::scoped_lock lock(mutex_);
    tasks_.push_back(std::move(task));
    posted_.notify_one();
  }

  void Serve(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (posted_.wait(lock, stop, [this] { return !tasks_.empty(); })) {
      const auto tasks = std::exchange(tasks_, {});
      lock.unlock();
      for (const auto& task : tasks) task();
      lock.lock();
    }
  }

  Result<pb::SqlSessions> Answer(const pb::ListSessionsRequest& /*request*/) {
    PostgresSession session = SC_TRY(Connect());
    return List(session, /*idle_too=*/false);
  }

  Result<pb::SqlSessions> Answer(const pb::CancelSessionsRequest& request) {
    PostgresSession session = SC_TRY(Connect());
    const pb::SqlSessions all = SC_TRY(List(session, request.disconnect() && request.has_user()));
    pb::SqlSessions stopped;
    for (const pb::SqlSession& one : all.sessions()) {
      if (request.has_pid() && request.pid() != one.pid()) continue;
      if (request.has_user() && request.user() != one.user()) continue;
      const bool ends = request.disconnect() || one.state() != "active";
      SC_TRY(session.Run(
          std::format("SELECT pg_{}_backend({})", ends ? "terminate" : "cancel", one.pid())));
      pb::SqlSession& told = *stopped.add_sessions() = one;
      told.set_state(ends ? "disconnected" : "cancelled");
    }
    return stopped;
  }

  Result<pb::Leftovers> Answer(const pb::LeftoversRequest& request) {
    PostgresSession session = SC_TRY(Connect());
    return LeftoversOf(session, request.token());
  }

  Result<pb::LogDisk> Answer(const pb::LogDiskRequest& /*request*/) {
    return InspectLogDisk(log_folder_);
  }

 private:
  // It takes one of the connections that PostgreSQL keeps for superusers.
  [[nodiscard]] Result<PostgresSession> Connect() const {
    return PostgresSession::Connect(port_, cluster::kDatabase);
  }

  Result<pb::SqlSessions> List(PostgresSession& session, bool idle_too) {
    const auto holds = log_.Holds(erasures_->known);
    pb::SqlSessions list;
    for (const auto& row : SC_TRY(session.Run(std::format(
             kSessions, erasures_->awaited_deletion.load(), erasures_->awaits_indexes.load(),
             kHoldersOfSharedIndexes, erasures_->awaited_writer.load())))) {
      if (row[3] == "idle" && !idle_too) continue;
      std::uint32_t pid = 0;
      double state_s = 0;
      double transaction_s = 0;
      if (!absl::SimpleAtoi(row[0], &pid) || !absl::SimpleAtod(row[4], &state_s) ||
          !absl::SimpleAtod(row[5], &transaction_s)) {
        continue;
      }
      pb::SqlSession& one = *list.add_sessions();
      one.set_pid(pid);
      one.set_user(row[1]);
      one.set_client(row[2]);
      one.set_state(row[3]);
      one.set_state_s(state_s);
      one.set_transaction_s(transaction_s);
      one.set_statement(row[6]);
      one.set_holds_up_purge(row[7] == "t");
      if (const auto held = holds.find(pid); held != holds.end()) {
        one.set_epoch(held->second.epoch);
        if (held->second.has_erased_facts) one.set_holds_up_purge(true);
      }
    }
    return list;
  }

  const std::uint16_t port_;
  const std::filesystem::path log_folder_;
  const QueryLog& log_;
  const std::shared_ptr<const ErasureProgress> erasures_;

  std::mutex mutex_;
  std::condition_variable_any posted_;
  std::deque<std::function<void()>> tasks_;
};

template <class Request>
void Offer(net::Network& network, const std::shared_ptr<Desk>& desk) {
  network.Handle<Request>({net::Role::kAdmin}, [desk](const Request& request, const auto& call) {
    desk->Post([desk = desk.get(), request, call] {
      const auto answer = desk->Answer(request);
      answer ? call->Respond(*answer) : call->Fail(answer.error());
    });
  });
}

}  // namespace

std::jthread ServeSessionDesk(const cluster::Daemon& daemon, net::Network& network,
                              const QueryLog& log,
                              std::shared_ptr<const ErasureProgress> erasures) {
  const auto desk = std::make_shared<Desk>(daemon, log, std::move(erasures));
  Offer<pb::ListSessionsRequest>(network, desk);
  Offer<pb::CancelSessionsRequest>(network, desk);
  Offer<pb::LeftoversRequest>(network, desk);
  Offer<pb::LogDiskRequest>(network, desk);
  metrics::BeforeScrape([folder = LogFolder(daemon.config(), daemon.self())] {
    const pb::LogDisk disk = InspectLogDisk(folder);
    metrics::Gauge("log_bytes", "Size of the audit log and PostgreSQL's log")
        .Set(static_cast<double>(disk.bytes()));
    metrics::Gauge("log_free_bytes", "Room left for them, or 0 if they can't be written")
        .Set(disk.failure().empty() ? static_cast<double>(disk.free_bytes()) : 0);
  });
  return std::jthread([desk](const std::stop_token& stop) { desk->Serve(stop); });
}

}  // namespace shellcube::gateway
