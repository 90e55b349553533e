#include "cluster/placement/families.h"

#include <gmock/gmock.h>

#include <map>
#include <numeric>

#include "base/bytes.h"
#include "base/slice_hashes.h"
#include "cluster/commit/bootstrap.h"
#include "cluster/placement/placement.h"
#include "fragment/facts.h"

namespace shellcube::cluster {
namespace {

pb::State ClusterOf(std::uint32_t count) {
  std::vector<pb::Node> nodes(count);
  for (std::uint32_t id = 0; id < count; ++id) nodes[id].set_id(id);
  return FirstState(nodes);
}

pb::TableSchema About(const std::string& entity, pb::Type type = pb::TYPE_BIGINT) {
  pb::TableSchema schema;
  schema.mutable_entity()->set_name(entity);
  schema.mutable_entity()->set_type(type);
  return schema;
}

using Homes = std::map<std::uint32_t, std::vector<std::uint32_t>>;

Homes HomesOf(const pb::Table& table) {
  Homes homes;
  for (const pb::Shard& shard : table.shards()) {
    if (shard.key().kind() != pb::SHARD_KIND_SLICE) continue;
    homes[shard.key().id()].assign(shard.homes().begin(), shard.homes().end());
  }
  return homes;
}

TEST(Families, HashesAreThoseThatASliceHolds) {
  for (std::uint32_t id = 1; id < 64; ++id) {
    const auto [first, last] = HashesOf(SliceId{id});
    for (std::int64_t entity = -50; entity < 50; ++entity) {
      ASSERT_EQ(fragment::SliceHolds(SliceId{id}, entity),
                first <= Mix(entity) && Mix(entity) <= last);
    }
  }
}

TEST(Families, AreOfIntegerEntitiesWithOneName) {
  pb::State state = ClusterOf(5);
  for (const auto& schema : {About("person"), About("person", pb::TYPE_INTEGER), About("site"),
                             About("person", pb::TYPE_TEXT), pb::TableSchema()}) {
    AddTable(state, schema);
  }
  std::vector<std::size_t> sizes;
  for (const pb::Table& table : state.tables()) sizes.push_back(FamilyOf(state, table).size());
  EXPECT_THAT(sizes, testing::ElementsAre(2, 2, 1, 1, 1));
}

TEST(Families, StayAlikeAsNodesComeAndGo) {
  pb::State state = ClusterOf(11);
  AddTable(state, About("person"));
  AddTable(state, About("person"));
  for (const std::uint32_t count : {12U, 17U, 9U, 40U}) {
    EXPECT_EQ(HomesOf(state.tables(0)), HomesOf(state.tables(1)));
    while (std::cmp_less(state.nodes_size(), count)) {
      const int id = state.nodes_size();
      state.add_nodes()->set_id(id);
    }
    std::vector<std::uint32_t> members(count);
    std::iota(members.begin(), members.end(), 0);
    ArrangeRing(state, members);
    EXPECT_TRUE(AssignHomes(state));
    EXPECT_FALSE(AssignHomes(state));
  }
  EXPECT_EQ(HomesOf(state.tables(0)), HomesOf(state.tables(1)));
}

TEST(Families, TheLargestTableStaysWhereItIs) {
  pb::State state = ClusterOf(11);
  AddTable(state, About("person"));
  pb::Table& large = AddTable(state, About("other"));
  large.mutable_shards(0)->add_files()->set_bytes(1);
  const Homes before = HomesOf(large);
  ASSERT_NE(HomesOf(state.tables(0)), before);

  *large.mutable_schema() = About("person");
  EXPECT_TRUE(AssignHomes(state));
  EXPECT_EQ(HomesOf(large), before);
  EXPECT_EQ(HomesOf(state.tables(0)), before);
}

TEST(Families, FinerSlicesStartWithTheirAncestors) {
  pb::State state = ClusterOf(5);
  AddTable(state, About("person")).mutable_shards(0)->add_files()->set_bytes(1);
  pb::Table& fine = AddTable(state, About("person"));
  SliceEmptyTable(state, fine, 70'000'000);
  const Homes coarse = HomesOf(state.tables(0));
  for (const auto& [id, homes] : HomesOf(fine)) EXPECT_EQ(homes, coarse.at(id / 4));
  EXPECT_EQ(MostSlicesOfFamily(state, state.tables(0)), 128);
  EXPECT_EQ(HomesOf(AddTable(state, About("person"))).size(), 128);
}

}  // namespace
}  // namespace shellcube::cluster
