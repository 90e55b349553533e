// Compares the scanner with a row-by-row evaluation, on random tables and random cuboids.
#include "query/scanner.h"

#include <gtest/gtest.h>

#include <set>

#include "fragment/every_target.h"
#include "fragment/random_facts.h"
#include "fragment/run_builder.h"
#include "query/expression.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;
using pb::Expr;
using testing::RandomTable;

using Leaves = std::map<std::pair<int, std::int64_t>, Column>;
using Cells = std::vector<std::string>;
using Table = std::map<std::vector<Value>, Cells>;

struct Sample {
  std::vector<std::shared_ptr<const Slice>> slices;
  Leaves facts;
  std::size_t rows = 0;
};

Sample MakeSample(RandomTable& table, std::size_t most_rows) {
  Sample sample;
  const std::size_t entities = 1 + table.Below(std::size_t{1} << table.Below(13));
  for (std::int64_t slice = 0; slice < 2; ++slice) {
    std::vector<std::shared_ptr<const fragment::Run>> runs;
    for (std::size_t count = 1 + table.Below(3); count > 0; --count) {
      const auto made = table.Make(1 + table.Below(most_rows / count), entities, slice << 20);
      const auto facts = fragment::Concatenate(table.schema, {&made, 1});
      runs.push_back(
          fragment::Run::Open(Bytes::Own(BuildRun(table.schema, table.layout, facts))).value());
      sample.rows += facts.rows;
      for (const testing::Row& row : testing::RowsOf(facts)) {
        for (const auto& [id, value] : row) {
          sample.facts[{Expr::COLUMN, std::to_underlying(id)}].push_back(value);
        }
      }
    }
    sample.slices.push_back(Slice::Open(runs).value());
  }
  return sample;
}

Column Naively(const Expr& expr, const Leaves& leaves) {
  const auto read = [&](const Expr& leaf) -> const Column& {
    return leaves.at({leaf.op(), leaf.value()});
  };
  return Evaluate(expr, leaves.begin()->second.size(), read).value();
}

std::string Show(Int128 value) { return std::format("{}", value); }

// The rows of each group.
using Members = std::vector<std::size_t>;

class NaiveAggregate {
 public:
  NaiveAggregate(const Aggregate& aggregate, const Leaves& leaves)
      : aggregate_(aggregate), leaves_(leaves) {
    if (aggregate.has_filter()) passes_ = Naively(aggregate.filter(), leaves);
    for (const Expr& arg : aggregate.args()) args_.push_back(Naively(arg, leaves));
  }

  // Doubles are encoded.
  [[nodiscard]] std::optional<Int128> Of(Members rows) const {
    std::erase_if(rows, [&](std::size_t row) {
      return (aggregate_.has_filter() && passes_.values[row] == 0) ||
             std::ranges::any_of(args_, [&](const Column& arg) { return !arg[row]; });
    });
    if (aggregate_.function() == Aggregate::COUNT) return rows.size();
    const Column& values = args_.empty() ? leaves_.at({Expr::COLUMN, 0}) : args_[0];
    std::set<std::int64_t> distinct;
    for (const std::size_t row : rows) distinct.insert(values.values[row]);
    if (args_.empty() || aggregate_.function() == Aggregate::COUNT_DISTINCT) return distinct.size();
    if (rows.empty()) return {};
    if (aggregate_.function() == Aggregate::MIN) return *distinct.begin();
    if (aggregate_.function() == Aggregate::MAX) return *distinct.rbegin();
    return Sum(rows);
  }

 private:
  [[nodiscard]] Int128 Sum(const Members& rows) const {
    const bool is_double = aggregate_.args(0).is_double();
    Int128 integer = 0;
    ExactSum exact;
    for (const std::size_t row : rows) {
      const std::int64_t a = args_.front().values[row];
      const std::int64_t b = args_.back().values[row];
      integer += a;
      if (args_.size() == 1) {
        exact.Add(DecodeDouble(a));
      } else {
        is_double ? exact.AddProduct(DecodeDouble(a), DecodeDouble(b)) : exact.AddProduct(a, b);
      }
    }
    return is_double || args_.size() == 2 ? EncodeDouble(exact.Round()) : integer;
  }

  const Aggregate& aggregate_;
  const Leaves& leaves_;
  Column passes_;
  std::vector<Column> args_;
};

// Adds the entity aggregates as columns, and gives one row for each entity if the grain says so.
Leaves AtGrain(const pb::Cuboid& cuboid, Leaves facts) {
  if (cuboid.entity_aggregates().empty()) return facts;
  std::map<std::int64_t, Members> entities;
  const Column ids = facts.at({Expr::COLUMN, 0});
  for (std::size_t row = 0; row < ids.size(); ++row) entities[ids.values[row]].push_back(row);
  Leaves of_entities;
  for (const auto& [id, rows] : entities) of_entities[{Expr::COLUMN, 0}].push_back(id);
  for (int index = 0; index < cuboid.entity_aggregates_size(); ++index) {
    const NaiveAggregate aggregate(cuboid.entity_aggregates(index), facts);
    std::map<std::int64_t, Value> values;
    for (const auto& [id, rows] : entities) {
      of_entities[{Expr::ENTITY_AGGREGATE, index}].push_back(values[id] = aggregate.Of(rows));
    }
    for (const auto id : ids.values) facts[{Expr::ENTITY_AGGREGATE, index}].push_back(values[id]);
  }
  return cuboid.grain() == pb::Cuboid::ENTITIES ? of_entities : facts;
}

Table Expected(const pb::Cuboid& cuboid, const pb::GroupingSet& set, const Leaves& leaves) {
  const Column passes = Naively(cuboid.filter(), leaves);
  std::vector<Column> keys;
  for (const int key : set.keys()) keys.push_back(Naively(cuboid.keys(key), leaves));
  std::map<std::vector<Value>, Members> groups;
  if (keys.empty()) groups[{}];
  for (std::size_t row = 0; row < passes.size(); ++row) {
    if (passes.values[row] == 0) continue;
    std::vector<Value> key;
    for (const Column& column : keys) key.push_back(column[row]);
    groups[key].push_back(row);
  }
  Table table;
  for (const int index : set.aggregates()) {
    const NaiveAggregate aggregate(cuboid.aggregates(index), leaves);
    for (const auto& [key, rows] : groups) {
      table[key].push_back(aggregate.Of(rows).transform(Show).value_or("NULL"));
    }
  }
  return table;
}

Table Actual(const GroupTable& groups) {
  Table table;
  for (std::size_t row = 0; row < groups.rows; ++row) {
    std::vector<Value> key;
    for (const Column& column : groups.keys) key.push_back(column[row]);
    for (const States& states : groups.aggregates) {
      Int128 value = states.column.values[row];
      if (!states.sums.empty()) value = states.sums[row];
      if (!states.exact.empty()) value = EncodeDouble(states.exact[row].Round());
      table[key].push_back(states.column[row] ? Show(value) : "NULL");
    }
  }
  return table;
}

class RandomCuboid {
 public:
  RandomCuboid(RandomTable& table, const Sample& sample) : table_(table), sample_(sample) {}

  pb::Cuboid Make() {
    pb::Cuboid cuboid;
    if (table_.schema.has_entity() && Below(3) == 0) {
      for (std::size_t count = 1 + Below(2); count > 0; --count, ++entity_aggregates_) {
        *cuboid.add_entity_aggregates() = EntityAggregate();
      }
      of_entities_ = Below(3) == 0;
      if (of_entities_) cuboid.set_grain(pb::Cuboid::ENTITIES);
    }
    *cuboid.mutable_filter() = Condition(2);
    for (int i = 0; i < 3; ++i) *cuboid.add_keys() = Key();
    for (int i = 0; i < 5; ++i) *cuboid.add_aggregates() = AnyAggregate();
    for (std::size_t sets = 1 + Below(2); sets > 0; --sets) {
      pb::GroupingSet& set = *cuboid.add_sets();
      for (int key = 0; key < 3; ++key) {
        if (Below(2) == 0) set.add_keys(key);
      }
      for (std::size_t aggregate = Below(5); aggregate < 5; ++aggregate) {
        set.add_aggregates(aggregate);
      }
    }
    return cuboid;
  }

 private:
  std::size_t Below(std::size_t limit) { return table_.Below(limit); }

  static Expr Node(Expr::Op op, std::int64_t value = 0, const std::vector<Expr>& args = {}) {
    Expr expr;
    expr.set_op(op);
    expr.set_value(value);
    expr.mutable_args()->Add(args.begin(), args.end());
    return expr;
  }

  Expr Measure(std::size_t index) {
    if (of_entities_) return Leaf();
    Expr expr = Node(Expr::COLUMN, table_.schema.measures(static_cast<int>(index)).id());
    expr.set_is_double(index >= 3);
    return expr;
  }

  Expr Leaf() {
    if (entity_aggregates_ > 0 && Below(3) == 0) {
      return Node(Expr::ENTITY_AGGREGATE, static_cast<std::int64_t>(Below(entity_aggregates_)));
    }
    if (of_entities_ || (table_.schema.has_entity() && Below(12) == 0)) return Node(Expr::COLUMN);
    if (Below(6) == 0) return Measure(Below(6));
    const auto& levels = table_.schema.dimensions(static_cast<int>(Below(6))).levels();
    return Node(Expr::COLUMN, levels[static_cast<int>(Below(levels.size()))].id());
  }

  // Values that the leaf really has.
  std::set<std::int64_t> Some(const Expr& leaf, std::size_t count) {
    const auto found = sample_.facts.find({leaf.op(), leaf.value()});
    std::set<std::int64_t> values;
    for (; count > 0; --count) {
      values.insert(found == sample_.facts.end() ? static_cast<std::int64_t>(Below(9))
                                                 : found->second.values[Below(sample_.rows)]);
    }
    return values;
  }

  Expr Condition(int depth) {
    if (depth > 0 && Below(3) != 0) {
      Expr expr = Node(std::array{Expr::AND, Expr::AND, Expr::OR, Expr::NOT}[Below(4)]);
      for (auto count = expr.op() == Expr::NOT ? 1 : Below(4); count > 0; --count) {
        *expr.add_args() = Condition(depth - 1);
      }
      return expr;
    }
    if (Below(10) == 0) return Node(Expr::LESS, 0, {Measure(0), Measure(1)});
    Expr expr = Node(Expr::IN_SET, 0, {Leaf()});
    pb::ValueSet& set = *expr.mutable_set();
    set.set_has_null(Below(3) == 0);
    const bool are_points = Below(2) == 0;
    for (const std::int64_t value : Some(expr.args(0), std::size_t{1} << Below(8))) {
      set.add_bounds(value);
      if (are_points) set.add_bounds(value);
    }
    if (set.bounds_size() % 2 != 0) set.add_bounds(std::numeric_limits<std::int64_t>::max());
    return expr;
  }

  Expr Key() {
    const Expr leaf = Leaf();
    if (leaf.is_double() || Below(4) != 0) return leaf;
    Expr expr = Node(Expr::LOOKUP, 0, {leaf});
    for (const std::int64_t value : Some(leaf, 20)) {
      expr.mutable_map()->add_from(value);
      expr.mutable_map()->add_to(static_cast<std::int64_t>(Below(4)));
    }
    return expr;
  }

  Aggregate With(Aggregate::Function function, const std::vector<Expr>& args) {
    Aggregate aggregate;
    aggregate.set_function(function);
    aggregate.mutable_args()->Add(args.begin(), args.end());
    if (Below(3) == 0) *aggregate.mutable_filter() = Condition(1);
    return aggregate;
  }

  Aggregate EntityAggregate() {
    if (Below(3) == 0) return With(Aggregate::COUNT, {});
    const std::array functions = {Aggregate::COUNT_DISTINCT, Aggregate::MIN, Aggregate::SUM};
    return With(functions[Below(3)], {Measure(Below(2))});
  }

  Aggregate AnyAggregate() {
    const std::size_t kind = Below(10);
    if (kind == 0) return With(Aggregate::COUNT, {});
    if (kind < 3 && table_.schema.has_entity()) return With(Aggregate::COUNT_ENTITIES, {});
    if (kind < 5) return With(Aggregate::SUM, {Measure(Below(6))});
    const std::size_t first = 3 * Below(2);
    if (kind == 5) {
      return With(Aggregate::SUM_OF_PRODUCTS,
                  {Measure(first + Below(3)), Measure(first + Below(3))});
    }
    const std::array functions = {Aggregate::COUNT, Aggregate::MIN, Aggregate::MAX, Aggregate::SUM};
    return With(functions[kind - 6], {Below(2) == 0 ? Leaf() : Measure(Below(6))});
  }

  RandomTable& table_;
  const Sample& sample_;
  std::size_t entity_aggregates_ = 0;
  bool of_entities_ = false;
};

Result<Partial> ScanAll(const pb::Cuboid& cuboid, const Sample& sample, std::size_t memory_bytes,
                        ScanStats* last = nullptr) {
  Scanner scanner(SC_TRY(PlanScan(cuboid)), memory_bytes);
  const std::atomic<bool> cancelled = false;
  for (const auto& slice : sample.slices) {
    const ScanStats stats = SC_TRY(scanner.Scan(*slice, cancelled));
    if (last != nullptr) *last = stats;
  }
  return std::move(scanner).Finish();
}

using ScannerTest = testing::EveryTarget;
SC_RUN_ON_EVERY_TARGET(ScannerTest);

TEST_P(ScannerTest, EqualsRowByRowEvaluation) {
  const std::uint64_t first = (GetParam() + GTEST_FLAG_GET(random_seed)) * 100;
  for (std::uint64_t seed = first; seed < first + 12; ++seed) {
    RandomTable table(seed);
    const Sample sample = MakeSample(table, seed % 4 == 0 ? 36000 : 1200);
    for (int query = 0; query < 16; ++query) {
      const pb::Cuboid cuboid = RandomCuboid(table, sample).Make();
      const auto partial = ScanAll(cuboid, sample, 1 << 30);
      ASSERT_TRUE(partial) << partial.error().Text();
      const Leaves leaves = AtGrain(cuboid, sample.facts);
      for (int set = 0; set < cuboid.sets_size(); ++set) {
        ASSERT_TRUE(Actual(partial->tables[set]) == Expected(cuboid, cuboid.sets(set), leaves))
            << "seed " << seed << ", query " << query << ": " << cuboid.ShortDebugString();
      }
    }
  }
}

class OneDimension : public ::testing::Test {
 protected:
  static constexpr std::int64_t kRows = 100000;

  // Member m has the rows whose number leaves m when divided by ten.
  OneDimension() {
    pb::TableSchema schema;
    schema.add_dimensions()->set_name("d");
    schema.mutable_dimensions(0)->add_levels()->set_id(2);
    pb::Layout layout;
    layout.add_fragment_by("d");
    fragment::Facts facts{.rows = kRows};
    auto& dimension =
        facts.dimensions.emplace_back(std::vector{ColumnId{2}}, std::vector<Column>(1));
    for (std::int64_t member = 0; member < 10; ++member) dimension.paths[0].push_back(member);
    for (std::int64_t row = 0; row < kRows; ++row) dimension.members.push_back(row % 10);
    const auto run = fragment::Run::Open(Bytes::Own(BuildRun(schema, layout, facts)));
    sample_.slices.push_back(Slice::Open({run.value()}).value());
    cuboid_.add_keys()->set_op(Expr::COLUMN);
    cuboid_.mutable_keys(0)->set_value(2);
  }

  Sample sample_;
  pb::Cuboid cuboid_;
};

TEST_F(OneDimension, AFilterOnWholeFragmentsSkipsTheOthersAndReadsNoPlane) {
  Expr& filter = *cuboid_.mutable_filter();
  filter.set_op(Expr::IN_SET);
  *filter.add_args() = cuboid_.keys(0);
  filter.mutable_set()->add_bounds(3);
  filter.mutable_set()->add_bounds(4);
  cuboid_.add_aggregates()->set_function(Aggregate::COUNT);
  cuboid_.add_sets()->add_aggregates(0);
  ScanStats stats;
  EXPECT_EQ(Actual(ScanAll(cuboid_, sample_, 1 << 20, &stats)->tables[0]),
            (Table{{{}, {"20000"}}}));
  EXPECT_EQ(stats.fragments_read, 2U);
  EXPECT_EQ(stats.fragments_skipped, 8U);
  EXPECT_EQ(stats.bytes_read, 0U);
}

TEST_F(OneDimension, ListingStopsAtTheLimitAndAColumnNewerThanTheRunIsNull) {
  cuboid_.set_row_limit(7);
  *cuboid_.add_keys() = cuboid_.keys(0);
  cuboid_.mutable_keys(1)->set_value(99);
  ScanStats stats;
  const GroupTable rows = ScanAll(cuboid_, sample_, 1 << 20, &stats)->tables[0];
  EXPECT_EQ(rows.rows, 7U);
  EXPECT_EQ(rows.keys[1].nulls, std::vector<std::uint8_t>(7, 1));
  EXPECT_LT(stats.rows_scanned, kRows / 2U);
}

TEST_F(OneDimension, StopsForMemoryAndForCancellation) {
  cuboid_.set_row_limit(kRows);
  EXPECT_TRUE(ScanAll(cuboid_, sample_, 1000).error().Is(code::kOutOfMemory));
  const std::atomic<bool> cancelled = true;
  Scanner scanner(PlanScan(cuboid_).value(), 1 << 30);
  EXPECT_TRUE(scanner.Scan(*sample_.slices[0], cancelled).error().Is(code::kCancelled));
}

}  // namespace
}  // namespace shellcube::query
