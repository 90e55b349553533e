// Costly tasks of a network thread, which take turns with its other work. Only src/net includes
// this.
#pragma once

#include <asio/io_context.hpp>
#include <chrono>
#include <deque>
#include <functional>

namespace shellcube::net {

// However many wait, the thread looks at its sockets and timers between them, and they get about
// half of its time. Thread-safety: the context's one thread. Requires: it lasts while that runs.
class Turns {
 public:
  explicit Turns(asio::io_context& io) : io_(io) {}

  // What continues an earlier task goes ahead of what begins one, so that no effort is wasted.
  void Begin(std::function<void()> task);
  void Continue(std::function<void()> task);

 private:
  using Queue = std::deque<std::function<void()>>;

  void Yield();
  void Run(std::chrono::steady_clock::time_point yielded);

  asio::io_context& io_;
  Queue beginning_;
  Queue continuing_;
  bool is_due_ = false;
};

}  // namespace shellcube::net
