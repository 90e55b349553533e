#include "gateway/long_lists.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/ids.h"
#include "gateway/hidden_rows.h"
#include "query/cuboid/building.h"

namespace shellcube::gateway {
namespace {

constexpr std::size_t kBoundsInPart = 1 << 17;  // A MiB.

bool ListsEntities(const pb::Expr& test) {
  return test.op() == pb::Expr::IN_SET && test.args(0).op() == pb::Expr::COLUMN &&
         test.args(0).value() == std::to_underlying(kEntityColumn) && !test.set().has_null();
}

void FindLongest(const pb::Expr& condition, const pb::ValueSet*& longest) {
  if (condition.op() == pb::Expr::AND) {
    for (const pb::Expr& part : condition.args()) FindLongest(part, longest);
  } else if (ListsEntities(condition) && condition.set().bounds_size() > longest->bounds_size()) {
    longest = &condition.set();
  }
}

// The condition stays the same for the entities from `low` to `high`.
void Clip(pb::Expr& condition, std::int64_t low, std::int64_t high) {
  if (condition.op() == pb::Expr::AND) {
    for (pb::Expr& part : *condition.mutable_args()) Clip(part, low, high);
  }
  if (!ListsEntities(condition)) return;
  auto& bounds = *condition.mutable_set()->mutable_bounds();
  google::protobuf::RepeatedField<std::int64_t> kept;
  for (int i = 0; i < bounds.size() && bounds[i] <= high; i += 2) {
    if (bounds[i + 1] < low) continue;
    kept.Add(std::max(bounds[i], low));
    kept.Add(std::min(bounds[i + 1], high));
  }
  bounds.Swap(&kept);
}

// An exchange mixes entities. Other sources would give rows to those that a cut leaves out.
bool CanBeCut(const pb::Step& step) {
  const pb::ValueSet* list = &pb::ValueSet::default_instance();
  FindLongest(step.scan().filter(), list);
  return step.has_scan() ? !list->bounds().empty()
                         : !step.has_exchange() && !step.values().has_entities();
}

}  // namespace

LongList::LongList(const pb::Cuboid& cuboid) : cuboid_(cuboid) {
  if (cuboid.grain() != pb::Cuboid::STEPS) FindLongest(cuboid.filter(), longest_);
  if (!std::ranges::all_of(cuboid.steps(), CanBeCut)) return;
  for (const pb::Step& step : cuboid.steps()) FindLongest(step.scan().filter(), longest_);
}

std::size_t LongList::parts() const {
  return (longest_->bounds_size() + kBoundsInPart - 1) / kBoundsInPart;
}

pb::Cuboid LongList::Cut(std::size_t begin, std::size_t end) const {
  const std::span<const std::int64_t> bounds = longest_->bounds();
  const std::int64_t low = begin == 0 ? INT64_MIN : bounds[begin * kBoundsInPart];
  const std::int64_t high = end == parts() ? INT64_MAX : bounds[end * kBoundsInPart] - 1;
  pb::Cuboid cut = cuboid_;
  if (cut.grain() == pb::Cuboid::STEPS) {
    for (pb::Step& step : *cut.mutable_steps()) {
      if (step.has_scan()) Clip(*step.mutable_scan()->mutable_filter(), low, high);
    }
    KeepOnlyEntities(query::IsWithin(query::Node(pb::Expr::COLUMN, false), low, high), cut);
    return cut;
  }
  Clip(*cut.mutable_filter(), low, high);
  for (pb::Aggregate& aggregate : *cut.mutable_entity_aggregates()) {
    if (aggregate.has_filter()) Clip(*aggregate.mutable_filter(), low, high);
  }
  return cut;
}

}  // namespace shellcube::gateway
