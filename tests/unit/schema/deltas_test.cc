#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "schema/delta_cutter.h"
#include "schema/dictionary.h"
#include "schema/labels.h"
#include "schema/purge.h"

namespace shellcube::schema {
namespace {

using testing::ElementsAre;

pb::DictionaryDelta DeltaOf(std::uint64_t first, const std::vector<std::string>& labels) {
  pb::DictionaryDelta delta;
  delta.add_columns()->set_first(first);
  for (const std::string& label : labels)
    AddLabel(*delta.mutable_columns(0)->mutable_labels(), label);
  return delta;
}

TEST(Purge, KeepsNumbersAndLeavesNothingThatALoadCanBring) {
  std::vector deltas = {DeltaOf(0, {"kept"}), DeltaOf(1, {"secret"}), DeltaOf(2, {"\0011"})};
  for (const int value : {1, 2}) deltas[1].mutable_columns(0)->add_values(value);
  const Purge purge([](std::uint32_t, std::int64_t value) { return value != 1; });
  EXPECT_FALSE(purge.Apply(deltas[0]));
  EXPECT_TRUE(purge.Apply(deltas[1]));
  EXPECT_FALSE(purge.Apply(deltas[2]));
  EXPECT_THAT(SplitLabels(deltas[1].columns(0).labels()), ElementsAre(kGoneLabel));
  EXPECT_THAT(deltas[1].columns(0).values(), ElementsAre(2));
  EXPECT_FALSE(purge.Apply(deltas[1]));
}

TEST(DeltaCutter, ItsDeltasAreSmallAndJoinToWhatWasAdded) {
  pb::DictionaryDelta whole = DeltaOf(7, {});
  for (int i = 0; i < 3000; ++i) {
    AddLabel(*whole.mutable_columns(0)->mutable_labels(),
             std::to_string(i) + std::string(4000, 'x'));
  }
  pb::ColumnDelta& numbers = *whole.add_columns();
  numbers.set_id(5);
  for (int i = 0; i < 700'000; ++i) numbers.add_values(i);

  std::vector<Bytes> files;
  std::size_t total = 0;
  DeltaCutter cutter([&](const pb::DictionaryDelta& delta) {
    const std::size_t bytes = files.emplace_back(Bytes::Own(EncodeDelta(delta))).view.size();
    EXPECT_LE(bytes, FullDeltaBytes(total) + 64);  // With its header.
    total += bytes;
    return Status();
  });
  ASSERT_TRUE(cutter.Add(whole) && cutter.Flush() && cutter.Flush());
  // The controller would merge smaller ones again.
  for (const Bytes& file : std::span(files).first(files.size() - 1)) {
    EXPECT_GT(file.view.size(), FullDeltaBytes(0) / 2);
  }
  pb::DictionaryDelta joined = JoinDeltas(files).value();
  joined.mutable_columns(1)->clear_labels();
  EXPECT_TRUE(joined.SerializeAsString() == whole.SerializeAsString());
}

}  // namespace
}  // namespace shellcube::schema
