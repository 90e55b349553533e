// One PostgreSQL backend's conversation with the coordinator (proto/gateway.proto).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <mutex>

#include "base/file.h"
#include "cluster/rights/shared.h"
#include "gateway/backend_wire.h"
#include "gateway/coordinator.h"

namespace shellcube::gateway {

// Thread-safety: one thread.
class BackendSession final : public Waiter {
 public:
  // Requires: `socket` outlives the session.
  BackendSession(Coordinator& coordinator, int socket);

  // Returns when the socket closes.
  void Serve();

  [[nodiscard]] std::function<void()> Waker() const override;
  Status Wait(Clock::time_point deadline) override;
  bool HasGivenUp() override;

 private:
  struct Pin {
    ViewPtr view;
    int count = 0;
    std::unique_ptr<QueryLog::Hold> hold;
    Supplies::Claims supplies;
  };

  [[nodiscard]] bool IsCancelled() const;
  void Listen(Clock::time_point deadline);
  void Receive();
  void Handle(pb::BackendRequest& request);
  void Release(std::uint64_t version);
  void HandlePin(std::uint64_t known_version);
  [[nodiscard]] Result<ViewPtr> Pinned(std::uint64_t version, const std::string& release) const;
  Result<Bytes> Answer(pb::BackendRequest& request, pb::BackendReply& reply);
  void SendFailure(const Error& error);
  void Send(const pb::BackendReply& reply, Bytes attachment = {});
  void Flush();

  Coordinator& coordinator_;
  cluster::Sharing sharing_;
  const int socket_;
  const std::shared_ptr<const Descriptor> alarm_;
  std::mutex looking_;  // For the threads of one merge.
  FrameReader reader_;
  std::deque<pb::BackendRequest> requests_;
  // A backend that has given up reads nothing until its next request, and its releases can't wait.
  std::deque<Bytes> unsent_;
  absl::flat_hash_map<std::uint64_t, Pin> pins_;
  std::optional<std::uint64_t> just_pinned_;  // By the last request that had a reply.
  bool closed_ = false;
};

}  // namespace shellcube::gateway
