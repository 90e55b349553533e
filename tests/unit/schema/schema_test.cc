#include "schema/schema.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <format>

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

TEST(Schema, ExtendKeepsIds) {
  const pb::TableSchema current = ParseSchema(kVisits, "").value();
  const auto extended = Extend(current, Edited("\"day", "\"month text\", \"day").value());
  EXPECT_THAT(Describe(extended.value()),
              testing::IsSupersetOf({"8 month: text", "3 day: date", "6 cost: numeric(12,2)"}));
}

TEST(Schema, ExtendOnlyAdds) {
  const auto refusal = [](std::string_view from, std::string_view to) {
    return Refusal(Extend(ParseSchema(kVisits, "").value(), Edited(from, to).value()));
  };
  EXPECT_THAT(refusal("clinic", "site"), HasSubstr("removes it"));
  EXPECT_THAT(refusal("12, 2", "12, 3"), HasSubstr("changes its type"));
  EXPECT_THAT(refusal("geography", "place"), HasSubstr("another dimension"));
  EXPECT_THAT(refusal(R"("year integer", "day date")", R"("day date", "year integer")"),
              HasSubstr("above its parent"));
}

}  // namespace
}  // namespace shellcube::schema
