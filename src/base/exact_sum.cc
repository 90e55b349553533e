#include "base/exact_sum.h"

#include <absl/strings/str_format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <vector>

#include "base/packing.h"

namespace shellcube {
namespace {

using Uint128 = unsigned __int128;

constexpr std::uint8_t kPositiveInfinity = 1;
constexpr std::uint8_t kNegativeInfinity = 2;
constexpr std::uint8_t kNotANumber = kPositiveInfinity | kNegativeInfinity;
constexpr int kDigitBits = 32;
constexpr std::int64_t kDigitMask = (std::int64_t{1} << kDigitBits) - 1;

// How far `value` can be shifted left and still fit.
int Headroom(Int128 value) {
  const auto bits = static_cast<Uint128>(value ^ (value >> 127));
  const auto high = static_cast<std::uint64_t>(bits >> 64);
  return (high != 0 ? std::countl_zero(high)
                    : 64 + std::countl_zero(static_cast<std::uint64_t>(bits))) -
         1;
}

// The nearest double to magnitude * 2^exponent. The lowest bit may stand for any bits cut off below
// it, provided that the magnitude then has at least 55 bits.
double RoundMagnitude(Uint128 magnitude, int exponent) {
  if (magnitude == 0) return 0;
  const int length = (magnitude >> 127) != 0 ? 128 : 127 - Headroom(static_cast<Int128>(magnitude));
  const int dropped = std::max({0, length - 53, -1074 - exponent});
  if (dropped > length) return 0;
  if (dropped == 0) {
    return std::ldexp(static_cast<double>(static_cast<std::int64_t>(magnitude)), exponent);
  }
  const Uint128 half = Uint128{1} << (dropped - 1);
  auto kept = static_cast<std::int64_t>(magnitude >> (dropped - 1) >> 1);
  if ((magnitude & half) != 0 && ((magnitude & (half - 1)) != 0 || (kept & 1) != 0)) ++kept;
  return std::ldexp(static_cast<double>(kept), exponent + dropped);
}

}  // namespace

// The sum of digits_[i] * 2^(32 * (first_ + i)). Carries wait until a digit could overflow.
class ExactSum::Wide {
 public:
  void Add(Int128 mantissa, int exponent) {
    if (mantissa == 0) return;
    const int position = exponent >> 5;
    const int shift = exponent & (kDigitBits - 1);
    std::int64_t* digit = Cover(position, 5);
    digit[0] += static_cast<std::int64_t>(mantissa << shift) & kDigitMask;
    const Int128 rest = mantissa >> (kDigitBits - shift);
    digit[1] += static_cast<std::int64_t>(rest) & kDigitMask;
    digit[2] += static_cast<std::int64_t>(rest >> 32) & kDigitMask;
    digit[3] += static_cast<std::int64_t>(rest >> 64) & kDigitMask;
    digit[4] += static_cast<std::int64_t>(rest >> 96);
    if (++uncarried_ == kMaxUncarried) Carry();
  }

  // Adds other * factor * 2^exponent.
  void AddMultiple(const Wide& other, std::int64_t factor, int exponent) {
    for (std::size_t i = 0; i < other.digits_.size(); ++i) {
      Add(Int128{other.digits_[i]} * factor, exponent + other.ExponentOf(i));
    }
  }

  void SubtractProduct(const Wide& a, Wide b) {
    b.Carry();
    for (std::size_t i = 0; i < b.digits_.size(); ++i) {
      AddMultiple(a, -b.digits_[i], b.ExponentOf(i));
    }
  }

  [[nodiscard]] double Round() && {
    const bool negative = TakeMagnitude();
    const std::size_t low = digits_.size() > 3 ? digits_.size() - 3 : 0;
    Uint128 top = 0;
    for (std::size_t i = digits_.size(); i-- > low;) {
      top = (top << kDigitBits) | static_cast<Uint128>(digits_[i]);
    }
    for (std::size_t i = 0; i < low; ++i) top |= digits_[i] != 0 ? 1U : 0U;
    const double magnitude = RoundMagnitude(top, ExponentOf(low));
    return negative ? -magnitude : magnitude;
  }

  [[nodiscard]] std::string Decimal() && {
    constexpr std::int64_t kBillion = 1'000'000'000;
    Cover(0, 1);
    const bool negative = TakeMagnitude();
    std::string text;
    while (!digits_.empty()) {
      std::int64_t remainder = 0;
      for (std::size_t i = digits_.size(); i-- > 0;) {
        const std::int64_t dividend = (remainder << kDigitBits) | digits_[i];
        digits_[i] = dividend / kBillion;
        remainder = dividend % kBillion;
      }
      Trim();
      text.insert(0, absl::StrFormat("%0*d", digits_.empty() ? 0 : 9, remainder));
    }
    if (text.empty()) return "0";
    return negative ? "-" + text : text;
  }

  void Write(Packer& out) && {
    Carry();
    out.Signed(first_);
    out.Number(digits_.size());
    out.Ints(digits_);
  }

  bool AddFrom(Unpacker& in) {
    constexpr std::int64_t kMaxDigits = kMaxExponent / kDigitBits;
    const std::int64_t first = in.Signed();
    const std::uint64_t count = in.Number();
    if (first < -kMaxDigits || first > kMaxDigits || count > 2 * kMaxDigits) return false;
    int exponent = static_cast<int>(first) * kDigitBits;
    for (const std::int64_t digit : in.Ints(count)) {
      Add(digit, exponent);
      exponent += kDigitBits;
    }
    return true;
  }

 private:
  static constexpr int kMaxUncarried = 1 << 29;

  [[nodiscard]] int ExponentOf(std::size_t digit) const {
    return (first_ + static_cast<int>(digit)) * kDigitBits;
  }

  std::int64_t* Cover(int position, int count) {
    if (digits_.empty()) first_ = position;
    if (position < first_) {
      digits_.insert(digits_.begin(), static_cast<std::size_t>(first_ - position), 0);
      first_ = position;
    }
    const auto offset = static_cast<std::size_t>(position - first_);
    const std::size_t end = offset + static_cast<std::size_t>(count);
    if (digits_.size() < end) digits_.resize(end);
    return &digits_[offset];
  }

  void Trim() {
    while (!digits_.empty() && digits_.back() == 0) digits_.pop_back();
  }

  // Leaves every digit in [0, 2^32), but for the last, which has the sign of the whole.
  void Carry() {
    std::int64_t carry = 0;
    for (std::int64_t& digit : digits_) {
      digit += carry;
      carry = digit >> kDigitBits;
      digit &= kDigitMask;
    }
    if (carry != 0) digits_.push_back(carry);
    while (digits_.size() > 1 && digits_.back() == -1 &&
           digits_[digits_.size() - 2] == kDigitMask) {
      digits_.pop_back();
      digits_.back() = -1;
    }
    Trim();
    uncarried_ = 0;
  }

  // Drops the sign, and says whether it was negative.
  bool TakeMagnitude() {
    Carry();
    if (digits_.empty() || digits_.back() > 0) return false;
    for (std::int64_t& digit : digits_) digit = -digit;
    Carry();
    return true;
  }

  WorkVector<std::int64_t> digits_;
  int first_ = 0;
  int uncarried_ = 0;
};

void ExactSum::DeleteWide::operator()(Wide* wide) const { std::default_delete<Wide>()(wide); }

ExactSum::Wide& ExactSum::wide() {
  if (wide_ == nullptr) wide_.reset(std::make_unique<Wide>().release());
  return *wide_;
}

void ExactSum::AddRescaled(Int128 mantissa, int exponent) {
  if (mantissa == 0) return;
  if (mantissa_ == 0) {
    mantissa_ = mantissa;
    exponent_ = exponent;
    return;
  }
  if (exponent < exponent_ && exponent_ - exponent <= Headroom(mantissa_)) {
    mantissa_ <<= exponent_ - exponent;
    exponent_ = exponent;
  }
  const int shift = exponent - exponent_;
  if (shift >= 0 && shift <= Headroom(mantissa) && TryAdd(mantissa << shift)) return;
  wide().Add(std::exchange(mantissa_, mantissa), std::exchange(exponent_, exponent));
}

void ExactSum::AddSpecial(double value) {
  if (!(value < 0)) specials_ |= kPositiveInfinity;
  if (!(value > 0)) specials_ |= kNegativeInfinity;
}

void ExactSum::AddWide(const ExactSum& other) { wide().AddMultiple(*other.wide_, 1, 0); }

void ExactSum::AddProduct(double a, double b) {
  if (!std::isfinite(a) || !std::isfinite(b)) [[unlikely]] {
    AddSpecial(a * b);
    return;
  }
  const Scaled x = Split(a);
  const Scaled y = Split(b);
  // A product has up to 106 bits, so few of them would fit inline together.
  wide().Add(Int128{static_cast<std::int64_t>(x.mantissa)} * static_cast<std::int64_t>(y.mantissa),
             x.exponent + y.exponent);
}

ExactSum::Wide ExactSum::Total() const {
  Wide total = wide_ != nullptr ? *wide_ : Wide();
  total.Add(mantissa_, exponent_);
  return total;
}

ExactSum ExactSum::Comoment(std::int64_t count, const ExactSum& products, const ExactSum& a,
                            const ExactSum& b) {
  ExactSum result;
  if (!products.IsFinite() || !a.IsFinite() || !b.IsFinite()) {
    result.specials_ = kNotANumber;
    return result;
  }
  result.wide().AddMultiple(products.Total(), count, 0);
  result.wide().SubtractProduct(a.Total(), b.Total());
  return result;
}

double ExactSum::Round() const {
  if (specials_ == kNotANumber) return std::numeric_limits<double>::quiet_NaN();
  if (specials_ == kPositiveInfinity) return std::numeric_limits<double>::infinity();
  if (specials_ == kNegativeInfinity) return -std::numeric_limits<double>::infinity();
  if (wide_ != nullptr) return Total().Round();
  const auto bits = static_cast<Uint128>(mantissa_);
  return mantissa_ < 0 ? -RoundMagnitude(-bits, exponent_) : RoundMagnitude(bits, exponent_);
}

std::string ExactSum::Decimal() const { return Total().Decimal(); }

std::string ExactSum::EncodeTail() const {
  Packer out;
  out.Number(specials_);
  (wide_ != nullptr ? Wide(*wide_) : Wide()).Write(out);
  return std::move(out).Finish();
}

std::string ExactSum::Encode() const {
  ExactSum whole = *this;
  whole.wide() = Total();
  return whole.EncodeTail();
}

Status ExactSum::AddTail(std::string_view encoded) {
  Unpacker in(encoded);
  const std::uint64_t specials = in.Number();
  if (specials > kNotANumber || !wide().AddFrom(in) || !in.finished()) {
    return Fail(code::kCorrupt, "an exact sum is malformed");
  }
  specials_ |= static_cast<std::uint8_t>(specials);
  return {};
}

}  // namespace shellcube
