#include "node/query/query_asker.h"

#include "base/memory_shares.h"
#include "base/pace.h"
#include "base/work.h"
#include "cluster/gather/dispatcher.h"
#include "node/query/effort.h"
#include "query/merge/finish.h"

namespace shellcube::node {
namespace {

// Hash tables and counters take more than the groups that are made from them.
constexpr std::uint64_t kWorkingCopies = 2;
constexpr std::uint64_t kWorkingBytes = std::uint64_t{32} << 20;
constexpr std::size_t kLongRequestBytes = 1 << 20;

class Caller : public Asker {
 public:
  Caller(std::shared_ptr<net::Call> call, cluster::Payload cuboid, std::uint64_t most_reply_bytes)
      : call_(std::move(call)), cuboid_(std::move(cuboid)), most_reply_bytes_(most_reply_bytes) {
    if (cuboid_.message_bytes() > kLongRequestBytes) long_request_.emplace();
  }

  [[nodiscard]] const cluster::Payload& cuboid() const override { return cuboid_; }
  [[nodiscard]] const std::atomic<bool>& cancelled() const override { return call_->cancelled(); }
  void OnCancel(std::function<void()> task) override { call_->OnCancel(std::move(task)); }

  [[nodiscard]] Status CheckProgress(std::uint64_t memory_bytes) const override {
    return CheckSize((std::max(memory_bytes, kWorkingBytes) - kWorkingBytes) / kWorkingCopies);
  }

  Status Answer(pb::ScanReply reply, const pb::Cuboid& /*cuboid*/,
                query::Partial partial) override {
    // Rows travel as pieces. Whoever asks for them all is sizing an exchange.
    CountExchangedRows(partial, reply);
    partial.bundles.clear();
    SC_TRY(CheckSize(cluster::DecodedBytes(partial)));
    Bytes encoded = cluster::EncodeForReply(std::exchange(partial, {}), reply);
    return Send(reply, std::move(encoded));
  }

  void Decline(const Result<pb::ScanReply>& why) override { node::Decline(*call_, why); }

 protected:
  Status Send(pb::ScanReply& reply, Bytes attachment) const {
    if (attachment.view.size() > net::kMaxAttachmentBytes) {
      return Fail(code::kOutOfMemory, "a node's part of the answer is too large to send");
    }
    *reply.mutable_stay() = received_.Since();
    RespondInTurn(*call_, reply, std::move(attachment));
    return {};
  }

 private:
  [[nodiscard]] Status CheckSize(std::uint64_t bytes) const {
    if (most_reply_bytes_ == 0 || bytes <= most_reply_bytes_) return {};
    return Fail(cluster::kTooLargeToMerge, "the groups are too many for one merger");
  }

  const std::shared_ptr<net::Call> call_;
  const cluster::Payload cuboid_;
  const std::uint64_t most_reply_bytes_;
  const Effort received_;
  std::optional<MemoryShares::LongRequest> long_request_;
};

class ShareCaller final : public Caller {
 public:
  ShareCaller(std::shared_ptr<net::Call> call, query::Lowered lowered)
      : Caller(std::move(call), cluster::Payload::Of(lowered.cuboid), 0),
        lowered_(std::move(lowered)) {}

  Status Answer(pb::ScanReply reply, const pb::Cuboid& /*cuboid*/,
                query::Partial partial) override {
    const query::Answer answer = SC_TRY(query::Finish(lowered_, std::move(partial)));
    for (const query::AnswerTable& table : answer.tables) {
      reply.set_decoded_bytes(reply.decoded_bytes() + query::MemoryBytes(table));
    }
    return Send(reply, Bytes::Own(query::Encode(answer)));
  }

 private:
  const query::Lowered lowered_;
};

}  // namespace

AskerPtr AskerOf(std::shared_ptr<net::Call> call, cluster::Payload cuboid,
                 std::uint64_t most_reply_bytes) {
  return std::make_shared<Caller>(std::move(call), std::move(cuboid), most_reply_bytes);
}

AskerPtr AskerOf(std::shared_ptr<net::Call> call, query::Lowered share) {
  return std::make_shared<ShareCaller>(std::move(call), std::move(share));
}

Result<pb::Cuboid> ParseCuboid(const cluster::Payload& payload) {
  Checkpoint(payload.message_bytes());
  pb::Cuboid cuboid;
  if (!payload.ParseInto(cuboid)) {
    return Fail(code::kProtocol, "the request's cuboid is malformed");
  }
  Checkpoint();
  return cuboid;
}

void CountExchangedRows(const query::Partial& partial, pb::ScanReply& reply) {
  for (const query::Bundle& bundle : partial.bundles)
    reply.mutable_work()->set_rows_exchanged(reply.work().rows_exchanged() + bundle.rows);
}

void RespondInTurn(net::Call& call, const pb::ScanReply& reply, Bytes attachment) {
  if (Work* work = Work::Current()) {
    // If it is stopped, it doesn't wait, and the reply is ready anyway.
    if (work->is_heavy()) std::ignore = work->Admit(0);
    work->CountCpu(2 * WorkOfMoving(attachment.view.size()));  // Its receiver is charged nothing.
  }
  const Work::Outside sending;
  call.Respond(reply, std::move(attachment));
}

void Decline(net::Call& call, const Result<pb::ScanReply>& why) {
  why ? call.Respond(*why) : call.Fail(why.error());
}

}  // namespace shellcube::node
