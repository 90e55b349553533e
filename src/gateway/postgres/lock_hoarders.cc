#include "gateway/postgres/lock_hoarders.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "gateway/lock_share.h"

namespace shellcube::gateway {

Status EndLockHoarders(PostgresSession& session) {
  for (const auto& row : SC_TRY(session.Run(kFindLockHoarders))) {
    pid_t backend = 0;
    if (absl::SimpleAtoi(row[0], &backend) && backend > 0 && kill(backend, SIGTERM) == 0)
      spdlog::warn("ended session {}, whose user held {} locks", backend, row[1]);
  }
  return {};
}

}  // namespace shellcube::gateway
