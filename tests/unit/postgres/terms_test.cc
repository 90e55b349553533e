#include "postgres/pure/terms.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <array>
#include <functional>
#include <random>
#include <set>

#include "postgres/pure/value_set.h"
#include "query/expression/expression.h"

namespace shellcube::postgres {
namespace {

const std::array<Value, 8> kValues{std::nullopt, kLowest, kLowest + 1, 0, 1, 2,
                                   kHighest - 1, kHighest};
using Row = std::array<Value, 2>;

// A term, and what it must give, worked out with no folding.
struct Model {
  Term term;
  std::function<Value(const Row&)> value;
};

class RandomTerms {
 public:
  RandomTerms(Terms& terms, std::uint64_t seed) : terms_(terms), random_(seed) {}

  Model Condition(int depth) {
    const std::uint64_t kind = depth == 0 ? 0 : random_() % 4;
    if (kind == 0) return Test(Operand(depth));
    const Model a = Condition(depth - 1);
    if (kind == 1) return {terms_.Not(a.term), [=](const Row& row) { return a.value(row) == 0; }};
    const Model b = Condition(depth - 1);
    if (kind == 2) {
      return {terms_.Both(a.term, b.term),
              [=](const Row& row) { return a.value(row) == 1 && b.value(row) == 1; }};
    }
    return {terms_.Either(a.term, b.term),
            [=](const Row& row) { return a.value(row) == 1 || b.value(row) == 1; }};
  }

 private:
  Value AnyValue() { return kValues[random_() % kValues.size()]; }

  Model Test(const Model& operand) {
    const std::int64_t low = AnyValue().value_or(0);
    const std::int64_t high = AnyValue().value_or(0);
    const Value single = AnyValue();
    const pb::ValueSet set =
        Union(RangeSet(low, high), single ? RangeSet(*single, *single) : NullSet());
    return {terms_.InSet(operand.term, set), [=](const Row& row) {
              const Value value = operand.value(row);
              return value == single || (value && low <= *value && *value <= high);
            }};
  }

  Model Operand(int depth) {
    const std::uint64_t kind = random_() % (depth == 0 ? 3 : 5);
    if (kind < 2) {
      return {terms_.Leaf(pb::Expr::COLUMN, static_cast<std::int64_t>(kind), false),
              [=](const Row& row) { return row[kind]; }};
    }
    if (const Value value = AnyValue(); kind == 2)
      return {terms_.Constant(value), [=](const Row&) { return value; }};
    const Model a = Operand(depth - 1);
    if (kind == 3) {
      std::vector<Entry> entries;
      for (const Value from : kValues) {
        if (random_() % 2 == 0) entries.push_back({.from = from, .to = AnyValue()});
      }
      std::ranges::shuffle(entries, random_);
      return {terms_.Lookup(a.term, entries), [=](const Row& row) {
                const auto found = std::ranges::find(entries, a.value(row), &Entry::from);
                return found == entries.end() ? Value() : found->to;
              }};
    }
    const Model when = Condition(depth - 1);
    const Model b = Operand(depth - 1);
    return {terms_.If(when.term, a.term, b.term),
            [=](const Row& row) { return (when.value(row) == 1 ? a : b).value(row); }};
  }

  Terms& terms_;
  std::mt19937_64 random_;
};

// Every pair of kValues.
std::array<Column, 2> AllRows() {
  std::array<Column, 2> columns;
  for (const Value first : kValues) {
    for (const Value second : kValues) {
      columns[0].push_back(first);
      columns[1].push_back(second);
    }
  }
  return columns;
}

Column Evaluate(Term term, const std::array<Column, 2>& columns) {
  return query::Evaluate(*term, columns[0].size(),
                         [&](const pb::Expr& leaf) -> const Column& {
                           return columns[static_cast<std::size_t>(leaf.value())];
                         })
      .value();
}

TEST(Terms, FoldingChangesNoAnswer) {
  const std::array<Column, 2> columns = AllRows();
  for (std::uint64_t seed = 0; seed < 3000; ++seed) {
    google::protobuf::Arena arena;
    Terms terms(&arena);
    const Model model = RandomTerms(terms, seed).Condition(4);
    pb::Cuboid cuboid;
    *cuboid.mutable_filter() = *model.term;
    cuboid.add_sets();
    ASSERT_TRUE(query::Validate(cuboid)) << "seed " << seed;
    const Column results = Evaluate(model.term, columns);
    for (std::size_t row = 0; row < results.size(); ++row) {
      ASSERT_EQ(results[row], model.value({columns[0][row], columns[1][row]})) << "seed " << seed;
    }
  }
}

TEST(Terms, TestsOfOneColumnBecomeOneSet) {
  google::protobuf::Arena arena;
  Terms terms(&arena);
  const Term column = terms.Leaf(pb::Expr::COLUMN, 2, false);
  std::array entries{Entry{5, 1}, Entry{9, 1}, Entry{7, 0}};
  const Term looked_up = terms.InSet(terms.Lookup(column, entries), RangeSet(1, 1));
  const Term both = terms.Not(terms.Either(looked_up, terms.InSet(column, RangeSet(6, 8))));
  ASSERT_EQ(both->op(), pb::Expr::IN_SET);
  EXPECT_EQ(&both->args(0), column);
  EXPECT_EQ(both->set().DebugString(), Complement(RangeSet(5, 9)).DebugString());
}

TEST(Terms, EachCopyOfAZonesTableCounts) {
  google::protobuf::Arena arena;
  Terms terms(&arena);
  pb::Expr* shift = Shared(terms.Apply(pb::Expr::SHIFT_ZONE, {terms.Constant(0)}));
  const Term twice = terms.Apply(pb::Expr::SUBTRACT, {shift, shift});
  EXPECT_EQ(SizeOf(*twice, kMaxTerms), 5);
  shift->mutable_map()->mutable_to()->resize(1000);
  EXPECT_GT(SizeOf(*twice, kMaxTerms), 100);
}

TEST(Terms, ACombinationTellsItsRowsFromEachOtherAndFromTheRest) {
  const std::array<Column, 2> all = AllRows();
  EXPECT_TRUE(rc::check([&](const std::set<std::uint8_t>& picks) {
    std::set<std::size_t> chosen;
    for (const std::uint8_t pick : picks) chosen.insert(pick % all[0].size());
    std::array<Column, 2> listed;
    for (const std::size_t row : chosen) {
      for (const std::size_t side : {0U, 1U}) listed[side].push_back(all[side][row]);
    }
    google::protobuf::Arena arena;
    Terms terms(&arena);
    const std::array args{terms.Leaf(pb::Expr::COLUMN, 0, false),
                          terms.Leaf(pb::Expr::COLUMN, 1, false)};
    std::vector<Value> codes(chosen.size());
    const Column results = Evaluate(terms.Combination(args, listed, codes), all);
    for (std::size_t row = 0; row < results.size(); ++row) {
      const auto position = std::ranges::find(codes, results[row]) - codes.begin();
      RC_ASSERT(position == std::distance(chosen.begin(), chosen.find(row)));
    }
  }));
}

}  // namespace
}  // namespace shellcube::postgres
