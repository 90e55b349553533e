// Sends clients to other gateways while this one can't answer, or is about to stop.
#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>
#include <thread>

#include "base/error.h"
#include "cluster/runtime/daemon.h"
#include "gateway/view_keeper.h"

namespace shellcube::gateway {

// While it is closed, /health fails and PostgreSQL refuses logins with 57P03, on which libpq tries
// its next host. A lone gateway admits them all the same. Thread-safety: any thread.
class Door {
 public:
  // Requires: the arguments outlive it, and the working directory is the gateway's folder.
  Door(const cluster::Daemon& daemon, const ViewKeeper& views);

  [[nodiscard]] Status Health() const;

  // Closes for good, and ends each session once its present transaction has. It returns when none
  // is left, after kDrainTime, or if the daemon is told to stop at once.
  void Drain();

 private:
  void Watch(const std::stop_token& stop, const ViewKeeper& views);

  const cluster::Daemon& daemon_;
  mutable std::mutex mutex_;
  Status health_ ABSL_GUARDED_BY(mutex_);
  std::jthread watcher_;
};

}  // namespace shellcube::gateway
