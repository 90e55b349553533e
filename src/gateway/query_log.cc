#include "gateway/query_log.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <array>

#include "cluster/runtime/metrics.h"

namespace shellcube::gateway {
namespace {

using namespace std::chrono_literals;

// Where a query stops feeling interactive. Lower would log much of a busy cluster's work.
constexpr auto kSlow = 1s;
constexpr std::array kPathNames = {"assembly", "cube", "result_cache"};  // By pb::QueryPath.

prometheus::Histogram* LatencyOf(const char* path) {
  return &metrics::Latency("query_seconds", "Time in the coordinator of queries that succeeded",
                           {{"path", path}});
}

}  // namespace

QueryLog::Entry::Entry(QueryLog& log, std::uint32_t backend_pid, std::string_view table,
                       std::uint64_t epoch)
    : log_(log), backend_pid_(backend_pid), table_(table), epoch_(epoch) {
  const std::scoped_lock lock(log_.mutex_);
  position_ = log_.running_.insert(log_.running_.end(), this);
}

QueryLog::Entry::~Entry() {
  const std::scoped_lock lock(log_.mutex_);
  log_.running_.erase(position_);
}

std::uint64_t QueryLog::Entry::Enter(const char* stage) {
  stage_ = stage;
  const auto now = Clock::now();
  return (now - std::exchange(stage_started_, now)) / 1us;
}

// Nothing that the query selects or filters by is logged.
void QueryLog::Entry::Record(const pb::RunReply& reply, const Status& outcome) const {
  static const std::array kLatencies = {LatencyOf(kPathNames[0]), LatencyOf(kPathNames[1]),
                                        LatencyOf(kPathNames[2])};
  static auto& hedges = metrics::Counter("query_hedges_total", "Requests repeated for being late");
  static auto& retries = metrics::Counter("query_retries_total", "Requests repeated for failing");
  const auto took = Clock::now() - started_;
  const pb::WorkStats& work = reply.work();
  if (outcome) {
    kLatencies.at(reply.path())->Observe(took / 1.0s);
    if (work.hedges() > 0) hedges.Increment(work.hedges());
    if (work.retries() > 0) retries.Increment(work.retries());
  } else {
    CountFailure(outcome.error().sqlstate);
  }
  if (took < kSlow) return;
  spdlog::warn(
      "slow query: ms={} backend={} table={} epoch={} sqlstate={} path={} admission_ms={} "
      "gather_ms={} finish_ms={} node_queue_ms={} node_cpu_ms={} rows_scanned={} nodes={} "
      "hedges={} retries={}",
      took / 1ms, backend_pid_, table_, epoch_, outcome ? "00000" : outcome.error().sqlstate,
      kPathNames.at(reply.path()), reply.admission_us() / 1000, reply.gather_us() / 1000,
      reply.finish_us() / 1000, work.queue_us() / 1000, work.scan_us() / 1000, work.rows_scanned(),
      work.nodes_asked(), work.hedges(), work.retries());
}

QueryLog::Hold::Hold(QueryLog& log, int socket, const pb::State& state)
    : log_(log), socket_(socket), version_(state.version()), epoch_(state.epoch()) {
  const std::scoped_lock lock(log_.mutex_);
  position_ = log_.holds_.insert(log_.holds_.end(), this);
}

QueryLog::Hold::~Hold() {
  const std::scoped_lock lock(log_.mutex_);
  log_.holds_.erase(position_);
}

std::map<std::uint32_t, QueryLog::Held> QueryLog::Holds(std::uint64_t erasure_version) const {
  std::map<std::uint32_t, Held> oldest;
  const std::scoped_lock lock(mutex_);
  // A backend's versions only grow, so its first is its oldest.
  for (const Hold* hold : holds_) {
    ucred peer{};
    socklen_t size = sizeof peer;
    if (getsockopt(hold->socket_, SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) continue;
    oldest.try_emplace(peer.pid, hold->epoch_, hold->version_ < erasure_version);
  }
  return oldest;
}

void QueryLog::CountFailure(std::string_view sqlstate, int count) {
  metrics::Counter("query_failures_total", "Queries that failed or were cancelled",
                   {{"sqlstate", std::string(sqlstate)}})
      .Increment(count);
}

void QueryLog::Describe(pb::DescribeReply& reply) const {
  const std::scoped_lock lock(mutex_);
  for (const Entry* entry : running_) {
    pb::DescribeReply::Query& query = *reply.add_queries();
    query.set_backend_pid(entry->backend_pid_);
    query.set_table(entry->table_);
    query.set_epoch(entry->epoch_);
    query.set_stage(entry->stage_.load());
    query.set_elapsed_us((Clock::now() - entry->started_) / 1us);
  }
}

}  // namespace shellcube::gateway
