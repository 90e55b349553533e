#include "gateway/slice_ranges.h"

#include <gtest/gtest.h>

#include "query/scan/slice_range.h"

namespace shellcube::gateway {
namespace {

TEST(CheckCovered, WantsEachSliceOfTheRangeOnce) {
  Source source{.parcels = std::vector<cluster::PlacedParcel>(1)};
  for (const std::uint32_t id : {4, 5, 6, 7}) {
    source.parcels[0].parcel.add_shards()->mutable_key()->set_id(id);
  }
  pb::SliceRange range;
  range.set_first(query::scan::StartOf(SliceId{5}));
  range.set_last(query::scan::LastOf(SliceId{6}));
  const auto is_covered_by = [&](std::initializer_list<std::uint32_t> read) {
    pb::WorkStats work;
    for (const std::uint32_t id : read) {
      work.set_slice_prints(work.slice_prints() + query::scan::PrintOf(SliceId{id}));
    }
    return CheckCovered(source, range, work).has_value();
  };
  EXPECT_TRUE(is_covered_by({6, 5}));
  EXPECT_FALSE(is_covered_by({5}));
  EXPECT_FALSE(is_covered_by({5, 3}));
  EXPECT_FALSE(is_covered_by({4, 7}));
  EXPECT_FALSE(is_covered_by({5, 6, 6}));
}

}  // namespace
}  // namespace shellcube::gateway
