#include "postgres/export/column.h"

#include "postgres/pure/numeric_image.h"

namespace shellcube::postgres {
namespace {

using export_stream::Type;

constexpr int kMostNarrowDigits = 18;
constexpr int kMostWideDigits = 38;  // Few readers of Parquet take more.
// For a numeric that declares none, such as a sum or an average. It leaves room for any bigint.
constexpr int kUndeclaredScale = 18;
// Up to this many, an array of them all is cheaper to clear for each row group than a hash table is
// to search.
constexpr std::size_t kMostArrayedLabels = 1 << 17;

export_stream::Field NumericField(int32 modifier) {
  if (modifier < 0)
    return {.type = Type::kWideDecimal, .precision = kMostWideDigits, .scale = kUndeclaredScale};
  const int precision = (modifier - VARHDRSZ) >> 16;
  const int scale = (modifier - VARHDRSZ) & 0x7ff;  // A negative one reads as over 1,000.
  if (precision > kMostWideDigits || scale > precision) return {};
  return {.type = precision <= kMostNarrowDigits ? Type::kDecimal : Type::kWideDecimal,
          .precision = precision,
          .scale = scale};
}

export_stream::Field FieldFor(Oid type, int32 modifier) {
  switch (type) {
    case BOOLOID:
      return {.type = Type::kBoolean};
    case INT2OID:
    case INT4OID:
      return {.type = Type::kInteger};
    case INT8OID:
      return {.type = Type::kBigint};
    case FLOAT4OID:
    case FLOAT8OID:
      return {.type = Type::kDouble};
    case DATEOID:
      return {.type = Type::kDate};
    case TIMESTAMPOID:
      return {.type = Type::kTimestamp};
    case TIMESTAMPTZOID:
      return {.type = Type::kTimestampTz};
    case NUMERICOID:
      return NumericField(modifier);
    default:
      return {};
  }
}

}  // namespace

ExportColumn::ExportColumn(const FormData_pg_attribute& attribute) {
  int32 modifier = attribute.atttypmod;
  type_ = getBaseTypeAndTypmod(attribute.atttypid, &modifier);
  Oid function = InvalidOid;
  bool is_varlena = false;
  getTypeOutputInfo(type_, &function, &is_varlena);
  fmgr_info(function, &output_);
  field_ = FieldFor(type_, modifier);
  field_.name = NameStr(attribute.attname);
}

void ExportColumn::Refuse(Datum value, const char* remedy) {
  Raise(ERRCODE_NUMERIC_VALUE_OUT_OF_RANGE,
        psprintf("column \"%s\" has the value %s, which its type in Parquet can't hold",
                 field_.name.c_str(), OutputFunctionCall(&output_, value)),
        remedy);
}

std::int64_t ExportColumn::AddLabel(std::string_view label) {
  label_bytes_ += new_labels_.emplace_back(label).size();
  return labels_++;
}

std::int64_t ExportColumn::Encoded(Datum value) {
  constexpr const char* kForNumerics = "Cast the column to double precision or to text.";
  constexpr const char* kForTimes = "Replace the value, as by nullif, or cast the column to text.";
  if (type_ == NUMERICOID && field_.type != Type::kText &&
      (numeric_is_nan(DatumGetNumeric(value)) || numeric_is_inf(DatumGetNumeric(value))))
    Refuse(value, kForNumerics);
  std::int64_t number = 0;
  const char* text = nullptr;
  switch (field_.type) {
    case Type::kBoolean:
      return DatumGetBool(value) ? 1 : 0;
    case Type::kInteger:
      return type_ == INT2OID ? DatumGetInt16(value) : DatumGetInt32(value);
    case Type::kBigint:
      return DatumGetInt64(value);
    case Type::kDouble:
      return EncodeDouble(type_ == FLOAT4OID ? DatumGetFloat4(value) : DatumGetFloat8(value));
    case Type::kDate:
      if (DATE_NOT_FINITE(DatumGetDateADT(value))) Refuse(value, kForTimes);
      return DatumGetDateADT(value) + std::int64_t{kDaysBefore2000};
    case Type::kTimestamp:
    case Type::kTimestampTz:
      if (TIMESTAMP_NOT_FINITE(DatumGetTimestamp(value)) ||
          __builtin_add_overflow(DatumGetTimestamp(value), kDaysBefore2000 * USECS_PER_DAY,
                                 &number))
        Refuse(value, kForTimes);
      return number;
    case Type::kDecimal:
      number = DatumGetInt64(DirectFunctionCall1(numeric_int8, Shifted(value, field_.scale)));
      // The fields of a record needn't fit the types that a statement declares for them.
      if (number / PowerOfTen(field_.precision) != 0 ||
          (ScaleOf(value) > field_.scale && Compare(value, Rounded(value, field_.scale)) != 0))
        Refuse(value, kForNumerics);
      return number;
    case Type::kWideDecimal:
    case Type::kText:
      text = OutputFunctionCall(&output_, value);
  }
  const auto [place, is_new] = by_text_.try_emplace(text, labels_);
  return is_new ? AddLabel(text) : place->second;
}

void ExportColumn::Append(SqlValue value) { values_.push_back(value ? Encoded(*value) : Value()); }

bool ExportColumn::IsAsStored(const Operand& operand) const {
  switch (operand.form) {
    case Form::kInteger:
      return field_.type <= Type::kBigint;
    case Form::kDate:
      return field_.type == Type::kDate && !operand.may_be_infinite;
    case Form::kDouble:
      return type_ == FLOAT8OID;
    case Form::kNumeric:
      return field_.type == Type::kDecimal && operand.scale == field_.scale;
    case Form::kLabel:
      return type_ == TEXTOID;
    default:
      return false;
  }
}

void ExportColumn::Append(const Reader& reader, Row first, std::size_t rows) {
  const std::optional<Stored>& stored = reader.stored;
  if (!stored || stored->kind != Stored::Kind::kKey || !first.HasKey(stored->position) ||
      !IsAsStored(stored->operand)) {
    for (std::size_t row = 0; row < rows; ++row) Append(reader.Read(first.At(first.index + row)));
    return;
  }
  const Column& column = first.key(stored->position);
  const std::size_t before = values_.size();
  values_.resize(before + rows);
  std::copy_n(&column.values[first.index], rows, &values_.values[before]);
  std::copy_n(&column.nulls[first.index], rows, &values_.nulls[before]);
  if (stored->operand.form == Form::kLabel) Renumber(stored->operand, before);
}

// Only the labels that occur are sent: the others may be of facts that the user can't read.
void ExportColumn::Renumber(const Operand& operand, std::size_t first) {
  const auto renumber = [&](auto& places) {
    for (std::size_t row = first; row < values_.size(); ++row) {
      if (values_.nulls[row] != 0) continue;
      std::int64_t& value = values_.values[row];
      std::int32_t& place = places[PositionOf(operand, value)];
      if (place == 0) place = static_cast<std::int32_t>(AddLabel(LabelOf(operand, value)) + 1);
      value = place - 1;
    }
  };
  if (operand.labels->size() > kMostArrayedLabels) return renumber(by_large_number_);
  by_number_.resize(operand.labels->size());
  renumber(by_number_);
}

void ExportColumn::Pack(Packer& out) {
  if (HasLabels(field_.type)) out.Number(new_labels_.size());
  for (const std::string& label : new_labels_) out.Text(label);
  out.Values(values_);
  new_labels_.clear();
  values_.resize(0);
}

void ExportColumn::EndGroup() {
  labels_ = 0;
  label_bytes_ = 0;
  by_text_.clear();
  by_number_.clear();
  by_large_number_.clear();
}

}  // namespace shellcube::postgres
