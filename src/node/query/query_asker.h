// Whoever waits for a partial answer from this node.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>

#include "cluster/broadcast/payload.h"
#include "net/rpc.h"
#include "proto/query.pb.h"
#include "query/cuboid/lower.h"
#include "query/merge/partial.h"

namespace shellcube::node {

// Call Answer or Decline once, and Decline if Answer fails or is stopped. Thread-safety: any
// thread.
class Asker {
 public:
  virtual ~Asker() = default;

  [[nodiscard]] virtual const cluster::Payload& cuboid() const = 0;
  [[nodiscard]] virtual const std::atomic<bool>& cancelled() const = 0;
  // Runs `task` when that is set, or now if it is. It keeps one task.
  virtual void OnCancel(std::function<void()> task) = 0;
  // Fails if a scan whose groups take so much memory is sure to find too many.
  [[nodiscard]] virtual Status CheckProgress(std::uint64_t /*memory_bytes*/) const { return {}; }

  // It takes time in proportion to the partial, so not on a network thread.
  virtual Status Answer(pb::ScanReply reply, const pb::Cuboid& cuboid, query::Partial partial) = 0;
  // With an error, or a reply whose outcome isn't ANSWERED.
  virtual void Decline(const Result<pb::ScanReply>& why) = 0;
};
using AskerPtr = std::shared_ptr<Asker>;

// The caller itself. `most_reply_bytes` is the request's.
AskerPtr AskerOf(std::shared_ptr<net::Call> call, cluster::Payload cuboid,
                 std::uint64_t most_reply_bytes);

// A caller that wants a share of the answer, which is finished from the partial.
AskerPtr AskerOf(std::shared_ptr<net::Call> call, query::Lowered share);

Result<pb::Cuboid> ParseCuboid(const cluster::Payload& payload);
// Adds the rows of the partial's bundles to the reply's work.
void CountExchangedRows(const query::Partial& partial, pb::ScanReply& reply);
// Charges the thread's Work for the bytes. A heavy one first rests for what it has sent so far.
void RespondInTurn(net::Call& call, const pb::ScanReply& reply, Bytes attachment);
void Decline(net::Call& call, const Result<pb::ScanReply>& why);

}  // namespace shellcube::node
