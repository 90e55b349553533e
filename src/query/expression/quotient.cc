#include "query/expression/quotient.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>
#include <limits>

#include "base/column.h"

namespace shellcube::query {
namespace {

using Wide = unsigned __int128;

constexpr std::int64_t kDigits = QuotientForm::kPartDigits;

constexpr auto kPowers = [] {
  std::array<Wide, 25> powers{1};
  for (std::size_t i = 1; i < powers.size(); ++i) powers[i] = powers[i - 1] * 10;
  return powers;
}();

Wide Power(std::int64_t exponent) { return kPowers[static_cast<std::size_t>(exponent)]; }

std::uint64_t Magnitude(std::int64_t value) {
  return value < 0 ? -static_cast<std::uint64_t>(value) : static_cast<std::uint64_t>(value);
}

// A processor divides 64 bits in one instruction.
Wide Divide(Wide dividend, Wide divisor) {
  if (((dividend | divisor) >> 64) != 0) return dividend / divisor;
  return static_cast<std::uint64_t>(dividend) / static_cast<std::uint64_t>(divisor);
}

// A number's first digit in base 10,000, and that digit's power.
struct Leading {
  std::int64_t weight = 0;
  Wide digit = 0;
};

Leading LeadingOf(Wide magnitude, std::int64_t scale) {
  if (magnitude == 0) return {};
  const std::int64_t padding = -scale & 3;
  magnitude *= Power(padding);
  std::int64_t place = 0;
  for (std::int64_t next = 1; next <= 5; ++next) place += magnitude >= Power(4 * next) ? 1 : 0;
  return {.weight = place - ((scale + padding) / 4), .digit = Divide(magnitude, Power(4 * place))};
}

// PostgreSQL keeps at least 16 significant digits, and as many decimals as either operand has.
std::int64_t ScaleOf(const QuotientForm& form, Wide dividend, Wide divisor) {
  const Leading a = LeadingOf(dividend, form.dividend_scale);
  const Leading b = LeadingOf(divisor, form.divisor_scale);
  const std::int64_t weight = a.weight - b.weight - (a.digit <= b.digit ? 1 : 0);
  return std::max({16 - (4 * weight), form.dividend_scale, form.divisor_scale});
}

std::optional<std::int64_t> RootPart(QuotientForm form, std::int64_t dividend,
                                     std::int64_t divisor) {
  const std::int64_t wanted = form.part;
  std::array<Wide, QuotientForm::kScale + 1> parts{};
  form.is_root = false;
  for (form.part = 0; Wide& part : parts) {
    const std::optional<std::int64_t> found = QuotientPart(form, dividend, divisor);
    if (!found || *found < 0) return std::nullopt;
    part = static_cast<Wide>(*found);
    ++form.part;
  }
  const auto scale = static_cast<std::int64_t>(parts.back());
  if (wanted == QuotientForm::kScale) return scale;
  const auto power = [](std::int64_t exponent) {
    return Power(exponent / 2) * Power(exponent - (exponent / 2));
  };
  const Wide unit = power(scale);
  const Wide idle = power((2 * kDigits) - scale);
  const Wide decimals = ((parts[1] * Power(kDigits)) + parts[2]) / idle;
  const auto wide = [](Wide number) { return static_cast<long double>(number); };
  const long double estimate =
      std::sqrt(((wide(parts[0]) * wide(unit)) + wide(decimals)) * wide(unit));
  if (estimate >= 0x1p92L) return std::nullopt;
  // The square may pass 128 bits, but so close a root leaves a remainder that doesn't.
  auto root = static_cast<Int128>(estimate) + 1;
  const auto remainder = [&] {
    return static_cast<Int128>((((parts[0] * unit) + decimals) * unit) -
                               (static_cast<Wide>(root) * static_cast<Wide>(root)));
  };
  root += remainder() / (2 * root);
  while (remainder() > root) ++root;
  while (root > 0 && remainder() <= -root) --root;
  const Wide padded = static_cast<Wide>(root) % unit * idle;
  const std::array digits{static_cast<Wide>(root) / unit, padded / Power(kDigits),
                          padded % Power(kDigits)};
  return static_cast<std::int64_t>(digits.at(static_cast<std::size_t>(wanted)));
}

int BitsOf(Wide number) {
  const auto high = static_cast<std::uint64_t>(number >> 64);
  return high != 0 ? 64 + std::bit_width(high) : std::bit_width(static_cast<std::uint64_t>(number));
}

// The double nearest to the rounded quotient, in two divisions. Nothing if they need over 128 bits.
std::optional<double> QuicklyAsDouble(const QuotientForm& form, Wide dividend, Wide divisor) {
  const std::int64_t scale = ScaleOf(form, dividend, divisor);
  const std::int64_t shift = scale + form.divisor_scale - form.dividend_scale;
  if (std::max(scale, shift) >= std::ssize(kPowers) ||
      BitsOf(dividend) + BitsOf(Power(shift)) > 127)
    return std::nullopt;
  const Wide digits = Divide((dividend * Power(shift)) + (divisor / 2), divisor);
  // A power of ten is one of five and one of two. The result has over 60 bits, so its last can
  // stand for any remainder.
  const Wide fives = Power(scale) >> scale;
  const int extra = std::max(62 + BitsOf(fives) - BitsOf(digits), 0);
  const Wide bits = Divide(digits << extra, fives);
  if (BitsOf(bits) > 63) return std::nullopt;
  const auto sticky = static_cast<std::int64_t>(bits | Wide{bits * fives != digits << extra});
  return std::ldexp(static_cast<double>(sticky), -extra - static_cast<int>(scale));
}

// PostgreSQL reads the quotient's decimal digits.
std::optional<std::int64_t> NearestDouble(QuotientForm form, std::int64_t dividend,
                                          std::int64_t divisor) {
  if (dividend == 0) return EncodeDouble(0);
  if (const auto size = form.is_root
                            ? std::nullopt
                            : QuicklyAsDouble(form, Magnitude(dividend), Magnitude(divisor)))
    return EncodeDouble((dividend < 0) == (divisor < 0) ? *size : -*size);
  std::array<std::uint64_t, QuotientForm::kScale> parts{};
  bool is_negative = false;
  for (form.part = 0; std::uint64_t& part : parts) {
    const std::optional<std::int64_t> found = QuotientPart(form, dividend, divisor);
    if (!found) return std::nullopt;
    is_negative = is_negative || *found < 0;
    part = Magnitude(*found);
    ++form.part;
  }
  const std::string text = absl::StrCat(parts[0], ".", absl::Dec(parts[1], absl::kZeroPad18),
                                        absl::Dec(parts[2], absl::kZeroPad18));
  double value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  return EncodeDouble(is_negative ? -value : value);
}

}  // namespace

std::optional<std::int64_t> QuotientPart(const QuotientForm& form, std::int64_t dividend,
                                         std::int64_t divisor) {
  if (form.part == QuotientForm::kDouble) return NearestDouble(form, dividend, divisor);
  if (form.is_spread && dividend == 0) return 0;
  if (form.is_root) return RootPart(form, dividend, divisor);
  const std::int64_t scale = ScaleOf(form, Magnitude(dividend), Magnitude(divisor));
  const Wide below = Magnitude(divisor) * Power(form.dividend_scale);
  if (scale > 2 * kDigits || below > Power(20)) return std::nullopt;
  if (form.part == QuotientForm::kScale) return scale;

  const std::array<std::int64_t, 3> digits = {0, std::min(scale, kDigits),
                                              std::max(scale, kDigits) - kDigits};
  const auto index = static_cast<std::size_t>(form.part);
  std::array<Wide, 3> parts{};
  Wide rest = Magnitude(dividend) * Power(form.divisor_scale);
  std::int64_t digits_left = scale;
  for (std::size_t i = 0; i <= index; ++i) {
    rest *= Power(digits[i]);
    parts[i] = Divide(rest, below);
    rest -= parts[i] * below;
    digits_left -= digits[i];
  }
  // Rounding reaches this part if what is left is within half a last digit of 1.
  const bool carries = digits_left <= kDigits
                           ? 2 * (below - rest) * Power(digits_left) <= below
                           : digits_left <= 20 && below - rest <= below / (2 * Power(digits_left));
  Wide part = parts[index] + (carries ? 1 : 0);
  if (index > 0 && part == Power(digits[index])) part = 0;
  if (part > std::numeric_limits<std::int64_t>::max()) return std::nullopt;
  const auto result =
      static_cast<std::int64_t>(part * Power(index == 0 ? 0 : kDigits - digits[index]));
  return (dividend < 0) == (divisor < 0) ? result : -result;
}

}  // namespace shellcube::query
