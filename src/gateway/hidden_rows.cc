#include "gateway/hidden_rows.h"

#include <array>

#include "query/cuboid/building.h"

namespace shellcube::gateway {
namespace {

using pb::Expr;

// `condition` goes first, so that the rest can't fail on a row that it rejects.
template <class Filtered>
void Guard(Filtered& filtered, const Expr& condition) {
  *filtered.mutable_filter() = filtered.has_filter()
                                   ? query::Node(Expr::AND, false, {&condition, &filtered.filter()})
                                   : condition;
}

}  // namespace

void KeepOnly(const Expr& is_remaining, pb::Step::Scan& scan) { Guard(scan, is_remaining); }

void KeepOnly(const Expr& is_remaining, pb::Cuboid& cuboid) {
  for (pb::Aggregate& aggregate : *cuboid.mutable_entity_aggregates())
    Guard(aggregate, is_remaining);
  if (cuboid.grain() == pb::Cuboid::FACTS) Guard(cuboid, is_remaining);
  if (cuboid.grain() != pb::Cuboid::ENTITIES) return;
  // An entity with no remaining fact has no row.
  Expr facts = query::Node(Expr::ENTITY_AGGREGATE, false);
  facts.set_value(cuboid.entity_aggregates_size());
  pb::Aggregate& count = *cuboid.add_entity_aggregates();
  count.set_function(pb::Aggregate::COUNT);
  Guard(count, is_remaining);
  Guard(cuboid, query::IsAtLeast(facts, 1));
}

// No row reads a rejected entity's aggregates, so they matter only if they can fail.
void KeepOnlyEntities(const Expr& is_remaining, pb::Cuboid& cuboid) {
  constexpr std::array kInfallible{pb::Aggregate::COUNT, pb::Aggregate::MIN, pb::Aggregate::MAX};
  for (pb::Aggregate& aggregate : *cuboid.mutable_entity_aggregates()) {
    if (!std::ranges::contains(kInfallible, aggregate.function()) ||
        query::CanFail(aggregate.filter()) ||
        std::ranges::any_of(aggregate.args(), query::CanFail)) {
      Guard(aggregate, is_remaining);
    }
  }
  Guard(cuboid, is_remaining);
}

}  // namespace shellcube::gateway
