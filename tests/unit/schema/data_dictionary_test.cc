#include "schema/data_dictionary.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "schema/formula.h"

namespace shellcube::schema {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using Cases = std::vector<std::pair<std::string, std::string>>;

Result<pb::TableSchema> With(const std::string& dictionary) {
  return ParseSchema(R"toml(table = "visits"
entity = "id bigint"
measures = ["cost numeric(12,2)", 'a "b" integer']
[dimensions]
time = ["year integer", "day date"]
place = ["region text"]
first = ["is_first boolean"]
)toml" + dictionary,
                     "visits.toml");
}

TEST(DataDictionary, IsPrintedAsItWasRead) {
  const pb::TableSchema schema = With(R"toml([dictionary]
description = "Two\nlines, and \"quotes\"."
dimensions.Place = "Where."
[dictionary.columns]
region = { description = "Of care.", order = ["West", "east"] }
year.order = [2020, -1]
day.order = [2020-02-29]
is_first.order = [true]
'a "b"' = { unit = "µl" }
[dictionary.measures]
z = "count(*)"
"mean cost" = { sql = "avg(cost)", unit = "GBP" }
)toml")
                                     .value();
  EXPECT_EQ(ParseSchema(PrintSchema(schema), "printed").value().SerializeAsString(),
            schema.SerializeAsString());
  const auto comment = [&](const char* name) {
    return ColumnComment(schema, *FindColumn(schema, name));
  };
  EXPECT_EQ(comment("region"), "Of care.\nOrder: West, east\nLevel 1 of place: Where.");
  EXPECT_EQ(comment("year"), "Order: 2020, -1");
  EXPECT_EQ(comment("day"), "Order: 2020-02-29");
  EXPECT_EQ(comment("is_first"), "Order: true");
  EXPECT_EQ(comment("cost"), "");
  EXPECT_THAT(TableComment(schema),
              HasSubstr("\nz = count(*)\nmean cost = avg(\"cost\")\n  Unit: GBP"));
}

TEST(DataDictionary, MistakesAreNamed) {
  for (const auto& [entry, message] : Cases{
           {"columns.regoin = 'x'", "line 9: there is no column 'regoin'. Did you mean 'region'?"},
           {"dimensions.region = 'x'", "there is no dimension 'region'"},
           {"columns.cost.units = 'x'", "Did you mean 'unit'?"},
           {"columns.cost.order = [1]", "'cost' is not a level"},
           {"columns.region.order = 'a'", "expected a list"},
           {"columns = { cost = 'x', COST = 'y' }", "described twice"},
           {"columns = 3", "expected a table"},
           {"column.cost = 'x'", "Did you mean 'columns'?"},
           {R"(description = "a\u0000")", "NUL"},
           {"measures.m.unit = 'x'", "the formula needs an aggregate"},
           {"measures.'' = 'count(*)'", "can't have that name"},
           {"description = '" + std::string(300'000, 'x') + "'", "the limit is 256"}}) {
    EXPECT_THAT(With("[dictionary]\n" + entry).error_or({}).Text(), HasSubstr(message));
  }
}

TEST(Formula, BecomesSqlThatDividesSafely) {
  for (
      const auto& [text, sql] : Cases{
          {"SUM(Cost)/count(distinct id)",
           R"(1.0 * sum("cost") / nullif(count(DISTINCT "id"), 0))"},
          {"1--2.5*(count(*)+1)", "1 - -2.5 * (count(*) + 1)"},
          {R"(max("a ""b"""))", R"(max("a ""b"""))"},
          {"count(*) filter (where region not in ('it''s',')') and cost is not null and "
           "is_first=true)",
           R"x(count(*) FILTER (WHERE "region" NOT IN ('it''s', ')') AND "cost" IS NOT NULL AND "is_first" = true))x"}}) {
    EXPECT_EQ(ParseFormula(text, *With("")).value().sql, sql);
  }
  EXPECT_THAT(ParseFormula("sum(cost) filter (where year>=2020)", *With("")).value().columns,
              ElementsAre("cost", "year"));
}

TEST(Formula, HoldsNothingElse) {
  for (const auto& [text, message] :
       Cases{{"pg_sleep(1)", "in place of pg_sleep"},
             {"count(*); DROP TABLE visits", "in place of ;"},
             {"count(*) FROM other", "in place of FROM"},
             {"(SELECT 1)", "in place of SELECT"},
             {"sum(price)", "columns in place of price"},
             {"sum(region)", "not a number"},
             {"sum(cost", "needs ) at its end"},
             {"1 + 2", "needs an aggregate"},
             {"count(*) filter (where region = 'open)", "single quotes"},
             {"count(*) filter (where year = 'x')", "needs a number"},
             {std::string(2000, '('), "too long"}}) {
    EXPECT_THAT(ParseFormula(text, *With("")).error_or({}).cause, HasSubstr(message));
  }
}

}  // namespace
}  // namespace shellcube::schema
