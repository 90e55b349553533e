#include <gtest/gtest.h>

#include <set>

#include "gateway/view.h"
#include "query/scan/sample.h"

namespace shellcube::gateway {
namespace {

constexpr std::uint32_t kNodes = 400;
constexpr std::uint32_t kSlices = 4096;

Source SlicesInTurn() {
  Source source{.parcels = std::vector<cluster::PlacedParcel>(kNodes)};
  for (std::uint32_t slice = 0; slice < kSlices; ++slice) {
    cluster::PlacedParcel& placed = source.parcels[slice % kNodes];
    placed.parcel.add_shards()->mutable_key()->set_id(slice);
    placed.holders = {NodeId{slice % kNodes}};
  }
  return source;
}

TEST(FewOfSample, AsksExactlyTheHoldersOfASmallSample) {
  const Source all = SlicesInTurn();
  pb::Sample sample;
  sample.set_most_groups(100);
  for (std::uint32_t halvings = 7; halvings <= 12; ++halvings) {
    sample.set_halvings(halvings);
    sample.set_seed(halvings);
    std::set<NodeId> expected;
    for (std::uint32_t slice = 0; slice < kSlices; ++slice) {
      if (query::scan::HalfOf(sample, SliceId{slice}) != 0) expected.insert(NodeId{slice % kNodes});
    }
    std::set<NodeId> asked;
    const Source few = FewOfSample({}, all, sample).value_or(all);
    ASSERT_NE(few.flat, nullptr);
    for (const cluster::Holders& holders : few.flat->holders) asked.insert(holders.front());
    EXPECT_EQ(asked, expected);
  }
  sample.set_halvings(4);
  EXPECT_FALSE(FewOfSample({}, all, sample));
  EXPECT_FALSE(FewOfSample({}, all, {}));
}

}  // namespace
}  // namespace shellcube::gateway
