// Decimal numbers of any length.
#pragma once

#include <openssl/types.h>

#include <compare>
#include <cstdint>
#include <memory>
#include <optional>

namespace shellcube::query::decimal {

// An integer divided by 10^scale. The scale may be negative. Rounding takes halves away from zero.
class Number {
 public:
  explicit Number(std::int64_t digits = 0, int scale = 0);
  Number(const Number& other);
  Number(Number&&) noexcept = default;
  Number& operator=(const Number& other) { return *this = Number(other); }
  Number& operator=(Number&&) noexcept = default;
  ~Number() = default;

  [[nodiscard]] int scale() const { return scale_; }
  [[nodiscard]] int sign() const;
  // The power of ten of its first digit, or 0 if it is 0.
  [[nodiscard]] int exponent() const;
  // That integer, if it fits.
  [[nodiscard]] std::optional<std::int64_t> Digits() const;
  [[nodiscard]] double ToDouble() const;

  // Times 10^exponent, by its scale alone.
  [[nodiscard]] Number Shifted(int exponent) const;
  [[nodiscard]] Number Truncated(int scale) const;
  [[nodiscard]] Number Rounded(int scale) const;
  // Rounded. Requires: the divisor isn't 0.
  [[nodiscard]] Number Over(const Number& divisor, int scale) const;
  // Towards zero, with no decimals. Requires: the divisor isn't 0.
  [[nodiscard]] Number WholeOver(const Number& divisor) const;
  // Rounded. Requires: it isn't negative.
  [[nodiscard]] Number Root(int scale) const;

  // These are exact.
  Number operator-() const;
  Number operator+(const Number& other) const;
  Number operator-(const Number& other) const { return *this + -other; }
  Number operator*(const Number& other) const;
  std::strong_ordering operator<=>(const Number& other) const {
    return (*this - other).sign() <=> 0;
  }
  bool operator==(const Number& other) const { return (*this <=> other) == 0; }

 private:
  struct Free {
    void operator()(BIGNUM* digits) const;
  };

  // The quotient of the two integers, towards zero, with that scale.
  [[nodiscard]] Number WholeQuotient(const Number& divisor, int scale) const;

  std::unique_ptr<BIGNUM, Free> digits_;
  int scale_;
};

}  // namespace shellcube::query::decimal
