#include "query/decimal/program.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <vector>

#include "base/column.h"
#include "base/work.h"
#include "query/decimal/exact.h"
#include "query/decimal/kernels.h"
#include "query/expression/expression.h"

namespace shellcube::query::decimal {
namespace {

using Step = pb::DecimalStep;

Status StoreParts(const Numeric& value, bool is_narrow, const Parts& parts, std::size_t row) {
  const Number& number = value.number;
  if (!value.is_finite() && (is_narrow || parts[kDigits] != nullptr)) return TooLong();
  std::array<std::int64_t, kPartCount> all{};
  if (is_narrow || WantsLimbs(parts)) {
    if (number.Truncated(kLimbsScale) != number || number.exponent() >= 2 * kLimbDigits)
      return TooLong();
    Number rest = number;
    for (int limb = kHigh; limb <= kLastDecimals; ++limb) {
      const Number own = rest.Truncated((limb - kWhole) * kLimbDigits);
      all[limb] = own.Digits().value_or(0);
      rest = rest - own;
    }
    if (is_narrow && (all[kHigh] != 0 || all[kLastDecimals] != 0)) return TooLong();
  }
  const Value digits = number.Digits();
  if (parts[kDigits] != nullptr && !digits) return TooLong();
  all[kDigits] = digits.value_or(0);
  all[kScale] = number.scale();
  if (parts[kDouble] != nullptr)
    all[kDouble] = EncodeDouble(value.is_finite() ? number.ToDouble() : value.special);
  for (std::size_t part = 0; part < kPartCount; ++part) {
    if (parts[part] != nullptr) parts[part][row] = all[part];
  }
  return {};
}

}  // namespace

bool IsValid(const pb::Expr& expr) {
  int numbers = 0;
  std::int64_t args = 0;
  for (const Step& step : expr.steps()) {
    if (!Step::Op_IsValid(step.op()) || step.value() > kLimbsScale || numbers < OperandsOf(step))
      return false;
    numbers += 1 - OperandsOf(step);
    for (const std::int64_t end = args + ArgumentsOf(step); args < end; ++args) {
      if (args >= expr.args_size() ||
          expr.args(static_cast<int>(args)).is_double() != (step.op() == Step::DOUBLE))
        return false;
    }
    if (numbers > kMostNumbers) return false;
  }
  return numbers == 1 && args == expr.args_size() && expr.value() >= 0 &&
         (expr.value() & ~kIsNarrow) < kPartCount && expr.is_double() == (PartOf(expr) == kDouble);
}

bool AreOfOneNumber(const pb::Expr& a, const pb::Expr& b) {
  const auto is_same = [](const Step& x, const Step& y) {
    return x.op() == y.op() && x.value() == y.value();
  };
  return ((a.value() ^ b.value()) & kIsNarrow) == 0 &&
         std::ranges::equal(a.steps(), b.steps(), is_same) &&
         std::ranges::equal(a.args(), b.args(), SameExpr);
}

Status Evaluate(const pb::Expr& expr, std::span<const Input> args, std::span<const Word> wanted,
                const Parts& parts) {
  // A row that the kernels leave takes microseconds, and its values may be common ones.
  absl::flat_hash_map<std::vector<std::int64_t>, std::size_t> first_rows;
  std::vector<std::int64_t> values;
  for (std::size_t w = 0; w < wanted.size(); ++w) {
    for (Word left = EvaluateWord(expr, args, 64 * w, wanted[w], parts); left != 0;
         left &= left - 1) {
      CheckpointNowAndThen();
      const std::size_t row = (64 * w) + std::countr_zero(left);
      values.clear();
      for (const Input& arg : args) values.push_back(arg[row]);
      const auto [first, is_new] = first_rows.try_emplace(values, row);
      if (is_new) {
        SC_TRY(StoreParts(SC_TRY(EvaluateExactly(expr, values)), (expr.value() & kIsNarrow) != 0,
                          parts, row));
      }
      for (std::int64_t* part : parts) {
        if (part != nullptr) part[row] = part[first->second];
      }
    }
  }
  return {};
}

}  // namespace shellcube::query::decimal
