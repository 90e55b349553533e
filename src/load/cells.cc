#include "load/cells.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <arrow/util/float16.h>
#include <arrow/util/utf8.h>

#include <array>
#include <charconv>
#include <chrono>
#include <cmath>
#include <format>

#include "load/timestamps.h"
#include "schema/dictionary.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

Int128 IntegerOf(std::string_view cell, CellType::Kind kind) {
  if (kind == CellType::kBigEndianDecimal) {
    unsigned __int128 bits = !cell.empty() && cell.front() & 0x80 ? -1 : 0;
    for (const unsigned char byte : cell) bits = (bits << 8) | byte;
    return static_cast<Int128>(bits);
  }
  if (kind == CellType::kUnsigned) {
    return cell.size() == 4 ? NumberIn<std::uint32_t>(cell) : NumberIn<std::uint64_t>(cell);
  }
  return cell.size() == 4 ? NumberIn<std::int32_t>(cell) : NumberIn<std::int64_t>(cell);
}

// Whether the float's width holds every integer up to its value and the next.
bool HoldsIntegersUpTo(std::string_view cell) {
  return std::abs(DoubleOf(cell)) < (cell.size() == 2   ? 0x1p11
                                     : cell.size() == 4 ? 0x1p24
                                                        : 0x1p53);
}

template <class Float>
std::string Shortest(Float value) {
  std::array<char, 32> text{};
  return {text.begin(),
          std::to_chars(text.begin(), text.end(), value, std::chars_format::scientific).ptr};
}

std::string RenderFloat(std::string_view cell) {
  const double value = DoubleOf(cell);
  const auto narrow = static_cast<float>(value);
  if (value != std::trunc(value)) {
    return cell.size() == 8 ? std::format("{}", value) : std::format("{}", narrow);
  }
  if (HoldsIntegersUpTo(cell)) return std::format("{:.0f}", value);
  return cell.size() == 8 ? Shortest(value) : Shortest(narrow);
}

std::string RenderDecimal(Int128 value, int scale) {
  const auto bits = static_cast<unsigned __int128>(value);
  std::string digits = std::format("{:0{}}", value < 0 ? -bits : bits, scale + 1);
  if (scale > 0) digits.insert(digits.size() - scale, ".");
  return value < 0 ? "-" + digits : digits;
}

std::string RenderUuid(std::string_view cell) {
  std::string text = absl::BytesToHexString(cell);
  for (const std::size_t dash : {8, 13, 18, 23}) text.insert(std::min(dash, text.size()), "-");
  return text;
}

}  // namespace

bool IsUtf8(std::string_view text) {
  static const bool kReady = (arrow::util::InitializeUTF8(), true);
  return kReady && arrow::util::ValidateUTF8(text);
}

double DoubleOf(std::string_view cell) {
  if (cell.size() == 2)
    return arrow::util::Float16::FromBits(NumberIn<std::uint16_t>(cell)).ToDouble();
  return cell.size() == 4 ? NumberIn<float>(cell) : NumberIn<double>(cell);
}

bool IsRoughFloat(std::string_view cell, const CellType& type) {
  return type.kind == CellType::kFloat && std::isfinite(DoubleOf(cell)) && !HoldsIntegersUpTo(cell);
}

std::int64_t DayOf(std::string_view cell, const CellType& type) {
  if (type.kind == CellType::kDate) return NumberIn<std::int32_t>(cell);
  return absl::ToCivilDay(TimeOf(cell, type), absl::UTCTimeZone()) - absl::CivilDay();
}

std::string RenderDay(std::int64_t day) {
  constexpr std::int64_t kPastAnyYear = 10'000'000;
  if (std::abs(day) > kPastAnyYear) return std::format("day {}", day);
  return std::format("{}", std::chrono::sys_days(std::chrono::days(day)));
}

std::string Render(std::string_view cell, const CellType& type) {
  switch (type.kind) {
    case CellType::kBoolean:
      return cell.front() != 0 ? "true" : "false";
    case CellType::kSigned:
    case CellType::kUnsigned:
    case CellType::kBigEndianDecimal:
      return RenderDecimal(IntegerOf(cell, type.kind), type.scale);
    case CellType::kFloat:
      return RenderFloat(cell);
    case CellType::kDate:
      return RenderDay(NumberIn<std::int32_t>(cell));
    case CellType::kTimestamp:
      return RenderTimestamp(cell, type);
    case CellType::kUuid:
      return RenderUuid(cell);
    default:
      return std::string(cell);
  }
}

Parsed<Value> Convert(std::string_view cell, const CellType& type, const pb::ColumnSchema& column) {
  switch (type.kind) {
    case CellType::kText:
      return ParseValue(cell, column, type.spelling);
    case CellType::kSigned:
    case CellType::kUnsigned:
    case CellType::kBigEndianDecimal:
      if (std::cmp_equal(type.scale, column.scale()) &&
          (column.type() == pb::TYPE_INTEGER || column.type() == pb::TYPE_BIGINT ||
           column.type() == pb::TYPE_NUMERIC)) {
        return CheckRange(IntegerOf(cell, type.kind), column);
      }
      break;
    case CellType::kFloat:
      if (column.type() == pb::TYPE_DOUBLE) return EncodeDouble(DoubleOf(cell));
      if (column.type() != pb::TYPE_NUMERIC && IsRoughFloat(cell, type)) {
        return std::unexpected(kRoughFloat);
      }
      break;
    case CellType::kDate:
      if (column.type() == pb::TYPE_DATE) return CheckRange(NumberIn<std::int32_t>(cell), column);
      break;
    case CellType::kTimestamp:
      if (schema::IsTimestamp(column.type())) return ConvertTimestamp(cell, type, column);
      break;
    default:
      break;
  }
  return ParseValue(Render(cell, type), column, {.decimal_mark = DecimalMark::kPoint});
}

Parsed<void> CheckLabel(std::string_view label) {
  static_assert(schema::kMaxLabelBytes == 4096);
  if (label.size() > schema::kMaxLabelBytes) {
    return std::unexpected(Problem{.what = "is longer than the limit of 4096 bytes"});
  }
  if (label.contains('\0')) return std::unexpected(Problem{.what = "has a NUL character"});
  if (!IsUtf8(label)) return std::unexpected(kNotUtf8);
  return {};
}

std::string Excerpt(std::string_view text) {
  constexpr std::size_t kMostBytes = 60;
  std::size_t end = std::min(text.size(), kMostBytes);
  while (end < text.size() && end < kMostBytes + 3 && (text[end] & 0xc0) == 0x80) ++end;
  const std::string_view shown = text.substr(0, end);
  const std::string escaped = IsUtf8(shown) ? absl::Utf8SafeCEscape(shown) : absl::CEscape(shown);
  return std::format("'{}{}'", absl::StrReplaceAll(escaped, {{"\\'", "'"}, {"\\\"", "\""}}),
                     end < text.size() ? "..." : "");
}

}  // namespace shellcube::load
