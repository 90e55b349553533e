// Divides decimals as PostgreSQL's numeric does, in parts that each fit in 64 bits.
#pragma once

#include <cstdint>
#include <optional>

namespace shellcube::query {

// What the `value` of a QUOTIENT holds, a byte each from the lowest.
struct QuotientForm {
  enum Part : std::uint8_t { kWhole, kFirstDecimals, kLastDecimals, kScale };
  static constexpr int kPartDigits = 18;

  explicit QuotientForm(std::int64_t value)
      : part(value & 0xff), dividend_scale((value >> 8) & 0xff), divisor_scale(value >> 16) {}

  [[nodiscard]] bool IsValid() const {
    return part <= kScale && dividend_scale <= kPartDigits && divisor_scale >= 0 &&
           divisor_scale <= kPartDigits;
  }

  std::int64_t part;
  std::int64_t dividend_scale;
  std::int64_t divisor_scale;
};

// Gives nothing if the quotient doesn't fit in the parts. Requires: `divisor` isn't 0.
std::optional<std::int64_t> QuotientPart(const QuotientForm& form, std::int64_t dividend,
                                         std::int64_t divisor);

}  // namespace shellcube::query
