#include "query/partitioned_merge.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <random>
#include <set>
#include <tuple>

#include "query/states.h"

namespace shellcube::query {
namespace {

// Two keys, with a count, an integer sum, a double sum and a minimum.
pb::Cuboid MakeCuboid() {
  pb::Cuboid cuboid;
  pb::GroupingSet& set = *cuboid.add_sets();
  for (std::uint32_t key = 0; key < 2; ++key) {
    cuboid.add_keys()->set_op(pb::Expr::COLUMN);
    set.add_keys(key);
  }
  for (const auto function :
       {pb::Aggregate::COUNT, pb::Aggregate::SUM, pb::Aggregate::SUM, pb::Aggregate::MIN}) {
    set.add_aggregates(cuboid.aggregates_size());
    pb::Aggregate& aggregate = *cuboid.add_aggregates();
    aggregate.set_function(function);
    aggregate.add_args()->set_is_double(cuboid.aggregates_size() == 3);
  }
  return cuboid;
}

Partial RandomPartial(const pb::Cuboid& cuboid, std::mt19937_64& random) {
  const auto key = [&] { return random() % 5 == 0 ? Value() : Value(random() % 12); };
  std::set<std::pair<Value, Value>> groups;
  for (std::size_t count = random() % 4 * 30; count > 0; --count) groups.insert({key(), key()});
  GroupTable table{.rows = groups.size(), .keys = std::vector<Column>(2)};
  for (const auto& [first, second] : groups) {
    table.keys[0].push_back(first);
    table.keys[1].push_back(second);
  }
  for (const StateKind kind : KindsOf(cuboid, cuboid.sets(0))) {
    States& states = table.aggregates.emplace_back(EmptyStates(kind, table.rows));
    for (std::size_t row = 0; row < table.rows; row += 1 + (random() % 2)) {
      const auto value = static_cast<std::int64_t>(random() % 1000);
      states.column.nulls[row] = 0;
      if (kind == StateKind::kSum) {
        states.sums[row] = value;
      } else if (kind == StateKind::kExact) {
        states.exact[row].Add(0.1 * static_cast<double>(value));
      } else {
        states.column.values[row] = value;
      }
    }
  }
  return {.tables = {std::move(table)}};
}

auto RowsOf(const Partial& partial) {
  const GroupTable& table = partial.tables.at(0);
  std::multiset<std::tuple<Value, Value, Value, Value, Int128, Value, double, Value>> rows;
  for (std::size_t row = 0; row < table.rows; ++row) {
    const auto& states = table.aggregates;
    rows.emplace(table.keys[0][row], table.keys[1][row], states[0].column[row],
                 states[1].column[row], states[1].sums[row], states[2].column[row],
                 states[2].exact[row].Round(), states[3].column[row]);
  }
  return rows;
}

TEST(MergeInPartitions, GivesTheGroupsThatMergeGives) {
  const pb::Cuboid cuboid = MakeCuboid();
  EXPECT_TRUE(rc::check([&](std::uint64_t seed) {
    std::mt19937_64 random(seed);
    std::vector<Partial> parts(random() % 6);
    for (Partial& part : parts) part = RandomPartial(cuboid, random);
    const Partial partitioned = MergeInPartitions(cuboid, parts, 4, 1 + (random() % 8));
    const bool same = RowsOf(partitioned) == RowsOf(Merge(cuboid, parts));
    RC_ASSERT(same);
  }));
}

}  // namespace
}  // namespace shellcube::query
