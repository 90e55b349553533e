// A sum of doubles or integers with no rounding at all, so that order can't change it.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/column.h"
#include "base/error.h"

namespace shellcube {

class ExactSum {
 public:
  void Add(double value);  // NaN and the infinities behave as in IEEE addition.
  void Add(const ExactSum& other);
  void AddScaled(Int128 mantissa, int exponent);  // Adds mantissa * 2^exponent.
  void AddProduct(double a, double b);
  void AddProduct(std::int64_t a, std::int64_t b);

  // The nearest double, with ties to even.
  [[nodiscard]] double Round() const;
};

}  // namespace shellcube
