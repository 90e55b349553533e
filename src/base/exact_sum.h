// A sum of doubles or integers with no rounding at all, so that order can't change it.
#pragma once

#include <bit>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/column.h"
#include "base/error.h"

namespace shellcube {

// Takes 32 bytes and no allocation while the sum spans under 127 bits, which is the common case.
// The rest spills to a wide accumulator. Thread-safety: as an int.
class ExactSum {
 public:
  // mantissa * 2^exponent.
  struct Scaled {
    Int128 mantissa = 0;
    int exponent = 0;
  };

  // No sum of doubles or of their products has a bit outside 2^-kMaxExponent to 2^kMaxExponent.
  static constexpr int kMaxExponent = 2400;

  // Requires: `value` is finite.
  static Scaled Split(double value) {
    const auto bits = std::bit_cast<std::int64_t>(value);
    const auto biased = static_cast<int>((bits >> 52) & 0x7ff);
    const std::int64_t fraction = bits & ((std::int64_t{1} << 52) - 1);
    const std::int64_t magnitude = biased == 0 ? fraction : fraction | (std::int64_t{1} << 52);
    return {.mantissa = bits < 0 ? -magnitude : magnitude,
            .exponent = (biased == 0 ? 1 : biased) - 1075};
  }

  ExactSum() = default;
  ExactSum(const ExactSum& other) { Add(other); }
  ExactSum(ExactSum&&) noexcept = default;
  ExactSum& operator=(const ExactSum& other) { return *this = ExactSum(other); }
  ExactSum& operator=(ExactSum&&) noexcept = default;
  ~ExactSum() = default;

  // NaN and the infinities behave as in IEEE addition.
  void Add(double value) {
    if (!std::isfinite(value)) [[unlikely]] {
      AddSpecial(value);
      return;
    }
    const Scaled parts = Split(value);
    const auto shift = static_cast<unsigned>(parts.exponent - exponent_);
    if (shift > 73 || !TryAdd(parts.mantissa << shift)) AddRescaled(parts.mantissa, parts.exponent);
  }

  void Add(const ExactSum& other) {
    if (other.wide_ != nullptr) [[unlikely]] {
      AddWide(other);
    }
    specials_ |= other.specials_;
    AddScaled(other.mantissa_, other.exponent_);
  }

  // Adds mantissa * 2^exponent.
  void AddScaled(Int128 mantissa, int exponent) {
    if (exponent != exponent_ || !TryAdd(mantissa)) AddRescaled(mantissa, exponent);
  }

  void AddProduct(double a, double b);
  void AddProduct(std::int64_t a, std::int64_t b) { AddScaled(Int128{a} * b, 0); }

  // count * products - a * b, exactly. It is NaN unless all three are finite.
  static ExactSum Comoment(std::int64_t count, const ExactSum& products, const ExactSum& a,
                           const ExactSum& b);

  // The nearest double, with ties to even. A finite sum that is too large gives an infinity.
  [[nodiscard]] double Round() const;

  // Whether no NaN or infinity was added.
  [[nodiscard]] bool IsFinite() const { return specials_ == 0; }

  // All the digits, after a minus sign if negative. Requires: only integers were added.
  [[nodiscard]] std::string Decimal() const;

  // The value is head() plus the tail. Tails are rare, so stored forms keep them apart.
  [[nodiscard]] Scaled head() const { return {.mantissa = mantissa_, .exponent = exponent_}; }
  [[nodiscard]] bool has_tail() const { return wide_ != nullptr || specials_ != 0; }
  [[nodiscard]] std::string EncodeTail() const;
  Status AddTail(std::string_view encoded);
  // The whole value, in the form of a tail. It is never empty.
  [[nodiscard]] std::string Encode() const;

 private:
  class Wide;
  struct DeleteWide {
    void operator()(Wide* wide) const;
  };

  bool TryAdd(Int128 aligned) {
    Int128 sum = 0;
    if (__builtin_add_overflow(mantissa_, aligned, &sum)) return false;
    mantissa_ = sum;
    return true;
  }
  void AddRescaled(Int128 mantissa, int exponent);
  void AddSpecial(double value);
  void AddWide(const ExactSum& other);
  Wide& wide();
  [[nodiscard]] Wide Total() const;

  Int128 mantissa_ = 0;
  std::int32_t exponent_ = 0;
  std::uint8_t specials_ = 0;  // One bit for each infinity. NaN is both.
  std::unique_ptr<Wide, DeleteWide> wide_;
};

}  // namespace shellcube
