#include "postgres/logical/order.h"

#include "postgres/logical/entities.h"
#include "postgres/logical/passes.h"
#include "postgres/statistic.h"

namespace shellcube::postgres::logical {
namespace {

// With no order of its own, the first row is the one that the input gives first.
bool FollowsInput(Plan& plan, const Vector<SortKey>& order) {
  return std::ranges::all_of(
      order, [&](const SortKey& key) { return EntityOf(plan, key.value) != nullptr; });
}

bool MayHeedOrder(const Aggref& call) {
  return StatisticOf(call) ? HeedsOrder(call) : call.aggorder == NIL;
}

// By how many keys a reader sorts for itself. PostgreSQL doesn't sort rows again that are in order
// already, so the further keys of a subquery's ORDER BY decide the reader's ties.
using OwnKeys = int;
constexpr OwnKeys kHeedsOrder = 0;
constexpr OwnKeys kIgnoresOrder = PG_INT32_MAX;

OwnKeys OwnKeysOf(Plan& plan, const Windowed& windowed) {
  const WindowSpec& window = *windowed.window;
  const auto* call = As<Aggref>(windowed.call);
  if (call != nullptr && MayHeedOrder(*call)) return kHeedsOrder;
  if (call != nullptr && window.frame != WindowSpec::Frame::kOther) return kIgnoresOrder;
  if (FollowsInput(plan, window.order)) return kHeedsOrder;
  return list_length(window.partition) + static_cast<int>(window.order.size());
}

OwnKeys OwnKeysOf(const Group& group, const Aggref& call) {
  if (MayHeedOrder(call)) return kHeedsOrder;
  return IsOrderedList(call) ? list_length(group.keys) + list_length(call.aggorder) : kIgnoresOrder;
}

void DropSorts(Plan& plan, Rel& rel, OwnKeys own) {
  if (const auto* sort = rel.As<Sort>(); sort != nullptr && sort->key_count <= own)
    rel.op = Derived{sort->input};
  const auto* group = rel.As<Group>();
  const auto* operation = rel.As<SetOperation>();
  if (group != nullptr || (operation != nullptr && !operation->is_union_all())) own = kIgnoresOrder;
  if (const auto* first = rel.As<First>(); first != nullptr && !first->keeps_ties)
    own = FollowsInput(plan, first->order) ? kHeedsOrder : static_cast<int>(first->order.size());
  for (Column* column : rel.columns) {
    if (const auto* windowed = column->As<Windowed>())
      own = std::min(own, OwnKeysOf(plan, *windowed));
    if (const auto* aggregated = column->As<Aggregated>();
        aggregated != nullptr && group != nullptr)
      own = std::min(own, OwnKeysOf(*group, *aggregated->call));
  }
  for (Rel* input : InputsOf(rel)) DropSorts(plan, *input, own);
}

}  // namespace

RowOrder OrderOf(Rel& rel) {
  if (rel.As<Sort>() != nullptr) return RowOrder::kSorted;
  const auto* operation = rel.As<SetOperation>();
  if (operation != nullptr && operation->is_union_all()) return RowOrder::kBranches;
  const auto* join = rel.As<Join>();
  const Vector<Rel*> inputs = InputsOf(rel);
  if (rel.As<Derived>() != nullptr ||
      (join != nullptr && inputs.size() == 1 && join->conditions == NIL))
    return OrderOf(*inputs.front());
  const auto sorts = [](this auto self, Rel* input) -> bool {
    return input->As<Sort>() != nullptr || std::ranges::any_of(InputsOf(*input), self);
  };
  return sorts(&rel) ? RowOrder::kSorted : RowOrder::kNone;
}

void DropIdleSorts(Plan& plan) {
  DropSorts(plan, *plan.root, plan.reader.heeds_order ? kHeedsOrder : kIgnoresOrder);
  for (Column* column : plan.columns()) {
    if (const auto* subquery = column->As<Subquery>())
      DropSorts(plan, *subquery->rows, kIgnoresOrder);
  }
}

}  // namespace shellcube::postgres::logical
