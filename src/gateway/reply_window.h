// Bounds the bytes of long replies that are on their way to the nodes, all together. Hundreds of
// nodes ask at once, and whatever the link can't take yet would wait in its queue, ahead of probes
// and other statements' requests.
#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <mutex>

#include "net/rpc.h"

namespace shellcube::gateway {

// Thread-safety: any thread but a network thread.
class ReplyWindow {
 public:
  // Requires: `network` isn't listening yet, and stops before this goes.
  explicit ReplyWindow(net::Network& network);

  // Waits for room. The node must answer the reply with a ReceiptRequest.
  void Admit(std::uint64_t bytes);

 private:
  using Clock = std::chrono::steady_clock;
  struct Sent {
    std::uint64_t bytes = 0;
    Clock::time_point expires;
  };

  void OnReceipt(std::uint64_t bytes);

  std::mutex mutex_;
  std::condition_variable has_room_;
  std::deque<Sent> sent_;  // Oldest first.
  std::uint64_t sent_bytes_ = 0;
};

}  // namespace shellcube::gateway
