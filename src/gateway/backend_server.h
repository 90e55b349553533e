// The coordinator's Unix socket. Each backend that connects gets a thread, as it has a process.
#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <string_view>
#include <thread>

#include "base/file.h"
#include "gateway/coordinator.h"

namespace shellcube::gateway {

class BackendServer {
 public:
  // Anyone who can reach `path` may connect, so its folder must be guarded.
  static Result<std::unique_ptr<BackendServer>> Start(Coordinator& coordinator,
                                                      const std::string& path);

  BackendServer(Coordinator& coordinator, Descriptor listener);
  // Cancels the queries that are running, and waits for their threads.
  ~BackendServer();

 private:
  struct Backend {
    Descriptor socket;
    std::atomic<bool> ended = false;
    std::jthread thread;
  };

  void Accept(const std::stop_token& stop);

  Coordinator& coordinator_;
  const Descriptor listener_;
  std::list<Backend> backends_;
  std::jthread acceptor_;
};

}  // namespace shellcube::gateway
