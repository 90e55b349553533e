#include "cluster/transfer/kept_chunks.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace shellcube::cluster {

KeptChunks::KeptChunks(Peers& peers, const pb::BuildPlan& plan, Keeping keeping)
    : peers_(peers), plan_(plan), room_bytes_(keeping.most_bytes) {
  const auto is_here = [&](std::uint32_t node) { return keeping.nodes_here.contains(node); };
  for (const pb::BuildTarget& slice : plan.slices()) {
    slices_.push_back({.is_doubled = slice.builders_size() > 1 && is_here(slice.builders(0)) &&
                                     !is_here(slice.builders(1))});
  }
}

Status KeptChunks::Stage(Stager& stager, std::size_t target, std::uint64_t rows,
                         std::string_view bytes) {
  const std::span builders(plan_.slices(static_cast<int>(target)).builders());
  const Stager::Chunk chunk = stager.Enter(target, rows, bytes);
  if (builders.size() == 1) return stager.SendTo(builders, chunk);
  if (Keep(chunk)) return stager.SendTo(builders.first(slices_[target].is_doubled ? 2 : 1), chunk);
  SC_TRY(stager.Narrow(target, 2));
  return stager.SendTo(builders.first(2), chunk);
}

bool KeptChunks::Keep(const Stager::Chunk& chunk) {
  Kept kept{.number = chunk.number, .rows = chunk.rows, .bytes = std::string(chunk.bytes)};
  const std::scoped_lock lock(mutex_);
  if (chunk.bytes.size() > room_bytes_) return false;
  room_bytes_ -= chunk.bytes.size();
  slices_[chunk.target].chunks.push_back(std::move(kept));
  return true;
}

void KeptChunks::Describe(pb::FeedReceipt& receipt) const {
  for (int target = 0; const Slice& slice : slices_) {
    if (receipt.rows(target) > 0 && plan_.slices(target).builders_size() > 1 &&
        (slice.is_doubled || slice.chunks.empty())) {
      receipt.add_doubled(target);
    }
    ++target;
  }
}

void KeptChunks::Resend(std::span<const pb::Recall> recalls, const std::stop_token& stop) const {
  if (recalls.empty()) return;
  const auto drop = [](std::uint32_t, bool is_only_slow) { return !is_only_slow; };
  Stager stager(peers_, plan_.change(), plan_.slices(), drop, recalls.front().feed());
  const std::stop_callback abandon(stop, [&] { stager.Abandon(); });
  for (const pb::Recall& recall : recalls) {
    const std::uint32_t builder = recall.builder();
    const std::uint32_t target = recall.target();
    if (target >= slices_.size() ||
        !std::ranges::contains(plan_.slices(static_cast<int>(target)).builders(), builder)) {
      continue;
    }
    for (const auto& [number, rows, bytes] : slices_[target].chunks) {
      const Stager::Chunk chunk{.target = target, .number = number, .rows = rows, .bytes = bytes};
      if (!stager.SendTo({&builder, 1}, chunk)) return;
    }
  }
  std::ignore = stager.Finish();
}

std::vector<pb::Recall> RecallsFor(std::uint32_t builder, int target, const Targets& slices,
                                   std::span<const pb::FeedReceipt> receipts) {
  const auto& builders = slices[target].builders();
  std::vector<pb::Recall> recalls;
  for (const pb::FeedReceipt& receipt : receipts) {
    const bool was_sent =
        builder == builders[0] ||
        (builder == builders[1] &&
         std::ranges::binary_search(receipt.doubled(), static_cast<std::uint32_t>(target)));
    const bool has_all = was_sent && !std::ranges::contains(receipt.missed(), builder);
    if (has_all || receipt.rows(target) == 0) continue;
    pb::Recall& recall = recalls.emplace_back();
    recall.set_feed(receipt.feed());
    recall.set_builder(builder);
    recall.set_target(target);
  }
  return recalls;
}

}  // namespace shellcube::cluster
