#include "query/scan/group/formula_key.h"

#include <algorithm>
#include <numeric>

#include "query/expression/vector_kernels.h"
#include "query/scan/values.h"

namespace shellcube::query::scan {
namespace {

constexpr std::int64_t kMostTabulated = 1 << 13;

}  // namespace

Status FormulaKey::Read(Selection& selection, ValueNumbering& numbering, std::uint32_t* out) {
  Source& source = selection.block().source;
  const Formula& formula = FormulaFor(*expr_, selection);
  rows_read_ += selection.size();
  if (formula.leaves().size() == 1) {
    SliceColumn* column = source.Find(*formula.leaves()[0]);
    if (column != nullptr && column->is_measure) {
      return ReadFromMeasure(formula, *column, selection, numbering, out);
    }
  }
  Number(SC_TRY(EvaluateVector(formula, selection)), selection.size(), numbering, out);
  return {};
}

// The rows where the measure is NULL all have one key, so only the others are worked on.
Status FormulaKey::ReadFromMeasure(const Formula& formula, SliceColumn& measure,
                                   Selection& selection, ValueNumbering& numbering,
                                   std::uint32_t* out) {
  const bool is_tabulated = Tabulate(formula, measure);
  const Values read = selection.ReadMeasure(measure, Nulls::kDropped, is_tabulated);
  const std::size_t rows = read.values.size();
  auto* numbers = read.dropped == 0 ? out : Take<std::uint32_t>(rows);
  if (is_tabulated) {
    std::ranges::transform(read.values, numbers,
                           [base = table_.base](std::int64_t value) { return value - base; });
    Translate(table_.numbers, {numbers, rows},
              [&](std::uint32_t at) { return numbering.Number(table_.values[at]); });
  } else {
    SC_TRY(Number(formula, {.values = read.values.data()}, rows, numbering, numbers));
  }
  if (read.dropped == 0) return {};
  if (of_null_ == kUnnumbered) {
    const Word absent = 0;
    SC_TRY(
        Number(formula, {.values = Take<std::int64_t>(1), .present = &absent}, 1, numbering, out));
    of_null_ = out[0];
  }
  fragment::Expand(numbers, read.present, selection.size(), of_null_, out);
  return {};
}

bool FormulaKey::Tabulate(const Formula& formula, const SliceColumn& measure) {
  if (!measure.stored_bounds) return false;
  const auto [low, high] = *measure.stored_bounds;
  if (!std::in_range<std::int32_t>(low) || high >= low + kMostTabulated) return false;
  const std::int64_t stored = high + 1 - low;
  if (measure.divisor == table_.divisor && low >= table_.base &&
      high < table_.base + std::ssize(table_.numbers)) {
    return true;
  }
  if (!may_tabulate_ || std::cmp_less(rows_read_, 2 * stored)) return false;

  // Other slices begin a little lower or higher.
  const std::int64_t base = std::max(low - (stored / 4), std::min(low, 0L));
  const auto size = static_cast<std::size_t>(stored + (stored / 2));
  const ScratchFrame frame;
  auto* inputs = Take<std::int64_t>(size);
  std::iota(inputs, inputs + size, base);
  if (measure.divisor != 0) DivideToDoubles(inputs, size, measure.divisor);
  const Vector leaf{.values = inputs};
  const Result<Vector> values = formula.Run({&leaf, 1}, size);
  // No chosen row need have the value that fails.
  may_tabulate_ = values.has_value();
  if (!values) return false;
  table_ = {.divisor = measure.divisor,
            .base = base,
            .numbers = WorkVector<std::uint32_t>(size, kUnnumbered)};
  Append(table_.values, *values, size);
  rows_read_ = 0;
  return true;
}

Status FormulaKey::Number(const Formula& formula, Vector leaf, std::size_t rows,
                          ValueNumbering& numbering, std::uint32_t* out) {
  Number(SC_TRY(formula.Run({&leaf, 1}, rows)), rows, numbering, out);
  return {};
}

void FormulaKey::Number(Vector values, std::size_t rows, ValueNumbering& numbering,
                        std::uint32_t* out) {
  const bool is_double = expr_->is_double();
  const std::uint64_t limit = are_small_ ? NumberSmallValues(values, rows, is_double, out) : 0;
  are_small_ = are_small_ && limit <= kMostSmallNumbers;
  if (!are_small_) {
    Column column;
    Append(column, values, rows);
    return numbering.NumberAll(column, out);
  }
  if (of_small_.size() < limit) of_small_.resize(limit, kUnnumbered);
  Translate(of_small_, {out, rows},
            [&](std::uint32_t small) { return numbering.Number(SmallValueOf(small, is_double)); });
}

}  // namespace shellcube::query::scan
