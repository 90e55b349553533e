// The wires between hosts, and the threads that take what arrives.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "simulate/machine/scheduler.h"

namespace shellcube::simulate {

using Task = std::move_only_function<void()>;

// A thread of the caller's process that runs tasks, each at its time. None is ever destroyed.
class EventLoop {
 public:
  using Ticket = std::pair<Time, std::uint64_t>;

  static EventLoop& Start();
  Ticket Post(Time time, Task task);
  void Cancel(Ticket ticket) { tasks_.extract(ticket); }
  // Runs the tasks that are due, and drops the others.
  void Stop();

 private:
  EventLoop() = default;
  void Run();

  std::map<Ticket, Task> tasks_;
  std::uint64_t posted_ = 0;
  bool is_stopped_ = false;
  Thread* const thread_ = Spawn([this] { Run(); });
};

// Messages overtake each other. As with TCP, a cut holds them until it ends, and none is repeated.
class Links {
 public:
  // Of what any of `from` sends to any of `to`.
  struct Trouble {
    std::set<const Host*> from;
    std::set<const Host*> to;
    Time most_delay = kNever;  // That is a cut.
  };

  static Links& All();

  // `arrive` is told when the message will be there, as soon as that is known. It must not block.
  void Carry(const Host& from, const Host& to, std::move_only_function<void(Time)> arrive);
  // Gives the function that ends it.
  std::function<void()> Begin(Trouble trouble);
  [[nodiscard]] bool are_sound() const { return troubles_.empty(); }

 private:
  std::list<Trouble> troubles_;
  std::vector<Task> held_;
};

// Fails the requests that a host is serving, as when its connections are reset.
void ResetConnections(const Host& host);

}  // namespace shellcube::simulate
