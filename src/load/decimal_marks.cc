#include "load/decimal_marks.h"

#include <algorithm>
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
  const auto read = std::ranges::find(source.columns, column.name(), &SourceColumn::name);
  const bool is_parquet = !source.is_csv && read != source.columns.end() && !read->is_from_folder;
  const std::scoped_lock lock(mutex_);
  const auto keep = [&](std::string Examples::* example, std::string_view text) {
    if (text.empty()) return;
    const std::string place = std::format("{} in {}", Excerpt(text), source.path.string());
    const bool names_column = example == &Examples::unproven;
    const std::string kept =
        names_column ? std::format("column {}: {}", column.name(), place) : place;
    columns_[column.name()].*example = kept;
    if (is_parquet) parquet_.*example = kept;
  };
  keep(&Examples::unproven, unproven);
  keep(&Examples::comma, comma);
}

Status DecimalMarks::Judge() const {
  const auto judge = [](const Examples& examples) -> Status {
    if (examples.unproven.empty() || examples.comma.empty()) return {};
    return Fail(code::kBadData,
                std::format("{} could have a decimal point or a thousands separator, "
                            "since {} has a decimal comma",
                            examples.unproven, examples.comma),
                "Pass --decimal comma or, if the files differ, load them as separate batches.");
  };
  for (const auto& [name, examples] : columns_) SC_TRY(judge(examples));
  return judge(parquet_);
}

}  // namespace shellcube::load
