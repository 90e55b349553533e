#include "cube/people.h"

#include <gtest/gtest.h>

#include "cube/cell_plan.h"
#include "cube/learned_table.h"
#include "query/cuboid/building.h"

namespace shellcube::cube {
namespace {

using pb::Aggregate;
using pb::Expr;
using testing::RandomCuboids;
using testing::Row;

Expr ColumnExpr(std::uint32_t id) { return RandomCuboids::Node(Expr::COLUMN, false, {}, id); }

// A table with one random cuboid of people, which is kept up as a cluster does.
class PeopleTable : public testing::LearnedTable {
 public:
  explicit PeopleTable(std::uint64_t seed) : LearnedTable(seed) {
    NewCuboid added;
    pb::People& people = *added.cuboid.mutable_people();
    for (const pb::DimensionSchema& dimension : table.schema().dimensions()) {
      if (source.Below(2) == 0) continue;
      const auto depth = static_cast<int>(source.Below(dimension.levels_size()));
      if (depth > 0 && source.Below(3) == 0) {  // It may follow from the next.
        added.cuboid.add_levels(dimension.levels(depth - 1).id());
        levels_.push_back(ColumnId{dimension.levels(depth - 1).id()});
      }
      const std::uint32_t level = dimension.levels(depth).id();
      added.cuboid.add_levels(level);
      levels_.push_back(ColumnId{level});
      const std::size_t role = source.Below(5);
      if (role < 2) people.add_apart(level);
      if (role > 2 && people.latest() == 0) people.set_latest(level);
    }
    AddCuboids({&added, 1}, 1, *table.mutable_layout());
  }

  [[nodiscard]] const pb::LearnedCuboid& cuboid() const { return table.layout().learned(0); }

  // Returns the level that varies, if the cuboid is given up.
  std::optional<std::uint32_t> Become(std::vector<fragment::Facts> next) {
    std::vector<Visits> visits;
    // In two parts, as two slices would have them.
    for (const std::int64_t parity : {0, 1}) {
      for (const auto& [all, sign] : {std::pair(&batches, Sign::kRemove), {&next, Sign::kAdd}}) {
        std::vector<fragment::Facts> parts;
        for (const fragment::Facts& batch : *all) {
          std::vector<std::uint32_t> some;
          for (std::uint32_t row = 0; row < batch.rows; ++row) {
            if ((batch.entities[row] & 1) == parity) some.push_back(row);
          }
          if (!some.empty()) parts.push_back(fragment::Take(batch, some));
        }
        if (parts.empty()) continue;
        const std::vector sorted_by(parity, ColumnId{cuboid().people().latest()});
        visits.emplace_back(parts, sorted_by, sign).AddLevels(parts, levels_);
      }
    }
    batches = std::move(next);
    Update();
    table.mutable_shards(1)->mutable_key()->set_id(kFirstPeopleFragment);
    const auto keep = [&](cube::Piece piece) {
      const std::array list = {Bytes::Own(std::move(piece.bytes))};
      files.push_back(
          Bytes::Own(MergeLearned(table.schema(), table.layout(), list, {}).value().bytes));
      return Status();
    };
    const PeopleCounter counter(table.schema(), std::move(visits));
    // The count follows one with the same `apart` levels, or one with fewer.
    pb::LearnedCuboid before = cuboid();
    before.mutable_people()->clear_latest();
    if (before.people().apart_size() > 0 && source.Below(2) == 0)
      before.mutable_people()->mutable_apart()->RemoveLast();
    *before.mutable_levels() = before.people().apart();
    PeopleCounter::FirstRows last;
    SC_CHECK(counter.Count(before, reserved_bytes, last, [](const auto&) { return Status(); }));
    return counter.Count(cuboid(), reserved_bytes, last, keep).value();
  }

  [[nodiscard]] bool Varies(std::uint32_t level) const {
    const pb::People& people = cuboid().people();
    if (level == people.latest()) return false;
    std::map<std::vector<Value>, Value> labels;
    return std::ranges::any_of(rows, [&](const Row& row) {
      std::vector entry = {row.at(kEntityColumn)};
      for (const std::uint32_t apart : people.apart()) entry.push_back(row.at(ColumnId{apart}));
      const Value label = row.at(ColumnId{level});
      return labels.try_emplace(entry, label).first->second != label;
    });
  }

 private:
  std::vector<ColumnId> levels_;
};

// Most keep the cuboid's rule, and the others break it in some one way.
pb::Cuboid RandomCount(const PeopleTable& people, RandomCuboids& random) {
  pb::Cuboid request;
  request.add_aggregates()->set_function(Aggregate::COUNT_ENTITIES);
  request.add_sets()->add_aggregates(0);
  const pb::People& rule = people.cuboid().people();
  for (const std::uint32_t level : people.cuboid().levels()) {
    const auto any = [&] {
      return people.rows[random.Below(people.rows.size())].at(ColumnId{level});
    };
    const Value label = any();
    std::size_t use = random.Below(8);
    if (random.Below(5) != 0 && level == rule.latest()) use = 2 + random.Below(2);
    if (random.Below(5) != 0 && std::ranges::contains(rule.apart(), level)) use = random.Below(2);
    Expr test = query::IsAmong(ColumnExpr(level), {label.value_or(0)});
    if (use == 0 || use == 7) {
      request.mutable_sets(0)->add_keys(request.keys_size());
      *request.add_keys() = ColumnExpr(level);
    } else if (use == 1 && !label) {
      test.mutable_set()->clear_bounds();
    } else if (use == 2 || use == 4) {
      test = query::IsAtLeast(ColumnExpr(level), label.value_or(0));
    } else if (use == 5) {
      const auto [low, high] = std::minmax({label.value_or(0), any().value_or(0)});
      test = query::IsWithin(ColumnExpr(level), low, high);
    }
    test.mutable_set()->set_has_null(test.set().bounds().empty() || use == 4 ||
                                     random.Below(9) == 0);
    if (use == 6) {
      query::AddFilter(*request.mutable_aggregates(0), test);
    } else if (use != 0 && use != 3) {
      query::AddFilter(request, use == 7 ? query::Node(Expr::NOT, false, {&test}) : test);
    }
  }
  if (request.keys_size() > 0 && random.Below(3) == 0) {
    (*request.add_sets() = request.sets(0)).mutable_keys()->RemoveLast();
  }
  return request;
}

TEST(People, CellsCountAsTheFactsDoOrAreNotAsked) {
  int answered = 0;
  int refused = 0;
  int given_up = 0;
  for (std::uint64_t seed = 0; seed < 150; ++seed) {
    PeopleTable people(seed);
    if (!people.table.schema().has_entity()) continue;
    if (seed % 4 == 0) people.reserved_bytes = 1;
    for (int step = 0; step < 4; ++step) {
      std::vector<fragment::Facts> next = people.batches;
      if (step == 2) {
        next.erase(next.begin());
      } else {
        next.push_back(people.source.Make(step == 0 ? 2500 : 200, 60, 20 * step));
      }
      const std::optional<std::uint32_t> varying = people.Become(std::move(next));
      const auto varies = std::bind_front(&PeopleTable::Varies, &people);
      ASSERT_EQ(varying.has_value(), std::ranges::any_of(people.cuboid().levels(), varies)) << seed;
      if (varying) {
        EXPECT_TRUE(varies(*varying)) << seed;
        EXPECT_TRUE(CubeFile::Open(people.files.back()).value()->HasGivenUp(people.cuboid().id()));
        ++given_up;
        break;
      }
      if (seed % 3 == 0) people.Compact();
      const Router router(people.table);
      RandomCuboids random(seed + step, people.table.schema(), people.rows);
      for (int i = 0; i < 10; ++i) {
        const pb::Cuboid request = RandomCount(people, random);
        const query::Lowered lowered = query::Lower(request).value();
        const std::optional<CellPlan> plan = router.Plan(lowered.cuboid);
        ++(plan ? answered : refused);
        if (!plan) continue;
        query::Partial cells =
            ReadCells(*plan, lowered.cuboid, std::bind_front(&PeopleTable::Ask, &people)).value();
        ASSERT_TRUE(testing::CanonicalOf(query::Finish(lowered, std::move(cells)).value()) ==
                    testing::NaiveAnswer(request, people.rows).value())
            << seed << people.cuboid().DebugString() << request.DebugString();
      }
    }
  }
  EXPECT_GT(answered, 1000);
  EXPECT_GT(refused, 200);
  EXPECT_GT(given_up, 20);
}

TEST(People, AreNotAskedWhileTheyLackABatch) {
  PeopleTable people(1);
  people.table.mutable_layout()->mutable_learned(0)->clear_levels();
  people.table.mutable_layout()->mutable_learned(0)->mutable_people()->Clear();
  people.Become({people.source.Make(100, 10)});
  pb::Cuboid request;
  request.add_aggregates()->set_function(Aggregate::COUNT_ENTITIES);
  request.add_sets()->add_aggregates(0);
  NoteBatch(*people.table.mutable_layout(), 2, 100);
  EXPECT_TRUE(Router(people.table).Plan(request));  // That batch was empty.
  people.table.mutable_shards(0)->add_files()->set_rows(1);
  EXPECT_FALSE(Router(people.table).Plan(request));
}

}  // namespace
}  // namespace shellcube::cube
