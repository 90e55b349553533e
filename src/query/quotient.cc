#include "query/quotient.h"

#include <algorithm>
#include <array>
#include <limits>

#include "base/column.h"

namespace shellcube::query {
namespace {

constexpr std::int64_t kDigits = QuotientForm::kPartDigits;

constexpr auto kPowers = [] {
  std::array<Int128, 25> powers{1};
  for (std::size_t i = 1; i < powers.size(); ++i) powers[i] = powers[i - 1] * 10;
  return powers;
}();

Int128 Power(std::int64_t exponent) { return kPowers[static_cast<std::size_t>(exponent)]; }

Int128 Magnitude(Int128 value) { return value < 0 ? -value : value; }

// A number's first digit in base 10,000, and that digit's power.
struct Leading {
  std::int64_t weight = 0;
  Int128 digit = 0;
};

Leading LeadingOf(Int128 magnitude, std::int64_t scale) {
  if (magnitude == 0) return {};
  const std::int64_t padding = -scale & 3;
  magnitude *= Power(padding);
  std::int64_t place = 0;
  while (magnitude >= Power(4 * (place + 1))) ++place;
  return {.weight = place - ((scale + padding) / 4), .digit = magnitude / Power(4 * place)};
}

// PostgreSQL keeps at least 16 significant digits, and as many decimals as either operand has.
std::int64_t ScaleOf(const QuotientForm& form, Int128 dividend, Int128 divisor) {
  const Leading a = LeadingOf(dividend, form.dividend_scale);
  const Leading b = LeadingOf(divisor, form.divisor_scale);
  const std::int64_t weight = a.weight - b.weight - (a.digit <= b.digit ? 1 : 0);
  return std::max({16 - (4 * weight), form.dividend_scale, form.divisor_scale});
}

}  // namespace

std::optional<std::int64_t> QuotientPart(const QuotientForm& form, std::int64_t dividend,
                                         std::int64_t divisor) {
  const std::int64_t scale = ScaleOf(form, Magnitude(dividend), Magnitude(divisor));
  const Int128 below = Magnitude(divisor) * Power(form.dividend_scale);
  if (scale > 2 * kDigits || below > Power(20)) return std::nullopt;
  if (form.part == QuotientForm::kScale) return scale;

  const std::array<std::int64_t, 3> digits = {0, std::min(scale, kDigits),
                                              std::max(scale, kDigits) - kDigits};
  std::array<Int128, 3> parts{};
  Int128 rest = Magnitude(dividend) * Power(form.divisor_scale);
  for (std::size_t i = 0; i < parts.size(); ++i) {
    rest *= Power(digits[i]);
    parts[i] = rest / below;
    rest -= parts[i] * below;
  }
  if (2 * rest >= below) ++parts[2];
  for (std::size_t i = 2; i > 0 && parts[i] == Power(digits[i]); --i) {
    parts[i] = 0;
    ++parts[i - 1];
  }
  if (parts[0] > std::numeric_limits<std::int64_t>::max()) return std::nullopt;

  const auto index = static_cast<std::size_t>(form.part);
  const auto part =
      static_cast<std::int64_t>(parts[index] * Power(index == 0 ? 0 : kDigits - digits[index]));
  return (dividend < 0) == (divisor < 0) ? part : -part;
}

}  // namespace shellcube::query
