#include "postgres/pure/decimal.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <limits>

namespace shellcube::postgres {
namespace {

using Unsigned = unsigned __int128;

constexpr std::uint64_t kBase = 10'000;
constexpr int kBaseDigits = 4;
constexpr int kLeastSignificantDigits = 16;  // Of a quotient.

constexpr auto kPowersOfTen = [] {
  std::array<Unsigned, std::numeric_limits<Unsigned>::digits10 + 1> powers{1};
  for (std::size_t i = 1; i < powers.size(); ++i) powers[i] = powers[i - 1] * 10;
  return powers;
}();

Unsigned MagnitudeOf(Int128 value) {
  return value < 0 ? -static_cast<Unsigned>(value) : static_cast<Unsigned>(value);
}

// The first digit in base 10,000 that isn't 0, and its place. Both are 0 for 0.
struct Lead {
  std::uint64_t digit = 0;
  int weight = 0;
};

Lead LeadOf(std::uint64_t magnitude, int scale) {
  if (magnitude == 0) return {};
  Lead lead{.digit = magnitude, .weight = -(scale / kBaseDigits)};
  if (const int odd = scale % kBaseDigits; odd != 0) {
    const auto unit = static_cast<std::uint64_t>(kPowersOfTen[odd]);
    if (magnitude < unit) return {.digit = magnitude * (kBase / unit), .weight = lead.weight - 1};
    lead.digit /= unit;
  }
  for (; lead.digit >= kBase; lead.digit /= kBase) ++lead.weight;
  return lead;
}

}  // namespace

// PostgreSQL guesses the quotient's size from the leading digits, and rounds halves away from 0.
std::optional<Decimal> Mean(Decimal total, std::int64_t count) {
  const Unsigned magnitude = MagnitudeOf(total.scaled);
  if (magnitude > std::numeric_limits<std::uint64_t>::max()) return std::nullopt;
  const auto divisor = static_cast<std::uint64_t>(count);
  const Lead above = LeadOf(static_cast<std::uint64_t>(magnitude), total.scale);
  const Lead below = LeadOf(divisor, 0);
  const int weight = above.weight - below.weight - (above.digit <= below.digit ? 1 : 0);
  const int scale = std::max(kLeastSignificantDigits - (weight * kBaseDigits), total.scale);
  const auto shift = static_cast<std::size_t>(scale - total.scale);
  Int128 dividend = 0;
  if (scale > kMaxImageScale || shift >= kPowersOfTen.size() ||
      __builtin_mul_overflow(magnitude, kPowersOfTen[shift], &dividend)) {
    return std::nullopt;
  }
  const auto mean =
      static_cast<Int128>((static_cast<Unsigned>(dividend) + (divisor / 2)) / divisor);
  return Decimal{.scaled = total.scaled < 0 ? -mean : mean, .scale = scale};
}

char* Print(Decimal number, char* out) {
  if (number.scaled < 0) *out++ = '-';
  const Unsigned magnitude = MagnitudeOf(number.scaled);
  char* const limit = out + kMaxDecimalBytes - 1;
  char* const end = magnitude <= std::numeric_limits<std::uint64_t>::max()
                        ? std::to_chars(out, limit, static_cast<std::uint64_t>(magnitude)).ptr
                        : std::to_chars(out, limit, magnitude).ptr;
  if (number.scale == 0) return end;
  if (end - out > number.scale) {
    char* const point = end - number.scale;
    std::copy_backward(point, end, end + 1);
    *point = '.';
    return end + 1;
  }
  char* const padded_end = out + 2 + number.scale;
  std::fill(out, std::copy_backward(out, end, padded_end), '0');
  out[1] = '.';
  return padded_end;
}

}  // namespace shellcube::postgres
