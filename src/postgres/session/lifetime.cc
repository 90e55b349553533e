#include "postgres/session/lifetime.h"

#include <sys/prctl.h>

#include <csignal>

#include "postgres/server.h"

extern "C" {
#include <access/parallel.h>
#include <libpq/auth.h>
}

namespace shellcube::postgres {
namespace {

ClientAuthentication_hook_type next_login = nullptr;
ExecutorStart_hook_type next_start = nullptr;

// A harder signal could leave a lock held, for which PostgreSQL's other processes wait for ever.
void EndWithPostmaster() { prctl(PR_SET_PDEATHSIG, SIGTERM); }

void LogIn(Port* port, int status) {
  EndWithPostmaster();
  if (next_login != nullptr) next_login(port, status);
}

void Start(QueryDesc* query, int flags) {
  if (IsParallelWorker()) EndWithPostmaster();
  next_start(query, flags);
}

}  // namespace

void InstallLifetimeHooks() {
  next_login = std::exchange(ClientAuthentication_hook, LogIn);
  next_start = ReplaceHook(ExecutorStart_hook, Start, standard_ExecutorStart);
}

}  // namespace shellcube::postgres
