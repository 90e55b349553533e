#include "controller/clean_plan.h"

#include <algorithm>
#include <vector>

#include "base/file_digest.h"

namespace shellcube::controller {

std::uint64_t Horizon(const pb::Root& root, std::span<const cluster::OpenChange> changes,
                      std::uint64_t revision) {
  std::uint64_t horizon = root.id_base() + revision + 1;
  for (const cluster::OpenChange& change : changes) horizon = std::min(horizon, change.id());
  return horizon;
}

absl::flat_hash_set<std::uint32_t> Bereaved(const pb::State& state, const Liveness& liveness) {
  absl::flat_hash_set<std::uint32_t> nodes;
  for (const pb::Shard& shard : cluster::ShardsOf(state)) {
    for (const pb::File& file : shard.files()) {
      const auto has_it = [&](std::uint32_t node) {
        return liveness[node].MayServe(DigestOf(file));
      };
      if (std::ranges::none_of(file.holders(), has_it))
        nodes.insert(file.holders().begin(), file.holders().end());
    }
  }
  return nodes;
}

pb::CleanRequest CleanOrder(const Holdings& kept, std::uint32_t node, std::uint64_t horizon) {
  std::vector<Digest> files;
  if (const auto found = kept.find(node); found != kept.end()) {
    for (const auto& [file, bytes] : found->second) files.push_back(file);
  }
  std::ranges::sort(files);
  pb::CleanRequest order;
  order.set_horizon(horizon);
  for (const Digest& file : files) *order.add_keep() = FileNamed(file, 0);
  return order;
}

}  // namespace shellcube::controller
