#include "cli/export/row_group.h"

#include <parquet/exception.h>

#include <algorithm>
#include <ranges>

#include "cli/export/stream.h"

namespace shellcube::cli {
namespace {

using export_stream::Field;
using export_stream::Type;

std::shared_ptr<arrow::DataType> TypeOf(const Field& field) {
  switch (field.type) {
    case Type::kBoolean:
      return arrow::boolean();
    case Type::kInteger:
      return arrow::int32();
    case Type::kBigint:
      return arrow::int64();
    case Type::kDouble:
      return arrow::float64();
    case Type::kDate:
      return arrow::date32();
    case Type::kTimestamp:
      return arrow::timestamp(arrow::TimeUnit::MICRO);
    case Type::kTimestampTz:
      return arrow::timestamp(arrow::TimeUnit::MICRO, "UTC");
    case Type::kDecimal:
      return arrow::decimal64(field.precision, field.scale);
    case Type::kWideDecimal:
      return arrow::decimal128(field.precision, field.scale);
    case Type::kText:
      return arrow::dictionary(arrow::int32(), arrow::utf8());
  }
  std::unreachable();
}

// The values are built as plain numbers of the right width, and then viewed as their own type.
std::shared_ptr<arrow::DataType> StorageOf(const Field& field) {
  if (field.type == Type::kBoolean || field.type == Type::kWideDecimal) return TypeOf(field);
  const bool is_narrow =
      field.type == Type::kInteger || field.type == Type::kDate || field.type == Type::kText;
  return is_narrow ? arrow::int32() : arrow::int64();
}

template <class ArrowBuilder, class Number>
void AppendAs(arrow::ArrayBuilder& builder, const Column& column, const std::uint8_t* valid) {
  const std::vector<Number> numbers(column.values.begin(), column.values.end());
  PARQUET_THROW_NOT_OK(dynamic_cast<ArrowBuilder&>(builder).AppendValues(
      numbers.data(), std::ssize(numbers), valid));
}

// Zero if it doesn't fit.
arrow::Decimal128 DecimalOf(std::string_view numeric, const Field& field, Digits& digits) {
  numeric = digits.Count(numeric);
  if (digits.places > field.scale || digits.whole > field.precision - field.scale) return {};
  arrow::Decimal128 decimal;
  std::int32_t scale = 0;
  PARQUET_THROW_NOT_OK(arrow::Decimal128::FromString(numeric, &decimal, nullptr, &scale));
  return decimal.IncreaseScaleBy(field.scale - scale);
}

}  // namespace

std::shared_ptr<arrow::Schema> SchemaOf(const std::vector<Field>& fields) {
  arrow::FieldVector columns;
  for (const Field& field : fields) columns.push_back(arrow::field(field.name, TypeOf(field)));
  return arrow::schema(columns);
}

RowGroup::RowGroup(const std::vector<Field>& fields) : schema_(SchemaOf(fields)) {
  for (const Field& field : fields) {
    PARQUET_ASSIGN_OR_THROW(auto values, arrow::MakeBuilder(StorageOf(field)));
    builders_.push_back({.field = field, .values = std::move(values)});
  }
}

// False if a value names no label.
bool RowGroup::Append(Builder& builder, Column column) {
  const Type type = builder.field.type;
  const bool has_nulls = std::ranges::contains(column.nulls, 1);
  for (std::uint8_t& flag : column.nulls) flag ^= 1;
  const std::uint8_t* valid = has_nulls ? column.nulls.data() : nullptr;
  if (HasLabels(type)) {
    std::uint64_t greatest = 0;
    for (const std::uint64_t value : column.values) greatest = std::max(greatest, value);
    if (greatest >= builder.labels.size() && std::ranges::contains(column.nulls, 1)) return false;
  }
  if (type == Type::kDouble) {
    for (std::int64_t& value : column.values) value = FlipNegative(value);
  }
  if (type == Type::kWideDecimal) {
    auto& decimals = dynamic_cast<arrow::Decimal128Builder&>(*builder.values);
    for (const auto [value, is_valid] : std::views::zip(column.values, column.nulls)) {
      const arrow::Decimal128 decimal =
          DecimalOf(is_valid ? builder.labels[value] : "0", builder.field, builder.digits);
      PARQUET_THROW_NOT_OK(is_valid ? decimals.Append(decimal) : decimals.AppendNull());
    }
  } else if (type == Type::kBoolean) {
    AppendAs<arrow::BooleanBuilder, std::uint8_t>(*builder.values, column, valid);
  } else if (builder.values->type()->id() == arrow::Type::INT32) {
    AppendAs<arrow::Int32Builder, std::int32_t>(*builder.values, column, valid);
  } else {
    AppendAs<arrow::Int64Builder, std::int64_t>(*builder.values, column, valid);
  }
  return true;
}

Result<std::size_t> RowGroup::Add(Unpacker& in) {
  const std::size_t rows = in.Number();
  for (Builder& builder : builders_) {
    for (auto left = HasLabels(builder.field.type) ? in.Number() : 0; left > 0 && in.ok(); --left)
      builder.labels.emplace_back(in.Text());
    in.Require(Append(builder, in.Values(rows)));
  }
  if (!in.finished()) return FailFromOtherFormat();
  return rows;
}

bool RowGroup::Fits() const {
  return std::ranges::all_of(
      builders_, [](const Builder& one) { return one.digits.Fit(one.field) == one.field; });
}

std::shared_ptr<arrow::Table> RowGroup::Finish() {
  arrow::ArrayVector arrays;
  for (Builder& builder : builders_) {
    PARQUET_ASSIGN_OR_THROW(const auto stored, builder.values->Finish());
    const std::shared_ptr<arrow::ArrayData> data = stored->data()->Copy();
    data->type = TypeOf(builder.field);
    if (builder.field.type == Type::kText) {
      arrow::StringBuilder labels;
      PARQUET_THROW_NOT_OK(labels.AppendValues(builder.labels));
      PARQUET_THROW_NOT_OK(labels.FinishInternal(&data->dictionary));
    }
    builder.labels.clear();
    arrays.push_back(arrow::MakeArray(data));
  }
  return arrow::Table::Make(schema_, arrays);
}

}  // namespace shellcube::cli
