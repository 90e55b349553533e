#include "postgres/session/lifetime.h"

#include <sys/prctl.h>

#include <array>
#include <csignal>
#include <tuple>

#include "gateway/door_sign.h"
#include "postgres/server.h"

extern "C" {
#include <access/parallel.h>
#include <libpq/auth.h>
#include <storage/fd.h>
}

namespace shellcube::postgres {
namespace {

ClientAuthentication_hook_type next_login = nullptr;
ExecutorStart_hook_type next_start = nullptr;

// A harder signal could leave a lock held, for which PostgreSQL's other processes wait for ever.
void EndWithPostmaster() { prctl(PR_SET_PDEATHSIG, SIGTERM); }

// The gateway itself comes by the Unix socket. The explorer knows this message.
void RefuseIfClosed(const Port& port) {
  if (port.raddr.addr.ss_family == AF_UNIX) return;
  FILE* sign = AllocateFile(psprintf("../%s", gateway::kDoorSign), "r");
  if (sign == nullptr) return;
  std::array<char, 1024> why{};
  std::ignore = fread(why.data(), 1, why.size() - 1, sign);
  FreeFile(sign);
  ereport(FATAL, errcode(ERRCODE_CANNOT_CONNECT_NOW),
          errmsg("this gateway takes no connections, since %s", why.data()));
}

void LogIn(Port* port, int status) {
  EndWithPostmaster();
  if (status == STATUS_OK) RefuseIfClosed(*port);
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
