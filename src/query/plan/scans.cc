#include "query/plan/scans.h"

#include <algorithm>

#include "query/aggregate/value_aggregates.h"
#include "query/cuboid/building.h"
#include "query/merge/finish.h"
#include "query/plan/solve_values.h"

namespace shellcube::query {

pb::Cuboid SameRows(const Lowered& lowered, const pb::Expr* key) {
  pb::Cuboid cuboid;
  cuboid.set_grain(lowered.cuboid.grain());
  cuboid.set_use_cells(lowered.cuboid.use_cells());
  if (lowered.cuboid.has_filter()) *cuboid.mutable_filter() = lowered.cuboid.filter();
  *cuboid.mutable_entity_aggregates() = lowered.cuboid.entity_aggregates();
  *cuboid.mutable_steps() = lowered.cuboid.steps();
  pb::GroupingSet& set = *cuboid.add_sets();
  if (key != nullptr) {
    *cuboid.add_keys() = *key;
    set.add_keys(0);
  }
  return cuboid;
}

std::size_t AddAggregate(const pb::Aggregate& aggregate, pb::Cuboid& cuboid, int set) {
  auto& listed = *cuboid.mutable_sets(set)->mutable_aggregates();
  const auto same = std::ranges::find_if(listed, [&](int index) {
    const pb::Aggregate& other = cuboid.aggregates(index);
    return other.function() == aggregate.function() && SameInputs(other, aggregate);
  });
  if (same != listed.end()) return same - listed.begin();
  listed.Add(cuboid.aggregates_size());
  *cuboid.add_aggregates() = aggregate;
  return listed.size() - 1;
}

Result<Answer> SolveAll(const Lowered& lowered, const pb::Layout& layout, const ScanAll& scan) {
  if (std::ranges::any_of(lowered.request.aggregates(), NeedsValues)) {
    return SolveValues(lowered, layout, scan);
  }
  return Finish(lowered, SC_TRY(scan(lowered.cuboid)));
}

}  // namespace shellcube::query
