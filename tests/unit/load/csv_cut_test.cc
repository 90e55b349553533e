#include "load/csv_cut.h"

#include <arrow/csv/parser.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "load/csv_dialect.h"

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
  const std::optional<std::size_t> end = EndOfWholeRows(text, ',');
  RC_ASSERT(end.has_value() || has_stray);
  RC_ASSERT(end.value_or(parsed) == parsed);
}

}  // namespace
}  // namespace shellcube::load
