#include <gtest/gtest.h>

#include "cluster/derived/ids.h"
#include "cluster/derived/tables.h"

namespace shellcube::cluster {
namespace {

constexpr std::uint64_t kGib = 1 << 30;

pb::Table& Add(pb::State& state, std::string_view owner, std::uint64_t bytes) {
  pb::Table& table = *state.add_tables();
  table.set_id((owner.empty() ? 0 : kFirstDerivedId) + state.tables_size());
  if (!owner.empty()) table.mutable_derived()->set_owner(owner);
  pb::Shard& slice = *table.add_shards();
  slice.mutable_key()->set_kind(pb::SHARD_KIND_SLICE);
  slice.add_files()->set_bytes(bytes);
  return table;
}

TEST(DerivedQuotaTest, AnAnalystHasAQuarterOfTheFactsAndAllHaveAsMuchAsThey) {
  pb::State state;
  Add(state, "", 100 * kGib);
  Add(state, "ana", 20 * kGib);
  const pb::Table& table = Add(state, "ana", 5 * kGib);
  EXPECT_EQ(RoomFor(state, table), 5 * kGib);
  EXPECT_TRUE(CheckQuota(state, table));
  Add(state, "bo", 77 * kGib);
  EXPECT_EQ(RoomFor(state, table), 3 * kGib);
  EXPECT_TRUE(CheckQuota(state, table).error().Is(code::kOverQuota));
}

TEST(DerivedQuotaTest, AnAnalystHasOnlySoManyTables) {
  pb::State state;
  for (int tables = 0; tables < 499; ++tables) Add(state, "ana", 1);
  EXPECT_TRUE(CheckQuota(state, Add(state, "ana", 1)));
  EXPECT_FALSE(CheckQuota(state, Add(state, "ana", 1)));
  EXPECT_TRUE(CheckQuota(state, Add(state, "bo", 1)));
}

}  // namespace
}  // namespace shellcube::cluster
