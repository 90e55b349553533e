#include "postgres/session/stalled_client.h"

#include <sys/socket.h>

#include <cerrno>
#include <csignal>
#include <ctime>

#include "postgres/server.h"

extern "C" {
#include <libpq/auth.h>
#include <utils/wait_event.h>
}

namespace shellcube::postgres {
namespace {

// A client has one or two of these to read on, and so to keep its session.
constexpr timespec kLookEvery{.tv_sec = 2};

ClientAuthentication_hook_type next_login = nullptr;

// A signal handler. PostgreSQL holds interrupts off while it reports an error.
void Look(int /*signal*/) {
  static bool was_overdue = false;
  const bool is_overdue =
      *my_wait_event_info == WAIT_EVENT_CLIENT_WRITE &&
      (QueryCancelPending != 0 || TransactionTimeoutPending != 0 ||
       IdleInTransactionSessionTimeoutPending != 0 || InterruptHoldoffCount > 0);
  const int saved = errno;
  if (std::exchange(was_overdue, is_overdue) && is_overdue) shutdown(MyProcPort->sock, SHUT_RDWR);
  errno = saved;
}

// PostgreSQL's own timers won't do, since an error stops them all.
void LogIn(Port* port, int status) {
  if (next_login != nullptr) next_login(port, status);
  if (status != STATUS_OK) return;
  const int number = SIGRTMAX;  // SIGRTMIN is taken by store/guarded_mapping.cc.
  struct sigaction action{};
  action.sa_handler = Look;
  action.sa_flags = SA_RESTART;
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = number;
  const itimerspec times{.it_interval = kLookEvery, .it_value = kLookEvery};
  timer_t timer{};
  if (sigaction(number, &action, nullptr) != 0 ||
      timer_create(CLOCK_MONOTONIC, &event, &timer) != 0 ||
      timer_settime(timer, 0, &times, nullptr) != 0) {
    Raise(ERRCODE_INSUFFICIENT_RESOURCES, psprintf("cannot start a timer: %s", strerror(errno)),
          "Raise the gateway's limit on pending signals.");
  }
}

}  // namespace

void InstallStalledClientHook() { next_login = std::exchange(ClientAuthentication_hook, LogIn); }

}  // namespace shellcube::postgres
