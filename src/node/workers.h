// Threads for work that may block. They exist only while there is some, so an idle node is small.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <limits>
#include <memory>
#include <mutex>
#include <string>

#include "net/rpc.h"
#include "proto/node.pb.h"

namespace shellcube::node {

enum class Priority : std::uint8_t {
  kNormal,
  // About a tenth of a query thread's share of a busy core, and all of an idle one. Threads that
  // such a thread starts inherit it.
  kBackground,
};

// Thread-safety: any thread.
class Workers {
 public:
  // Requests are refused with code::kOverloaded while those waiting hold `max_attached_bytes`.
  Workers(std::string name, std::size_t max_threads, Priority priority,
          std::uint64_t max_attached_bytes = std::numeric_limits<std::uint64_t>::max());
  Workers(const Workers&) = delete;
  Workers& operator=(const Workers&) = delete;
  // Drops the tasks that haven't started, and waits for the rest.
  ~Workers();

  void Post(std::move_only_function<void()> task);

  // Answers each `Request` on one of these threads, with what `work` returns: a Result of a
  // message, of Bytes for an attachment or of a net::Reply for both, or a Status.
  template <class Request, class Work>
  void Serve(net::Network& network, std::vector<net::Role> allowed, Work work) {
    network.Handle<Request>(std::move(allowed),
                            [this, work](Request request, std::shared_ptr<net::Call> call) {
                              Answer(std::move(request), std::move(call), work);
                            });
  }

  // The same, for one request.
  template <class Request, class Work>
  void Answer(Request request, std::shared_ptr<net::Call> call, Work work) {
    if (attached_bytes_ >= max_attached_bytes_) {
      return call->Fail(Fail(code::kOverloaded, "too much is waiting for its disks").error());
    }
    attached_bytes_ += call->attachment().view.size();
    Post([this, work, request = std::move(request), call = std::move(call)] {
      attached_bytes_ -= call->attachment().view.size();
      if (call->cancelled()) return;
      auto outcome = work(request, *call);
      using Value = decltype(outcome)::value_type;
      if (!outcome) {
        call->Fail(outcome.error());
      } else if constexpr (std::is_void_v<Value>) {
        call->Respond(pb::Done());
      } else if constexpr (std::is_same_v<Value, Bytes>) {
        call->Respond(pb::Done(), *std::move(outcome));
      } else if constexpr (requires { outcome->attachment; }) {
        call->Respond(outcome->message, std::move(outcome->attachment));
      } else {
        call->Respond(*outcome);
      }
    });
  }

 private:
  void Work();

  const std::string name_;
  const std::size_t max_threads_;
  const Priority priority_;
  const std::uint64_t max_attached_bytes_;
  std::atomic<std::uint64_t> attached_bytes_ = 0;

  std::mutex mutex_;
  std::condition_variable posted_;
  std::condition_variable ended_;
  std::deque<std::move_only_function<void()>> tasks_;
  std::size_t threads_ = 0;
  std::size_t idle_ = 0;
  bool stopping_ = false;
};

}  // namespace shellcube::node
