#include "query/expression/operators.h"

#include <algorithm>
#include <limits>

#include "base/bytes.h"
#include "base/column.h"
#include "query/expression/functions.h"
#include "query/expression/scalar_operators.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/expression/operators.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "query/expression/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::HWY_NAMESPACE {
using pb::Expr;

HWY_INLINE Ints Load(Input in, std::size_t row) {
  return hn::LoadU(kInts, in.values + (row & in.mask));
}

// The lanes that aren't from -2^bits to 2^bits - 1.
HWY_INLINE Mask Beyond(Ints value, int bits) {
  return hn::Ge(hn::Xor(value, hn::BroadcastSignBit(value)), Int(std::int64_t{1} << bits));
}

struct Outcome {
  Ints value;
  Mask is_doubtful;
};

struct Call {
  template <class Operator>
  HWY_INLINE void Run(Operator apply) const {
    MarkRows(words, doubtful, [apply, a = left, b = right, to = out](std::size_t row) {
      const Outcome outcome = apply(Load(a, row), Load(b, row));
      hn::StoreU(outcome.value, kInts, to + row);
      return outcome.is_doubtful;
    });
  }
  void DoubtAll() const { std::fill_n(doubtful, words, ~Word{0}); }

  Input left;
  Input right;
  std::size_t words;
  std::int64_t* out;
  Word* doubtful;
};

HWY_INLINE Outcome Finite(Doubles result) {
  return {Encode(result), hn::Not(Where(hn::Lt(hn::Abs(result), Double(kInfinity))))};
}

// Also doubts a 0 that might be an underflow.
HWY_INLINE Outcome Product(Doubles result, Doubles a, Doubles b) {
  const auto is_zero = [](Doubles value) { return Where(hn::Eq(value, Double(0))); };
  const Mask underflows = hn::AndNot(hn::Or(is_zero(a), is_zero(b)), is_zero(result));
  return {Encode(result), hn::Or(Finite(result).is_doubtful, underflows)};
}

void OfDoubles(Expr::Op op, const Call& call) {
  const auto apply = [&](auto function) {
    call.Run([=](Ints a, Ints b) { return function(Decode(a), Decode(b)); });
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
      return call.DoubtAll();
  }
}

// Below 2^52, rounding a quotient of doubles never takes it to the next integer.
template <Expr::Op kOp>
HWY_INLINE Outcome Divided(Ints a, Ints b) {
  const Doubles exact = hn::Div(hn::ConvertTo(kDoubles, a), hn::ConvertTo(kDoubles, b));
  const Ints quotient = hn::ConvertTo(kInts, kOp == Expr::FLOOR_DIVIDE ? hn::Floor(exact) : exact);
  return {kOp == Expr::MODULO ? hn::Sub(a, hn::Mul(quotient, b)) : quotient,
          hn::Or(hn::Eq(b, Int(0)), hn::Or(Beyond(a, 52), Beyond(b, 52)))};
}

void OfIntegers(Expr::Op op, const Call& call) {
  // Such small operands can't overflow.
  const auto if_small = [&](auto function) {
    call.Run([=](Ints a, Ints b) {
      return Outcome{function(a, b), hn::Or(Beyond(a, 61), Beyond(b, 61))};
    });
  };
  switch (op) {
    case Expr::ADD:
      return if_small([](Ints a, Ints b) { return hn::Add(a, b); });
    case Expr::SUBTRACT:
      return if_small([](Ints a, Ints b) { return hn::Sub(a, b); });
    case Expr::ABS:
      return if_small([](Ints a, Ints) { return hn::Abs(a); });
    case Expr::MULTIPLY:
      return call.Run([](Ints a, Ints b) {
        const Doubles rough = hn::Mul(hn::ConvertTo(kDoubles, a), hn::ConvertTo(kDoubles, b));
        return Outcome{hn::Mul(a, b), Where(hn::Gt(hn::Abs(rough), Double(0x1p62)))};
      });
    case Expr::DIVIDE:
      return call.Run([](Ints a, Ints b) { return Divided<Expr::DIVIDE>(a, b); });
    case Expr::MODULO:
      return call.Run([](Ints a, Ints b) { return Divided<Expr::MODULO>(a, b); });
    case Expr::FLOOR_DIVIDE:
      return call.Run([](Ints a, Ints b) { return Divided<Expr::FLOOR_DIVIDE>(a, b); });
    case Expr::BIT_AND:
      return call.Run([](Ints a, Ints b) { return Outcome{a & b, hn::MaskFalse(kInts)}; });
    case Expr::BIT_OR:
      return call.Run([](Ints a, Ints b) { return Outcome{a | b, hn::MaskFalse(kInts)}; });
    case Expr::BIT_XOR:
      return call.Run([](Ints a, Ints b) { return Outcome{a ^ b, hn::MaskFalse(kInts)}; });
    case Expr::TO_INTEGER:
      return call.Run([](Ints a, Ints) {
        const Doubles whole = hn::Round(Decode(a));
        return Outcome{hn::ConvertTo(kInts, whole),
                       hn::Not(Where(hn::Lt(hn::Abs(whole), Double(0x1p63))))};
      });
    default:
      return call.DoubtAll();
  }
}

// An exact integer over an exact power of ten is rounded just once.
void ToDouble(int scale, const Call& call) {
  if (scale > kMaxExactPower) return call.DoubtAll();
  call.Run([scale, power = PowerOfTen(scale)](Ints a, Ints) {
    const Doubles whole = hn::ConvertTo(kDoubles, a);
    return Outcome{Encode(scale == 0 ? whole : hn::Div(whole, Double(power))), Beyond(a, 53)};
  });
}

void Shift(const Expr& expr, const Call& call) {
  const bool is_left = expr.op() == Expr::SHIFT_LEFT;
  call.Run([is_left, width = static_cast<int>(expr.value())](Ints a, Ints b) {
    const Ints count = b & Int(63);
    const Ints raised = hn::ShiftLeftSame(hn::Shl(a, count), 64 - width);
    return Outcome{is_left ? hn::ShiftRightSame(raised, 64 - width) : hn::Shr(a, count),
                   hn::Or(b < Int(0), b >= Int(width))};
  });
}

void Sign(const Call& call) {
  call.Run([](Ints a, Ints) {
    const Doubles x = Decode(a);
    return Outcome{Encode(hn::IfThenElseZero(hn::Abs(x) > Double(0), hn::CopySign(Double(1), x))),
                   hn::MaskFalse(kInts)};
  });
}

void CheckRange(std::span<const std::int64_t> bounds, const Call& call) {
  if (bounds.empty()) return call.DoubtAll();
  call.Run([low = bounds[0], high = bounds[1]](Ints a, Ints) {
    return Outcome{a, hn::Or(hn::Lt(a, Int(low)), hn::Gt(a, Int(high)))};
  });
}

void Apply(const Expr& expr, Input left, Input right, std::size_t words, std::int64_t* out,
           Word* doubtful) {
  const Call call{.left = left, .right = right, .words = words, .out = out, .doubtful = doubtful};
  if (expr.op() == Expr::CHECK_RANGE) return CheckRange(expr.set().bounds(), call);
  if (expr.op() == Expr::TO_DOUBLE) return ToDouble(static_cast<int>(expr.value()), call);
  if (expr.op() == Expr::SHIFT_LEFT || expr.op() == Expr::SHIFT_RIGHT) return Shift(expr, call);
  if (expr.op() == Expr::MATH && expr.value() == Expr::SIGN) return Sign(call);
  expr.is_double() ? OfDoubles(expr.op(), call) : OfIntegers(expr.op(), call);
}

void Compare(Expr::Op op, bool of_doubles, Input left, Input right, std::size_t words,
             Word* holds) {
  // Moves -0 onto +0, and does nothing to integers.
  const auto one_zero = [zero = of_doubles ? EncodeDouble(-0.0) : 0](Ints a) {
    return hn::IfThenZeroElse(hn::Eq(a, Int(zero)), a);
  };
  MarkRows(words, holds, [=](std::size_t row) {
    const Ints a = one_zero(Load(left, row));
    const Ints b = one_zero(Load(right, row));
    return op == Expr::EQUAL ? hn::Eq(a, b) : op == Expr::LESS ? hn::Lt(a, b) : hn::Le(a, b);
  });
}

void CopyRows(Input from, const Word* chosen, std::size_t words, std::int64_t* into) {
  ForEachVector(chosen, words, [=](std::size_t row, Word bits) {
    const Ints old = hn::LoadU(kInts, into + row);
    hn::StoreU(hn::IfThenElse(MaskFromWord(kInts, bits), Load(from, row), old), kInts, into + row);
  });
}

// A shorter relative of Mix. Nodes of every version must agree on it.
void AddHashes(const std::int64_t* values, int position, std::span<std::uint32_t> sums) {
  constexpr hn::RebindToUnsigned<decltype(kInts)> kBits;
  constexpr hn::Rebind<std::uint32_t, decltype(kInts)> kSums;
  const auto mixed = [&](auto bits, std::uint64_t factor) {
    return hn::Mul(hn::Xor(bits, hn::ShiftRight<30>(bits)), hn::Set(kBits, factor));
  };
  const auto salt = hn::Set(kBits, Mix(position + 1));
  for (std::size_t row = 0; row < sums.size(); row += kLanes) {
    const std::size_t rest = sums.size() - row;
    const auto salted = hn::Add(hn::BitCast(kBits, hn::LoadN(kInts, values + row, rest)), salt);
    const auto hash =
        hn::ShiftRight<32>(mixed(mixed(salted, 0xbf58476d1ce4e5b9), 0x94d049bb133111eb));
    hn::StoreN(hn::Add(hn::LoadN(kSums, &sums[row], rest), hn::TruncateTo(kSums, hash)), kSums,
               &sums[row], rest);
  }
}

}  // namespace shellcube::query::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query {

HWY_EXPORT(Apply);
HWY_EXPORT(Compare);
HWY_EXPORT(CopyRows);
HWY_EXPORT(AddHashes);

void Apply(const pb::Expr& expr, Input left, Input right, std::size_t words, std::int64_t* out,
           Word* doubtful) {
  if (IsFunction(expr.op())) return ApplyFunction(expr, left, right, words, out, doubtful);
  HWY_DYNAMIC_DISPATCH(Apply)(expr, left, right, words, out, doubtful);
}

void Compare(pb::Expr::Op op, bool of_doubles, Input left, Input right, std::size_t words,
             Word* holds) {
  HWY_DYNAMIC_DISPATCH(Compare)(op, of_doubles, left, right, words, holds);
}

void CopyRows(Input from, const Word* chosen, std::size_t words, std::int64_t* into) {
  HWY_DYNAMIC_DISPATCH(CopyRows)(from, chosen, words, into);
}

void AddHashes(const std::int64_t* values, int position, std::span<std::uint32_t> sums) {
  HWY_DYNAMIC_DISPATCH(AddHashes)(values, position, sums);
}

}  // namespace shellcube::query
#endif
