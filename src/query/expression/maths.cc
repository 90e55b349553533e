#include "query/expression/maths.h"

#include <cmath>

namespace shellcube::query {
namespace {

using pb::Expr;

std::optional<double> OnlyIf(bool is_valid, double result) {
  return is_valid ? std::optional(result) : std::nullopt;
}

// Only an argument outside the domain makes a new NaN.
std::optional<double> InDomain(double x, double result) {
  return OnlyIf(std::isnan(x) || !std::isnan(result), result);
}

// It also refuses an infinity that comes of a finite argument.
std::optional<double> InRange(double x, double result) {
  return std::isinf(result) && !std::isinf(x) ? std::nullopt : InDomain(x, result);
}

std::optional<double> NotZero(double x, double result) {
  return result == 0 && !std::isinf(x) ? std::nullopt : InRange(x, result);
}

std::optional<double> Power(double base, double exponent) {
  const double result = std::pow(base, exponent);
  return OnlyIf(std::isnan(base) || std::isnan(exponent) ||
                    (std::isfinite(base) && std::isfinite(exponent) && std::isfinite(result) &&
                     (result != 0 || base == 0)),
                result);
}

std::optional<double> Named(Expr::Math function, double a, double b) {
  int sign = 0;
  switch (function) {
    case Expr::SIGN:
      return int{a > 0} - int{a < 0};
    case Expr::CBRT:
      return std::cbrt(a);
    case Expr::SIN:
      return InDomain(a, std::sin(a));
    case Expr::COS:
      return InDomain(a, std::cos(a));
    case Expr::TAN:
      return InDomain(a, std::tan(a));
    case Expr::COT:
      return InDomain(a, 1 / std::tan(a));
    case Expr::ASIN:
      return InDomain(a, std::asin(a));
    case Expr::ACOS:
      return InDomain(a, std::acos(a));
    case Expr::ATAN:
      return std::atan(a);
    case Expr::SINH:
      return std::sinh(a);
    case Expr::COSH:
      return std::cosh(a);
    case Expr::TANH:
      return std::tanh(a);
    case Expr::ASINH:
      return std::asinh(a);
    case Expr::ACOSH:
      return InDomain(a, std::acosh(a));
    case Expr::ATANH:
      return InDomain(a, std::atanh(a));
    case Expr::ERF:
      return std::erf(a);
    case Expr::ERFC:
      return std::erfc(a);
    case Expr::GAMMA: {
      const double result = std::tgamma(a);
      return OnlyIf(std::isnan(a) || std::isnormal(result) || (result == a && a > 0), result);
    }
    case Expr::LGAMMA:
      return InRange(a, lgamma_r(a, &sign));
    case Expr::TO_REAL:
      return a == 0 ? a : NotZero(a, static_cast<float>(a));
    default:
      return std::atan2(a, b);
  }
}

}  // namespace

std::optional<double> ApplyMath(const Expr& expr, double a, double b) {
  switch (expr.op()) {
    case Expr::LN:
      return InRange(a, std::log(a));
    case Expr::LOG10:
      return InRange(a, std::log10(a));
    case Expr::SQRT:
      return InDomain(a, std::sqrt(a));
    case Expr::EXP:
      return NotZero(a, std::exp(a));
    case Expr::POWER:
      return Power(a, b);
    default:
      return Named(static_cast<Expr::Math>(expr.value()), a, b);
  }
}

}  // namespace shellcube::query
