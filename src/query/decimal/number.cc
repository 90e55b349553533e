#include "query/decimal/number.h"

#include <absl/strings/str_cat.h>
#include <openssl/bn.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <numbers>

#include "base/error.h"

namespace shellcube::query::decimal {
namespace {

constexpr int kWordDigits = 19;

BN_CTX* Context() {
  thread_local const std::unique_ptr<BN_CTX, decltype(&BN_CTX_free)> kContext(BN_CTX_new(),
                                                                              BN_CTX_free);
  return kContext.get();
}

// The first word of the factors of 10^exponent.
BN_ULONG FirstFactor(int exponent) {
  BN_ULONG power = 1;
  for (int i = std::min(exponent, kWordDigits); i > 0; --i) power *= 10;
  return power;
}

}  // namespace

void Number::Free::operator()(BIGNUM* digits) const { BN_free(digits); }

Number::Number(std::int64_t digits, int scale) : digits_(BN_new()), scale_(scale) {
  const auto bits = static_cast<BN_ULONG>(digits);
  SC_CHECK(digits_ && BN_set_word(digits_.get(), digits < 0 ? -bits : bits) == 1);
  BN_set_negative(digits_.get(), digits < 0 ? 1 : 0);
}

Number::Number(const Number& other) : digits_(BN_dup(other.digits_.get())), scale_(other.scale_) {
  SC_CHECK(digits_ != nullptr);
}

int Number::sign() const {
  return BN_is_negative(digits_.get()) != 0 ? -1 : 1 - BN_is_zero(digits_.get());
}

int Number::exponent() const {
  if (sign() == 0) return 0;
  const int most =
      static_cast<int>(BN_num_bits(digits_.get()) * std::numbers::ln2 / std::numbers::ln10) -
      scale_;
  return Truncated(-most).sign() == 0 ? most - 1 : most;
}

std::optional<std::int64_t> Number::Digits() const {
  if (BN_num_bits(digits_.get()) > 63) return std::nullopt;
  return sign() * static_cast<std::int64_t>(BN_get_word(digits_.get()));
}

double Number::ToDouble() const {
  char* digits = BN_bn2dec(digits_.get());
  SC_CHECK(digits != nullptr);
  const std::string text = absl::StrCat(digits, "e", -scale_);
  OPENSSL_free(digits);
  double nearest = 0;
  std::from_chars(text.data(), text.data() + text.size(), nearest);
  return nearest;
}

Number Number::Shifted(int exponent) const {
  Number result = *this;
  result.scale_ -= exponent;
  return result;
}

Number Number::Truncated(int scale) const {
  Number result = Shifted(scale_ - scale);
  for (int more = scale - scale_; more > 0; more -= kWordDigits)
    SC_CHECK(BN_mul_word(result.digits_.get(), FirstFactor(more)) == 1);
  for (int fewer = scale_ - scale; fewer > 0; fewer -= kWordDigits)
    BN_div_word(result.digits_.get(), FirstFactor(fewer));
  return result;
}

Number Number::Rounded(int scale) const {
  return scale >= scale_ ? Truncated(scale)
                         : (*this + Number(5L * sign(), scale + 1)).Truncated(scale);
}

Number Number::WholeQuotient(const Number& divisor, int scale) const {
  Number result(0, scale);
  SC_CHECK(BN_div(result.digits_.get(), nullptr, digits_.get(), divisor.digits_.get(), Context()) ==
           1);
  return result;
}

Number Number::Over(const Number& divisor, int scale) const {
  return Truncated(scale + 1 + divisor.scale_).WholeQuotient(divisor, scale + 1).Rounded(scale);
}

Number Number::WholeOver(const Number& divisor) const {
  return Truncated(divisor.scale_).WholeQuotient(divisor, 0);
}

// Newton's steps descend to the whole part of the root, from anywhere above it.
Number Number::Root(int scale) const {
  const Number square = Truncated(2 * (scale + 1));
  if (square.sign() == 0) return Number(0, scale);
  const int half = exponent() / 2;
  const double first_digits = std::sqrt(Shifted(-2 * half).ToDouble()) * 1e14;
  Number root = Number(static_cast<std::int64_t>(first_digits) + 2, 14 - half).Truncated(scale + 1);
  for (;;) {
    Number next =
        (root + square.WholeQuotient(root, scale + 1)).WholeQuotient(Number(2), scale + 1);
    if (next >= root) return root.Rounded(scale);
    root = std::move(next);
  }
}

Number Number::operator-() const {
  Number result = *this;
  BN_set_negative(result.digits_.get(), sign() > 0 ? 1 : 0);
  return result;
}

Number Number::operator+(const Number& other) const {
  if (scale_ > other.scale_) return other + *this;
  Number result = Truncated(other.scale_);
  SC_CHECK(BN_add(result.digits_.get(), result.digits_.get(), other.digits_.get()) == 1);
  return result;
}

Number Number::operator*(const Number& other) const {
  Number result(0, scale_ + other.scale_);
  SC_CHECK(BN_mul(result.digits_.get(), digits_.get(), other.digits_.get(), Context()) == 1);
  return result;
}

}  // namespace shellcube::query::decimal
