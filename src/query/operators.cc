// These kernels handle ordinary values. If a wanted row might fail, or needs more care than they
// take, the whole column is left to ApplyByRow.
#include "query/operators.h"

#include <algorithm>
#include <limits>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "query/scalar_operators.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/operators.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;
using pb::Expr;

constexpr hn::CappedTag<std::int64_t, Input::kConstantRows> kInts;
constexpr hn::RebindToUnsigned<decltype(kInts)> kBits;
constexpr hn::RebindToFloat<decltype(kInts)> kDoubles;
constexpr hn::Rebind<std::uint8_t, decltype(kInts)> kFlags;
using Ints = hn::Vec<decltype(kInts)>;
using Doubles = hn::Vec<decltype(kDoubles)>;
using Mask = hn::Mask<decltype(kInts)>;
using Vectorised = std::optional<Column>;

HWY_INLINE Ints Int(std::int64_t value) { return hn::Set(kInts, value); }
HWY_INLINE Doubles Double(double value) { return hn::Set(kDoubles, value); }
HWY_INLINE Mask Where(hn::Mask<decltype(kDoubles)> mask) { return hn::RebindMask(kInts, mask); }

HWY_INLINE Ints Flip(Ints bits) {
  return hn::Xor(
      bits, hn::And(hn::BroadcastSignBit(bits), Int(std::numeric_limits<std::int64_t>::max())));
}
HWY_INLINE Doubles Decode(Ints value) { return hn::BitCast(kDoubles, Flip(value)); }
// Requires: no NaN.
HWY_INLINE Ints Encode(Doubles value) { return Flip(hn::BitCast(kInts, value)); }

// The lanes that aren't from -2^bits to 2^bits - 1.
HWY_INLINE Mask Beyond(Ints value, int bits) {
  return hn::Ge(hn::Xor(value, hn::BroadcastSignBit(value)), Int(std::int64_t{1} << bits));
}

// A vector's worth of rows, or the fewer that are left.
template <bool kIsWhole>
struct Rows {
  template <class Tag>
  HWY_INLINE auto Load(Tag tag, const hn::TFromD<Tag>* from) const {
    return kIsWhole ? hn::LoadU(tag, from) : hn::LoadN(tag, from, count);
  }
  template <class Tag>
  HWY_INLINE void Store(hn::Vec<Tag> lanes, Tag tag, hn::TFromD<Tag>* to) const {
    kIsWhole ? hn::StoreU(lanes, tag, to + first) : hn::StoreN(lanes, tag, to + first, count);
  }
  HWY_INLINE Mask AreSet(const std::uint8_t* flags) const {
    return hn::Ne(hn::PromoteTo(kInts, Load(kFlags, flags)), Int(0));
  }
  HWY_INLINE void Store(Mask mask, std::uint8_t* flags) const {
    Store(hn::TruncateTo(kFlags, hn::BitCast(kBits, hn::IfThenElseZero(mask, Int(1)))), kFlags,
          flags);
  }
  HWY_INLINE Ints Values(Input in) const { return Load(kInts, in.values + (first & in.mask)); }
  HWY_INLINE Mask Nulls(Input in) const { return AreSet(in.nulls + (first & in.mask)); }

  std::size_t first;
  std::size_t count;
};

template <class Step>
HWY_INLINE void ForEachVector(std::size_t rows, Step step) {
  const std::size_t lanes = hn::Lanes(kInts);
  std::size_t first = 0;
  for (; first + lanes <= rows; first += lanes) step(Rows<true>{first, lanes});
  if (first < rows) step(Rows<false>{first, rows - first});
}

struct Outcome {
  Ints value;
  Mask needs_care = hn::MaskFalse(kInts);
};

// Applies an operator that gives NULL for NULL.
template <class Operator>
Vectorised Strict(Input a, Input b, ActiveRows active, Operator apply) {
  Column result;
  result.resize(active.size());
  Mask needs_care = hn::MaskFalse(kInts);
  ForEachVector(
      active.size(), [&, values = result.values.data(), nulls = result.nulls.data()](auto rows) {
        const Outcome outcome = apply(rows.Values(a), rows.Values(b));
        const Mask is_null = hn::Or(rows.Nulls(a), rows.Nulls(b));
        rows.Store(hn::IfThenZeroElse(is_null, outcome.value), kInts, values);
        rows.Store(is_null, nulls);
        const Mask is_wanted = hn::AndNot(is_null, rows.AreSet(active.data() + rows.first));
        needs_care = hn::Or(needs_care, hn::And(outcome.needs_care, is_wanted));
      });
  if (!hn::AllFalse(kInts, needs_care)) return std::nullopt;
  return result;
}

// Gives a condition, which is never NULL.
template <class Test>
Column Tested(Input a, Input b, std::size_t count, bool if_null, Test test) {
  Column result;
  result.resize(count);
  ForEachVector(count, [=, values = result.values.data()](auto rows) {
    const Ints holds = hn::IfThenElseZero(test(rows.Values(a), rows.Values(b)), Int(1));
    rows.Store(hn::IfThenElse(hn::Or(rows.Nulls(a), rows.Nulls(b)), Int(if_null), holds), kInts,
               values);
  });
  return result;
}

HWY_INLINE Outcome Finite(Doubles result) {
  return {Encode(result), hn::Not(Where(hn::IsFinite(result)))};
}

// Also takes care over a 0 that might be an underflow.
HWY_INLINE Outcome Product(Doubles result, Doubles a, Doubles b) {
  const auto is_zero = [](Doubles value) { return Where(hn::Eq(value, Double(0))); };
  const Mask underflows = hn::AndNot(hn::Or(is_zero(a), is_zero(b)), is_zero(result));
  return {Encode(result), hn::Or(Finite(result).needs_care, underflows)};
}

Vectorised OfDoubles(Expr::Op op, Input left, Input right, ActiveRows active) {
  const auto apply = [&](auto function) {
    return Strict(left, right, active,
                  [=](Ints a, Ints b) { return function(Decode(a), Decode(b)); });
  };
  switch (op) {
    case Expr::ADD:
      return apply([](Doubles a, Doubles b) { return Finite(hn::Add(a, b)); });
    case Expr::SUBTRACT:
      return apply([](Doubles a, Doubles b) { return Finite(hn::Sub(a, b)); });
    case Expr::MULTIPLY:
      return apply([](Doubles a, Doubles b) { return Product(hn::Mul(a, b), a, b); });
    case Expr::DIVIDE:
      return apply([](Doubles a, Doubles b) { return Product(hn::Div(a, b), a, a); });
    case Expr::SQRT:
      return apply([](Doubles a, Doubles) { return Finite(hn::Sqrt(a)); });
    case Expr::ABS:
      return apply([](Doubles a, Doubles) { return Finite(hn::Abs(a)); });
    case Expr::FLOOR:
      return apply([](Doubles a, Doubles) { return Finite(hn::CopySign(hn::Floor(a), a)); });
    case Expr::CEILING:
      return apply([](Doubles a, Doubles) { return Finite(hn::CopySign(hn::Ceil(a), a)); });
    case Expr::ROUND:
      return apply([](Doubles a, Doubles) { return Finite(hn::CopySign(hn::Round(a), a)); });
    default:
      return std::nullopt;
  }
}

// Below 2^52, rounding a quotient of doubles never takes it to the next integer.
HWY_INLINE Outcome Divided(Expr::Op op, Ints a, Ints b) {
  const Doubles exact = hn::Div(hn::ConvertTo(kDoubles, a), hn::ConvertTo(kDoubles, b));
  const Ints quotient = hn::ConvertTo(kInts, op == Expr::FLOOR_DIVIDE ? hn::Floor(exact) : exact);
  return {op == Expr::MODULO ? hn::Sub(a, hn::Mul(quotient, b)) : quotient,
          hn::Or(hn::Eq(b, Int(0)), hn::Or(Beyond(a, 52), Beyond(b, 52)))};
}

Vectorised OfIntegers(Expr::Op op, Input left, Input right, ActiveRows active) {
  // Operands within `bits` can't overflow.
  const auto within = [&](int bits, auto function) {
    return Strict(left, right, active, [=](Ints a, Ints b) {
      return Outcome{function(a, b), hn::Or(Beyond(a, bits), Beyond(b, bits))};
    });
  };
  switch (op) {
    case Expr::ADD:
      return within(61, [](Ints a, Ints b) { return hn::Add(a, b); });
    case Expr::SUBTRACT:
      return within(61, [](Ints a, Ints b) { return hn::Sub(a, b); });
    case Expr::ABS:
      return within(61, [](Ints a, Ints) { return hn::Abs(a); });
    case Expr::MULTIPLY:
      return Strict(left, right, active, [](Ints a, Ints b) {
        const Doubles rough = hn::Mul(hn::ConvertTo(kDoubles, a), hn::ConvertTo(kDoubles, b));
        return Outcome{hn::Mul(a, b), Where(hn::Gt(hn::Abs(rough), Double(0x1p62)))};
      });
    case Expr::DIVIDE:
    case Expr::MODULO:
    case Expr::FLOOR_DIVIDE:
      return Strict(left, right, active, [op](Ints a, Ints b) { return Divided(op, a, b); });
    case Expr::TO_INTEGER:
      return Strict(left, right, active, [](Ints a, Ints) {
        const Doubles whole = hn::Round(Decode(a));
        return Outcome{hn::ConvertTo(kInts, whole),
                       hn::Not(Where(hn::Lt(hn::Abs(whole), Double(0x1p63))))};
      });
    default:
      return std::nullopt;
  }
}

// An exact integer over an exact power of ten is rounded just once.
Vectorised ToDouble(Input arg, ActiveRows active, int scale) {
  if (scale > kMaxExactPower) return std::nullopt;
  return Strict(arg, arg, active, [scale, power = PowerOfTen(scale)](Ints a, Ints) {
    const Doubles whole = hn::ConvertTo(kDoubles, a);
    return Outcome{Encode(scale == 0 ? whole : hn::Div(whole, Double(power))), Beyond(a, 53)};
  });
}

Vectorised Bins(Input arg, ActiveRows active, bool is_double) {
  return Strict(arg, arg, active, [is_double](Ints a, Ints) {
    const Ints encoded = is_double ? a : Encode(hn::ConvertTo(kDoubles, a));
    const Ints sign = hn::BroadcastSignBit(encoded);
    const Ints size = hn::Sub(hn::ShiftRight<kBinShift>(hn::Xor(encoded, sign)), Int(kLeastBinned));
    return Outcome{hn::Add(Int(kBinsOfEachSign),
                           hn::Xor(hn::Clamp(size, Int(0), Int(kBinsOfEachSign - 1)), sign))};
  });
}

// A bit for each value from bounds[0] on, ending with a clear one. It is empty if making it would
// cost more than searching the bounds for `rows` values.
std::vector<std::uint64_t> BitmapOf(std::span<const std::int64_t> bounds, std::size_t rows) {
  const auto offset = [&](std::size_t i) {
    return static_cast<std::uint64_t>(bounds[i]) - static_cast<std::uint64_t>(bounds[0]);
  };
  if (bounds.size() > 16 * rows || offset(bounds.size() - 1) / 64 > 4 * rows) return {};
  std::vector<std::uint64_t> bitmap((offset(bounds.size() - 1) / 64) + 2);
  constexpr std::uint64_t kAll = ~std::uint64_t{0};
  for (std::size_t i = 0; i < bounds.size(); i += 2) {
    for (std::uint64_t at = offset(i), last = offset(i + 1); at <= last; at = (at | 63) + 1) {
      bitmap[at / 64] |= (kAll << (at % 64)) & (kAll >> (63 - (std::min(last, at | 63) % 64)));
    }
  }
  return bitmap;
}

// Calls use(test), with a vector test for the set, if it has one.
template <class Use>
Vectorised WithTest(std::span<const std::int64_t> bounds, std::size_t rows, Use use) {
  constexpr std::size_t kFewBounds = 8;
  if (bounds.size() <= kFewBounds) {
    return use([bounds](Ints a, Ints) {
      Mask within = hn::MaskFalse(kInts);
      for (std::size_t i = 0; i < bounds.size(); i += 2) {
        within = hn::Or(within, hn::And(hn::Ge(a, Int(bounds[i])), hn::Le(a, Int(bounds[i + 1]))));
      }
      return within;
    });
  }
  const std::vector<std::uint64_t> bitmap = BitmapOf(bounds, rows);
  if (bitmap.empty()) return std::nullopt;
  return use([words = bitmap.data(), last = (64 * bitmap.size()) - 1, low = bounds[0]](Ints a,
                                                                                       Ints) {
    const auto at = hn::Min(hn::BitCast(kBits, hn::Sub(a, Int(low))), hn::Set(kBits, last));
    const auto word = hn::GatherIndex(kBits, words, hn::BitCast(kInts, hn::ShiftRight<6>(at)));
    return hn::TestBit(hn::BitCast(kInts, hn::Shr(word, hn::And(at, hn::Set(kBits, 63)))), Int(1));
  });
}

Column Compared(const Expr& expr, Input left, Input right, std::size_t rows) {
  // Moves -0 onto +0, and does nothing to integers.
  const auto one_zero = [zero = expr.args(0).is_double() ? EncodeDouble(-0.0) : 0](Ints a) {
    return hn::IfThenZeroElse(hn::Eq(a, Int(zero)), a);
  };
  return Tested(left, right, rows, false, [=, op = expr.op()](Ints x, Ints y) {
    const Ints a = one_zero(x);
    const Ints b = one_zero(y);
    return op == Expr::EQUAL ? hn::Eq(a, b) : op == Expr::LESS ? hn::Lt(a, b) : hn::Le(a, b);
  });
}

Vectorised Apply(const Expr& expr, Input left, Input right, ActiveRows active) {
  switch (expr.op()) {
    case Expr::LOOKUP:
      return std::nullopt;
    case Expr::IN_SET:
      return WithTest(expr.set().bounds(), active.size(), [&](auto test) {
        return Tested(left, left, active.size(), expr.set().has_null(), test);
      });
    case Expr::CHECK_RANGE:
      return WithTest(expr.set().bounds(), active.size(), [&](auto test) {
        return Strict(left, left, active,
                      [=](Ints a, Ints) { return Outcome{a, hn::Not(test(a, a))}; });
      });
    case Expr::NOT:
      return Tested(left, left, active.size(), true,
                    [](Ints a, Ints) { return hn::Eq(a, Int(0)); });
    case Expr::EQUAL:
    case Expr::LESS:
    case Expr::LESS_OR_EQUAL:
      return Compared(expr, left, right, active.size());
    case Expr::TO_DOUBLE:
      return ToDouble(left, active, static_cast<int>(expr.value()));
    case Expr::BIN:
      return Bins(left, active, expr.args(0).is_double());
    default:
      return expr.is_double() ? OfDoubles(expr.op(), left, right, active)
                              : OfIntegers(expr.op(), left, right, active);
  }
}

void AddHashes(Input arg, int position, std::span<std::uint32_t> sums) {
  constexpr hn::Rebind<std::uint32_t, decltype(kInts)> kSums;
  const auto mixed = [](auto bits, std::uint64_t factor) {
    return hn::Mul(hn::Xor(bits, hn::ShiftRight<30>(bits)), hn::Set(kBits, factor));
  };
  ForEachVector(sums.size(), [=, salt = Mix(position + 1)](auto rows) {
    const Ints value =
        hn::IfThenElse(rows.Nulls(arg), Int(std::int64_t{1} << 62), rows.Values(arg));
    const auto salted = hn::Add(hn::BitCast(kBits, value), hn::Set(kBits, salt));
    const auto hash =
        hn::ShiftRight<32>(mixed(mixed(salted, 0xbf58476d1ce4e5b9), 0x94d049bb133111eb));
    rows.Store(hn::Add(rows.Load(kSums, sums.data() + rows.first), hn::TruncateTo(kSums, hash)),
               kSums, sums.data());
  });
}

void TakeRowsWhere(Input condition, bool wanted, std::span<std::uint8_t> from,
                   std::span<std::uint8_t> taken) {
  ForEachVector(from.size(), [=](auto rows) {
    const Mask is_false = hn::Eq(rows.Values(condition), Int(0));
    const Mask matches = wanted ? hn::Not(is_false) : is_false;
    const Mask before = rows.AreSet(from.data() + rows.first);
    rows.Store(hn::And(matches, before), taken.data());
    rows.Store(hn::AndNot(matches, before), from.data());
  });
}

void CopyRows(Input from, ActiveRows chosen, Column& into) {
  ForEachVector(chosen.size(), [=, old = Input(into, false), values = into.values.data(),
                                nulls = into.nulls.data()](auto rows) {
    const Mask copies = rows.AreSet(chosen.data() + rows.first);
    rows.Store(hn::IfThenElse(copies, rows.Values(from), rows.Values(old)), kInts, values);
    rows.Store(hn::Or(hn::And(copies, rows.Nulls(from)), hn::AndNot(copies, rows.Nulls(old))),
               nulls);
  });
}

}  // namespace shellcube::query::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query {

HWY_EXPORT(Apply);
HWY_EXPORT(AddHashes);
HWY_EXPORT(TakeRowsWhere);
HWY_EXPORT(CopyRows);

Result<Column> Apply(const pb::Expr& expr, Input left, Input right, ActiveRows active) {
  std::optional<Column> result = HWY_DYNAMIC_DISPATCH(Apply)(expr, left, right, active);
  if (result) return *std::move(result);
  return ApplyByRow(expr, left, right, active);
}

void AddHashes(Input arg, int position, std::span<std::uint32_t> sums) {
  HWY_DYNAMIC_DISPATCH(AddHashes)(arg, position, sums);
}

void TakeRowsWhere(Input condition, bool wanted, std::span<std::uint8_t> rows,
                   std::span<std::uint8_t> taken) {
  HWY_DYNAMIC_DISPATCH(TakeRowsWhere)(condition, wanted, rows, taken);
}

void CopyRows(Input from, ActiveRows rows, Column& into) {
  HWY_DYNAMIC_DISPATCH(CopyRows)(from, rows, into);
}

}  // namespace shellcube::query
#endif
