// The functions of functions.h, for whole vectors of ordinary values.

#include <array>

#include "query/expression/functions.h"
#include "query/expression/times.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/expression/function_kernels.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "query/expression/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::HWY_NAMESPACE {
using pb::Expr;

// Gives 64 values their low halves, and returns the bits of those beyond 2^bits either way.
HWY_INLINE Word Halve(Input in, std::size_t first, int bits, std::uint32_t* out) {
  constexpr hn::RebindToUnsigned<decltype(kInts)> kBits;
  constexpr hn::Rebind<std::uint32_t, decltype(kInts)> kNarrow;
  Word beyond = 0;
  MarkRows(1, &beyond, [&](std::size_t row) {
    const Ints values = hn::LoadU(kInts, in.values + ((first + row) & in.mask));
    hn::StoreU(hn::TruncateTo(kNarrow, hn::BitCast(kBits, values)), kNarrow, out + row);
    return hn::Ge(hn::Xor(values, hn::BroadcastSignBit(values)), Int(1 << bits));
  });
  return beyond;
}

void OfDates(const Expr& expr, Input a, Input b, std::size_t words, std::int64_t* out,
             Word* doubtful) {
  const Expr::Op op = expr.op();
  // Within 2,800 years of 1970, and 2,700 more, no result leaves PostgreSQL's range.
  constexpr int kDayBits = 20;
  constexpr int kMonthBits = 15;
  for (std::size_t w = 0; w < words; ++w) {
    std::array<std::uint32_t, 64> days;
    std::array<std::uint32_t, 64> months;
    doubtful[w] = Halve(a, 64 * w, kDayBits, days.data());
    if (op == Expr::ADD_MONTHS) doubtful[w] |= Halve(b, 64 * w, kMonthBits, months.data());
    std::int64_t* to = out + (64 * w);
    const auto each = [&](auto part) {
      for (std::size_t i = 0; i < 64; ++i)
        to[i] = static_cast<std::int32_t>(part(Date(days[i]), i));
    };
    if (op == Expr::YEAR) each([](auto date, auto) { return date.year(); });
    if (op == Expr::MONTH) each([](auto date, auto) { return date.month(); });
    if (op == Expr::DAY) each([](auto date, auto) { return date.day(); });
    if (op == Expr::ADD_MONTHS) each([&](auto date, auto i) { return date.PlusMonths(months[i]); });
    if (op != Expr::FIRST_DAY) continue;
    // A constant divisor lets the loop use vectors.
    if (expr.value() == 1) each([](auto date, auto) { return date.FirstOfPeriod(1); });
    if (expr.value() == 3) each([](auto date, auto) { return date.FirstOfPeriod(3); });
    if (expr.value() == 12) each([](auto date, auto) { return date.FirstOfPeriod(12); });
  }
}

}  // namespace shellcube::query::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query {
namespace {

HWY_EXPORT(OfDates);

}  // namespace

void ApplyFunction(const pb::Expr& expr, Input a, Input b, std::size_t words, std::int64_t* out,
                   Word* doubtful) {
  if (expr.op() <= pb::Expr::ADD_MONTHS || expr.op() == pb::Expr::FIRST_DAY) {
    HWY_DYNAMIC_DISPATCH(OfDates)(expr, a, b, words, out, doubtful);
  } else if (IsOfTimes(expr.op())) {
    ApplyToTimes(expr, a, words, out, doubtful);
  } else {
    std::fill_n(doubtful, words, ~Word{0});
  }
}

}  // namespace shellcube::query
#endif
