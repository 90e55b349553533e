#include "cluster/broadcast/chunk_store.h"

namespace shellcube::cluster {

std::optional<Bytes> ChunkStore::Find(const Digest& name, Time now) {
  if (const auto kept = kept_.find(name); kept != kept_.end()) {
    kept->second.used = now;
    kept_.splice(kept_.end(), kept_, kept);
    return kept->second.chunk;
  }
  const auto lent = lent_.find(name);
  if (lent == lent_.end()) return std::nullopt;
  Bytes chunk{.view = lent->second.view, .owner = lent->second.owner.lock()};
  return chunk.owner ? std::optional(std::move(chunk)) : std::nullopt;
}

Bytes ChunkStore::Lend(const Digest& name, const Bytes& chunk) {
  if (lent_.size() >= next_sweep_size_) {
    absl::erase_if(lent_, [](const auto& named) { return named.second.owner.expired(); });
    next_sweep_size_ = 2 * (lent_.size() + 1);
  }
  Lent& lent = lent_[name];
  if (auto owner = lent.owner.lock()) return {.view = lent.view, .owner = std::move(owner)};
  // With a count of its own, since a weak pointer holds all the memory of a make_shared.
  const auto holder = std::make_shared<const Bytes>(chunk);
  lent = {.view = chunk.view, .owner = holder};
  return {.view = chunk.view, .owner = holder};
}

Bytes ChunkStore::Keep(const Digest& name, const Bytes& chunk, Time now) {
  const Bytes lent = Lend(name, chunk);
  if (kept_.try_emplace(name, Kept{.chunk = lent, .used = now}).second)
    kept_bytes_ += lent.view.size();
  while (kept_bytes_ > most_kept_bytes_) ForgetOldest();
  return lent;
}

void ChunkStore::ForgetUnusedSince(Time time) {
  while (!kept_.empty() && kept_.front().second.used < time) ForgetOldest();
}

void ChunkStore::ForgetOldest() {
  kept_bytes_ -= kept_.front().second.chunk.view.size();
  kept_.pop_front();
}

}  // namespace shellcube::cluster
