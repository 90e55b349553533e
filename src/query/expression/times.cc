#include "query/expression/times.h"

#include <algorithm>
#include <span>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/expression/times.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "query/expression/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::HWY_NAMESPACE {

HWY_INLINE Ints TimesAt(Input in, std::size_t row) {
  return hn::LoadU(kInts, in.values + (row & in.mask));
}

HWY_INLINE Mask Outside(Ints value, std::int64_t first, std::int64_t end) {
  return hn::Or(hn::Lt(value, Int(first)), hn::Ge(value, Int(end)));
}

// Below 2^52, rounding a quotient of doubles never takes it to the next integer.
void Remainders(std::int64_t divisor, Input times, std::size_t words, std::int64_t* out,
                Word* doubtful) {
  constexpr std::int64_t kExact = std::int64_t{1} << 52;
  const std::int64_t limit = divisor < kExact ? kExact : 0;
  MarkRows(words, doubtful, [=](std::size_t row) {
    const Ints time = TimesAt(times, row);
    const Doubles whole =
        hn::Floor(hn::Div(hn::ConvertTo(kDoubles, time), Double(static_cast<double>(divisor))));
    hn::StoreU(hn::Sub(time, hn::Mul(hn::ConvertTo(kInts, whole), Int(divisor))), kInts, out + row);
    return Outside(time, -limit, limit);
  });
}

// The rows' binary searches go in step, among only the changes that lie between their extremes.
// Until the end, `out` holds each row's place.
void ShiftZone(const pb::Expr& expr, Input times, std::size_t words, std::int64_t* out,
               Word* doubtful) {
  constexpr std::int64_t kSafe = std::int64_t{1} << 61;
  const std::span<const std::int64_t> from = expr.map().from();
  const std::int64_t* offsets = expr.map().to().data();
  const std::size_t rows = 64 * words;
  Ints least = TimesAt(times, 0);
  Ints most = least;
  for (std::size_t row = 0; row < rows; row += kLanes) {
    least = hn::Min(least, TimesAt(times, row));
    most = hn::Max(most, TimesAt(times, row));
  }
  const auto place = [&](std::int64_t time) {
    return std::ranges::upper_bound(from.subspan(1), time) - from.begin() - 1;
  };
  const std::int64_t first = place(hn::ReduceMin(kInts, least));
  std::fill_n(out, rows, first);
  for (std::int64_t size = place(hn::ReduceMax(kInts, most)) - first + 1; size > 1;
       size -= size / 2) {
    const std::int64_t half = size / 2;
    const std::int64_t* middles = from.data() + half;
#pragma GCC unroll 8
    for (std::size_t row = 0; row < rows; ++row)
      out[row] += half & -std::int64_t{middles[out[row]] <= times[row]};
  }
  for (std::size_t row = 0; row < rows; ++row) out[row] = offsets[out[row]];
  const std::int64_t end = expr.value() != 0 ? std::min(expr.value(), kSafe) : kSafe;
  MarkRows(words, doubtful, [=](std::size_t row) {
    const Ints time = TimesAt(times, row);
    const Ints offset = hn::LoadU(kInts, out + row);
    hn::StoreU(hn::Add(time, offset), kInts, out + row);
    return hn::Or(Outside(time, -kSafe, end), Outside(offset, -kSafe, kSafe));
  });
}

}  // namespace shellcube::query::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query {
namespace {

HWY_EXPORT(Remainders);
HWY_EXPORT(ShiftZone);

}  // namespace

std::optional<std::int64_t> ApplyToTime(const pb::Expr& expr, std::int64_t time) {
  if (expr.op() == pb::Expr::FLOOR_MODULO) {
    const std::int64_t rest = time % expr.value();
    return rest < 0 ? rest + expr.value() : rest;
  }
  std::int64_t like = time;
  if (expr.value() != 0 && time >= expr.value())
    like = expr.value() - kCalendarCycleMicros + ((time - expr.value()) % kCalendarCycleMicros);
  const std::span<const std::int64_t> from = expr.map().from();
  const auto place = std::ranges::upper_bound(from.subspan(1), like) - from.begin() - 1;
  if (__builtin_add_overflow(time, expr.map().to(static_cast<int>(place)), &time)) return {};
  return time;
}

void ApplyToTimes(const pb::Expr& expr, Input times, std::size_t words, std::int64_t* out,
                  Word* doubtful) {
  if (expr.op() == pb::Expr::FLOOR_MODULO) {
    HWY_DYNAMIC_DISPATCH(Remainders)(expr.value(), times, words, out, doubtful);
  } else {
    HWY_DYNAMIC_DISPATCH(ShiftZone)(expr, times, words, out, doubtful);
  }
}

}  // namespace shellcube::query
#endif
