#include "gateway/postgres/lock_hoarders.h"

#include <spdlog/spdlog.h>

#include <format>

#include "gateway/lock_share.h"

namespace shellcube::gateway {
namespace {

// It names functions and no views, to take as few locks as it can.
constexpr std::string_view kEnd = R"(
  WITH held AS (SELECT pid, count(*) n FROM pg_lock_status() WHERE NOT fastpath GROUP BY pid)
  SELECT pg_get_userbyid(usesysid), sum(n), pg_terminate_backend((array_agg(pid ORDER BY n DESC))[1])
  FROM held JOIN pg_stat_get_activity(NULL) USING (pid)
  WHERE usesysid <> current_user::regrole GROUP BY usesysid
  HAVING sum(n) > current_setting('max_locks_per_transaction')::bigint
                  * current_setting('max_connections')::bigint / {})";

}  // namespace

Status EndLockHoarders(PostgresSession& session) {
  for (const auto& row : SC_TRY(session.Run(std::format(kEnd, kLockShares))))
    spdlog::warn("ended a session of {}, who held {} locks", row[0], row[1]);
  return {};
}

}  // namespace shellcube::gateway
