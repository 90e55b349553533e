#include "schema/schema.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <format>

#include "schema/alteration.h"
#include "schema/column_changes.h"

namespace shellcube::schema {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr std::string_view kVisits = R"toml(table = "Visits"
entity = "participant_id bigint"
measures = ["cost numeric(12, 2)", "lab value double precision"]
[dimensions]
time = ["year integer", "day date"]
geography = ["Region text", "clinic text"]
)toml";

Result<pb::TableSchema> Edited(std::string_view from, std::string_view to) {
  return ParseSchema(absl::StrReplaceAll(kVisits, {{from, to}}), "visits.toml");
}

std::string Refusal(const Result<pb::TableSchema>& result) {
  return result ? "accepted" : result.error().Text();
}

std::vector<std::string> Describe(const pb::TableSchema& schema) {
  std::vector<std::string> lines;
  for (const ColumnRef& ref : Columns(schema)) {
    lines.push_back(
        std::format("{} {}: {}", ref.column->id(), ref.name(), SqlTypeName(*ref.column)));
  }
  return lines;
}

TEST(Schema, KeepsTheFilesOrder) {
  EXPECT_THAT(
      Describe(ParseSchema(kVisits, "").value()),
      ElementsAre("0 participant_id: bigint", "2 year: integer", "3 day: date", "4 region: text",
                  "5 clinic: text", "6 cost: numeric(12,2)", "7 lab value: double precision"));
}

TEST(Schema, PrintsWhatItParses) {
  const pb::TableSchema schema = Edited("[dimensions]", R"(fragment_by = ["time"]
groups = [["time", "größe \"x\""]]
[dimensions]
"größe \"x\"" = ["it's \\ text"])")
                                     .value();
  EXPECT_EQ(ParseSchema(PrintSchema(schema), "").value().SerializeAsString(),
            schema.SerializeAsString());
}

TEST(Schema, RefusalsNameCauseAndRemedy) {
  EXPECT_EQ(Refusal(Edited("measures", "mesures")),
            "visits.toml: line 3: unknown key 'mesures'. Did you mean 'measures'?");
  EXPECT_THAT(Refusal(Edited("day date", "day interval")), HasSubstr("unknown type 'interval'"));
  EXPECT_THAT(Refusal(Edited("day date", "day")), HasSubstr("line 5: column 'day' has no type"));
  EXPECT_THAT(Refusal(Edited("day date", "day float8")), HasSubstr("level 'day' can't be"));
  EXPECT_THAT(Refusal(Edited("clinic", "REGION")), HasSubstr("two columns are named 'region'"));
  EXPECT_THAT(Refusal(Edited("12, 2", "39, 2")), HasSubstr("precision of 1 to 38"));
  EXPECT_THAT(Refusal(Edited("Visits", "PG_class")), HasSubstr("begin with 'pg_'"));
  EXPECT_THAT(Refusal(Edited("clinic", "xmin")), HasSubstr("reserves the name"));
  EXPECT_THAT(Refusal(Edited("clinic", std::string(64, 'c'))), HasSubstr("at most 63 bytes"));
  EXPECT_THAT(Refusal(Edited("[dim", "fragment_by = [\"tme\"]\n[dim")), HasSubstr("mean 'time'"));
  EXPECT_THAT(Refusal(Edited("\"Visits\"", "Visits")), HasSubstr("visits.toml: line 1"));
}

Result<pb::TableSchema> Altered(const pb::TableSchema& current, std::string_view from,
                                std::string_view to, const std::string& column = "",
                                const std::string& name = "") {
  std::vector<pb::ColumnChange> changes(column.empty() ? 0 : 1);
  for (pb::ColumnChange& change : changes) {
    change.set_id(LastChange(current) + 1);
    change.set_from(column);
    change.set_to(name);
  }
  const std::string text = absl::StrReplaceAll(PrintSchema(current), {{from, to}});
  return SC_TRY(Alter(current, ParseSchema(text, "").value(), changes)).schema;
}

TEST(Alter, KeepsIdsAndNeverGivesOneTwice) {
  pb::TableSchema table = ParseSchema(kVisits, "").value();
  table = Altered(table, R"(, "lab value double precision")", "", "lab value").value();
  table = Altered(table, "\"day", "\"month text\", \"day").value();
  table = Altered(table, "cost numeric(12", "price numeric(14", "cost", "price").value();
  table = Altered(table, "geography", "place").value();
  EXPECT_THAT(Describe(table),
              testing::IsSupersetOf({"8 month: text", "3 day: date", "6 price: numeric(14,2)"}));
  EXPECT_EQ(KeyOf(table.measures(0)), "6 cost numeric(12,2)");
}

TEST(Alter, RefusesWhatWouldLoseOrMisreadValues) {
  const auto refusal = [](auto... edit) {
    return Refusal(Altered(ParseSchema(kVisits, "").value(), edit...));
  };
  EXPECT_THAT(refusal("clinic", "site"), HasSubstr("--rename clinic="));
  for (const char* type : {"numeric(14,3)", "numeric(11,2)", "bigint", "double precision"})
    EXPECT_THAT(refusal("numeric(12,2)", type), HasSubstr("changes its type"));
  EXPECT_THAT(refusal(", \"clinic", "]\nsite = [\"clinic"), HasSubstr("another dimension"));
  EXPECT_THAT(refusal("]\ngeography = [", ", "), HasSubstr("another dimension"));
  EXPECT_THAT(refusal(R"("year integer", "day date")", R"("day date", "year integer")"),
              HasSubstr("above its parent"));
  EXPECT_THAT(refusal("participant_id", "id", "participant_id", "id"), HasSubstr("the entity"));
  EXPECT_THAT(refusal("day", "day", "day"), HasSubstr("still has a column 'day'"));
  EXPECT_THAT(refusal(R"("region text", )", "", "region", "clinic"), HasSubstr("already has"));
  EXPECT_THAT(refusal("clinic", "site", "clinik", "site"), HasSubstr("mean 'clinic'"));
}

TEST(Alter, KeepsWhatEachNameOnceMeant) {
  std::vector history = {ParseSchema(kVisits, "").value()};
  const auto alter = [&](auto... edit) {
    history.push_back(Altered(history.back(), edit...).value());
  };
  alter("region", "spare", "region", "spare");
  alter("clinic", "region", "clinic", "region");
  alter(R"("spare text", )", "", "spare");
  alter("\"region", "\"clinic text\", \"region");
  alter("clinic", "spare", "clinic", "spare");
  for (const pb::TableSchema& then : history) {
    EXPECT_THAT(Describe(NamedAsOf(history.back(), std::array{LastChange(then)})),
                testing::IsSupersetOf(Describe(then)));
  }
  EXPECT_EQ(PresentName(history.back(), "clinic", 0), "region");
  EXPECT_EQ(PresentName(history.back(), "region", 0), "");
  EXPECT_EQ(PresentName(history.back(), "clinic", 3), "spare");
}

}  // namespace
}  // namespace shellcube::schema
