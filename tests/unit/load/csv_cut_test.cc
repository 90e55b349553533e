#include "load/csv/csv_cut.h"

#include <arrow/csv/parser.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "fragment/every_target.h"
#include "load/csv/csv_columns.h"
#include "load/csv/csv_dialect.h"

namespace shellcube::load {
namespace {

RC_GTEST_PROP(EndOfWholeRows, AgreesWithTheParser, ()) {
  const std::vector<std::string> tokens = {
      "abc", ",", "\n", "\r\n", ",\"a\nb\",", ",\"\"\"\",", ",\"x,\"\"\n\"\n"};
  std::string text;
  for (const auto& token :
       *rc::gen::container<std::vector<std::string>>(rc::gen::elementOf(tokens))) {
    text += token;
  }
  const bool has_stray = *rc::gen::arbitrary<bool>();
  if (has_stray) text.insert(*rc::gen::inRange<std::size_t>(0, text.size() + 1), "\"");
  text.resize(*rc::gen::inRange<std::size_t>(0, text.size() + 1));

  arrow::csv::ParseOptions options = CsvDialect().ParseOptions();
  options.invalid_row_handler = [](const auto&) { return arrow::csv::InvalidRowResult::Skip; };
  std::uint32_t parsed = 0;
  RC_ASSERT(arrow::csv::BlockParser(options, 3).Parse(text, &parsed).ok());
  const std::optional<std::size_t> end = EndOfWholeRows(text, {});
  RC_ASSERT(end.has_value() || has_stray);
  RC_ASSERT(end.value_or(parsed) == parsed);
}

TEST(FindTextAfterQuote, PassesOverQuotesInsideBareValues) {
  EXPECT_EQ(FindTextAfterQuote("5\" needle,\"a\"\"b\" ,\"\"\n", {}), std::nullopt);
  EXPECT_EQ(FindTextAfterQuote("5\",\"a\\\"b\\\"\"\n", {}), 7);
}

using Table = std::vector<std::vector<std::string>>;

Table TableOf(CsvColumns& columns, std::size_t width) {
  Table table(width);
  for (std::size_t column = 0; column < width; ++column) {
    const Cells cells = columns.Take(column);
    for (const std::uint32_t code : cells.codes) table[column].emplace_back(cells.entries[code]);
  }
  return table;
}

std::string RandomRows(std::size_t width) {
  const std::vector<std::string> fields = {"",
                                           "",
                                           "a",
                                           "NA",
                                           " b ",
                                           {"a\0", 2},
                                           R"("")",
                                           R"("a")",
                                           R"("""")",
                                           "\"x,\"\"\r\n\"",
                                           std::string(24, 'y'),
                                           std::string(25, 'y'),
                                           '"' + std::string(70, {}) + '"'};
  std::string text;
  for (int rows = *rc::gen::inRange(0, 600); rows > 0; --rows) {
    for (std::size_t column = 0; column < width; ++column) {
      text += column > 0 ? "," : "";
      text += column == 1 ? std::to_string(rows % 97) : *rc::gen::elementOf(fields);
    }
    text += *rc::gen::element<std::string>("\n", "\r\n", "\r", "\n\n");
  }
  return text;
}

class ListedFields : public testing::EveryTarget {};

TEST_P(ListedFields, AreWhatTheParserFinds) {
  EXPECT_TRUE(rc::check([](bool trims, bool is_damaged) {
    const auto width = *rc::gen::inRange<std::size_t>(2, 8);
    std::string text = RandomRows(width);
    if (is_damaged) {
      text.insert(*rc::gen::resize(100, rc::gen::inRange<std::size_t>(0, text.size() + 1)),
                  *rc::gen::element<std::string>("\"", ",", "\n", "z"));
    }
    const std::size_t size = text.size();
    text.append(CsvColumns::kKeyBytes, '"');
    FieldList list;
    ListFields({text.data(), size}, {}, width, list);
    RC_ASSERT(is_damaged || list.bytes == size);

    const CsvDialect dialect{.columns = std::vector<SourceColumn>(width)};
    const ReadOptions options{.nulls = {"NA"}, .trim = trims};
    CsvColumns listed(dialect, options);
    listed.Add(text.data(), list);
    arrow::csv::BlockParser parser(CsvDialect().ParseOptions(), static_cast<int>(width));
    std::uint32_t used = 0;
    RC_ASSERT(parser.Parse(std::string_view(text).substr(0, list.bytes), &used).ok());
    RC_ASSERT(used == list.bytes);
    RC_ASSERT(!FindTextAfterQuote({text.data(), used}, {}));
    CsvColumns parsed(dialect, options);
    parsed.Add(parser);
    RC_ASSERT(TableOf(listed, width) == TableOf(parsed, width));
  }));
}

SC_RUN_ON_EVERY_TARGET(ListedFields);

}  // namespace
}  // namespace shellcube::load
