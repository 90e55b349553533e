#include "postgres/logical/burden.h"

#include "postgres/logical/reach.h"
#include "postgres/plan/settle.h"
#include "postgres/plan/table_sizes.h"

namespace shellcube::postgres::logical {
namespace {

// An exchange moves every row, where groups would move once from each node. So PostgreSQL is left
// this many times more groups than usual, if each has so many rows.
constexpr double kMoreGroups = 10;
constexpr double kRowsOfDenseGroup = 30;
// A small exchange costs little, where PostgreSQL is slow with so many times more rows than usual.
// So it isn't left a window that may well have them.
constexpr double kRiskedRows = 10;
// Of a function that may put many values together, as date_trunc does.
constexpr double kBins = 100;

// Whether it has about as many values as its operands have combinations.
bool KeepsValuesApart(Node* key) {
  if (const OpExpr* operation = BinaryOperation(key)) {
    const std::string_view name = BuiltinOperatorName(operation->opno);
    return name == "+" || name == "-" || name == "*" || name == "||";
  }
  const auto* call = As<FuncExpr>(key);
  return IsA(key, RowExpr) || IsA(key, CoalesceExpr) || IsA(key, RelabelType) ||
         IsA(key, CoerceViaIO) || (call != nullptr && call->funcformat == COERCE_IMPLICIT_CAST) ||
         (call != nullptr && call->funcformat == COERCE_EXPLICIT_CAST);
}

// Each key's columns, or the functions of them that make bins.
void AddFactors(const Plan& plan, Node* key, List*& factors) {
  Column* column = plan.ColumnOf(key);
  const auto* passed = column != nullptr ? column->As<Passed>() : nullptr;
  if (passed != nullptr) return AddFactors(plan, passed->value, factors);
  if (IsA(key, List) || KeepsValuesApart(key))
    return ForEachChild(key, [&](Node* part) { AddFactors(plan, part, factors); });
  if (contain_var_clause(key)) Intern(factors, key);
}

// The last operator that groups, chooses or combines its rows, or else their source.
Rel& TopOf(Rel& rel) {
  const Vector<Rel*> inputs = InputsOf(rel);
  return rel.As<Group>() == nullptr && rel.As<First>() == nullptr && inputs.size() == 1
             ? TopOf(*inputs.front())
             : rel;
}

}  // namespace

Burden::Burden(Plan& plan, const Estimates& estimates, const LocalParts& local, double least_rows)
    : plan_(plan),
      estimates_(estimates),
      local_(local),
      least_rows_(least_rows),
      suits_partial_groups_(SuitsPartialGroups(plan)) {}

// It guesses low, since too many would shuffle all the facts for what a mini-cube could answer. So
// of one dimension's levels only the finest counts.
double Burden::LeastGroups(const List* keys, Rel& input) const {
  const double rows = RowsOf(input);
  List* factors = NIL;
  for (Node* key : Each(keys)) AddFactors(plan_, key, factors);
  Vector<std::pair<std::pair<const Rel*, int>, double>> dimensions;
  double groups = 1;
  for (Node* factor : Each(factors)) {
    double values = estimates_.GroupsOf(ListOf(factor), rows);
    if (!IsA(factor, Var)) values = std::min(values, kBins);
    Column* origin = OriginOf(plan_, factor);
    const auto* facts = origin != nullptr ? origin->owner->As<Facts>() : nullptr;
    const int number =
        facts != nullptr ? DimensionOf(facts->table, origin->As<Stored>()->attribute) : -1;
    if (number >= 0) {
      const std::pair<const Rel*, int> dimension(origin->owner, number);
      auto known = std::ranges::find(dimensions, dimension, [](auto& each) { return each.first; });
      if (known == dimensions.end()) known = dimensions.emplace(known, dimension, 1);
      const double before = std::exchange(known->second, std::max(known->second, values));
      values = known->second / before;
    }
    groups = std::min(groups * values, rows);
  }
  return groups;
}

bool Burden::AreFew(double groups, double rows) const {
  return groups < least_rows_ ||
         (groups < kMoreGroups * least_rows_ && rows > kRowsOfDenseGroup * groups);
}

std::optional<double> Burden::ManyGroupsOf(Rel& rel) const {
  double groups = 0;
  double rows = 0;
  const auto add = [&](const List* keys, Rel& input) {
    groups += LeastGroups(keys, input);
    rows += RowsOf(input);
  };
  if (const auto* group = rel.As<Group>()) add(group->keys, *group->input);
  if (const auto* operation = rel.As<SetOperation>()) {
    for (const auto& [values, side] : std::views::zip(operation->values, operation->sides))
      add(values, *side);
    if (operation->keeps_repeats) return rows;
  }
  return AreFew(groups, rows) ? std::nullopt : std::optional(groups);
}

double Burden::JoinedRows(const Join& join, Rel& member) const {
  if (!suits_partial_groups_) return RowsOf(member);
  List* conditions = list_copy(join.conditions);
  for (const Join::Member& each : join.members) conditions = list_concat(conditions, each.on);
  List* keys = NIL;
  for (Node* condition : Each(conditions)) {
    if (IsClosed(plan_, {{&member}}, condition)) continue;
    ForEachSource(plan_, condition, [&](Column& column) {
      if (Holds(member, column.owner)) Intern(keys, column.reference);
    });
  }
  const double groups = LeastGroups(keys, member);
  return AreFew(groups, RowsOf(member)) ? 0 : groups;
}

// What stands alone and has a small result is pushed by itself, whatever lies under it.
double Burden::Of(Rel& rel, bool is_answer) const {
  check_stack_depth();
  if (local_.Has(rel) || !HasFacts(rel)) return 0;
  const auto* join = rel.As<Join>();
  const auto* first = rel.As<First>();
  const auto* operation = rel.As<SetOperation>();
  const bool is_group = rel.As<Group>() != nullptr;
  const bool only_appends = operation != nullptr && operation->is_union_all();
  double most = 0;
  if (first != nullptr) most = RowsOf(rel);
  if (rel.As<Window>() != nullptr)
    most = std::max(RowsOf(rel), estimates_.SizeOf(rel).most_rows() / kRiskedRows);
  if ((is_group || (operation != nullptr && !only_appends)) && IsClosed(plan_, {{&rel}})) {
    const std::optional<double> groups = ManyGroupsOf(rel);
    if (!groups || (is_group && is_answer)) return 0;
    most = *groups;
  }
  if (first != nullptr && first->partition == NIL && IsClosed(plan_, {{&rel}})) return most;

  is_answer = is_answer && (rel.As<Derived>() != nullptr || rel.As<Sort>() != nullptr ||
                            only_appends || (join != nullptr && join->members.size() == 1));
  Vector<double> sizes;
  for (Rel* input : InputsOf(rel)) {
    most = std::max(most, Of(*input, is_answer));
    const auto* derived = input->As<Derived>();
    if (derived != nullptr && derived->is_lateral && !IsClosed(plan_, {{input}}))
      most =
          std::max(most, OfSubquery(*input, /*may_look_up=*/TopOf(*input).As<Group>() != nullptr));
    if (HasFacts(*input) && operation == nullptr)
      sizes.push_back(join != nullptr ? JoinedRows(*join, *input) : RowsOf(*input));
  }
  std::ranges::sort(sizes, std::greater());
  return sizes.size() < 2 ? most : std::max(most, sizes[1]);
}

// One that only equates keys can be a look-up in its groups.
double Burden::OfSubquery(Rel& rows, bool may_look_up) const {
  Rel* from = &rows;
  while (HasFacts(*from) && !local_.Has(*from) && from->As<Join>() == nullptr)
    from = InputsOf(*from).front();
  const auto* join = HasFacts(*from) ? from->As<Join>() : nullptr;
  if (join == nullptr) return 0;
  List* keys = NIL;
  for (Node* condition : Each(join->conditions)) {
    const std::optional<Equality> equality = AsEquality(condition);
    if (!equality) return std::max(RowsOf(*from), Of(*from, false));
    for (Node* side : Each(equality->test->args)) {
      if (IsClosed(plan_, InputsOf(*from), side)) keys = lappend(keys, side);
    }
  }
  const bool has_few = may_look_up && AreFew(LeastGroups(keys, *from), RowsOf(*from));
  return std::max(has_few ? 0 : RowsOf(*from), Of(*from, false));
}

bool Burden::IsWorthExchanges() const {
  return Of(*plan_.root, !plan_.reader.groups) >= least_rows_ ||
         std::ranges::any_of(local_.other_subqueries, [&](Column* column) {
           return OfSubquery(*column->As<Subquery>()->rows, /*may_look_up=*/true) >= least_rows_;
         });
}

bool Burden::IsBetterGathered(Rel& rel) const {
  const auto* derived = rel.As<Derived>();
  if (derived == nullptr || derived->is_lateral || !HasFacts(rel) || local_.Holds(rel) ||
      !IsClosed(plan_, {{&rel}}))
    return false;
  Rel& top = TopOf(rel);
  const auto* group = top.As<Group>();
  if (group != nullptr && group->keys == NIL) return true;
  const bool is_small = (group != nullptr && !ManyGroupsOf(top)) || RowsOf(rel) < least_rows_;
  return is_small && Of(rel, false) < least_rows_;
}

}  // namespace shellcube::postgres::logical
