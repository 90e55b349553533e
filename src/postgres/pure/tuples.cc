// A long OR of tuples, such as (a, b) IN ((1, 2), (3, 4), ...), as one look-up.
#include <absl/container/btree_map.h>

#include <algorithm>
#include <ranges>
#include <vector>

#include "postgres/pure/terms.h"
#include "postgres/pure/value_set.h"

namespace shellcube::postgres {
namespace {

// The columns that a conjunction holds to one value each. Empty if it does anything else.
std::vector<std::int64_t> ColumnsOf(Term conjunction) {
  std::vector<std::int64_t> columns;
  if (conjunction->op() != pb::Expr::AND) return columns;
  for (const pb::Expr& test : conjunction->args()) {
    const pb::ValueSet& set = test.set();
    if (test.op() != pb::Expr::IN_SET || test.args(0).op() != pb::Expr::COLUMN ||
        test.args(0).is_double() || set.has_null() || set.bounds_size() != 2 ||
        set.bounds(0) != set.bounds(1)) {
      return {};
    }
    columns.push_back(test.args(0).value());
  }
  return columns;
}

}  // namespace

// Each column's own test stays, since it lets the nodes skip fragments and most rows.
Term Terms::AnyTuple(std::span<const Term> tuples) {
  std::vector<Term> leaves;
  std::vector<Term> tests;
  std::vector<Column> columns;
  for (int position = 0; position < tuples.front()->args_size(); ++position) {
    Column& column = columns.emplace_back();
    for (const Term tuple : tuples) column.push_back(tuple->args(position).set().bounds(0));
    std::vector<std::int64_t> values(column.values.begin(), column.values.end());
    tests.push_back(
        InSet(leaves.emplace_back(&tuples.front()->args(position).args(0)), SetOf(values)));
  }
  std::vector<Value> codes(tuples.size());
  const Term combination = Combination(leaves, columns, codes);
  std::vector<std::int64_t> listed;
  for (const Value code : codes) listed.push_back(code.value_or(0));
  tests.push_back(InSet(combination, SetOf(listed)));
  return All(tests);
}

std::vector<Term> Terms::WithTuplesJoined(std::span<const Term> alternatives) {
  absl::btree_map<std::vector<std::int64_t>, std::vector<Term>> by_columns;
  for (const Term alternative : alternatives)
    by_columns[ColumnsOf(alternative)].push_back(alternative);
  std::vector<Term> joined;
  // Tuples can't fail, so they may come first. The rest keep their order.
  for (const auto& [columns, terms] : by_columns | std::views::reverse) {
    if (columns.empty() || terms.size() < kFewestTuples) {
      joined.insert(joined.end(), terms.begin(), terms.end());
    } else {
      joined.push_back(AnyTuple(terms));
    }
  }
  return joined;
}

}  // namespace shellcube::postgres
