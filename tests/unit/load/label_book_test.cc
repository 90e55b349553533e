#include "load/label_book.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/parallel.h"
#include "schema/built_image.h"
#include "schema/dictionary.h"
#include "schema/labels.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

using ::testing::ElementsAre;
using Labels = std::vector<std::string_view>;

constexpr std::uint32_t kRegion = 2;
constexpr std::uint32_t kYear = 3;

const pb::TableSchema& Table() {
  static const pb::TableSchema kTable =
      schema::ParseSchema("table = 't'\n[dimensions]\nd = ['region text', 'year int']", "").value();
  return kTable;
}

pb::DictionaryDelta Regions(const Labels& labels) {
  pb::DictionaryDelta delta;
  pb::ColumnDelta& column = *delta.add_columns();
  column.set_id(kRegion);
  for (const std::string_view label : labels) schema::AddLabel(*column.mutable_labels(), label);
  return delta;
}

TEST(LabelBook, LabelsThatAreGoneLeaveRoom) {
  pb::DictionaryDelta stored = Regions({"kept"});
  for (std::size_t i = 1; i < schema::kMaxLevelValues; ++i) {
    schema::AddLabel(*stored.mutable_columns(0)->mutable_labels(), schema::kGoneLabel);
  }
  LabelBook book(Table(), std::move(stored));
  EXPECT_THAT(book.Add(Regions({"new", "kept"})).value(), ElementsAre(schema::kMaxLevelValues, 0));
}

TEST(LabelBook, NumbersNewLabelsBytewiseAfterTheStoredOnes) {
  LabelBook first(Table(), {});
  EXPECT_THAT(first.Add(Regions(Labels{"é", "z", "", "z"})).value(), ElementsAre(2, 1, 0, 1));
  ASSERT_TRUE(first.Note(kYear, {{2026}}));

  LabelBook second(Table(), first.Additions());
  EXPECT_THAT(second.Find(kRegion, Labels{"z", "b"}), ElementsAre(1, LabelBook::kUnknown));
  ASSERT_TRUE(second.Note(kYear, {{2026}}));
  EXPECT_TRUE(second.Additions().columns().empty());
  EXPECT_THAT(second.Add(Regions(Labels{"b", "z", "a"})).value(), ElementsAre(4, 1, 3));
  EXPECT_EQ(second.Additions().columns(0).first(), 3);
}

TEST(LabelBook, PartsAgreeWithTheWriter) {
  LabelBook writer(Table(), {});
  std::vector<std::string> names;
  for (int i = 0; i < 2000; ++i) names.push_back(std::to_string(i));
  const auto share = [&](std::size_t part) {
    return Labels(names.begin() + (100 * part), names.begin() + (100 * part) + 1000);
  };
  std::vector<LabelBook::Numbers> numbers(8);
  ASSERT_TRUE(ParallelFor(numbers.size(), numbers.size(), [&](std::size_t part) -> Status {
    LabelBook book(Table(), {}, std::bind_front(&LabelBook::Add, &writer));
    numbers[part] = SC_TRY(book.Add(Regions(share(part))));
    EXPECT_EQ(book.Find(kRegion, share(part)), numbers[part]);
    return {};
  }));

  const auto image = schema::BuildImage({{Bytes::Own(schema::EncodeDelta(writer.Additions()))}});
  const auto dictionary = schema::Dictionary::Open(Bytes::Own(image.value())).value();
  EXPECT_EQ(dictionary.column(ColumnId{kRegion}).size(), 1700);
  for (std::size_t part = 0; part < numbers.size(); ++part) {
    std::vector<std::string> read;
    for (const auto number : numbers[part])
      read.push_back(dictionary.column(ColumnId{kRegion}).Label(number));
    EXPECT_EQ(Labels(read.begin(), read.end()), share(part));
  }
}

}  // namespace
}  // namespace shellcube::load
