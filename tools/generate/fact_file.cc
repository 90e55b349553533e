#include "generate/fact_file.h"

#include <arrow/api.h>
#include <arrow/csv/writer.h>
#include <arrow/io/file.h>
#include <arrow/ipc/writer.h>
#include <parquet/arrow/writer.h>

#include <cmath>
#include <format>
#include <functional>

namespace shellcube::generate {
namespace {

constexpr std::size_t kRowGroupRows = 125'000;

using ArrayResult = arrow::Result<std::shared_ptr<arrow::Array>>;

// `value_at` gives a row's value, or nothing for NULL.
template <class Builder>
ArrayResult BuildArray(Builder builder, std::size_t rows, auto value_at) {
  ARROW_RETURN_NOT_OK(builder.Reserve(static_cast<std::int64_t>(rows)));
  for (std::size_t row = 0; row < rows; ++row) {
    const auto value = value_at(row);
    value ? builder.UnsafeAppend(*value) : builder.UnsafeAppendNull();
  }
  return builder.Finish();
}

std::int32_t LabelOf(const Level& level, std::int32_t leaf) {
  return leaf == kAbsent ? kAbsent : level.label_of_leaf[leaf];
}

// The dictionary lists only the labels present, in order of appearance, as a writer given plain
// strings would make it.
ArrayResult TextArray(const Level& level, std::span<const std::int32_t> leaves) {
  std::vector<std::int32_t> entry_of_label(level.labels.size(), kAbsent);
  std::vector<std::string> entries;
  const auto entry_at = [&](std::size_t row) -> std::optional<std::int32_t> {
    const std::int32_t label = LabelOf(level, leaves[row]);
    if (label == kAbsent) return std::nullopt;
    if (entry_of_label[label] == kAbsent) {
      entry_of_label[label] = static_cast<std::int32_t>(entries.size());
      entries.push_back(level.labels[label]);
    }
    return entry_of_label[label];
  };
  ARROW_ASSIGN_OR_RAISE(auto indices, BuildArray(arrow::Int32Builder(), leaves.size(), entry_at));
  arrow::StringBuilder builder;
  ARROW_RETURN_NOT_OK(builder.AppendValues(entries));
  ARROW_ASSIGN_OR_RAISE(auto dictionary, builder.Finish());
  return std::make_shared<arrow::DictionaryArray>(arrow::dictionary(arrow::int32(), arrow::utf8()),
                                                  indices, dictionary);
}

ArrayResult LevelArray(const Level& level, std::span<const std::int32_t> leaves) {
  const auto build = [&]<class Builder>(Builder builder) {
    using Value = Builder::value_type;
    return BuildArray(std::move(builder), leaves.size(), [&](std::size_t row) {
      const std::int32_t label = LabelOf(level, leaves[row]);
      return label == kAbsent ? std::nullopt : std::optional<Value>(level.numbers[label]);
    });
  };
  if (level.type == Type::kText) return TextArray(level, leaves);
  if (level.type == Type::kDate) return build(arrow::Date32Builder());
  if (level.type == Type::kBoolean) return build(arrow::BooleanBuilder());
  return build(arrow::Int32Builder());
}

ArrayResult MeasureArray(const Measure& measure, std::span<const double> values) {
  const auto build = [&](auto builder, auto convert) {
    return BuildArray(std::move(builder), values.size(), [&](std::size_t row) {
      return std::isnan(values[row]) ? std::nullopt : std::optional(convert(values[row]));
    });
  };
  if (measure.type == Type::kDouble) return build(arrow::DoubleBuilder(), std::identity());
  if (measure.type == Type::kMoney) {
    return build(arrow::Decimal128Builder(arrow::decimal128(12, 2)),
                 [](double value) { return arrow::Decimal128(std::llround(value * 100)); });
  }
  const auto whole = [](double value) { return static_cast<std::int32_t>(value); };
  if (measure.type == Type::kBigint) return build(arrow::Int64Builder(), whole);
  return build(arrow::Int32Builder(), whole);
}

arrow::Result<std::shared_ptr<arrow::Table>> ToTable(const Rows& rows) {
  const Shape& shape = *rows.shape;
  arrow::FieldVector fields;
  arrow::ArrayVector arrays;
  const auto add = [&](std::string_view name, ArrayResult array) {
    ARROW_RETURN_NOT_OK(array);
    fields.push_back(arrow::field(std::string(name), (*array)->type()));
    arrays.push_back(*std::move(array));
    return arrow::Status::OK();
  };
  ARROW_RETURN_NOT_OK(add(kEntity, BuildArray(arrow::Int64Builder(), rows.Size(), [&](auto row) {
                            return std::optional(rows.participant_ids[row]);
                          })));
  for (const std::size_t index : shape.declared) {
    for (const Level& level : shape.dimensions[index].levels) {
      ARROW_RETURN_NOT_OK(add(level.column, LevelArray(level, rows.leaves[index])));
    }
  }
  for (std::size_t index = 0; index < shape.measures.size(); ++index) {
    const Measure& measure = shape.measures[index];
    ARROW_RETURN_NOT_OK(add(measure.column, MeasureArray(measure, rows.measures[index])));
  }
  return arrow::Table::Make(arrow::schema(fields), arrays);
}

arrow::Status ForEachRowGroup(const Batch& batch, std::span<const std::uint64_t> row_numbers,
                              const std::function<arrow::Status(const arrow::Table&)>& write) {
  while (!row_numbers.empty()) {
    const auto group = row_numbers.first(std::min(kRowGroupRows, row_numbers.size()));
    row_numbers = row_numbers.subspan(group.size());
    ARROW_ASSIGN_OR_RAISE(auto table, ToTable(MakeRows(Biobank(batch.shape), batch, group)));
    ARROW_RETURN_NOT_OK(write(*table));
  }
  return arrow::Status::OK();
}

arrow::Status Write(const std::filesystem::path& path, const Batch& batch,
                    std::span<const std::uint64_t> row_numbers) {
  ARROW_ASSIGN_OR_RAISE(auto empty, ToTable(MakeRows(Biobank(batch.shape), batch, {})));
  ARROW_ASSIGN_OR_RAISE(auto file, arrow::io::FileOutputStream::Open(path));
  const auto fill = [&](auto& writer) {
    ARROW_RETURN_NOT_OK(ForEachRowGroup(
        batch, row_numbers, [&](const arrow::Table& table) { return writer.WriteTable(table); }));
    ARROW_RETURN_NOT_OK(writer.Close());
    return file->Close();
  };
  if (path.extension() == ".csv") {
    ARROW_ASSIGN_OR_RAISE(auto writer, arrow::csv::MakeCSVWriter(file, empty->schema()));
    return fill(*writer);
  }
  const auto properties = parquet::WriterProperties::Builder()
                              .compression(parquet::Compression::SNAPPY)
                              ->write_batch_size(kRowGroupRows)
                              ->build();
  ARROW_ASSIGN_OR_RAISE(
      auto writer, parquet::arrow::FileWriter::Open(*empty->schema(), arrow::default_memory_pool(),
                                                    file, properties));
  return fill(*writer);
}

}  // namespace

Status WriteFactFile(const std::filesystem::path& path, const Batch& batch,
                     std::span<const std::uint64_t> row_numbers) {
  const arrow::Status written = Write(path, batch, row_numbers);
  if (written.ok()) return {};
  return Fail(code::kIo, std::format("cannot write {}: {}", path.string(), written.message()));
}

}  // namespace shellcube::generate
