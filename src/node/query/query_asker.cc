#include "node/query/query_asker.h"

#include "cluster/gather/dispatcher.h"
#include "query/merge/finish.h"

namespace shellcube::node {
namespace {

// Hash tables and counters take more than the groups that are made from them.
constexpr std::uint64_t kWorkingCopies = 2;
constexpr std::uint64_t kWorkingBytes = std::uint64_t{32} << 20;

class Caller : public Asker {
 public:
  Caller(std::shared_ptr<net::Call> call, std::uint64_t most_reply_bytes)
      : call_(std::move(call)), most_reply_bytes_(most_reply_bytes) {}

  [[nodiscard]] const Bytes& cuboid() const override { return call_->attachment(); }
  [[nodiscard]] const std::atomic<bool>& cancelled() const override { return call_->cancelled(); }
  void OnCancel(std::function<void()> task) override { call_->OnCancel(std::move(task)); }

  [[nodiscard]] Status CheckProgress(std::uint64_t memory_bytes) const override {
    return CheckSize((std::max(memory_bytes, kWorkingBytes) - kWorkingBytes) / kWorkingCopies);
  }

  void Answer(pb::ScanReply reply, const pb::Cuboid& /*cuboid*/, query::Partial partial) override {
    if (const Status fits = CheckSize(cluster::DecodedBytes(partial)); !fits) {
      return call_->Fail(fits.error());
    }
    const Bytes encoded = cluster::EncodeForReply(partial, reply);
    call_->Respond(reply, encoded);
  }

  void Decline(const Result<pb::ScanReply>& why) override { node::Decline(*call_, why); }

 protected:
  [[nodiscard]] net::Call& call() const { return *call_; }

 private:
  [[nodiscard]] Status CheckSize(std::uint64_t bytes) const {
    if (most_reply_bytes_ == 0 || bytes <= most_reply_bytes_) return {};
    return Fail(cluster::kTooLargeToMerge, "the groups are too many for one merger");
  }

  const std::shared_ptr<net::Call> call_;
  const std::uint64_t most_reply_bytes_;
};

std::uint64_t DecodedBytes(const query::Answer& answer) {
  std::uint64_t bytes = 0;
  for (const query::AnswerTable& table : answer.tables) {
    bytes += table.rows * cluster::kValueBytes * (table.keys.size() + table.aggregates.size());
    for (const query::AnswerColumn& column : table.aggregates) {
      bytes +=
          (column.wide.size() * sizeof(Int128)) + (column.decimals.size() * sizeof(std::string));
    }
  }
  return bytes;
}

class ShareCaller final : public Caller {
 public:
  ShareCaller(std::shared_ptr<net::Call> call, query::Lowered lowered)
      : Caller(std::move(call), 0),
        lowered_(std::move(lowered)),
        cuboid_(Bytes::Own(lowered_.cuboid.SerializeAsString())) {}

  [[nodiscard]] const Bytes& cuboid() const override { return cuboid_; }

  void Answer(pb::ScanReply reply, const pb::Cuboid& /*cuboid*/, query::Partial partial) override {
    const Result<query::Answer> answer = query::Finish(lowered_, std::move(partial));
    if (!answer) return call().Fail(answer.error());
    reply.set_decoded_bytes(DecodedBytes(*answer));
    call().Respond(reply, Bytes::Own(query::Encode(*answer)));
  }

 private:
  const query::Lowered lowered_;
  const Bytes cuboid_;
};

}  // namespace

AskerPtr AskerOf(std::shared_ptr<net::Call> call, std::uint64_t most_reply_bytes) {
  return std::make_shared<Caller>(std::move(call), most_reply_bytes);
}

AskerPtr AskerOf(std::shared_ptr<net::Call> call, query::Lowered share) {
  return std::make_shared<ShareCaller>(std::move(call), std::move(share));
}

Result<pb::Cuboid> ParseCuboid(const Bytes& bytes) {
  pb::Cuboid cuboid;
  if (cuboid.ParseFromString(bytes.view)) return cuboid;
  return Fail(code::kProtocol, "the request's cuboid is malformed");
}

void Decline(net::Call& call, const Result<pb::ScanReply>& why) {
  why ? call.Respond(*why) : call.Fail(why.error());
}

}  // namespace shellcube::node
