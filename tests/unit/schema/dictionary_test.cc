#include "schema/dictionary.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <format>

#include "base/work.h"
#include "schema/built_image.h"
#include "schema/image_audit.h"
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
  std::string text;
  RC_ASSERT(std::ranges::equal(column.Labels(cut, labels.size() - cut, text),
                               std::span(labels).subspan(cut)));
  std::ranges::sort(labels);
  for (std::uint32_t rank = 0; rank < labels.size(); ++rank) {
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
  EXPECT_THAT(std::ranges::to<std::vector>(dictionary.column(kColumn).values()),
              testing::ElementsAre(-3, 0, 7));
  EXPECT_EQ(dictionary.column(ColumnId{99}).Find("x"), std::nullopt);
}

// All that a text column says.
std::string Recital(const ColumnDictionary& column) {
  std::string all;
  for (const std::uint32_t number : column.order()) {
    const std::string label = column.Label(number);
    all += std::format("{}={},{},{} ", label, column.Find(label).value_or(-1),
                       column.ranks()[number], column.LowerBound(label));
  }
  for (const std::int64_t number : column.values()) all += std::to_string(number);
  return all;
}

std::vector<Bytes> WithGoneLabels() {
  const std::string gone(kGoneLabel);
  return {DeltaOf(0, std::vector<std::string>{gone, "m", gone, ""}),
          DeltaOf(4, std::vector<std::string>{"z", gone, "b", gone})};
}

TEST(Dictionary, LabelsThatAreGoneAreNeitherFoundNorRanked) {
  const std::vector<Bytes> files = WithGoneLabels();
  for (const Dictionary& earlier : {Dictionary(), Open({files.data(), 1})}) {
    const Dictionary dictionary = Open(files, earlier);
    EXPECT_EQ(Recital(dictionary.column(kColumn)), "=3,0,0 b=6,1,1 m=1,2,2 z=4,3,3 1346");
    EXPECT_EQ(dictionary.column(kColumn).Find(kGoneLabel), std::nullopt);
  }
  EXPECT_EQ(Recital(Open({{DeltaOf(0, {{std::string(kGoneLabel)}})}}).column(kColumn)), "");
}

TEST(Dictionary, NoBitOfAnImageChangesAnAnswerEvenAfterItWasRead) {
  std::string image = BuildImage(WithGoneLabels()).value();
  const Dictionary open = Dictionary::Open({.view = image}).value();
  const std::string expected = Recital(open.column(kColumn));
  for (char& byte : image) {
    for (int bit = 0; bit < 8; ++bit) {
      byte = static_cast<char>(byte ^ (1 << bit));
      for (const Result<Dictionary>& dictionary :
           {Result<Dictionary>(open), Dictionary::Open({.view = image})}) {
        const auto recital = Attempt([&] {
          return dictionary.transform([](const auto& one) { return Recital(one.column(kColumn)); });
        });
        ASSERT_TRUE(recital ? *recital == expected : recital.error().Is(code::kCorrupt));
      }
      byte = static_cast<char>(byte ^ (1 << bit));
    }
  }
}

TEST(Dictionary, DamageFromBeforeAnImageWasSealedIsFound) {
  const std::vector<Bytes> files = WithGoneLabels();
  const std::string sound = BuildImage(files).value();
  const std::string expected = Recital(Open(files).column(kColumn));
  for (std::size_t at = sizeof(image::Header) + sizeof(image::Entry); at < sound.size(); ++at) {
    std::string image = sound;
    image[at] ^= 1;
    SealedImage::Seal(image);
    const Dictionary dictionary = Dictionary::Open(Bytes::Own(image)).value();
    ASSERT_TRUE(!Audit(dictionary, files) || Recital(dictionary.column(kColumn)) == expected) << at;
  }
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
