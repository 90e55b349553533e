#include "load/column_names.h"

#include <gtest/gtest.h>

#include "load/csv/csv_dialect.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

const pb::TableSchema& Table() {
  static const pb::TableSchema kTable =
      schema::ParseSchema(
          "table = 't'\nmeasures = ['größe numeric(6,3)', 'Éa int', 'éa int']\n"
          "[dimensions]\nd = ['Ärztin text', 'город text']",
          "")
          .value();
  return kTable;
}

TEST(ColumnNames, MatchInAnyCaseUnlessThatIsAmbiguous) {
  const ColumnNames names(&Table());
  EXPECT_EQ(names.Resolve(" GRÖSSE "), "größe");
  EXPECT_EQ(names.Resolve("ärztin"), "Ärztin");
  EXPECT_EQ(names.Resolve("A\u0308rztin"), "Ärztin");
  EXPECT_EQ(names.Resolve("Город"), "город");
  EXPECT_EQ(names.Resolve("ÉA"), "Éa");
  EXPECT_EQ(names.Resolve("éA"), "éa");
  EXPECT_FALSE(names.Has("e\u0301a"));
  EXPECT_FALSE(names.Has("arztin"));
  EXPECT_FALSE(names.Has("gr\xf6sse"));
}

TEST(ColumnNames, FindAHeaderUnderATitle) {
  const CsvDialect dialect = FindDialect("Export\nГОРОД;GRÖSSE\n1.5;1,250\n", {}, &Table()).value();
  ASSERT_EQ(dialect.columns.size(), 2);
  EXPECT_EQ(dialect.columns[0].name, "город");
  EXPECT_EQ(dialect.columns[1].name, "größe");
}

}  // namespace
}  // namespace shellcube::load
