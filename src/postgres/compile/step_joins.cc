// Joins within an entity. Equalities become keys, and so do patterns that a small table gives for
// labels, once the dictionary has told which labels each row matches.
#include "postgres/compile/steps.h"

namespace shellcube::postgres {
namespace {

using Join = pb::Step::Join;

// The step that lists a small table's rows, if that is all that `draft` has.
Program::Draft* ValuesIn(Program::Draft* draft) {
  if (draft->message->has_project()) return ValuesIn(draft->inputs.front());
  return draft->message->has_values() && !draft->has_source && draft->columns.size() == 1 ? draft
                                                                                          : nullptr;
}

bool DropsUnmatched(const Step& step) {
  return step.join == Join::INNER || step.join == Join::SEMI ||
         (step.keeps_more && !step.keeps_first);
}

// The labels of one column that each row of a table matches.
struct Matches {
  Term column;
  Vector<Value> rows;
  Vector<Value> labels;
};

}  // namespace

bool Steps::AddKey(Node* condition, const Step& step, Draft& join) {
  const std::optional<Equality> equality = AsEquality(condition);
  if (!equality) return false;
  std::array sides{Nth(equality->test->args, 0), Nth(equality->test->args, 1)};
  if (ReadsAny(sides[0], *step.inputs.back())) std::swap(sides[0], sides[1]);
  const Oid family = ComparisonFamily(exprType(sides[0]));
  const auto suits = [&](std::size_t side) {
    return DependsOnFacts(sides[side]) && ReadsOnly(sides[side], *step.inputs[side]) &&
           ComparisonFamily(exprType(sides[side])) == family;
  };
  if (!OidIsValid(family) || !suits(0) || !suits(1) ||
      (family == TEXTOID && !SortsBytewise(equality->test->inputcollid)))
    return false;
  // A key is evaluated for rows that have no partner too. So after an error, one that may fail is
  // tested for each pair instead.
  const auto value_of = [&](Node* side) -> std::optional<Operand> {
    if (!MayFail(side)) return compiler_.ValueOf(side);
    if (compiler_.options_.guards_errors) return std::nullopt;
    return compiler_.WithoutProbes([&] { return compiler_.ValueOf(side); });
  };
  const Program::Place around = place_;
  place_.step = join.inputs.front();
  const std::optional<Operand> first = value_of(sides[0]);
  place_.outer.push_back(std::exchange(place_.step, join.inputs.back()));
  const std::optional<Operand> second = first ? value_of(sides[1]) : std::nullopt;
  place_ = around;
  if (!first || !second) return false;
  const auto terms = EquatedTerms(terms_, *first, *second, equality->test->inputcollid);
  if (!terms) return false;
  Join::Key& key = *join.message->mutable_join()->add_keys();
  key.unsafe_arena_set_allocated_left(Shared(terms->first));
  key.unsafe_arena_set_allocated_right(Shared(terms->second));
  key.set_nulls_match(equality->matches_null);
  if (terms->second->op() == pb::Expr::LOOKUP && DropsUnmatched(step) && !equality->matches_null &&
      !terms->first->is_double() && !terms->second->map().has_null_to()) {
    Vector<std::int64_t> keys(terms->second->map().to().begin(), terms->second->map().to().end());
    const Term is_listed = terms_.InSet(terms->first, SetOf(keys));
    if (!query::CanFail(*is_listed)) program_.Narrow(*join.inputs.front(), is_listed);
  }
  return true;
}

std::optional<Vector<Term>> Steps::TestsForEachRow(Node* condition, const JoinPass& table) {
  List* of_rows = NIL;
  const bool is_safe = Succeeds([&] {
    for (std::size_t row = 0; row + 1 < table.codes.size(); ++row)
      of_rows = lappend(of_rows, Folded(WithRow(condition, table.fields, row)));
  });
  if (!is_safe) return std::nullopt;
  return compiler_.WithoutProbes([&] {
    Vector<Term> each;
    for (Node* test : Each(of_rows)) each.push_back(compiler_.Condition(test));
    return each;
  });
}

bool Steps::AddMatches(Node* condition, const Step& step, Draft& join, Vector<Term>& tests) {
  // A NULL label would pass it for every row, which no list of labels can say.
  if (const auto* test = As<BooleanTest>(condition);
      test != nullptr && test->booltesttype == IS_NOT_FALSE)
    return false;
  const JoinPass* table = nullptr;
  std::int64_t most_labels = 0;
  const bool reads_other = AnyColumn(condition, [&](const Var& column) {
    if (step.inputs.back()->Shows(column)) return (table = Of(column).table) == nullptr;
    const schema::ColumnDictionary* labels = Of(column).operand.labels;
    if (labels != nullptr) most_labels = std::max<std::int64_t>(most_labels, std::ssize(*labels));
    return labels == nullptr || !compiler_.LevelOf(column) || !step.inputs.front()->Shows(column);
  });
  Draft* values = ValuesIn(join.inputs.back());
  if (reads_other || table == nullptr || most_labels == 0 || values == nullptr ||
      (step.join == Join::FULL && !step.keeps_more))
    return false;
  // Each row may try every label. A key leaves far fewer pairs, which a probe can find.
  constexpr std::int64_t kFewPairs = 1'000'000;
  if (!join.message->join().keys().empty() && most_labels * std::ssize(table->codes) > kFewPairs)
    return false;
  const std::optional<Vector<Term>> of_rows = TestsForEachRow(condition, *table);
  if (!of_rows) return false;
  Vector<Matches> columns;
  const auto add = [&](std::int64_t row, const pb::Expr& test) {
    if (test.op() != pb::Expr::IN_SET || test.args(0).op() != pb::Expr::COLUMN ||
        test.set().has_null())
      return false;
    auto known = std::ranges::find(columns, test.args(0).value(),
                                   [](const Matches& each) { return each.column->value(); });
    if (known == columns.end()) known = columns.emplace(known, &test.args(0));
    for (int i = 0; i < test.set().bounds_size(); i += 2) {
      const std::int64_t last = std::min(test.set().bounds(i + 1), most_labels - 1);
      for (std::int64_t label = std::max<std::int64_t>(test.set().bounds(i), 0); label <= last;
           ++label) {
        known->rows.emplace_back(row);
        known->labels.emplace_back(label);
      }
    }
    return known->rows.size() <= kMaxProbedRows;
  };
  for (const auto& [row, test] : std::views::enumerate(*of_rows)) {
    const auto add_to_row = [&](const pb::Expr& part) { return add(row, part); };
    if (test->op() == pb::Expr::OR ? !std::ranges::all_of(test->args(), add_to_row)
                                   : !add(row, *test))
      return false;
  }
  if (DropsUnmatched(step)) program_.Narrow(*join.inputs.front(), terms_.Any(*of_rows));
  if (columns.size() == 1) {
    pb::Step::Values& pairs = *values->message->mutable_values();
    pairs.Clear();
    AddValues(pairs, columns.front().rows);
    AddValues(pairs, columns.front().labels);
    Join::Key& key = *join.message->mutable_join()->add_keys();
    key.unsafe_arena_set_allocated_left(Shared(columns.front().column));
    key.unsafe_arena_set_allocated_right(Shared(program_.AddColumn(*values, false)));
    return true;
  }
  // A row must match once, however many of the columns do.
  Vector<Term> either;
  const std::int64_t rows = std::ssize(*of_rows);
  for (const Matches& each : columns) {
    Vector<std::int64_t> pairs;
    for (const auto& [row, label] : std::views::zip(each.rows, each.labels))
      pairs.push_back((label.value_or(0) * rows) + row.value_or(0));
    either.push_back(
        terms_.InSet(terms_.Apply(pb::Expr::ADD, {terms_.Times(each.column, rows), table->index}),
                     SetOf(pairs)));
  }
  tests.push_back(terms_.Any(either));
  return true;
}

// A probe finds the rows of the list that some entity matches. The others join no row, in one
// slice.
Steps::Draft* Steps::AddUnmatched(Draft* matched, const Step& list) {
  JoinPass& table = *tables_.back();
  const Column& found = compiler_.ProbeInputs(AsNode(list.columns), {{table.index}}).keys.front();
  Vector<bool> is_matched(table.codes.size() - 1);
  for (const std::int64_t row : found.values) is_matched[static_cast<std::size_t>(row)] = true;
  Vector<Value> others;
  for (const auto& [row, is] : std::views::enumerate(is_matched)) {
    if (!is) others.emplace_back(row);
  }
  Draft* values = program_.AddLoneRows(others.size());
  AddValues(*values->message->mutable_values(), others);
  const Term row =
      terms_.If(terms_.IsNull(table.index), program_.AddColumn(*values, false), table.index);
  Join& join = *Begin({matched, values}, true)->message->mutable_join();
  join.set_kind(Join::FULL);
  join.unsafe_arena_set_allocated_condition(Shared(terms_.Truth(false)));
  Above(place_.step)
      ->message->mutable_project()
      ->mutable_columns()
      ->UnsafeArenaAddAllocated(Shared(row));
  table.index = program_.AddColumn(*place_.step, false);
  return place_.step;
}

// It stays an inner join while its conditions are compiled, so that a probe sees the pairs of rows.
Steps::Draft* Steps::AddJoin(const Step& step) {
  const Vector<Draft*> outer = step.keeps_more ? std::exchange(place_.outer, {}) : place_.outer;
  Draft* first = Add(*step.inputs.front());
  const bool is_lateral = step.join != Join::FULL;
  if (is_lateral) place_.outer.push_back(first);
  Draft* second = Add(*step.inputs.back());
  if (is_lateral) place_.outer.pop_back();
  Draft* draft = Begin({first, second}, first->has_source || second->has_source);
  Join& join = *draft->message->mutable_join();
  Vector<Term> tests;
  List* rest = NIL;
  for (Node* condition : Each(Conjuncts(Conjunction(step.conditions)))) {
    if (!AddKey(condition, step, *draft)) rest = lappend(rest, condition);
  }
  for (Node* condition : Each(std::exchange(rest, NIL))) {
    if (!AddMatches(condition, step, *draft, tests)) rest = lappend(rest, condition);
  }
  const Term others =
      compiler_.Assuming(terms_.All(tests), [&] { return compiler_.Condition(Conjunction(rest)); });
  const Term condition = terms_.Both(terms_.All(tests), others);
  if (!IsTrue(condition)) join.unsafe_arena_set_allocated_condition(Shared(condition));
  if (step.keeps_more) {
    draft = AddUnmatched(draft, *step.inputs.back());
    if (step.keeps_first) join.set_kind(Join::LEFT);
    place_.outer = outer;
    return draft;
  }
  join.set_kind(step.join);
  draft->has_source = step.HasSource();
  for (const auto* found : Each<Var>(step.columns))
    Define(*found).operand = {.term = program_.AddColumn(*draft, false), .type = BOOLOID};
  return draft;
}

}  // namespace shellcube::postgres
