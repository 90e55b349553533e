#include "gateway/reply_window.h"

#include <algorithm>

#include "proto/broadcast.pb.h"
#include "proto/node.pb.h"

namespace shellcube::gateway {
namespace {

// 2 ms of a 4 Gbit/s link, which is about a busy node's round trip.
constexpr std::uint64_t kWindowBytes = 1 << 20;
// What a paused node can cost the others.
constexpr std::chrono::milliseconds kReceiptPatience{250};

}  // namespace

ReplyWindow::ReplyWindow(net::Network& network) {
  network.Handle<pb::ReceiptRequest>({net::Role::kNode},
                                     [this](const auto& receipt, const auto& call) {
                                       OnReceipt(receipt.bytes());
                                       call->Respond(pb::Done());
                                     });
}

void ReplyWindow::Admit(std::uint64_t bytes) {
  std::unique_lock lock(mutex_);
  while (sent_bytes_ >= kWindowBytes) {
    if (const Sent oldest = sent_.front(); Clock::now() < oldest.expires) {
      has_room_.wait_until(lock, oldest.expires);
    } else {
      sent_bytes_ -= oldest.bytes;
      sent_.pop_front();
    }
  }
  sent_.push_back({.bytes = bytes, .expires = Clock::now() + kReceiptPatience});
  sent_bytes_ += bytes;
}

void ReplyWindow::OnReceipt(std::uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  const auto found = std::ranges::find(sent_, bytes, &Sent::bytes);
  if (found == sent_.end()) return;
  sent_.erase(found);
  sent_bytes_ -= bytes;
  has_room_.notify_all();
}

}  // namespace shellcube::gateway
