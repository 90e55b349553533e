#include "fragment/marks.h"

#include <gtest/gtest.h>

#include <ranges>
#include <set>

#include "fragment/random_facts.h"
#include "fragment/run_builder.h"

namespace shellcube::fragment {
namespace {

using testing::Row;

// A random run of batches 3 to 6, and its rows.
class RandomMarks : public ::testing::TestWithParam<int> {
 protected:
  RandomMarks() {
    Facts facts = table_.Make(1 + table_.Below(20'000), 1 + table_.Below(2'000));
    Column& batches = facts.measures.emplace_back(kBatchColumn).column;
    while (batches.size() < facts.rows) batches.push_back(3 + Below(4));
    const std::string file =
        BuildRun(table_.schema, table_.layout, Concatenate(table_.schema, {&facts, 1}));
    run_ = fragment::Run::Open(Bytes::Own(file)).value();
    rows_ = testing::RowsOf(run_->Decode().value());
  }

  int Below(std::size_t limit) { return static_cast<int>(table_.Below(limit)); }
  ColumnId AnyLevel() { return ColumnId{table_.schema.dimensions(Below(6)).levels(0).id()}; }

  pb::Mark& AddMark(pb::RowDrop& drop) {
    pb::Mark& mark = *drop.add_marks();
    mark.set_first_batch(1 + Below(7));
    mark.set_last_batch(mark.first_batch() + Below(6));
    return mark;
  }

  [[nodiscard]] RowNumbers Where(auto passes) const {
    RowNumbers found;
    for (const auto& [number, row] : std::views::enumerate(rows_)) {
      if (passes(row)) found.push_back(number);
    }
    return found;
  }

  static bool IsOf(const pb::Mark& mark, const Row& row) {
    return row.at(kBatchColumn) >= mark.first_batch() && row.at(kBatchColumn) <= mark.last_batch();
  }

  void CheckEntities() {
    pb::RowDrop drop;
    for (int left = Below(6); left > 0; --left)
      drop.add_entities(rows_[Below(rows_.size())].at(kEntityColumn).value());
    drop.add_entities(12345);
    EXPECT_EQ(Marks(drop).In(*run_), Where([&](const Row& row) {
                return std::ranges::contains(drop.entities(), row.at(kEntityColumn));
              }));
  }

  void CheckCondition() {
    pb::RowDrop drop;
    pb::Mark& mark = AddMark(drop);
    const ColumnId level = AnyLevel();
    pb::Mark::Test& test = *mark.add_tests();
    test.set_column(std::to_underlying(level));
    test.add_ranges(-2);
    test.add_ranges(Below(20));
    EXPECT_EQ(Marks(drop).In(*run_), Where([&](const Row& row) {
                return IsOf(mark, row) && row.at(level) >= -2 && row.at(level) <= test.ranges(1);
              }));
  }

  void CheckKeys() {
    pb::RowDrop drop;
    pb::Mark& mark = AddMark(drop);
    pb::Mark::Keys& keys = *mark.mutable_keys();
    if (table_.schema.has_entity()) keys.add_columns(std::to_underlying(kEntityColumn));
    keys.add_columns(std::to_underlying(AnyLevel()));
    keys.add_columns(table_.schema.measures(0).id());
    const auto key_of = [&](const Row& row) {
      std::vector<Value> key;
      for (const std::uint32_t id : keys.columns()) key.push_back(row.at(ColumnId{id}));
      return key;
    };
    const RowNumbers some = Where([&](const Row&) { return Below(rows_.size()) < 4; });
    std::set<std::vector<Value>> wanted;
    for (const std::uint32_t row : some) wanted.insert(key_of(rows_[row]));
    Marks marks(drop);
    marks.AddKeys(std::array{KeysOf(*run_, keys, some).value()});
    EXPECT_EQ(marks.In(*run_), Where([&](const Row& row) {
                return IsOf(mark, row) && wanted.contains(key_of(row));
              }));
  }

  testing::RandomTable table_{static_cast<std::uint64_t>(GetParam())};
  std::shared_ptr<const fragment::Run> run_;
  std::vector<Row> rows_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomMarks, ::testing::Range(0, 12));

TEST_P(RandomMarks, FindTheRowsThatAPlainSearchDoes) {
  for (int round = 0; round < 10; ++round) {
    if (table_.schema.has_entity()) CheckEntities();
    CheckCondition();
    CheckKeys();
  }
}

}  // namespace
}  // namespace shellcube::fragment
