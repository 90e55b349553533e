#include "simulate/machine/links.h"

namespace shellcube::simulate {

EventLoop& EventLoop::Start() { return *new EventLoop; }

EventLoop::Ticket EventLoop::Post(Time time, Task task) {
  const Ticket ticket(time, ++posted_);
  if (is_stopped_) return ticket;
  tasks_.emplace(ticket, std::move(task));
  WakeBy(this, time);
  return ticket;
}

void EventLoop::Stop() {
  is_stopped_ = true;
  Wake(this);
  Join(thread_);
  std::exchange(tasks_, {});
}

void EventLoop::Run() {
  while (true) {
    const Time next = tasks_.empty() ? kNever : tasks_.begin()->first.first;
    if (next <= Now()) {
      tasks_.extract(tasks_.begin()).mapped()();
    } else if (is_stopped_) {
      return;
    } else {
      Wait(this, next);
    }
  }
}

Links& Links::All() {
  static Links links;
  return links;
}

void Links::Carry(const Host& from, const Host& to, std::move_only_function<void(Time)> arrive) {
  Time delay = OneIn(100) ? Between(1ms, 50ms) : 50us + Time(Below(400'000));
  for (const Trouble& trouble : troubles_) {
    if (!trouble.from.contains(&from) || !trouble.to.contains(&to) || &from == &to) continue;
    if (trouble.most_delay == kNever) {
      return held_.push_back([this, &from, &to, arrive = std::move(arrive)] mutable {
        Carry(from, to,
              [arrive = std::move(arrive)](Time time) mutable { arrive(time + Between(1ms, 1s)); });
      });
    }
    delay += Between(1ms, trouble.most_delay);
  }
  arrive(Now() + delay);
}

std::function<void()> Links::Begin(Trouble trouble) {
  return [this, begun = troubles_.insert(troubles_.end(), std::move(trouble))] {
    troubles_.erase(begun);
    for (Task& resend : std::exchange(held_, {})) resend();
  };
}

}  // namespace shellcube::simulate
