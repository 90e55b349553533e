#include "gateway/supply_file.h"

#include <gmock/gmock.h>

#include <random>

#include "fragment/facts.h"
#include "fragment/run.h"
#include "query/slice.h"

namespace shellcube::gateway {
namespace {

using query::relation::SuppliedRows;
using Row = std::tuple<std::int64_t, Value, Value>;

// The second column has positions in {70, 80, 90}.
pb::SupplyRequest::Finish Columns() {
  pb::SupplyRequest::Finish finish;
  finish.add_columns();
  finish.add_columns()->mutable_values()->Add(70);
  for (const int value : {80, 90}) finish.mutable_columns(1)->add_values(value);
  return finish;
}

SuppliedRows RandomChunk(std::size_t rows, std::int64_t entities, std::mt19937_64& random) {
  SuppliedRows chunk{.columns = std::vector<Column>(2)};
  while (chunk.size() < rows) {
    chunk.entities.push_back(static_cast<std::int64_t>(random() % entities) - 3);
    chunk.columns[0].push_back(random() % 5 == 0 ? Value() : static_cast<std::int64_t>(random()));
    chunk.columns[1].push_back(random() % 5 == 0 ? Value() : random() % 3);
  }
  return chunk;
}

std::vector<Row> ReadAll(const SupplyFile& file, SliceId slice) {
  std::vector<Row> rows;
  std::uint32_t cursor = 0;
  do {
    const SupplyFile::Page page = file.Read(slice, cursor).value();
    for (std::size_t row = 0; row < page.rows.size(); ++row) {
      rows.emplace_back(page.rows.entities[row], page.rows.columns[0][row],
                        page.rows.columns[1][row]);
    }
    cursor = page.reply.cursor();
  } while (cursor != 0);
  return rows;
}

TEST(SupplyFile, ASliceOfAnyDepthGetsJustItsOwnRows) {
  std::mt19937_64 random(1);  // NOLINT(cert-*, bugprone-random-generator-seed): it must repeat.
  for (const std::int64_t entities : {1, 7, 100'000}) {
    SupplyFile file = SupplyFile::Create(testing::TempDir()).value();
    std::vector<Row> all;
    for (const std::size_t rows : {1, 128, 129, 100'000, 90'000, 3000}) {
      const SuppliedRows chunk = RandomChunk(rows, entities, random);
      file.Add(Pack(chunk)).value();
      for (std::size_t row = 0; row < rows; ++row) {
        all.emplace_back(chunk.entities[row], chunk.columns[0][row],
                         chunk.columns[1][row].transform([](auto at) { return 70 + (10 * at); }));
      }
    }
    file.Finish(Columns());
    std::ranges::sort(all);
    for (const std::uint32_t id : {1, 2, 3, 32, 45, 63, 16'384, 20'000, 32'767}) {
      std::vector<Row> own = all;
      std::erase_if(
          own, [&](const Row& row) { return !fragment::SliceHolds(SliceId{id}, get<0>(row)); });
      std::vector<Row> read = ReadAll(file, SliceId{id});
      std::ranges::sort(read);
      ASSERT_EQ(read, own) << "slice " << id << " of " << entities << " entities";
    }
  }
}

TEST(SupplyFile, ItsNameFollowsTheRowsAndWhatTheirCodesMean) {
  const auto name = [](std::uint64_t seed, const pb::SupplyRequest::Finish& columns) {
    std::mt19937_64 random(seed);
    SupplyFile file = SupplyFile::Create(testing::TempDir()).value();
    file.Add(Pack(RandomChunk(10, 10, random))).value();
    return file.Finish(columns);
  };
  pb::SupplyRequest::Finish other = Columns();
  other.mutable_columns(1)->set_values(0, 71);
  EXPECT_EQ(name(1, Columns()), name(1, Columns()));
  EXPECT_NE(name(1, Columns()), name(2, Columns()));
  EXPECT_NE(name(1, Columns()), name(1, other));
}

TEST(SuppliedRows, BecomeASliceThatTellsNullKeys) {
  SuppliedRows rows{.entities = {5, query::relation::kNullEntity, 5}};
  const auto run = fragment::Run::Open(Bytes::Own(BuildRun(rows, {}))).value();
  const auto slice = query::Slice::Open({run}).value();
  EXPECT_EQ(slice->rows(), 3);
  EXPECT_THAT(slice->entities().values,
              testing::UnorderedElementsAre(5, query::relation::kNullEntity));
}

}  // namespace
}  // namespace shellcube::gateway
