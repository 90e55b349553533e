#include "load/decimal_marks.h"

#include <format>

#include "load/missing.h"

namespace shellcube::load {

void DecimalMarks::Read(const Source& source, const pb::ColumnSchema& column, const CellType& type,
                        const Cells& cells, std::span<const std::uint32_t> used) {
  const DecimalMark assumed = type.spelling.decimal_mark;
  if (type.kind != CellType::kText || !IsNumber(column) || assumed == DecimalMark::kPoint) return;
  std::string_view unproven;
  std::string_view comma;
  for (const std::uint32_t code : used) {
    const std::string_view text = cells.entries[code];
    const DecimalMark own = DecimalMarkOf(text);
    if (own == DecimalMark::kComma && MissingMarkOf(text) == MissingMark::kNone) comma = text;
    if (own == DecimalMark::kUnknown && assumed == DecimalMark::kLikelyPoint &&
        text.contains('.')) {
      unproven = text;
    }
  }
  const auto keep = [&](std::string Examples::* example, std::string_view text) {
    if (text.empty()) return;
    const std::scoped_lock lock(mutex_);
    columns_[column.name()].*example = std::format("{} in {}", Excerpt(text), source.path.string());
  };
  keep(&Examples::unproven, unproven);
  keep(&Examples::comma, comma);
}

Status DecimalMarks::Judge() const {
  for (const auto& [name, examples] : columns_) {
    if (examples.unproven.empty() || examples.comma.empty()) continue;
    return Fail(code::kBadData,
                std::format("column {}: {} could have a decimal point or a thousands separator, "
                            "since {} has a decimal comma",
                            name, examples.unproven, examples.comma),
                "Pass --decimal comma or, if the files differ, load them as separate batches.");
  }
  return {};
}

}  // namespace shellcube::load
