#include "schema/dictionary.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>

#include "schema/built_image.h"
#include "schema/labels.h"

namespace shellcube::schema {
namespace {

constexpr ColumnId kColumn{5};

Bytes DeltaOf(std::size_t first, std::span<const std::string> labels) {
  pb::DictionaryDelta delta;
  pb::ColumnDelta& column = *delta.add_columns();
  column.set_id(std::to_underlying(kColumn));
  column.set_first(first);
  for (const std::string& label : labels) AddLabel(*column.mutable_labels(), label);
  return Bytes::Own(EncodeDelta(delta));
}

Dictionary Open(std::span<const Bytes> files, const Dictionary& earlier = {}) {
  return Dictionary::Open(Bytes::Own(BuildImage(files, earlier).value())).value();
}

RC_GTEST_PROP(Dictionary, FindsAndOrdersEveryLabel, (const std::string& probe)) {
  auto labels = *rc::gen::unique<std::vector<std::string>>(rc::gen::string<std::string>());
  const auto cut = *rc::gen::inRange<std::size_t>(0, labels.size() + 1);
  const std::vector files = {DeltaOf(0, std::span(labels).first(cut)),
                             DeltaOf(cut, std::span(labels).subspan(cut))};
  const std::vector merged = {Bytes::Own(EncodeDelta(JoinDeltas(files).value()))};
  RC_ASSERT(BuildImage(merged).value() == BuildImage(files).value());

  // An earlier version, or an unrelated dictionary.
  const Bytes earlier = *rc::gen::arbitrary<bool>() ? files.front() : DeltaOf(0, {&probe, 1});
  const Dictionary dictionary = Open(files, Open({&earlier, 1}));
  const ColumnDictionary& column = dictionary.column(kColumn);
  RC_ASSERT(column.size() == labels.size());
  RC_ASSERT(column.Find(probe).has_value() == std::ranges::contains(labels, probe));
  for (std::size_t number = 0; number < labels.size(); ++number) {
    RC_ASSERT(column.Find(labels[number]).value() == static_cast<std::int64_t>(number));
  }
  std::ranges::sort(labels);
  for (std::size_t rank = 0; rank < labels.size(); ++rank) {
    RC_ASSERT(column.Label(column.order()[rank]) == labels[rank]);
    RC_ASSERT(column.ranks()[column.order()[rank]] == rank);
    RC_ASSERT(column.LowerBound(labels[rank]) == rank);
  }
}

TEST(Dictionary, ListsOtherLevelsValuesInOrder) {
  pb::DictionaryDelta delta;
  delta.add_columns()->set_id(std::to_underlying(kColumn));
  for (const int value : {7, -3, 0}) delta.mutable_columns(0)->add_values(value);
  const Dictionary dictionary = Open({{Bytes::Own(EncodeDelta(delta))}});
  EXPECT_THAT(dictionary.column(kColumn).values(), testing::ElementsAre(-3, 0, 7));
  EXPECT_EQ(dictionary.column(ColumnId{99}).Find("x"), std::nullopt);
}

TEST(Dictionary, RefusesDamageAndGaps) {
  const std::vector<std::string> labels = {"a", "b"};
  const std::string file(DeltaOf(0, labels).view);
  for (std::size_t at = 0; at < file.size(); ++at) {
    std::string flipped = file;
    flipped[at] ^= 1;
    EXPECT_EQ(DecodeDelta(flipped).error().sqlstate, code::kCorrupt);
  }
  EXPECT_EQ(BuildImage({{DeltaOf(2, labels)}}).error().sqlstate, code::kCorrupt);
  EXPECT_EQ(JoinDeltas({{DeltaOf(0, labels), DeltaOf(3, labels)}}).error().sqlstate,
            code::kCorrupt);
}

}  // namespace
}  // namespace shellcube::schema
