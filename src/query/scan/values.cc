#include "query/scan/values.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "fragment/members.h"
#include "query/expression.h"

namespace shellcube::query::scan {
namespace {

bool IsEntityLeaf(const pb::Expr& expr) {
  return expr.op() == pb::Expr::ENTITY_AGGREGATE ||
         (expr.op() == pb::Expr::COLUMN && expr.value() == std::to_underlying(kEntityColumn));
}

bool ReadsFacts(const pb::Expr& expr) {
  return (expr.op() == pb::Expr::COLUMN && !IsEntityLeaf(expr)) ||
         std::ranges::any_of(expr.args(), ReadsFacts);
}

// `expr` is the level, or a look-up of it, which is then made once for each member.
Column ReadLevel(const pb::Expr& expr, RunColumn& column, const fragment::LevelView& level,
                 Selection& selection) {
  auto* codes = Take<std::uint32_t>(selection.size());
  selection.ReadCodes(level, codes);
  const auto apply = [&expr](Column labels) {
    if (expr.op() == pb::Expr::COLUMN) return labels;
    return Evaluate(expr, labels.size(), [&](const pb::Expr&) -> const Column& { return labels; })
        .value();
  };
  // A table pays only once it has served a fair share of its entries.
  const std::size_t possible = std::size_t{1} << level.planes.bits;
  Column& by_code = column.by_code[expr.op() == pb::Expr::COLUMN ? nullptr : &expr];
  column.rows_read += selection.size();
  if (by_code.size() == 0 && possible <= 8 * column.rows_read) {
    std::vector<std::uint32_t> members(possible + 64);
    std::vector<std::uint32_t> in_order(level.labels.count + 64);
    std::ranges::iota(in_order, 0U);
    fragment::Expand(in_order.data(), level.starts.words, possible, std::nullopt, members.data());
    fragment::TakeRows(apply(level.labels.ToColumn()), std::span(members).first(possible), by_code);
  }
  Column values;
  if (by_code.size() != 0) {
    fragment::TakeRows(by_code, {codes, selection.size()}, values);
    return values;
  }
  for (std::size_t i = 0; i < selection.size(); ++i) values.push_back(level.LabelOf(codes[i]));
  return apply(std::move(values));
}

Column ReadMeasure(const fragment::MeasureView& measure, Selection& selection) {
  const Values read = selection.ReadMeasure(measure, Nulls::kKeptIfQuicker);
  Column column;
  if (read.dropped == 0) {
    column.values.assign(read.values.begin(), read.values.end());
    column.nulls.resize(selection.size());
    for (const std::size_t row : read.blanks) {
      column.values[row] = 0;
      column.nulls[row] = 1;
    }
    return column;
  }
  column.values.resize(selection.size());
  column.nulls.assign(selection.size(), 1);
  const auto rows = ListBits(read.present, selection.size());
  std::int64_t* values = column.values.data();
  std::uint8_t* nulls = column.nulls.data();
  for (std::size_t i = 0; i < rows.size(); ++i) {
    values[rows[i]] = read.values[i];
    nulls[rows[i]] = 0;
  }
  return column;
}

Column ReadLeaf(const pb::Expr& leaf, Selection& selection) {
  Source& source = selection.block().source;
  Column values;
  if (IsEntityLeaf(leaf)) {
    auto* entities = Take<std::uint32_t>(selection.size());
    selection.ReadEntities(entities);
    fragment::TakeRows(source.entities.Of(leaf), {entities, selection.size()}, values);
    return values;
  }
  RunColumn& column = *source.Find(leaf);
  if (column.level) return ReadLevel(leaf, column, *column.level, selection);
  if (column.measure) return ReadMeasure(*column.measure, selection);
  values.values.resize(selection.size());
  values.nulls.assign(selection.size(), 1);
  return values;
}

}  // namespace

Result<Column> EvaluateRows(const pb::Expr& expr, Selection& selection) {
  if (expr.op() == pb::Expr::COLUMN) return ReadLeaf(expr, selection);
  if (expr.op() == pb::Expr::LOOKUP) {
    RunColumn* column = selection.block().source.Find(expr.args(0));
    if (column != nullptr && column->level)
      return ReadLevel(expr, *column, *column->level, selection);
  }
  std::map<std::pair<int, std::int64_t>, Column> leaves;
  return Evaluate(expr, selection.size(), [&](const pb::Expr& leaf) -> const Column& {
    const auto [found, is_new] = leaves.try_emplace({leaf.op(), leaf.value()});
    if (is_new) found->second = ReadLeaf(leaf, selection);
    return found->second;
  });
}

Values WithoutNulls(std::span<const Column> columns, std::size_t which) {
  const std::size_t rows = columns[which].size();
  auto* flags = Take<std::uint8_t>(rows);
  std::fill_n(flags, rows, 1);
  std::fill_n(flags + rows, 64, 0);
  for (const Column& column : columns) {
    const std::uint8_t* nulls = column.nulls.data();
    for (std::size_t row = 0; row < rows; ++row) flags[row] &= nulls[row] ^ 1;
  }
  Word* present = Take<Word>(fragment::WordsFor(rows));
  FlagsToBits(flags, rows, present);
  const std::size_t count = fragment::CountBits(present, fragment::WordsFor(rows));
  auto* values = Take<std::int64_t>(count);
  const std::int64_t* all = columns[which].values.data();
  if (count == rows) {
    std::copy_n(all, rows, values);
    return {.values = {values, count}};
  }
  const auto kept = ListBits(present, rows);
  for (std::size_t i = 0; i < count; ++i) values[i] = all[kept[i]];
  return {.values = {values, count}, .present = present, .dropped = rows - count};
}

Result<Values> ReadValues(const pb::Expr& expr, Selection& selection, Nulls nulls) {
  const RunColumn* column = selection.block().source.Find(expr);
  if (column != nullptr && column->measure) {
    return selection.ReadMeasure(*column->measure, nulls);
  }
  const Column values = SC_TRY(EvaluateRows(expr, selection));
  return WithoutNulls({&values, 1}, 0);
}

bool IsOfEntity(const pb::Expr& expr) {
  const auto reads_entity = [](this const auto& self, const pb::Expr& part) -> bool {
    return IsEntityLeaf(part) || std::ranges::any_of(part.args(), self);
  };
  return reads_entity(expr) && !ReadsFacts(expr) && !CanFail(expr);
}

Column EvaluateEntities(const pb::Expr& expr, const Entities& entities) {
  auto values = Evaluate(expr, entities.size(),
                         [&](const pb::Expr& leaf) -> const Column& { return entities.Of(leaf); });
  SC_CHECK(values);
  return *std::move(values);
}

}  // namespace shellcube::query::scan
