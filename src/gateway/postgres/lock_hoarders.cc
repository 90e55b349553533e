#include "gateway/postgres/lock_hoarders.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <format>

#include "gateway/lock_share.h"

namespace shellcube::gateway {
namespace {

// Looking up another role takes a place in the full table, and pg_terminate_backend does that too.
// The administrator's OID is always 10.
constexpr std::string_view kHoarders = R"(
  WITH held AS (SELECT pid, count(*) n FROM pg_lock_status() WHERE NOT fastpath GROUP BY pid)
  SELECT (array_agg(pid ORDER BY n DESC))[1], sum(n)
  FROM held JOIN pg_stat_get_activity(NULL) USING (pid) WHERE usesysid <> 10 GROUP BY usesysid
  HAVING sum(n) > current_setting('max_locks_per_transaction')::bigint
                  * current_setting('max_connections')::bigint / {})";

}  // namespace

Status EndLockHoarders(PostgresSession& session) {
  for (const auto& row : SC_TRY(session.Run(std::format(kHoarders, kLockShares)))) {
    pid_t backend = 0;
    if (absl::SimpleAtoi(row[0], &backend) && backend > 0 && kill(backend, SIGTERM) == 0)
      spdlog::warn("ended session {}, whose user held {} locks", backend, row[1]);
  }
  return {};
}

}  // namespace shellcube::gateway
