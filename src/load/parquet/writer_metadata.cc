#include "load/parquet/writer_metadata.h"

#include <arrow/type.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/arrow/schema.h>
#include <parquet/exception.h>
#include <parquet/properties.h>
#include <parquet/schema.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "base/column.h"

namespace shellcube::load {
namespace {

std::optional<std::string> Entry(const parquet::FileMetaData& file, std::string_view key) {
  const auto& entries = file.key_value_metadata();
  const int position = entries ? entries->FindKey(key) : -1;
  return position < 0 ? std::nullopt : std::optional(entries->value(position));
}

// Python writes NaN into a frame's attributes, which is not JSON, so only this list is parsed.
nlohmann::json PandasIndexes(const parquet::FileMetaData& file) {
  constexpr std::string_view kKey = "\"index_columns\":";
  const std::string text = Entry(file, "pandas").value_or("");
  nlohmann::json indexes;
  if (const std::size_t at = text.find(kKey); at != std::string::npos) {
    std::istringstream(text.substr(at + kKey.size())) >> indexes;
  }
  return indexes;
}

}  // namespace

bool RangeIndex::HasLength(std::int64_t rows) const {
  if (step == 0) return false;
  const Int128 length = (Int128{stop} - start + step - (step > 0 ? 1 : -1)) / step;
  return std::max<Int128>(length, 0) == rows;
}

std::optional<RangeIndex> NamedRangeIndex(const parquet::FileMetaData& file) {
  for (const nlohmann::json& index : PandasIndexes(file)) {
    if (index.is_object() && index.at("kind") == "range" && index.at("name").is_string()) {
      return RangeIndex{.name = index.at("name"),
                        .start = index.at("start"),
                        .stop = index.at("stop"),
                        .step = index.at("step")};
    }
  }
  return std::nullopt;
}

std::vector<std::string> IndexColumns(const parquet::FileMetaData& file) {
  std::vector<std::string> names;
  for (const nlohmann::json& index : PandasIndexes(file)) {
    if (index.is_string()) names.push_back(index);
  }
  return names;
}

std::vector<int> CountsOfTime(const parquet::FileMetaData& file) {
  if (!Entry(file, "ARROW:schema")) return {};
  std::shared_ptr<arrow::Schema> schema;
  PARQUET_THROW_NOT_OK(parquet::arrow::FromParquetSchema(
      file.schema(), parquet::ArrowReaderProperties(), file.key_value_metadata(), &schema));
  std::vector<int> columns;
  for (int i = 0; i < schema->num_fields(); ++i) {
    const arrow::Field& field = *schema->field(i);
    const bool is_period =
        field.HasMetadata() &&
        field.metadata()->Get("ARROW:extension:name").ValueOr("") == "pandas.period";
    if (is_period || field.type()->id() == arrow::Type::DURATION) columns.push_back(i);
  }
  return columns;
}

// Spark left that calendar in 3.0, and in 3.1 for 96-bit times, but can be told to keep it. Its
// oldest files don't give their version. Hive has a key of its own.
bool HasLegacyCalendar(const parquet::FileMetaData& file, int column) {
  const bool is_int96 = file.schema()->Column(column)->physical_type() == parquet::Type::INT96;
  if (Entry(file, is_int96 ? "org.apache.spark.legacyINT96" : "org.apache.spark.legacyDateTime") ||
      Entry(file, "writer.date.proleptic") == "false") {
    return true;
  }
  if (const auto version = Entry(file, "org.apache.spark.version")) {
    return version->starts_with("1.") || version->starts_with("2.") ||
           (is_int96 && version->starts_with("3.0."));
  }
  return Entry(file, "org.apache.spark.sql.parquet.row.metadata") ||
         Entry(file, "org.apache.spark.legacyDateTime");
}

}  // namespace shellcube::load
