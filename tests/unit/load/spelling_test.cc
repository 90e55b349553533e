#include "load/spelling.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <chrono>
#include <format>

#include "schema/schema.h"

namespace shellcube::load {
namespace {

using ::testing::HasSubstr;

constexpr Spelling kPoint{.decimal_mark = DecimalMark::kPoint};
constexpr Spelling kComma{.decimal_mark = DecimalMark::kComma};
constexpr Spelling kUsual{.decimal_mark = DecimalMark::kLikelyPoint};

// The engine's value, or why there is none.
std::string Read(std::string_view type, std::string_view text, Spelling spelling = kUsual) {
  const bool is_level = type == "date" || type == "boolean";
  const std::string column = std::format("\"c {}\"", type);
  const auto table =
      schema::ParseSchema(std::format("table = 't'\nmeasures = [{}]\n[dimensions]\nd = [{}]",
                                      is_level ? "" : column, is_level ? column : "'other text'"),
                          "");
  const Parsed<Value> value = ParseValue(text, *schema::FindColumn(*table, "c")->column, spelling);
  if (!value) return std::format("{}. {}", value.error().what, value.error().remedy);
  if (!*value) return "NULL";
  return type == "float8" ? std::format("{}", DecodeDouble(**value)) : std::to_string(**value);
}

TEST(Spelling, ReadsIntegers) {
  EXPECT_EQ(Read("integer", " -2147483648 "), "-2147483648");
  EXPECT_EQ(Read("integer", "+12.0"), "12");
  EXPECT_EQ(Read("integer", "1e+05"), "100000");
  EXPECT_EQ(Read("integer", "1,234,567"), "1234567");
  EXPECT_EQ(Read("integer", "1\u00a0234"), "1234");
  EXPECT_EQ(Read("integer", " "), "NULL");
  EXPECT_THAT(Read("integer", "2147483648"), HasSubstr("out of range"));
  EXPECT_THAT(Read("bigint", "9223372036854775808"), HasSubstr("out of range"));
  EXPECT_THAT(Read("bigint", "1.23457E+11"), HasSubstr("rounded by a spreadsheet"));
  EXPECT_THAT(Read("integer", "1.5"), HasSubstr("decimal places"));
  for (const char* text : {"NA", "-", ".", "1e", "--1", "1-", "12 34", "0x10", "1e+-1", "1/2"}) {
    EXPECT_THAT(Read("integer", text), HasSubstr("not a number")) << text;
  }
}

TEST(Spelling, NeverRoundsANumeric) {
  EXPECT_EQ(Read("numeric(5,2)", "-999.990"), "-99999");
  EXPECT_EQ(Read("numeric(5,2)", ".5"), "50");
  EXPECT_EQ(Read("numeric(5,2)", "125e-2"), "125");
  EXPECT_THAT(Read("numeric(5,2)", "1000"), HasSubstr("out of range"));
  EXPECT_THAT(Read("numeric(5,2)", "0.001"), HasSubstr("decimal places"));
  EXPECT_THAT(Read("numeric(38,2)", "1e30"), HasSubstr("18 digits"));
}

TEST(Spelling, SettlesDecimalMarksOnlyOnEvidence) {
  EXPECT_EQ(Read("float8", "1,5"), "1.5");
  EXPECT_EQ(Read("float8", "0,123"), "0.123");
  EXPECT_EQ(Read("float8", "1.234,5"), "1234.5");
  EXPECT_EQ(Read("float8", "1.234"), "1.234");
  EXPECT_EQ(Read("float8", "1.234", kComma), "1234");
  EXPECT_EQ(Read("float8", "1,234", kPoint), "1234");
  EXPECT_EQ(Read("float8", "-Infinity"), "-inf");
  EXPECT_THAT(Read("float8", "1,234"), HasSubstr("--decimal"));
  EXPECT_THAT(Read("float8", "1.234", {}), HasSubstr("--decimal"));
  EXPECT_THAT(Read("float8", "1.5", kComma), HasSubstr("--decimal"));
  EXPECT_THAT(Read("float8", "1,5", kPoint), HasSubstr("--decimal"));
}

TEST(Spelling, ReadsDates) {
  for (const char* text : {"2024-02-29", "2024/2/29", "20240229", "29.02.2024", "2/29/2024",
                           "29-Feb-2024", "February 29, 2024", "2024-02-29T00:00:00.000Z",
                           "2/29/2024 12:00:00 AM", "2024-02-29 00:00"}) {
    EXPECT_EQ(Read("date", text), "19782") << text;
  }
  EXPECT_EQ(Read("date", "01/02/1970", {.date_order = DateOrder::kDayFirst}), "31");
  EXPECT_EQ(Read("date", "01/02/1970", {.date_order = DateOrder::kMonthFirst}), "1");
  EXPECT_THAT(Read("date", "01/02/1970"), HasSubstr("--date-order"));
  EXPECT_THAT(Read("date", "2/29/2024", {.date_order = DateOrder::kDayFirst}),
              HasSubstr("--date-order"));
  EXPECT_THAT(Read("date", "29/02/24"), HasSubstr("century"));
  EXPECT_THAT(Read("date", "2024-02-29 10:00"), HasSubstr("time of day"));
  for (const char* text : {"2023-02-29", "45351", "2024-02", "2024-13-01", "13/13/2024"}) {
    EXPECT_THAT(Read("date", text), HasSubstr("not a date")) << text;
  }
}

TEST(Spelling, ReadsBooleans) {
  EXPECT_EQ(Read("boolean", "TRUE"), "1");
  EXPECT_EQ(Read("boolean", "n"), "0");
  EXPECT_THAT(Read("boolean", "2"), HasSubstr("not a boolean"));
}

RC_GTEST_PROP(Spelling, ReadsWhatIsPrinted, (std::int64_t integer, double real)) {
  RC_ASSERT(Read("bigint", std::to_string(integer)) == std::to_string(integer));
  RC_ASSERT(Read("float8", std::format("{}", real)) == std::format("{}", real));
  const int day = *rc::gen::resize(100, rc::gen::inRange(-719162, 2932897));
  RC_ASSERT(Read("date", std::format("{}", std::chrono::sys_days(std::chrono::days(day)))) ==
            std::to_string(day));
}

RC_GTEST_PROP(Spelling, SurvivesAnyText, ()) {
  const auto text =
      *rc::gen::container<std::string>(rc::gen::elementOf(std::string("0019.,-+eE: T/'")));
  for (const char* type : {"bigint", "numeric(12,2)", "float8", "date"}) {
    RC_ASSERT(!Read(type, text.substr(0, 12), {}).empty());
  }
}

}  // namespace
}  // namespace shellcube::load
