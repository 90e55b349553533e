#include "query/scan/values.h"

#include <absl/base/no_destructor.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <ranges>

#include "query/cuboid/building.h"
#include "query/expression/expression.h"
#include "query/expression/vector_kernels.h"
#include "query/merge/grouping.h"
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

bool ReadsOnlyId(const pb::Expr& expr) {
  bool reads_id = false;
  const auto reads_other = [&](this const auto& self, const pb::Expr& part) -> bool {
    reads_id |= IsEntity(part);
    return (part.op() == pb::Expr::COLUMN && !IsEntity(part)) ||
           part.op() == pb::Expr::ENTITY_AGGREGATE || std::ranges::any_of(part.args(), self);
  };
  return !reads_other(expr) && reads_id;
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

// `expr` is the level, or a look-up of it, which is then made once for each label.
Vector ReadLevel(const pb::Expr& expr, SliceColumn& level, Selection& selection) {
  const std::size_t rows = selection.size();
  auto* codes = Take<std::uint32_t>(rows);
  selection.ReadCodes(level, codes);
  if (expr.op() == pb::Expr::COLUMN) {
    Vector labels{.values = Take<std::int64_t>(rows)};
    Word* present = Take<Word>(fragment::WordsFor(rows));
    if (level.labels.size > 1) Pick(level.labels.values.get(), {codes, rows}, 0, labels.values);
    MarkNumbers(codes, rows, 1, UINT32_MAX, present);
    labels.present = present;
    return labels;
  }
  const auto look_up = [&](const auto& some_codes) {
    Column labels;
    for (const std::uint32_t code : some_codes) labels.push_back(level.labels[code]);
    return Evaluate(expr, labels.size(), [&](const pb::Expr&) -> const Column& { return labels; })
        .value();
  };
  // A table pays only once it has served a fair share of its entries.
  Prepared::ByCode& by_code = level.codebook == fragment::kNoCodebook
                                  ? level.by_code[&expr]
                                  : selection.block().source.entities.prepared->CodesOf(expr);
  if (by_code.codebook != level.codebook) by_code = {.codebook = level.codebook};
  const auto known = static_cast<std::uint32_t>(by_code.values.size());
  if (known < level.labels.size) {
    by_code.rows_read += rows;
    if (level.labels.size - known > 2 * by_code.rows_read) {
      return ToVector(look_up(std::span(codes, rows)), 0, rows);
    }
    by_code.rows_read = 0;
    Append(by_code.values, look_up(std::views::iota(known, level.labels.size)));
  }
  return TakeRows(by_code.values, codes, rows);
}

Vector ReadMeasure(SliceColumn& measure, Selection& selection) {
  const std::size_t rows = selection.size();
  const Numbers read = selection.ReadNumbers(measure, true);
  auto* values = Take<std::int64_t>(rows);
  ValuesOr(read, rows, 0, values);
  if (!measure.has_nulls) return {.values = values};
  Word* present = Take<Word>(fragment::WordsFor(rows));
  MarkNumbers(read.elements, rows, 1, UINT32_MAX, present);
  return {.values = values, .present = present};
}

Vector ReadLeaf(const pb::Expr& leaf, Selection& selection) {
  Source& source = selection.block().source;
  if (IsEntityLeaf(leaf)) {
    Vector values = TakeRows(source.entities.Of(leaf), selection.entities(), selection.size());
    values.listed = source.entities.listed.data();
    return values;
  }
  SliceColumn& column = *source.Find(leaf.op() == pb::Expr::LOOKUP ? leaf.args(0) : leaf);
  if (column.is_level) return ReadLevel(leaf, column, selection);
  if (column.is_measure) return ReadMeasure(column, selection);
  Word* none = Take<Word>(selection.block().words);
  std::fill_n(none, selection.block().words, 0);
  return Vector{.values = Take<std::int64_t>(selection.size()), .present = none};
}

}  // namespace

const Formula& FormulaFor(const pb::Expr& expr, const Selection& selection) {
  Source& source = selection.block().source;
  return source.entities.prepared->FormulaOf(expr, selection.size(), [&](const pb::Expr& look_up) {
    const SliceColumn* column = source.Find(look_up.args(0));
    return column != nullptr && column->is_level;
  });
}

Result<Vector> EvaluateVector(const Formula& formula, Selection& selection) {
  std::vector<Vector> leaves;
  for (const pb::Expr* leaf : formula.leaves()) leaves.push_back(ReadLeaf(*leaf, selection));
  return formula.Run(leaves, selection.size());
}

Result<Column> EvaluateRows(const pb::Expr& expr, Selection& selection) {
  Column column;
  Append(column, SC_TRY(EvaluateVector(FormulaFor(expr, selection), selection)), selection.size());
  return column;
}

Result<Values> ReadValues(const pb::Expr& expr, Selection& selection, Nulls nulls) {
  SliceColumn* column = selection.block().source.Find(expr);
  if (column != nullptr && column->is_measure) return selection.ReadMeasure(*column, nulls);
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

Result<Numbers> ReadNumbers(const pb::Expr& expr, Selection& selection, bool needs_values) {
  const std::size_t rows = selection.size();
  SliceColumn* column = selection.block().source.Find(expr);
  Numbers read;
  if (column != nullptr && column->is_measure) {
    read = selection.ReadNumbers(*column, needs_values);
  } else {
    const Vector all = SC_TRY(EvaluateVector(FormulaFor(expr, selection), selection));
    read.values = all.values;
    if (fragment::CountBits(all.present, fragment::WordsFor(rows)) < rows) {
      auto* flags = Take<std::uint32_t>(rows);
      BitsToNumbers(all.present, rows, flags);
      read.elements = flags;
    }
  }
  if (needs_values && !read.bounds && !expr.is_double()) {
    const ScratchFrame frame;
    auto* values = Take<std::int64_t>(rows);
    if (read.elements != nullptr) ValuesOr(read, rows, 0, values);
    read.bounds = BoundsOf(read.elements != nullptr ? values : read.values, rows);
  }
  return read;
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
  static const absl::NoDestructor<pb::ValueSet> kTruth(SetOf({1}));
  const ValueFilter& set =
      entities.prepared->FilterOf(is_set ? condition.set() : *kTruth, column.size());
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

// A test of the id alone, such as a hashed sample's, is tried for each entity. If that fails, only
// the rows can tell whether one reaches the failure.
std::optional<WorkVector<Word>> PassingIfSafe(const pb::Expr& condition, const Entities& entities) {
  if (IsOfEntity(condition)) return PassingEntities(condition, entities);
  if (!ReadsOnlyId(condition)) return {};
  const Result<Column> passes = Evaluate(condition, entities.size(),
                                         [&](const pb::Expr&) -> auto& { return entities.ids(); });
  if (!passes) return {};
  WorkVector<Word> bits(fragment::WordsFor(entities.size()) + fragment::kWriteAhead);
  for (std::size_t i = 0; i < entities.size(); ++i) {
    bits[i / 64] |= Word{passes->values[i] != 0} << (i % 64);
  }
  return bits;
}

}  // namespace shellcube::query::scan
