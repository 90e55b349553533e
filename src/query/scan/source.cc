#include "query/scan/source.h"

#include <algorithm>

#include "query/scan/read_ahead.h"

namespace shellcube::query::scan {

Result<RunColumn*> Source::Describe(ColumnId id) {
  const auto [found, is_new] = columns.try_emplace(id, RunColumn{.id = id});
  RunColumn& column = found->second;
  if (!is_new) return &column;
  if (!part->run) {
    column.measure = entities.slice.Computed(id);
    column.is_loaded = true;
    return &column;
  }
  column.level = SC_TRY(part->run->Members(id));
  if (column.level) {
    ReadMembersAhead(*column.level);
  } else if (part->run->MeasureOf(id) != nullptr) {
    column.measure.emplace();
  }
  return &column;
}

Status Source::Load(RunColumn& column) const {
  if (column.is_loaded) return {};
  if (column.level) {
    SC_TRY(part->run->AddRows(*column.level));
    ReadRanksAhead(column.level->stored, part->run->rows());
  } else {
    column.measure = SC_TRY(part->run->Measure(column.id));
  }
  column.is_loaded = true;
  return {};
}

std::size_t Source::ValuesBefore(const fragment::MeasureView& measure) const {
  if (!stretch) return 0;
  if (!measure.skips_nulls) return 64 * *stretch;
  // As in a Window.
  return (std::max<std::size_t>(measure.present.BeforeWord(*stretch), 1) - 1) / 64 * 64;
}

RunColumn* Source::Find(const pb::Expr& expr) {
  if (expr.op() != pb::Expr::COLUMN) return nullptr;
  const auto found = columns.find(static_cast<ColumnId>(expr.value()));
  return found == columns.end() ? nullptr : &found->second;
}

Window Window::Of(const fragment::RankedBits& bits, const Block& block) {
  const std::size_t begin = bits.BeforeWord(block.first_word);
  const std::size_t end = bits.BeforeWord(block.first_word + block.words);
  const std::size_t first_word = begin == 0 ? 0 : (begin - 1) / 64;
  return {.first_word = first_word,
          .skip = begin - 64 * first_word,
          .words = fragment::WordsFor(end) - first_word};
}

}  // namespace shellcube::query::scan
