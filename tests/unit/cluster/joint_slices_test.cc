#include "cluster/gather/joint_slices.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "cluster/commit/bootstrap.h"

namespace shellcube::cluster {
namespace {

using testing::ElementsAre;
using testing::Pair;
using testing::UnorderedElementsAre;
using NodeIds = std::vector<std::uint32_t>;

class JointSlices : public testing::Test {
 protected:
  JointSlices() {
    std::vector<pb::Node> nodes(6);
    for (std::uint32_t id = 0; id < nodes.size(); ++id) nodes[id].set_id(id);
    state_ = FirstState(nodes);
    first_.set_id(1);
    second_.set_id(2);
  }

  // It has a file unless `bytes` is 0.
  pb::Shard& AddSlice(pb::Table& table, std::uint32_t id, const NodeIds& homes,
                      std::uint64_t bytes = 100) {
    pb::Shard& shard = *table.add_shards();
    shard.mutable_key()->set_table(table.id());
    shard.mutable_key()->set_kind(pb::SHARD_KIND_SLICE);
    shard.mutable_key()->set_id(id);
    shard.mutable_homes()->Assign(homes.begin(), homes.end());
    if (bytes == 0) return shard;
    pb::File& file = *shard.add_files();
    file.set_hash_low(++files_);
    file.set_bytes(bytes);
    *file.mutable_holders() = shard.homes();
    return shard;
  }

  [[nodiscard]] std::vector<PlacedParcel> Parcels() const {
    return MakeJointParcels(state_, std::array{&first_, &second_});
  }
  [[nodiscard]] NodeIds Asked() const {
    NodeIds asked;
    for (const std::vector parcels = Parcels(); const NodeId node : parcels.at(0).holders)
      asked.push_back(std::to_underlying(node));
    return asked;
  }

  pb::State state_;
  pb::Table first_;
  pb::Table second_;
  std::uint64_t files_ = 0;
};

TEST_F(JointSlices, AreAsFineAsEitherTable) {
  for (const std::uint32_t id : {2, 6, 7}) AddSlice(first_, id, {0, 1, 2});
  for (const std::uint32_t id : {4, 10, 11, 3}) AddSlice(second_, id, {0, 1, 2}, id == 3 ? 0 : 1);
  std::map<std::uint32_t, std::pair<std::uint32_t, std::uint32_t>> members;
  for (const PlacedParcel& placed : Parcels()) {
    for (const pb::JointSlice& joint : placed.parcel.joints()) {
      members[joint.id()] = {joint.shards(0).key().id(), joint.shards(1).key().id()};
    }
  }
  EXPECT_THAT(members, ElementsAre(Pair(4, Pair(2, 4)), Pair(6, Pair(6, 3)), Pair(7, Pair(7, 3)),
                                   Pair(10, Pair(2, 10)), Pair(11, Pair(2, 11))));
}

TEST_F(JointSlices, AnEmptyOneIsAskedOfItsHomes) {
  AddSlice(first_, 1, {3, 4, 5}, 0);
  AddSlice(second_, 1, {3, 4, 5}, 0);
  EXPECT_THAT(Asked(), ElementsAre(3, 4, 5));
}

TEST_F(JointSlices, OnlyNodesWithEveryTableAreAskedIfThereAreThree) {
  AddSlice(first_, 1, {0, 1, 2}, 900).mutable_files(0)->add_holders(3);
  AddSlice(second_, 1, {1, 2, 3});
  EXPECT_THAT(Asked(), UnorderedElementsAre(1, 2, 3));
}

TEST_F(JointSlices, OtherwiseThoseWithTheLargerTableBorrow) {
  AddSlice(first_, 1, {0, 1, 2});
  AddSlice(second_, 1, {2, 3, 4}, 900);
  EXPECT_THAT(Asked(), ElementsAre(2, 3, 4));
  EXPECT_EQ(Parcels().at(0).parcel.joints(0).lenders_size(), 5);
}

TEST_F(JointSlices, AParcelsNameCoversEveryTablesFiles) {
  AddSlice(first_, 1, {0, 1, 2});
  pb::Shard& shard = AddSlice(second_, 1, {0, 1, 2});
  std::set<Digest> names{Parcels().at(0).digest};
  *shard.add_files() = shard.files(0);
  names.insert(Parcels().at(0).digest);
  shard.mutable_files(1)->set_hash_high(1);
  names.insert(Parcels().at(0).digest);
  EXPECT_EQ(names.size(), 3);
}

}  // namespace
}  // namespace shellcube::cluster
