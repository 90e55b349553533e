#include "cluster/broadcast/trees.h"

#include <algorithm>

namespace shellcube::cluster {

pb::ChunkSource SourceAt(std::string_view address, std::optional<NodeId> node) {
  pb::ChunkSource source;
  source.set_address(address);
  if (node) source.set_node(std::to_underlying(*node));
  return source;
}

ChunkTrees::ChunkTrees(std::vector<Relay> relays, pb::ChunkSource origin)
    : relays_(std::move(relays)), origin_(std::move(origin)) {
  std::ranges::sort(relays_);
}

pb::ChunkSources ChunkTrees::SourcesFor(NodeId node) const {
  pb::ChunkSources sources;
  *sources.mutable_origin() = origin_;
  // Position p's parent is (p - 1) / 2, counted from `first`.
  const auto add_ancestors = [](auto first, std::ptrdiff_t position, auto& path) {
    while (position > 0) {
      position = (position - 1) / 2;
      *path.Add() = SourceAt(first[position].second, first[position].first);
    }
  };
  const auto own = std::ranges::equal_range(relays_, node, {}, &Relay::first);
  add_ancestors(relays_.begin(), own.begin() - relays_.begin(), *sources.mutable_lower());
  add_ancestors(relays_.rbegin(), relays_.end() - own.end(), *sources.mutable_higher());
  return sources;
}

std::vector<pb::ChunkSource> PathOf(const pb::ChunkName& name, const pb::ChunkSources& sources) {
  const auto& ancestors = name.high() % 2 == 0 ? sources.lower() : sources.higher();
  std::vector<pb::ChunkSource> path(ancestors.begin(), ancestors.end());
  path.push_back(sources.origin());
  return path;
}

}  // namespace shellcube::cluster
