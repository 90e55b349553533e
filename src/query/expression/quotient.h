// Divides decimals as PostgreSQL's numeric does, in parts that each fit in 64 bits.
#pragma once

#include <cstdint>
#include <optional>

namespace shellcube::query {

// What the `value` of a QUOTIENT holds, a byte each from the lowest.
struct QuotientForm {
  enum Part : std::uint8_t { kWhole, kFirstDecimals, kLastDecimals, kScale, kDouble };
  // Added to the part. A spread's 0 has no decimals. A root is that of the rounded quotient, which
  // must not be negative, and has its scale.
  static constexpr int kIsSpread = 0x40;
  static constexpr int kIsRoot = 0x80;
  static constexpr int kPartDigits = 18;

  explicit QuotientForm(std::int64_t value)
      : part(value & (kIsSpread - 1)),
        is_spread((value & kIsSpread) != 0),
        is_root((value & kIsRoot) != 0),
        dividend_scale((value >> 8) & 0xff),
        divisor_scale(value >> 16) {}

  [[nodiscard]] bool IsValid() const {
    return part <= kDouble && dividend_scale <= kPartDigits && divisor_scale >= 0 &&
           divisor_scale <= kPartDigits;
  }

  std::int64_t part;
  bool is_spread;
  bool is_root;
  std::int64_t dividend_scale;
  std::int64_t divisor_scale;
};

// Gives nothing if the quotient doesn't fit in the parts. Requires: `divisor` isn't 0.
std::optional<std::int64_t> QuotientPart(const QuotientForm& form, std::int64_t dividend,
                                         std::int64_t divisor);

}  // namespace shellcube::query
