#include "cluster/transfer/stager.h"

#include <algorithm>
#include <deque>
#include <format>
#include <map>
#include <random>
#include <thread>

#include "base/pace.h"
#include "base/parallel.h"
#include "base/random_id.h"
#include "proto/node.pb.h"

namespace shellcube::cluster {
namespace {

// Larger batches take fewer requests, but a feeder holds kMostOpenBatches of them.
constexpr std::size_t kBatchBytes = std::size_t{2} << 20;
// Beyond this many the oldest is sent as it is, so that later batches reuse its memory. It covers a
// district, whose cube pieces come in no order.
constexpr std::size_t kMostOpenBatches = 64;
// A loader's threads tend to finish their pieces together. With room for about a piece from each,
// they read the next while those are sent.
constexpr std::size_t kFlyingBytesEachCore = std::size_t{16} << 20;
constexpr std::size_t kFlyingRequestsEachCore = 16;
constexpr std::size_t kLeastCores = 4;
constexpr int kTries = 2;  // A connection may break although its node is well.
// For a batch, and for its pauses in all. It is long because builders rest while they have queries.
constexpr std::chrono::minutes kTimeout{5};
// Before asking an overloaded builder again. It receives a whole batch in order to refuse it, so
// hundreds of eager feeders would leave it no time to stage any.
constexpr std::chrono::milliseconds kFirstPause{20};
constexpr std::chrono::milliseconds kLongestPause{4000};

struct Batch {
  std::uint32_t node = 0;
  pb::StageChunksRequest request;
  std::string bytes;
  int tries = 0;
  bool is_borne_with = false;
  std::chrono::steady_clock::time_point failed_at;
  std::chrono::milliseconds pause = kFirstPause;
  std::chrono::milliseconds paused{};
};

struct Outbox {
  std::mutex mutex;
  std::shared_ptr<Batch> batch;
  std::atomic<bool> missed = false;
  std::atomic<std::chrono::steady_clock::time_point> rests_until;  // As its budget last asked.
};

}  // namespace

// Callbacks only record what happened. All sending is done by the callers' threads, so nothing
// uses `peers_` once the Stager has gone.
class Stager::Impl : public std::enable_shared_from_this<Impl> {
 public:
  Impl(Peers& peers, std::uint64_t change, const Targets& targets, DropBuilder drop,
       std::uint64_t feed, const pb::Pool* pool = nullptr)
      : peers_(peers),
        change_(change),
        targets_(targets),
        drop_(std::move(drop)),
        feed_(feed),
        pool_(pool),
        rows_(targets.size()) {
    for (const pb::BuildTarget& target : targets) {
      builders_left_.emplace_back(target.builders());
      for (const std::uint32_t node : target.builders()) outboxes_[node];
    }
  }

  Chunk Enter(std::size_t target, std::uint64_t rows, std::string_view bytes) {
    rows_[target] += rows;
    return {.target = target, .number = ++chunks_, .rows = rows, .bytes = bytes};
  }

  Status SendTo(std::span<const std::uint32_t> builders, const Chunk& chunk) {
    for (const std::uint32_t node : builders) {
      if (auto full = Append(node, chunk)) SC_TRY(Send(std::move(full)));
      if (auto oldest = TakeSurplus()) SC_TRY(Send(std::move(oldest)));
    }
    return {};
  }

  Status Add(std::size_t target, std::uint64_t rows, std::string_view bytes) {
    return SendTo(targets_[static_cast<int>(target)].builders(), Enter(target, rows, bytes));
  }

  Status Narrow(std::size_t target, int builders) {
    const std::scoped_lock lock(mutex_);
    builders_left_[target] = builders_left_[target].first(builders);
    FailIfNoneIsLeft(target);
    return status_;
  }

  void Abandon() {
    const std::scoped_lock lock(mutex_);
    status_ = Fail(code::kCancelled, "the feed was abandoned");
    landed_.notify_all();
  }

  Result<pb::FeedReceipt> Finish() {
    std::vector<std::shared_ptr<Batch>> rest;
    for (auto& [node, outbox] : outboxes_) {
      if (outbox.batch) rest.push_back(std::move(outbox.batch));
    }
    // Feeders finish together, and mustn't all turn to the same node first.
    std::ranges::shuffle(rest, std::minstd_rand(feed_));
    for (auto& batch : rest) SC_TRY(Send(std::move(batch)));
    std::unique_lock lock(mutex_);
    SC_TRY(Await(lock, [this] { return flying_.empty(); }));

    pb::FeedReceipt receipt;
    receipt.set_feed(feed_);
    for (const auto& rows : rows_) receipt.add_rows(rows);
    for (const auto& [node, outbox] : outboxes_) {
      if (outbox.missed) receipt.add_missed(node);
    }
    return receipt;
  }

  void CancelAll() {
    std::unique_lock lock(mutex_);
    const auto flying = flying_;
    lock.unlock();
    for (const auto& [batch, cancel] : flying) {
      if (cancel) cancel();
    }
  }

 private:
  // Returns the node's batch if that has filled it.
  std::shared_ptr<Batch> Append(std::uint32_t node, const Chunk& chunk) {
    const std::string_view bytes = chunk.bytes;
    Outbox& outbox = outboxes_.at(node);
    if (outbox.missed) return nullptr;
    const std::scoped_lock lock(outbox.mutex);
    if (!outbox.batch) {
      outbox.batch = std::make_shared<Batch>(node);
      outbox.batch->request.set_change(change_);
      outbox.batch->request.set_feed(feed_);
      if (pool_ != nullptr) *outbox.batch->request.mutable_pool() = *pool_;
      outbox.batch->bytes.reserve(kBatchBytes + PaddedSize(2 * bytes.size()));
      const std::scoped_lock listing(mutex_);
      std::erase(opened_, node);
      opened_.push_back(node);
    }
    Batch& batch = *outbox.batch;
    pb::StageChunksRequest::Chunk& listed = *batch.request.add_chunks();
    *listed.mutable_shard() = targets_[static_cast<int>(chunk.target)].key();
    listed.set_number(chunk.number);
    listed.set_rows(chunk.rows);
    listed.set_bytes(bytes.size());
    batch.bytes.append(bytes).append(PaddedSize(bytes.size()) - bytes.size(), '\0');
    return batch.bytes.size() >= kBatchBytes ? std::move(outbox.batch) : nullptr;
  }

  std::shared_ptr<Batch> TakeSurplus() {
    std::unique_lock lock(mutex_);
    if (opened_.size() <= kMostOpenBatches) return nullptr;
    Outbox& outbox = outboxes_.at(opened_.front());
    opened_.pop_front();
    lock.unlock();
    const std::scoped_lock taking(outbox.mutex);
    return std::move(outbox.batch);
  }

  Status Send(std::shared_ptr<Batch> batch) {
    RestAfterMoving(batch->bytes.size());
    std::this_thread::sleep_until(outboxes_.at(batch->node).rests_until.load());
    std::unique_lock lock(mutex_);
    SC_TRY(Await(lock, [this] {
      return flying_bytes_ < cores_ * kFlyingBytesEachCore &&
             flying_.size() < cores_ * kFlyingRequestsEachCore;
    }));
    Launch(lock, std::move(batch));
    return {};
  }

  // Waits for `ready`, and meanwhile repeats requests and gives up on builders.
  Status Await(std::unique_lock<std::mutex>& lock, const std::function<bool()>& ready) {
    while (status_) {
      if (failed_.empty()) {
        if (ready()) break;
        landed_.wait(lock);
        continue;
      }
      auto [batch, error] = std::move(failed_.back());
      failed_.pop_back();
      if (error.Is(code::kOverloaded) && batch->paused < kTimeout) {
        --batch->tries;
        const auto pause = batch->pause * static_cast<int>(8 + (RandomId() % 8)) / 8;
        batch->paused += pause;
        batch->pause = std::min(2 * batch->pause, kLongestPause);
        lock.unlock();
        std::this_thread::sleep_until(batch->failed_at + pause);
        lock.lock();
        Launch(lock, std::move(batch));
      } else if (batch->tries < kTries && error.Is(code::kUnavailable) &&
                 !peers_.IsHopeless(batch->node)) {
        Launch(lock, std::move(batch));
      } else if (MayGiveUp(lock, *batch, error)) {
        GiveUp(batch->node, error);
      } else {
        peers_.BearWith(batch->node);
        batch->is_borne_with = true;
        Launch(lock, std::move(batch));
      }
    }
    return status_;
  }

  bool MayGiveUp(std::unique_lock<std::mutex>& lock, const Batch& batch, const Error& error) {
    if (outboxes_.at(batch.node).missed) return true;
    const bool is_only_slow =
        error.Is(code::kUnavailable) && !batch.is_borne_with && peers_.WasOnlySlow(batch.node);
    lock.unlock();
    const bool may =
        drop_ ? drop_(batch.node, is_only_slow) : dropped_.Drop(targets_, batch.node, is_only_slow);
    lock.lock();
    return may || !is_only_slow;
  }

  void GiveUp(std::uint32_t node, const Error& error) {
    if (outboxes_.at(node).missed.exchange(true)) return;
    last_miss_ = error;
    for (std::size_t target = 0; target < builders_left_.size(); ++target) FailIfNoneIsLeft(target);
  }

  void FailIfNoneIsLeft(std::size_t target) {
    const auto missed = [this](std::uint32_t builder) {
      return outboxes_.at(builder).missed.load();
    };
    if (!status_ || !std::ranges::all_of(builders_left_[target], missed)) return;
    // A retry has reserve builders, whose disks may have room.
    const bool may_pass = last_miss_.Is(code::kIo) ||
                          (last_miss_.Is(code::kDiskFull) && builders_left_[target].size() == 1);
    status_ = Fail(may_pass ? code::kUnavailable : last_miss_.sqlstate,
                   std::format("can't stage data ({})", last_miss_.cause), last_miss_.remedy);
    landed_.notify_all();
  }

  void Launch(std::unique_lock<std::mutex>& lock, std::shared_ptr<Batch> batch) {
    if (outboxes_.at(batch->node).missed) return;
    ++batch->tries;
    flying_bytes_ += batch->bytes.size();
    const std::uint64_t ticket = ++tickets_;
    flying_[ticket];
    lock.unlock();
    auto cancel = peers_.Send<pb::BudgetGrant>(
        batch->node, batch->request, {.view = batch->bytes, .owner = batch}, kTimeout,
        [self = shared_from_this(), batch, ticket](Result<net::Reply<pb::BudgetGrant>> reply) {
          const std::scoped_lock relock(self->mutex_);
          self->flying_bytes_ -= batch->bytes.size();
          self->flying_.erase(ticket);
          batch->failed_at = std::chrono::steady_clock::now();
          if (reply) {
            self->outboxes_.at(batch->node).rests_until =
                std::chrono::steady_clock::now() +
                std::chrono::microseconds(reply->message.rest_us());
          }
          if (!reply) self->failed_.emplace_back(batch, std::move(reply).error());
          self->landed_.notify_all();
        });
    lock.lock();
    if (const auto open = flying_.find(ticket); open != flying_.end()) open->second = cancel;
  }

  Peers& peers_;
  const std::uint64_t change_;
  const Targets& targets_;
  const DropBuilder drop_;
  DroppedBuilders dropped_;
  const std::uint64_t feed_;
  const pb::Pool* pool_;
  const std::size_t cores_ = std::max(CoreCount(), kLeastCores);
  std::vector<std::atomic<std::uint64_t>> rows_;
  std::atomic<std::uint64_t> chunks_ = 0;
  std::map<std::uint32_t, Outbox> outboxes_;

  std::mutex mutex_;                  // Taken after an outbox's.
  std::deque<std::uint32_t> opened_;  // The nodes whose batches were begun last.
  std::condition_variable landed_;
  std::map<std::uint64_t, std::function<void()>> flying_;
  std::size_t flying_bytes_ = 0;
  std::uint64_t tickets_ = 0;
  std::vector<std::pair<std::shared_ptr<Batch>, Error>> failed_;
  // Of each target: those that could have all its chunks, unless they are missed.
  std::vector<std::span<const std::uint32_t>> builders_left_;
  Error last_miss_;
  Status status_;
};

Stager::Stager(Peers& peers, std::uint64_t change, const Targets& targets, DropBuilder drop,
               std::uint64_t feed)
    : impl_(std::make_shared<Impl>(peers, change, targets, std::move(drop), feed)) {}

Stager::Stager(Peers& peers, const pb::BuildPlan& plan)
    : impl_(std::make_shared<Impl>(peers, plan.change(), plan.cubes(), DropBuilder(), RandomId(),
                                   &plan.pool())) {}

Stager::~Stager() { impl_->CancelAll(); }

Status Stager::Add(std::size_t target, std::uint64_t rows, std::string_view bytes) {
  return impl_->Add(target, rows, bytes);
}

Stager::Chunk Stager::Enter(std::size_t target, std::uint64_t rows, std::string_view bytes) {
  return impl_->Enter(target, rows, bytes);
}

Status Stager::SendTo(std::span<const std::uint32_t> builders, const Chunk& chunk) {
  return impl_->SendTo(builders, chunk);
}

Status Stager::Narrow(std::size_t target, int builders) { return impl_->Narrow(target, builders); }

void Stager::Abandon() { impl_->Abandon(); }

Result<pb::FeedReceipt> Stager::Finish() { return impl_->Finish(); }

}  // namespace shellcube::cluster
