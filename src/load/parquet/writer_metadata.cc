#include "load/parquet/writer_metadata.h"

#include <absl/strings/escaping.h>
#include <arrow/buffer.h>
#include <arrow/io/memory.h>
#include <arrow/ipc/dictionary.h>
#include <arrow/ipc/reader.h>
#include <arrow/type.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/exception.h>
#include <parquet/schema.h>

#include <algorithm>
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

// Python writes NaN into a frame's attributes, which is not JSON, so only one list is parsed.
nlohmann::json PandasList(const parquet::FileMetaData& file, const std::string& name) {
  const std::string key = '"' + name + "\":";
  const std::string text = Entry(file, "pandas").value_or("");
  nlohmann::json list;
  if (const std::size_t at = text.find(key); at != std::string::npos) {
    std::istringstream(text.substr(at + key.size())) >> list;
  }
  return list;
}

// As Arrow had it before writing. It has no fields if another program wrote the file.
std::shared_ptr<arrow::Schema> ArrowSchema(const parquet::FileMetaData& file) {
  const std::optional<std::string> entry = Entry(file, "ARROW:schema");
  if (!entry) return arrow::schema(arrow::FieldVector());
  std::string bytes;
  absl::Base64Unescape(*entry, &bytes);
  arrow::io::BufferReader reader(arrow::Buffer::FromString(std::move(bytes)));
  arrow::ipc::DictionaryMemo dictionaries;
  PARQUET_ASSIGN_OR_THROW(auto schema, arrow::ipc::ReadSchema(&reader, &dictionaries));
  return schema;
}

std::string ArrowZone(const arrow::Schema& schema, const std::string& column) {
  const auto field = schema.GetFieldByName(column);
  if (!field) return "";
  const arrow::DataType* type = field->type().get();
  if (type->id() == arrow::Type::DICTIONARY) {
    type = static_cast<const arrow::DictionaryType*>(type)->value_type().get();
  }
  return type->id() == arrow::Type::TIMESTAMP
             ? static_cast<const arrow::TimestampType*>(type)->timezone()
             : "";
}

std::string PandasZone(const parquet::FileMetaData& file, const std::string& column) {
  const nlohmann::json::json_pointer zone("/metadata/timezone");
  for (const nlohmann::json& entry : PandasList(file, "columns")) {
    if (entry.at("name") == column && entry.contains(zone) && entry.at(zone).is_string()) {
      return entry.at(zone);
    }
  }
  return "";
}

// Hive and Trino move a clock's times to UTC from a zone that they name. If that is UTC, as on most
// servers, it says nothing of where the clock was.
bool HasMovedToUtc(const parquet::FileMetaData& file) {
  constexpr std::string_view kUtc[] = {"UTC", "Etc/UTC", "GMT", "Etc/GMT", "Z", "+00:00"};
  return !std::ranges::contains(kUtc, Entry(file, "writer.time.zone").value_or("UTC"));
}

// Spark and Hive mean instants by Parquet's 96-bit form, and other programs a clock's time.
bool HoldsInstants(const parquet::FileMetaData& file, const parquet::ColumnDescriptor& column) {
  if (column.physical_type() == parquet::Type::INT96) {
    const std::string& writer = file.created_by();
    return writer.starts_with("parquet-mr") &&
           (!writer.starts_with("parquet-mr-trino") || HasMovedToUtc(file));
  }
  return static_cast<const parquet::TimestampLogicalType&>(*column.logical_type())
      .is_adjusted_to_utc();
}

}  // namespace

bool RangeIndex::HasLength(std::int64_t rows) const {
  if (step == 0) return false;
  const Int128 length = (Int128{stop} - start + step - (step > 0 ? 1 : -1)) / step;
  return std::max<Int128>(length, 0) == rows;
}

std::optional<RangeIndex> NamedRangeIndex(const parquet::FileMetaData& file) {
  for (const nlohmann::json& index : PandasList(file, "index_columns")) {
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
  for (const nlohmann::json& index : PandasList(file, "index_columns")) {
    if (index.is_string()) names.push_back(index);
  }
  return names;
}

std::vector<int> CountsOfTime(const parquet::FileMetaData& file) {
  const auto schema = ArrowSchema(file);
  std::vector<int> columns;
  for (int i = 0; i < file.num_columns(); ++i) {
    const parquet::ColumnDescriptor& column = *file.schema()->Column(i);
    const auto field = schema->GetFieldByName(column.name());
    if (!field || column.physical_type() != parquet::Type::INT64) continue;
    const bool is_period =
        field->HasMetadata() &&
        field->metadata()->Get("ARROW:extension:name").ValueOr("") == "pandas.period";
    if (is_period || field->type()->id() == arrow::Type::DURATION) columns.push_back(i);
  }
  return columns;
}

std::map<int, std::string> Zones(const parquet::FileMetaData& file) {
  const auto schema = ArrowSchema(file);
  std::map<int, std::string> zones;
  for (int i = 0; i < file.num_columns(); ++i) {
    const parquet::ColumnDescriptor& column = *file.schema()->Column(i);
    const bool is_int96 = column.physical_type() == parquet::Type::INT96;
    if (!is_int96 && !(column.logical_type()->is_timestamp() && HoldsInstants(file, column)))
      continue;
    std::string zone = schema->num_fields() > 0 ? ArrowZone(*schema, column.name())
                                                : PandasZone(file, column.name());
    if (zone.empty() && HoldsInstants(file, column)) zone = "UTC";
    if (!zone.empty()) zones[i] = std::move(zone);
  }
  return zones;
}

bool MayBeClock(const parquet::FileMetaData& file, int column) {
  const parquet::ColumnDescriptor& own = *file.schema()->Column(column);
  return own.physical_type() == parquet::Type::INT96 && HoldsInstants(file, own) &&
         !HasMovedToUtc(file) && !Entry(file, "org.apache.spark.version") &&
         !Entry(file, "org.apache.spark.sql.parquet.row.metadata");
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
