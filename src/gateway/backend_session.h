// One PostgreSQL backend's conversation with the coordinator (proto/gateway.proto).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <mutex>

#include "base/file.h"
#include "cluster/rights/shared.h"
#include "gateway/backend_wire.h"
#include "gateway/coordinator.h"
#include "gateway/derived/drafts.h"
#include "gateway/seniority.h"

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
  [[nodiscard]] Clock::time_point turn() const override { return turn_; }

 private:
  struct Pin {
    ViewPtr view;
    int count = 0;
    std::unique_ptr<QueryLog::Hold> hold;
    Supplies::Claims supplies;
  };

  // From a transaction's first write to a derived table until its end.
  struct Drafting {
    Drafts drafts;
    QueryLog::Hold hold;       // So that an operator is told whom a purge waits for.
    ViewPtr view;              // The last that was made with them.
    std::uint64_t number = 0;  // By which requests name it.
  };

  [[nodiscard]] bool IsCancelled() const;
  void Listen(Clock::time_point deadline);
  void Receive();
  void Handle(pb::BackendRequest& request);
  void Release(std::uint64_t version);
  void HandlePin(std::uint64_t known_version);
  Status PinWithDrafts(const pb::PinRequest& request, pb::PinReply& reply);
  Result<pb::DeriveReply> Derive(const pb::DeriveRequest& request);
  [[nodiscard]] Result<ViewPtr> Pinned(std::uint64_t version, const std::string& release) const;
  Result<Bytes> Answer(pb::BackendRequest& request, pb::BackendReply& reply);
  void SendFailure(const Error& error);
  void Send(const pb::BackendReply& reply, Bytes attachment = {});
  void Flush();

  Coordinator& coordinator_;
  cluster::Sharing sharing_;
  cluster::Saving saving_ = coordinator_.saved().NewSaving();
  std::unique_ptr<Drafting> drafting_;
  const int socket_;
  const std::shared_ptr<const Descriptor> alarm_;
  std::mutex looking_;  // For the threads of one merge.
  FrameReader reader_;
  std::deque<pb::BackendRequest> requests_;
  // A backend that has given up reads nothing until its next request, and its releases can't wait.
  std::deque<Bytes> unsent_;
  absl::flat_hash_map<std::uint64_t, Pin> pins_;
  std::optional<std::uint64_t> just_pinned_;  // By the last request that had a reply.
  Seniority seniority_;
  Clock::time_point turn_;  // Of the request at hand.
  bool closed_ = false;
};

}  // namespace shellcube::gateway
