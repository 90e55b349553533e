#include "node/build/staging.h"

#include <format>

#include "cluster/transfer/stager.h"

namespace shellcube::node {
namespace {

// Each spill holds a descriptor, so it takes many messages.
constexpr std::uint64_t kSpillBytes = 32 << 20;

Status Validate(const pb::StageChunksRequest& request, std::uint64_t attached) {
  for (const pb::StageChunksRequest::Chunk& chunk : request.chunks()) {
    if (chunk.rows() == 0 || chunk.bytes() > attached ||
        cluster::PaddedSize(chunk.bytes()) > attached) {
      return Fail(code::kProtocol, "a staged chunk is empty or cut short");
    }
    attached -= cluster::PaddedSize(chunk.bytes());
  }
  if (attached != 0) return Fail(code::kProtocol, "staged chunks are followed by stray bytes");
  return {};
}

}  // namespace

Staging::Staging(store::Store& store, std::uint64_t memory_bytes, cube::BuildMemory merge_memory,
                 std::size_t threads)
    : store_(store),
      memory_bytes_(memory_bytes),
      pool_({.memory_bytes = memory_bytes,
             .merge_memory = merge_memory,
             .threads = threads,
             .spill = [&store](const Bytes& bytes) { return store.Spill(bytes); }}) {}

Status Staging::Add(const pb::StageChunksRequest& request, const Bytes& attachment) {
  SC_TRY(Validate(request, attachment.view.size()));
  if (request.has_pool()) return AddToPool(request, attachment.view);
  SC_TRY(MakeRoom());
  const auto message = std::make_shared<Message>(attachment);
  const std::scoped_lock lock(mutex_);
  Staged& staged = changes_[request.change()];
  staged.written = store::Store::CountWrite();
  const std::size_t known = staged.numbers.size();
  std::uint64_t offset = 0;
  for (const pb::StageChunksRequest::Chunk& chunk : request.chunks()) {
    if (staged.numbers.emplace(request.feed(), chunk.number()).second) {
      staged.shards[store::ShardName::Of(chunk.shard())].push_back({.message = message,
                                                                    .feed = request.feed(),
                                                                    .offset = offset,
                                                                    .bytes = chunk.bytes(),
                                                                    .rows = chunk.rows()});
    }
    offset += cluster::PaddedSize(chunk.bytes());
  }
  if (staged.numbers.size() == known) return {};
  staged.messages.push_back(message);
  staged.bytes += offset;
  in_memory_.push_back(message);
  bytes_in_memory_ += offset;
  return {};
}

Status Staging::AddToPool(const pb::StageChunksRequest& request, std::string_view attached) {
  SC_TRY(pool_.AwaitRoom());
  const std::scoped_lock lock(mutex_);
  Staged& staged = changes_[request.change()];
  staged.written = store::Store::CountWrite();
  for (const pb::StageChunksRequest::Chunk& chunk : request.chunks()) {
    if (staged.numbers.emplace(request.feed(), chunk.number()).second) {
      pool_.Add({request.change(), request.pool().id(), store::ShardName::Of(chunk.shard())},
                request.feed(), request.pool().feeders(), attached.substr(0, chunk.bytes()));
    }
    attached.remove_prefix(cluster::PaddedSize(chunk.bytes()));
  }
  return {};
}

Status Staging::MakeRoom() {
  const std::scoped_lock spilling(spill_mutex_);
  std::unique_lock lock(mutex_);
  while (bytes_in_memory_ > memory_bytes_) {
    std::vector<std::shared_ptr<Message>> chosen;
    std::uint64_t size = 0;
    for (auto next = in_memory_.rbegin(); next != in_memory_.rend() && size < kSpillBytes; ++next) {
      size += chosen.emplace_back(*next)->bytes.view.size();
    }
    lock.unlock();
    std::string joined;
    joined.reserve(size);
    for (const auto& message : chosen) joined += message->bytes.view;
    Bytes spilled = SC_TRY(store_.Spill(Bytes::Own(std::move(joined))));
    lock.lock();
    for (const auto& message : chosen) {
      const std::size_t length = message->bytes.view.size();
      message->bytes = {.view = spilled.view.substr(0, length), .owner = spilled.owner};
      spilled.view.remove_prefix(length);
      if (std::exchange(message->in_memory, false)) bytes_in_memory_ -= length;
    }
    std::erase_if(in_memory_, [](const auto& message) { return !message->in_memory; });
  }
  return {};
}

Result<std::vector<Chunk>> Staging::Get(std::uint64_t change, const pb::ShardKey& shard,
                                        const absl::flat_hash_set<std::uint64_t>& feeds,
                                        std::uint64_t rows) const {
  std::vector<Chunk> chunks;
  std::uint64_t found = 0;
  const std::scoped_lock lock(mutex_);
  const auto name = store::ShardName::Of(shard);
  if (const auto staged = changes_.find(change);
      staged != changes_.end() && staged->second.shards.contains(name)) {
    for (const Piece& piece : staged->second.shards.at(name)) {
      if (!feeds.contains(piece.feed)) continue;
      const Bytes& whole = piece.message->bytes;
      chunks.push_back(
          {.bytes = {.view = whole.view.substr(piece.offset, piece.bytes), .owner = whole.owner},
           .rows = piece.rows,
           .is_spilled = !piece.message->in_memory});
      found += piece.rows;
    }
  }
  if (found == rows) return chunks;
  return Fail(
      code::kUnavailable,
      std::format("only {} of {} staged rows are here; it may have restarted", found, rows));
}

void Staging::Drop(std::uint64_t change) {
  DropIf([&](std::uint64_t one, const Staged&) { return one == change; });
}

bool Staging::Clean(const pb::CleanRequest& order) {
  const std::uint64_t writes = store_.WritesBefore(order).value_or(0);
  bool is_complete = true;
  DropIf([&](std::uint64_t change, const Staged& staged) {
    if (change >= order.horizon()) return false;
    is_complete &= staged.written <= writes;
    return staged.written <= writes;
  });
  return is_complete;
}

void Staging::DropIf(absl::FunctionRef<bool(std::uint64_t, const Staged&)> goes) {
  std::vector<Staged> dropped;  // Freed once the lock is released.
  const std::scoped_lock lock(mutex_);
  for (auto next = changes_.begin(); next != changes_.end();) {
    if (!goes(next->first, next->second)) {
      ++next;
      continue;
    }
    for (const auto& message : dropped.emplace_back(std::move(next->second)).messages) {
      if (std::exchange(message->in_memory, false)) bytes_in_memory_ -= message->bytes.view.size();
    }
    pool_.Drop(next->first);
    next = changes_.erase(next);
  }
  std::erase_if(in_memory_, [](const auto& message) { return !message->in_memory; });
}

std::uint64_t Staging::bytes() const {
  const std::scoped_lock lock(mutex_);
  std::uint64_t total = pool_.bytes();
  for (const auto& [change, staged] : changes_) total += staged.bytes;
  return total;
}

}  // namespace shellcube::node
