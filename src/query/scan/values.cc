#include "query/scan/values.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <ranges>

#include "fragment/members.h"
#include "query/cuboid/building.h"
#include "query/expression/expression.h"
#include "query/expression/vector_kernels.h"
#include "query/scan/filter/value_filter.h"

namespace shellcube::query::scan {
namespace {

bool IsEntityLeaf(const pb::Expr& expr) {
  return expr.op() == pb::Expr::ENTITY_AGGREGATE ||
         (expr.op() == pb::Expr::COLUMN && expr.value() == std::to_underlying(kEntityColumn));
}

// Only a scan can find an entity's lists.
bool ReadsFacts(const pb::Expr& expr) {
  return (expr.op() == pb::Expr::COLUMN && !IsEntityLeaf(expr)) ||
         expr.op() == pb::Expr::COUNT_WITHIN || std::ranges::any_of(expr.args(), ReadsFacts);
}

Vector TakeRows(const Column& from, const std::uint32_t* indexes, std::size_t rows) {
  auto* values = Take<std::int64_t>(rows);
  auto* flags = Take<std::uint8_t>(rows);
  const std::int64_t* all = from.values.data();
  const std::uint8_t* nulls = from.nulls.data();
  for (std::size_t row = 0; row < rows; ++row) {
    values[row] = all[indexes[row]];
    flags[row] = nulls[indexes[row]] ^ 1;
  }
  Word* present = Take<Word>(fragment::WordsFor(rows));
  FlagsToBits(flags, rows, present);
  return {.values = values, .present = present};
}

// `expr` is the level, or a look-up of it, which is then made once for each member.
Vector ReadLevel(const pb::Expr& expr, RunColumn& column, const fragment::LevelView& level,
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
    WorkVector<std::uint32_t> members(possible + 64);
    WorkVector<std::uint32_t> in_order(level.labels.count + 64);
    std::ranges::iota(in_order, 0U);
    fragment::Expand(in_order.data(), level.starts.words, possible, std::nullopt, members.data());
    fragment::TakeRows(apply(level.labels.ToColumn()), std::span(members).first(possible), by_code);
  }
  if (by_code.size() != 0) return TakeRows(by_code, codes, selection.size());
  Column values;
  for (std::size_t i = 0; i < selection.size(); ++i) values.push_back(level.LabelOf(codes[i]));
  return ToVector(apply(std::move(values)), 0, selection.size());
}

Result<Vector> ReadDeferred(const pb::Expr& leaf, Selection& selection) {
  Source& source = selection.block().source;
  const auto level = SC_TRY(source.part->run->Level(static_cast<ColumnId>(leaf.value())));
  const absl::Cleanup forget = [&source, before = source.arrays.size()] {
    source.arrays.resize(before);  // They point into the level.
  };
  RunColumn column;
  return ReadLevel(leaf, column, level.value(), selection);
}

Vector ReadMeasure(const fragment::MeasureView& measure, Selection& selection) {
  const Values read = selection.ReadMeasure(measure, Nulls::kKeptIfQuicker);
  const std::size_t words = fragment::WordsFor(selection.size());
  if (read.dropped != 0) {
    auto* values = Take<std::int64_t>(selection.size());
    SpreadValues(read.values.data(), read.present, words, values);
    return {.values = values, .present = read.present};
  }
  if (read.blanks.empty()) return {.values = read.values.data()};
  Word* present = Take<Word>(words);
  std::fill_n(present, words, ~Word{0});
  for (const std::size_t row : read.blanks) present[row / 64] ^= Word{1} << (row % 64);
  return {.values = read.values.data(), .present = present};
}

Result<Vector> ReadLeaf(const pb::Expr& leaf, Selection& selection) {
  Source& source = selection.block().source;
  if (IsEntityLeaf(leaf)) {
    auto* entities = Take<std::uint32_t>(selection.size());
    selection.ReadEntities(entities);
    Vector values = TakeRows(source.entities.Of(leaf), entities, selection.size());
    values.listed = source.entities.listed.data();
    return values;
  }
  RunColumn& column = *source.Find(leaf.op() == pb::Expr::LOOKUP ? leaf.args(0) : leaf);
  SC_TRY(source.Load(column));
  if (column.level) return ReadLevel(leaf, column, *column.level, selection);
  if (column.is_deferred) return ReadDeferred(leaf, selection);
  if (column.measure) return ReadMeasure(*column.measure, selection);
  Word* none = Take<Word>(selection.block().words);
  std::fill_n(none, selection.block().words, 0);
  return Vector{.values = Take<std::int64_t>(selection.size()), .present = none};
}

}  // namespace

Formula FormulaFor(const pb::Expr& expr, const Selection& selection) {
  return {expr, selection.size(), [&](const pb::Expr& part) {
            if (part.op() != pb::Expr::LOOKUP) return false;
            const RunColumn* column = selection.block().source.Find(part.args(0));
            return column != nullptr && column->level;
          }};
}

Result<Vector> EvaluateVector(const Formula& formula, Selection& selection) {
  std::vector<Vector> leaves;
  for (const pb::Expr* leaf : formula.leaves())
    leaves.push_back(SC_TRY(ReadLeaf(*leaf, selection)));
  return formula.Run(leaves, selection.size());
}

Result<Column> EvaluateRows(const pb::Expr& expr, Selection& selection) {
  Column column;
  Append(column, SC_TRY(EvaluateVector(FormulaFor(expr, selection), selection)), selection.size());
  return column;
}

Result<Values> ReadValues(const pb::Expr& expr, Selection& selection, Nulls nulls) {
  const RunColumn* column = selection.block().source.Find(expr);
  if (column != nullptr && column->measure) {
    return selection.ReadMeasure(*column->measure, nulls);
  }
  const Vector all = SC_TRY(EvaluateVector(FormulaFor(expr, selection), selection));
  const std::size_t words = fragment::WordsFor(selection.size());
  const std::size_t count = fragment::CountBits(all.present, words);
  Values read{.values = {all.values, count}};
  if (count < selection.size()) {
    if (nulls != Nulls::kOnlyFound) KeepValues(all.values, all.present, words, all.values);
    read.present = all.present;
    read.dropped = selection.size() - count;
  }
  if (nulls == Nulls::kOnlyFound) read.values = {};
  if (!read.values.empty() && !expr.is_double()) read.bounds = BoundsOf(all.values, count);
  return read;
}

std::uint32_t SpareBits(const fragment::LevelView& level,
                        absl::FunctionRef<Value(Value)> of_label) {
  // The bits of every code where the value changes. One plane is always read.
  std::uint32_t changes = 1U << (std::max<std::uint32_t>(level.planes.bits, 1) - 1);
  Value last;
  for (std::size_t w = 0, member = 0; member < level.labels.count && changes % 2 == 0; ++w) {
    for (Word starts = level.starts.words[w]; starts != 0; starts &= starts - 1) {
      const Value value = of_label(level.labels.Nullable(member++));
      if (std::exchange(last, value) != value) changes |= (64 * w) + std::countr_zero(starts);
    }
  }
  return std::countr_zero(changes);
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

WorkVector<Word> PassingEntities(const pb::Expr& condition, const Entities& entities) {
  const std::size_t words = fragment::WordsFor(entities.size());
  if (condition.op() == pb::Expr::AND && !condition.args().empty()) {
    WorkVector<Word> all = PassingEntities(condition.args(0), entities);
    for (const pb::Expr& part : condition.args() | std::views::drop(1)) {
      fragment::Intersect(all.data(), PassingEntities(part, entities).data(), false, words,
                          all.data());
    }
    return all;
  }
  // Most compare an aggregate with constants, which takes no column of results.
  const bool is_set = condition.op() == pb::Expr::IN_SET && IsEntityLeaf(condition.args(0));
  const Column results = is_set ? Column() : EvaluateEntities(condition, entities);
  const Column& column = is_set ? entities.Of(condition.args(0)) : results;
  const pb::ValueSet truth = SetOf({1});
  const ValueFilter set(is_set ? condition.set() : truth, column.size());
  WorkVector<Word> bits(words + fragment::kWriteAhead);
  constexpr std::size_t kStep = 2048;
  for (std::size_t first = 0; first < column.size(); first += kStep) {
    const ScratchFrame frame;
    const std::size_t count = std::min(kStep, column.size() - first);
    auto* values = Take<std::int64_t>(count);
    auto* flags = Take<std::uint8_t>(count);
    Word* nulls = Take<Word>(kStep / 64);
    std::copy_n(&column.values[first], count, values);
    std::copy_n(&column.nulls[first], count, flags);
    Word* out = &bits[first / 64];
    set.Mark({values, count}, out);
    FlagsToBits(flags, count, nulls);
    for (std::size_t w = 0; w < fragment::WordsFor(count); ++w) {
      out[w] = set.has_null() ? out[w] | nulls[w] : out[w] & ~nulls[w];
    }
  }
  if (words != 0) bits[words - 1] &= ~Word{0} >> (-column.size() % 64);
  return bits;
}

}  // namespace shellcube::query::scan
