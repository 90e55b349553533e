#include "cube/kinds.h"

#include <algorithm>

#include "base/ids.h"

namespace shellcube::cube {

std::set<std::uint32_t> LearnedFragments(const pb::Layout& layout, std::optional<Kind> kind) {
  std::set<std::uint32_t> fragments;
  for (const pb::LearnedCuboid& cuboid : layout.learned()) {
    if (!kind || KindOf(cuboid) == kind) fragments.insert(cuboid.fragment());
  }
  return fragments;
}

std::optional<pb::Lag> LagOf(const pb::Layout& layout, Kind kind) {
  const pb::Lag& lag = kind == Kind::kPeople ? layout.people_lag() : layout.totals_lag();
  if (lag.first_batch() == 0 || !std::ranges::contains(layout.learned(), kind, KindOf))
    return std::nullopt;
  return lag;
}

void SetLag(pb::Layout& layout, Kind kind, const std::optional<pb::Lag>& lag) {
  if (lag) {
    *(kind == Kind::kPeople ? layout.mutable_people_lag() : layout.mutable_totals_lag()) = *lag;
  } else if (kind == Kind::kPeople) {
    layout.clear_people_lag();
  } else {
    layout.clear_totals_lag();
  }
}

pb::Lag LagFrom(std::uint32_t first_batch, std::uint64_t facts) {
  pb::Lag lag;
  lag.set_first_batch(first_batch);
  lag.set_facts(facts);
  return lag;
}

void NoteBatch(pb::Layout& layout, std::uint32_t batch, std::uint64_t facts) {
  for (const Kind kind : kKinds) {
    if (!LagOf(layout, kind) && std::ranges::contains(layout.learned(), kind, KindOf)) {
      SetLag(layout, kind, LagFrom(batch, facts));
    }
  }
}

std::uint32_t EntitiesIn(const pb::Layout& layout) {
  return layout.values().empty() ? 0 : layout.values(std::to_underlying(kEntityColumn));
}

void NoteEntities(pb::Layout& layout, std::uint32_t entities) {
  if (!layout.values().empty()) layout.set_values(std::to_underlying(kEntityColumn), entities);
}

std::set<std::uint32_t> GivenUp(const pb::Table& table) {
  std::set<std::uint32_t> ids;
  for (const pb::Shard& shard : table.shards()) {
    for (const pb::File& file : shard.files())
      ids.insert(file.given_up().begin(), file.given_up().end());
  }
  return ids;
}

}  // namespace shellcube::cube
