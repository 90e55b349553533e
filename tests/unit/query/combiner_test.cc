#include "query/relation/combiner.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace shellcube::query::relation {
namespace {

using Exchange = pb::Step::Exchange;
using Row = std::array<Value, 5>;

void Append(const Row& row, std::span<Field> columns) {
  for (std::size_t i = 0; i < row.size(); ++i)
    columns[i].Append(row[i] ? Field{{1, *row[i]}} : Field::Nulls(1));
}

Row RowAt(std::span<const Field> columns, std::size_t at) {
  Row row;
  for (std::size_t i = 0; i < row.size(); ++i)
    row[i] = columns[i].IsNull(at) ? Value() : columns[i].values[at];
  return row;
}

Combiner OfTwoKeys() {
  return Combiner({Exchange::KEY, Exchange::SUM, Exchange::MIN, Exchange::KEY, Exchange::MAX});
}

TEST(Combiner, LeavesOneRowForEachKeyAndTellsNullFromZero) {
  std::mt19937 random(1);
  const auto draw = [&](int values) {
    return random() % 4 == 0 ? Value() : static_cast<int>(random() % values) - (values / 2);
  };
  Combiner combiner = OfTwoKeys();
  for (int round = 0; round < 2; ++round, combiner.Clear()) {
    std::vector<Field> columns(5);
    std::map<std::pair<Value, Value>, Row> expected;
    for (int i = 1; i <= 5000; ++i) {
      const Row row{draw(40), draw(99), draw(99), draw(30), draw(99)};
      Append(row, columns);
      if (i % 250 == 0 || random() % 100 == 0) combiner.Combine(columns);
      Row& total =
          expected.try_emplace({row[0], row[3]}, Row{row[0], {}, {}, row[3]}).first->second;
      if (row[1]) total[1] = total[1].value_or(0) + *row[1];
      if (row[2]) total[2] = std::min(total[2].value_or(*row[2]), *row[2]);
      total[4] = std::max(total[4], row[4]);
    }
    ASSERT_EQ(columns[0].size(), expected.size());
    for (std::size_t at = 0; at < expected.size(); ++at) {
      const Row row = RowAt(columns, at);
      EXPECT_EQ(row, expected.at({row[0], row[3]}));
    }
  }
}

TEST(Combiner, KeepsRowsApartWhoseSumWouldOverflow) {
  Combiner combiner = OfTwoKeys();
  std::vector<Field> columns(5);
  for (const std::int64_t value : {INT64_MAX, 5L, -7L})
    Append({1, value, value, 1, value}, columns);
  combiner.Combine(columns);
  ASSERT_EQ(columns[0].size(), 2);
  EXPECT_EQ(RowAt(columns, 0), (Row{1, INT64_MAX, INT64_MAX, 1, INT64_MAX}));
  EXPECT_EQ(RowAt(columns, 1), (Row{1, -2, -7, 1, 5}));
}

}  // namespace
}  // namespace shellcube::query::relation
