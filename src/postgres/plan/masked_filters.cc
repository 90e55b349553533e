#include "postgres/plan/masked_filters.h"

#include <numeric>

#include "postgres/pure/combinations.h"
#include "postgres/statistic.h"

extern "C" {
#include <optimizer/optimizer.h>
}

namespace shellcube::postgres {
namespace {

// Beyond one for each filter. Each part costs a distinct count, and n filters can have 2^n.
constexpr std::size_t kMostParts = 32;
// Among more aggregates, distinct counts that may overlap are taken to be nested. To find out costs
// another for each pair.
constexpr int kMostPaired = 16;

Node* AnyOf(List* conditions) { return AsNode(make_orclause(conditions)); }

Node* BigintArray(List* elements) {
  ArrayExpr* array = makeNode(ArrayExpr);
  array->array_typeid = INT8ARRAYOID;
  array->element_typeid = INT8OID;
  array->elements = elements;
  array->location = -1;
  return AsNode(array);
}

Node* Compared(Node* people, const char* sign, std::int64_t bound) {
  return Operator(sign, Copy(people), BigintConstant(bound));
}

List* Folded(void* filter, const FilterRule& rule) {
  PlannerGlobal global{.type = T_PlannerGlobal, .boundParams = rule.parameters};
  PlannerInfo root{.type = T_PlannerInfo, .glob = &global};
  return Conjuncts(eval_const_expressions(&root, AsNode(filter)));
}

bool AreDisjoint(List* a, List* b) {
  return predicate_refuted_by(a, b, /*weak=*/true) || predicate_refuted_by(b, a, /*weak=*/true);
}

// The different FILTERs of aggregates that can be added up. Each answers for what it gives away
// together with those before it, and the narrower come first. Having none is a null filter.
class Family {
 public:
  // Only the facts that meet `common` add to any of them. Those from `late` on come last.
  Family(List* filters, List* common, const FilterRule& rule, std::size_t late = 0)
      : filters_(filters),
        common_(common),
        rule_(rule),
        size_(list_length(filters)),
        overlaps_(size_ * size_),
        implies_(size_ * size_),
        order_(size_) {
    Vector<List*> tests;
    for (Node* filter : Each(filters)) tests.push_back(Folded(filter, rule));
    Vector<int> narrower(size_);
    for (std::size_t a = 0; a < size_; ++a) {
      CHECK_FOR_INTERRUPTS();
      for (std::size_t b = 0; b < a; ++b) {
        if (AreDisjoint(tests[a], tests[b])) continue;
        for (const auto& [one, other] : {std::pair(a, b), std::pair(b, a)}) {
          overlaps_[At(one, other)] = true;
          if (!predicate_implied_by(tests[other], tests[one], /*weak=*/false)) continue;
          implies_[At(one, other)] = true;
          ++narrower[other];
        }
      }
    }
    std::ranges::iota(order_, 0);
    std::ranges::sort(order_, {},
                      [&](std::size_t i) { return std::tuple(i >= late, narrower[i], i); });
  }

  // None, or one.
  [[nodiscard]] List* ConditionsOf(const void* filter) const {
    const auto own =
        std::ranges::find_if(order_, [&](std::size_t i) { return equal(Filter(i), filter); });
    Vector<std::size_t> linked = {*own};
    Vector<std::size_t> others(order_.begin(), own);
    for (std::size_t next = 0; next < linked.size(); ++next) {
      const auto overlaps = [&, from = linked[next]](std::size_t i) -> bool {
        return overlaps_[At(from, i)];
      };
      std::ranges::copy_if(others, std::back_inserter(linked), overlaps);
      std::erase_if(others, overlaps);
    }
    if (linked.size() == 1) return NIL;
    std::ranges::rotate(linked, linked.begin() + 1);
    Part alone(linked.size(), '0');
    alone.back() = '1';
    Node* has_own_people = Compared(PeopleOf(linked, alone), ">=", rule_.least);
    const Vector<Part> parts = PartsOf(linked);
    return ListOf(parts.empty() ? has_own_people
                                : AnyOf(ListOf(has_own_people, CallOfIsApart(linked, parts))));
  }

 private:
  using Part = Vector<char>;  // Whether its facts pass each of some filters, as '1' or '0'.
  using Filters = std::span<const std::size_t>;

  [[nodiscard]] std::size_t At(std::size_t a, std::size_t b) const { return (a * size_) + b; }
  [[nodiscard]] Node* Filter(std::size_t i) const { return Nth(filters_, static_cast<int>(i)); }

  // Those that may have facts and pass a filter, or none if they are too many.
  [[nodiscard]] Vector<Part> PartsOf(Filters filters) const {
    Vector<Part> parts(1);
    for (const std::size_t next : filters) {
      CHECK_FOR_INTERRUPTS();
      Vector<Part> finer;
      for (Part& part : parts) {
        bool may_pass = true;
        bool may_fail = true;
        for (const auto& [earlier, passes] : std::views::zip(filters, part)) {
          may_pass &= passes == '1' ? overlaps_[At(earlier, next)] : !implies_[At(next, earlier)];
          may_fail &= passes == '0' || !implies_[At(earlier, next)];
        }
        if (may_pass) finer.emplace_back(part).push_back('1');
        if (may_fail) finer.emplace_back(std::move(part)).push_back('0');
      }
      if (finer.size() > filters.size() + kMostParts) return {};
      parts = std::move(finer);
    }
    std::erase_if(parts, [](const Part& part) { return !std::ranges::contains(part, '1'); });
    return parts;
  }

  [[nodiscard]] Node* PeopleOf(Filters filters, const Part& part) const {
    Vector<std::size_t> passed;
    for (const auto& [i, passes] : std::views::zip(filters, part)) {
      if (passes == '1') passed.push_back(i);
    }
    List* conditions = Copy(common_);
    for (const auto& [i, passes] : std::views::zip(filters, part)) {
      const auto overlaps = [&](std::size_t other) -> bool { return overlaps_[At(i, other)]; };
      if (passes == '1') {
        conditions = list_concat(conditions, Conjuncts(Copy(Filter(i))));
      } else if (std::ranges::all_of(passed, overlaps)) {
        conditions = lappend(conditions,
                             BooleanTestOf(Conjunction(Conjuncts(Copy(Filter(i)))), IS_NOT_TRUE));
      }
    }
    return Participants(rule_.entity, conditions);
  }

  [[nodiscard]] Node* CallOfIsApart(Filters filters, const Vector<Part>& parts) const {
    List* of_filters = NIL;
    for (const std::size_t& i : filters) of_filters = lappend(of_filters, PeopleOf({&i, 1}, {'1'}));
    List* of_parts = NIL;
    Part membership;
    for (const Part& part : parts) {
      of_parts = lappend(of_parts, PeopleOf(filters, part));
      membership.insert(membership.end(), part.begin(), part.end());
    }
    Const* text = makeConst(TEXTOID, -1, DEFAULT_COLLATION_OID, -1,
                            TextDatum({membership.data(), membership.size()}), false, false);
    return AsNode(makeFuncExpr(
        rule_.is_apart, BOOLOID,
        ListOf(BigintArray(of_filters), BigintArray(of_parts), text, BigintConstant(rule_.least),
               makeBoolConst(rule_.may_show_none(filters_), false)),
        InvalidOid, DEFAULT_COLLATION_OID, COERCE_EXPLICIT_CALL));
  }

  List* filters_;
  List* common_;
  const FilterRule& rule_;
  std::size_t size_;
  // For each pair: whether a fact may pass both, and whether one that passes the first must.
  Vector<bool> overlaps_;
  Vector<bool> implies_;
  Vector<std::size_t> order_;
};

bool IsCount(const Aggref& call) {
  return call.aggfnoid == F_COUNT_ || call.aggfnoid == F_COUNT_ANY;
}

// A sum of equal values is one.
bool MayBeCount(const Aggref& call) {
  return IsCount(call) || FunctionName(call.aggfnoid) == std::string_view("sum");
}

// The column whose NULLs it leaves out, if any.
Node* ColumnOf(const Aggref& call, const FilterRule& rule) {
  Node* argument = call.args != NIL ? ArgumentOf(call) : nullptr;
  return As<Var>(argument) != nullptr ? rule.column_of(*As<Var>(argument)) : nullptr;
}

// count(column) is a count(*) with a narrower filter. That nobody lacks a value is no secret.
void CompareCountsOfColumns(const List* calls, List* conditions, const FilterRule& rule) {
  const auto counts_facts = [](const Aggref* call) {
    return IsCount(*call) && call->aggdistinct == NIL;
  };
  const auto filter_of = [&](const Aggref& call) {
    return Conjunction(lappend(Conjuncts(call.aggfilter), IsNotNullTest(ColumnOf(call, rule))));
  };
  List* filters = NIL;
  List* columns = NIL;
  for (const Aggref* call : Each<Aggref>(calls) | std::views::filter(counts_facts)) {
    Intern(filters, call->aggfilter);
    Intern(columns, ColumnOf(*call, rule));
  }
  if (list_length(columns) < 2) return;
  const auto plain = static_cast<std::size_t>(list_length(filters));
  for (const Aggref* call : Each<Aggref>(calls) | std::views::filter(counts_facts)) {
    if (ColumnOf(*call, rule) != nullptr) Intern(filters, filter_of(*call));
  }
  const auto always = [](List*) { return true; };
  const FilterRule lenient{rule.entity, rule.column_of, rule.parameters,
                           rule.least,  always,         rule.is_apart};
  const Family family(filters, NIL, lenient, plain);
  for (auto [call, own] : std::views::zip(Each<Aggref>(calls), Cells(conditions))) {
    Node* column = counts_facts(call) ? ColumnOf(*call, rule) : nullptr;
    if (column == nullptr) continue;
    Node* lacking = Participants(
        rule.entity, lappend(Conjuncts(call->aggfilter), Negation(IsNotNullTest(column))));
    own.ptr_value = lappend(AsList(own.ptr_value),
                            AnyOf(ListOf(Compared(lacking, "=", 0),
                                         Conjunction(family.ConditionsOf(filter_of(*call))))));
  }
}

// Two counts of participants differ by those who have no fact that passes the narrower filter,
// however many facts fail it. Null if `other` can't be the narrower.
Node* DiffersByEnough(const Aggref& call, const Aggref& other, const FilterRule& rule,
                      bool may_pair) {
  if (call.aggdistinct == NIL || other.aggdistinct == NIL || ColumnOf(call, rule) != nullptr ||
      ColumnOf(other, rule) != nullptr || equal(call.aggfilter, other.aggfilter)) {
    return nullptr;
  }
  List* wider = Folded(call.aggfilter, rule);
  List* narrower = Folded(other.aggfilter, rule);
  const bool is_nested = predicate_implied_by(wider, narrower, /*weak=*/false);
  if (!is_nested &&
      (AreDisjoint(wider, narrower) || predicate_implied_by(narrower, wider, /*weak=*/false)))
    return nullptr;
  Node* all = Participants(rule.entity, Conjuncts(call.aggfilter));
  Node* some = Participants(rule.entity, Conjuncts(other.aggfilter));
  Node* rest = Operator("-", all, some);
  List* cases = ListOf(Compared(some, "<", rule.least), Compared(rest, ">=", rule.least),
                       Compared(rest, "<", 0));
  List* both = ListOf(call.aggfilter, other.aggfilter);
  if (rule.may_show_none(both)) cases = lappend(cases, Compared(rest, "=", 0));
  if (!is_nested && may_pair)
    cases = lappend(cases, Operator("<", all, Participants(rule.entity, ListOf(AnyOf(both)))));
  return AnyOf(cases);
}

std::span<const std::int64_t> Bigints(ArrayType* array) {
  if (ARR_NDIM(array) != 1 || ARR_HASNULL(array)) return {};
  return {reinterpret_cast<const std::int64_t*>(ARR_DATA_PTR(array)),
          static_cast<std::size_t>(ARR_DIMS(array)[0])};
}

}  // namespace

Node* Participants(Var* entity, List* conditions) {
  Aggref* count = AggregateCall(F_COUNT_ANY, ListOf(Copy(entity)));
  SortGroupClause* distinct = makeNode(SortGroupClause);
  distinct->tleSortGroupRef = Nth<TargetEntry>(count->args, 0)->ressortgroupref = 1;
  get_sort_group_operators(entity->vartype, true, true, false, &distinct->sortop, &distinct->eqop,
                           nullptr, &distinct->hashable);
  count->aggdistinct = ListOf(distinct);
  if (conditions != NIL) count->aggfilter = AsExpr(Conjunction(conditions));
  return AsNode(count);
}

List* ConditionsOfShowing(const List* calls, const FilterRule& rule) {
  List* conditions = NIL;
  List* columns = ListOf<Node>(nullptr);  // That one stands for all that may be counts.
  for (const Aggref* call : Each<Aggref>(calls)) {
    Intern(columns, ColumnOf(*call, rule));
    List* own = NIL;
    for (const Aggref* other : Each<Aggref>(calls)) {
      if (Node* condition = DiffersByEnough(*call, *other, rule, list_length(calls) <= kMostPaired))
        Intern(own, condition);
    }
    conditions = lappend(conditions, own);
  }
  for (Node* column : Each(columns)) {
    const auto belongs = [&](const Aggref* call) {
      return column != nullptr ? equal(column, ColumnOf(*call, rule)) : MayBeCount(*call);
    };
    List* filters = NIL;
    for (const Aggref* call : Each<Aggref>(calls)) {
      if (belongs(call)) Intern(filters, call->aggfilter);
    }
    const Family family(filters, column != nullptr ? ListOf(IsNotNullTest(column)) : NIL, rule);
    for (auto [call, own] : std::views::zip(Each<Aggref>(calls), Cells(conditions))) {
      if (belongs(call))
        own.ptr_value = list_concat(AsList(own.ptr_value), family.ConditionsOf(call->aggfilter));
    }
  }
  CompareCountsOfColumns(calls, conditions, rule);
  return conditions;
}

Datum IsApart(FunctionCallInfo fcinfo) {
  const Overlap overlap{.sets = Bigints(PG_GETARG_ARRAYTYPE_P(0)),
                        .parts = Bigints(PG_GETARG_ARRAYTYPE_P(1)),
                        .membership = TextOf(PG_GETARG_DATUM(2)),
                        .least = PG_GETARG_INT64(3),
                        .may_show_none = PG_GETARG_BOOL(4)};
  const std::size_t sets = overlap.sets.size();
  return BoolGetDatum(
      sets > 0 && sets <= MaxTupleAttributeNumber && overlap.parts.size() <= sets + kMostParts &&
      overlap.membership.size() == sets * overlap.parts.size() && IsLastApart(overlap));
}

}  // namespace shellcube::postgres
