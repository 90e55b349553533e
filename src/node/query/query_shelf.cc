#include "node/query/query_shelf.h"

#include <algorithm>
#include <format>
#include <ranges>

#include "base/work.h"
#include "cluster/gather/dispatcher.h"
#include "query/merge/shares.h"

namespace shellcube::node {
namespace {

// Only a check on requests. Gateways ask for far fewer.
constexpr std::uint32_t kMostPieces = 4096;

const pb::Piece::Cut& LastCut(const pb::Piece& piece) { return *piece.cuts().rbegin(); }

// The same for all the pieces of one partial.
Digest KeyOf(pb::Piece piece, const cluster::Payload& cuboid) {
  piece.mutable_cuts()->rbegin()->clear_index();
  return DigestOf(piece.SerializeAsString().append(cuboid.wire().view));
}

}  // namespace

class PieceShelf::Whole final : public Asker {
 public:
  Whole(PieceShelf& shelf, const Digest& key, const pb::Piece& piece, cluster::Payload cuboid)
      : shelf_(shelf),
        key_(key),
        keys_(piece.keys().begin(), piece.keys().end()),
        level_(piece.cuts().size() - 1),
        count_(LastCut(piece).count()),
        cuboid_(std::move(cuboid)) {}

  [[nodiscard]] const cluster::Payload& cuboid() const override { return cuboid_; }
  [[nodiscard]] const std::atomic<bool>& cancelled() const override { return cancellation.flag(); }
  void OnCancel(std::function<void()> task) override { cancellation.Then(std::move(task)); }

  // A node holds its groups three times over while it cuts them, beside the shares that it merges.
  // Refusing early has the exchange made in passes, where it would crowd itself out.
  [[nodiscard]] Status CheckProgress(std::uint64_t memory_bytes) const override {
    if (memory_bytes <= shelf_.most_bytes_ / 2) return {};
    return Fail(code::kOutOfMemory,
                std::format("the groups need more than the {} MiB that a node can exchange at once",
                            shelf_.most_bytes_ >> 21),
                "Ask for fewer groups or aggregates, or raise the nodes' memory_mib.");
  }

  Status Answer(pb::ScanReply reply, const pb::Cuboid& cuboid, query::Partial partial) override {
    SC_TRY(CheckProgress(cluster::DecodedBytes(partial)));
    if (level_ == 0) CountExchangedRows(partial, reply);
    auto cut = SC_TRY(query::Cut(cuboid, std::exchange(partial, {}), keys_, level_, count_));
    std::vector<net::Reply<pb::ScanReply>> pieces;
    for (query::Partial& part : cut) {
      auto& piece = pieces.emplace_back(reply);
      piece.attachment = cluster::EncodeForReply(std::exchange(part, {}), piece.message);
      reply.clear_work();  // It was done once.
      pb::WorkStats& work = *piece.message.mutable_work();
      work.set_bytes_exchanged(work.bytes_exchanged() + piece.attachment.view.size());
    }
    std::vector<Waiting> askers;
    {
      const Work::Outside sharing;
      askers = shelf_.Settle(key_, this, pieces);
    }
    for (const Waiting& waiting : askers) {
      RespondInTurn(*waiting.call, pieces[waiting.index].message, pieces[waiting.index].attachment);
    }
    return {};
  }

  void Decline(const Result<pb::ScanReply>& why) override {
    for (const Waiting& waiting : shelf_.Settle(key_, this, {})) node::Decline(*waiting.call, why);
  }

  net::Cancellation cancellation;

 private:
  PieceShelf& shelf_;
  const Digest key_;
  const std::vector<std::uint32_t> keys_;
  const std::size_t level_;
  const std::size_t count_;
  const cluster::Payload cuboid_;
};

AskerPtr PieceShelf::Take(const pb::Piece& piece, const cluster::Payload& cuboid,
                          const std::shared_ptr<net::Call>& call) {
  if (piece.cuts().empty() || LastCut(piece).count() > kMostPieces ||
      LastCut(piece).index() >= LastCut(piece).count()) {
    call->Fail(Fail(code::kProtocol, "a request names an impossible piece").error());
    return nullptr;
  }
  const std::uint32_t index = LastCut(piece).index();
  const Digest key = KeyOf(piece, cuboid);
  std::unique_lock lock(mutex_);
  Entry& entry = entries_[key];
  if (const auto ready = entry.pieces.extract(index)) {
    lock.unlock();
    call->Respond(ready.mapped().message, ready.mapped().attachment);
    return nullptr;
  }
  AskerPtr started;
  if (!entry.whole) {
    started = entry.whole = std::make_shared<Whole>(*this, key, piece, cuboid);
  }
  entry.waiting.push_back({index, call});
  lock.unlock();
  call->OnCancel([this, key, which = call.get()] { Forget(key, which); });
  return started;
}

void PieceShelf::Forget(const Digest& key, const net::Call* call) {
  std::unique_lock lock(mutex_);
  const auto found = entries_.find(key);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  std::erase_if(entry.waiting, [&](const Waiting& waiting) { return waiting.call.get() == call; });
  if (!entry.waiting.empty()) return;
  const auto whole = std::exchange(entry.whole, nullptr);
  lock.unlock();
  if (whole) whole->cancellation.Cancel();
}

std::vector<PieceShelf::Waiting> PieceShelf::Settle(
    const Digest& key, const Whole* whole, const std::vector<net::Reply<pb::ScanReply>>& pieces) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(key);
  if (found == entries_.end() || found->second.whole.get() != whole) return {};
  std::vector<Waiting> waiting = std::move(found->second.waiting);
  entries_.erase(found);

  Entry left{.ready = Clock::now()};
  for (std::uint32_t i = 0; i < pieces.size(); ++i) left.pieces.emplace(i, pieces[i]);
  for (const Waiting& served : waiting) left.pieces.erase(served.index);
  std::uint64_t total = left.bytes();
  for (const auto& [other, entry] : entries_) total += entry.bytes();
  if (!left.pieces.empty() && total <= most_bytes_) entries_.emplace(key, std::move(left));
  return waiting;
}

void PieceShelf::DropOlderThan(Clock::time_point time) {
  const std::scoped_lock lock(mutex_);
  absl::erase_if(entries_, [&](const auto& named) {
    return !named.second.whole && named.second.ready < time;
  });
}

std::uint64_t PieceShelf::bytes() const {
  const std::scoped_lock lock(mutex_);
  std::uint64_t total = 0;
  for (const auto& [key, entry] : entries_) total += entry.bytes();
  return total;
}

std::uint64_t PieceShelf::Entry::bytes() const {
  std::uint64_t total = 0;
  for (const auto& [index, piece] : pieces) total += piece.attachment.view.size();
  return total;
}

}  // namespace shellcube::node
