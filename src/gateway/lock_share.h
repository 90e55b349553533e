#pragma once

namespace shellcube::gateway {

// One analyst may hold one of this many parts of PostgreSQL's table of locks. When that table is
// full, nobody can log in.
inline constexpr int kLockShares = 2;

// Gives the largest session of each analyst who holds more. The gateway runs it every second, so
// the audit log leaves it out. It looks up no role, which would take a place in the full table, as
// pg_terminate_backend does. The administrator's OID is always 10.
inline constexpr const char* kFindLockHoarders =
    R"(WITH held AS (SELECT pid, count(*) n FROM pg_lock_status() WHERE NOT fastpath GROUP BY pid)
  SELECT (array_agg(pid ORDER BY n DESC))[1], sum(n)
  FROM held JOIN pg_stat_get_activity(NULL) USING (pid) WHERE usesysid <> 10 GROUP BY usesysid
  HAVING sum(n) > current_setting('max_locks_per_transaction')::bigint
                  * current_setting('max_connections')::bigint / 2)";
static_assert(kLockShares == 2);

}  // namespace shellcube::gateway
