#include "load/erasure/mark_of_condition.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <format>
#include <limits>
#include <ranges>
#include <set>
#include <utility>

#include "cluster/erasure/marks.h"
#include "cluster/transfer/deltas.h"
#include "load/cells.h"
#include "schema/dictionary.h"
#include "schema/labels.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

using Limits = std::numeric_limits<std::int64_t>;

// A mark is in the state, which must fit a disk's reserve, and goes to the nodes with each slice.
constexpr int kMostRanges = 10'000;

// Requires: it lies after those that the test has.
void AddRange(std::int64_t least, std::int64_t greatest, pb::Mark::Test& test) {
  auto& ends = *test.mutable_ranges();
  if (!ends.empty() && *ends.rbegin() == least - 1) {
    *ends.rbegin() = greatest;
  } else {
    ends.Add(least);
    ends.Add(greatest);
  }
}

bool Suits(Literal::Kind kind, pb::Type type) {
  switch (kind) {
    case Literal::Kind::kQuoted:
      return true;
    case Literal::Kind::kNumber:
      return type == pb::TYPE_INTEGER || type == pb::TYPE_BIGINT;
    case Literal::Kind::kBoolean:
      return type == pb::TYPE_BOOLEAN;
    case Literal::Kind::kDate:
      return type == pb::TYPE_DATE;
    case Literal::Kind::kText:
      return type == pb::TYPE_TEXT;
  }
  std::unreachable();
}

// It is 0 for text.
Result<std::int64_t> ValueOf(const Literal& literal, const pb::ColumnSchema& level) {
  const bool suits = Suits(literal.kind, level.type());
  if (suits && level.type() == pb::TYPE_TEXT) return 0;
  if (const Value value = suits ? ParseValue(literal.text, level, {}).value_or(Value()) : Value()) {
    return *value;
  }
  return Fail(code::kInvalid,
              std::format("{} is not a value of {} ({})", Excerpt(literal.text), level.name(),
                          schema::SqlTypeName(level)),
              "Put text in single quotes, with no type, and write a date as '2020-01-31'.");
}

Status AddValues(const Term& term, pb::ColumnSchema level, pb::Mark::Test& test) {
  // A restore may repeat a condition from after the level was widened.
  if (level.type() == pb::TYPE_INTEGER) level.set_type(pb::TYPE_BIGINT);
  std::set<std::int64_t> values;
  for (const Literal& literal : term.values) values.insert(SC_TRY(ValueOf(literal, level)));
  // Each value, and each stretch between them, either passes or doesn't.
  const bool below_passes = (term.test != Term::Test::kIn) != term.is_negated;
  const bool equal_passes = (term.test != Term::Test::kBelow) != term.is_negated;
  std::int64_t next = Limits::min();
  for (const std::int64_t value : values) {
    if (below_passes && next < value) AddRange(next, value - 1, test);
    if (equal_passes) AddRange(value, value, test);
    if (value == Limits::max()) return {};
    next = value + 1;
  }
  if (term.is_negated) AddRange(next, Limits::max(), test);
  return {};
}

Status AddLabels(cluster::Files& files, const pb::Table& table, const Term& term,
                 pb::Mark::Test& test) {
  absl::flat_hash_set<std::string_view> listed;
  for (const Literal& literal : term.values) listed.insert(literal.text);
  const auto passes = [&](std::string_view label) {
    if (term.test == Term::Test::kIn) return listed.contains(label) != term.is_negated;
    const std::string_view bound = term.values.front().text;
    return (term.test == Term::Test::kBelow ? label < bound : label <= bound) != term.is_negated;
  };
  bool has_passed = false;  // No row has a label that is gone, so that goes with its neighbour.
  const auto search = [&](std::int64_t number, std::string_view label) {
    if (label != schema::kGoneLabel) has_passed = passes(label);
    if (has_passed) AddRange(number, number, test);
  };
  return cluster::ForEachLabel(files, table, ColumnId{test.column()}, search);
}

}  // namespace

Result<std::vector<pb::ColumnSchema>> LevelsOf(const pb::TableSchema& schema,
                                               std::span<const Term> terms) {
  std::vector<pb::ColumnSchema> named;
  for (const Term& term : terms) {
    const auto level = schema::FindColumn(schema, term.level);
    if (level && level->role == schema::Role::kLevel) {
      for (const Literal& literal : term.values) SC_TRY(ValueOf(literal, *level->column));
      named.push_back(*level->column);
      continue;
    }
    std::vector<std::string> levels;
    for (const schema::ColumnRef& column : schema::Columns(schema)) {
      if (column.role == schema::Role::kLevel) levels.push_back(column.name());
    }
    constexpr std::string_view kOnlyLevels =
        "A condition tests levels. `shellcube withdraw` removes participants, and "
        "`shellcube load --replace-by` corrects single facts.";
    return Fail(
        code::kNotFound,
        std::format("table {} has no level {}", schema.name(), Excerpt(term.level)),
        level ? std::string(kOnlyLevels) : schema::Suggest(term.level, levels, kOnlyLevels));
  }
  return named;
}

Result<pb::Mark> MarkOfCondition(cluster::Files& files, const pb::Table& table,
                                 std::span<const Term> terms,
                                 std::span<const pb::ColumnSchema> levels,
                                 std::uint32_t first_batch, std::uint32_t last_batch) {
  pb::Mark mark = cluster::MarkOfBatches(first_batch, last_batch);
  for (const auto& [term, level] : std::views::zip(terms, levels)) {
    pb::Mark::Test& test = *mark.add_tests();
    test.set_column(level.id());
    if (term.test == Term::Test::kIsNull) {
      test.set_passes_null(!term.is_negated);
      if (term.is_negated) AddRange(Limits::min(), Limits::max(), test);
    } else {
      SC_TRY(level.type() == pb::TYPE_TEXT ? AddLabels(files, table, term, test)
                                           : AddValues(term, level, test));
    }
  }
  return mark;
}

Status CheckSize(const pb::Mark& mark, std::span<const Term> terms) {
  int ranges = 0;
  for (const auto& [term, test] : std::views::zip(terms, mark.tests())) {
    ranges += test.ranges_size() / 2;
    if (ranges > kMostRanges) {
      return Fail(code::kLimit,
                  std::format("the condition picks more than {} scattered values of {}",
                              kMostRanges, term.level),
                  "Retract them in several steps, or by a coarser level.");
    }
  }
  return {};
}

}  // namespace shellcube::load
