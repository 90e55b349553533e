#include "postgres/logical/order.h"

#include "postgres/logical/entities.h"
#include "postgres/logical/passes.h"
#include "postgres/statistic.h"

namespace shellcube::postgres::logical {
namespace {

// Whether it is the same in all the rows of one run of its query.
bool IsConstant(const Plan& plan, Node* key) {
  Column* column = plan.ColumnOf(key);
  if (column == nullptr) return !AnyChild(key, [&](Node* part) { return !IsConstant(plan, part); });
  const auto* passed = column->As<Passed>();
  return column->As<Outer>() != nullptr ||
         (passed != nullptr && column->owner->As<SetOperation>() == nullptr &&
          IsConstant(plan, passed->value));
}

bool MayHeedOrder(const Aggref& call) {
  return StatisticOf(call) ? HeedsOrder(call) : call.aggorder == NIL;
}

// By how many keys a reader sorts for itself. PostgreSQL doesn't sort rows again that are in order
// already, so the further keys of a subquery's ORDER BY decide the reader's ties.
using OwnKeys = int;
constexpr OwnKeys kHeedsOrder = 0;
constexpr OwnKeys kIgnoresOrder = PG_INT32_MAX;

// PostgreSQL drops constant and repeated keys. With no order left, the first row is the one that
// the input gives first.
OwnKeys OwnKeysOf(Plan& plan, const List* partition, const Vector<SortKey>& order) {
  List* keys = NIL;
  const auto add = [&](Node* key) {
    const int count = list_length(keys);
    return !IsConstant(plan, key) && Intern(keys, key) == count;
  };
  std::ranges::for_each(Each(partition), add);
  bool sorts = false;
  for (const SortKey& key : order) sorts |= add(key.value) && EntityOf(plan, key.value) == nullptr;
  return sorts ? list_length(keys) : kHeedsOrder;
}

OwnKeys OwnKeysOf(Plan& plan, const Windowed& windowed) {
  const WindowSpec& window = *windowed.window;
  const auto* call = As<Aggref>(windowed.call);
  if (call != nullptr && MayHeedOrder(*call)) return kHeedsOrder;
  if (call != nullptr && window.frame != WindowSpec::Frame::kOther) return kIgnoresOrder;
  return OwnKeysOf(plan, window.partition, window.order);
}

OwnKeys OwnKeysOf(Plan& plan, const Group& group, const Aggref& call) {
  if (MayHeedOrder(call)) return kHeedsOrder;
  if (!IsOrderedList(call)) return kIgnoresOrder;
  Vector<SortKey> order;
  for (auto* clause : Each<SortGroupClause>(call.aggorder))
    order.emplace_back(get_sortgroupclause_expr(clause, call.args), clause);
  return OwnKeysOf(plan, group.keys, order);
}

void DropSorts(Plan& plan, Rel& rel, OwnKeys own) {
  if (const auto* sort = rel.As<Sort>(); sort != nullptr && sort->key_count <= own)
    rel.op = Derived{sort->input};
  const auto* group = rel.As<Group>();
  const auto* operation = rel.As<SetOperation>();
  if (group != nullptr || (operation != nullptr && !operation->is_union_all())) own = kIgnoresOrder;
  if (const auto* first = rel.As<First>(); first != nullptr && !first->keeps_ties)
    own = OwnKeysOf(plan, NIL, first->order);
  for (Column* column : rel.columns) {
    if (const auto* windowed = column->As<Windowed>())
      own = std::min(own, OwnKeysOf(plan, *windowed));
    if (const auto* aggregated = column->As<Aggregated>();
        aggregated != nullptr && group != nullptr)
      own = std::min(own, OwnKeysOf(plan, *group, *aggregated->call));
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

bool LeadsWithFacts(Rel& rel) {
  const Vector<Rel*> inputs = InputsOf(rel);
  return inputs.empty() ? rel.As<Facts>() != nullptr : LeadsWithFacts(*inputs.front());
}

void DropIdleSorts(Plan& plan) {
  DropSorts(plan, *plan.root, plan.reader.heeds_order ? kHeedsOrder : kIgnoresOrder);
  for (Column* column : plan.columns()) {
    if (const auto* subquery = column->As<Subquery>())
      DropSorts(plan, *subquery->rows, kIgnoresOrder);
  }
}

}  // namespace shellcube::postgres::logical
