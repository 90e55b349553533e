// The functions of functions.h, for whole vectors of ordinary values.

#include <array>
#include <bit>
#include <charconv>
#include <cmath>
#include <cstring>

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

constexpr fragment::HWY_NAMESPACE::Lanes<std::uint32_t> kHalves;
constexpr std::size_t kHalfLanes = hn::MaxLanes(kHalves);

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

// RFC 1321, for a message of one block in each lane. `block` has its 16 words, a vector each.
void DigestBlocks(const std::uint32_t* block, std::uint32_t* digests) {
  static const auto kSines = [] {
    std::array<std::uint32_t, 64> sines{};
    for (int i = 0; i < 64; ++i)
      sines[i] = static_cast<std::uint32_t>(std::fabs(std::sin(i + 1)) * 0x1p32);
    return sines;
  }();
  constexpr std::array kTurns{7, 12, 17, 22, 5, 9, 14, 20, 4, 11, 16, 23, 6, 10, 15, 21};
  constexpr std::array<std::uint32_t, 4> kStart{0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476};
  auto a = hn::Set(kHalves, kStart[0]);
  auto b = hn::Set(kHalves, kStart[1]);
  auto c = hn::Set(kHalves, kStart[2]);
  auto d = hn::Set(kHalves, kStart[3]);
#pragma GCC unroll 64
  for (int i = 0; i < 64; ++i) {
    const int round = i / 16;
    const auto mixed = round == 0   ? hn::BitwiseIfThenElse(b, c, d)
                       : round == 1 ? hn::BitwiseIfThenElse(d, b, c)
                       : round == 2 ? hn::Xor(b, hn::Xor(c, d))
                                    : hn::Xor(c, hn::Or(b, hn::Not(d)));
    const int word = std::array{i, (5 * i) + 1, (3 * i) + 5, 7 * i}[round] % 16;
    const auto input =
        hn::Add(hn::LoadU(kHalves, block + (word * kHalfLanes)), hn::Set(kHalves, kSines[i]));
    const auto sum = hn::Add(hn::Add(a, input), mixed);
    a = std::exchange(d, c);
    c = b;
    b = hn::Add(b, hn::RotateLeftSame(sum, kTurns[(4 * round) + (i % 4)]));
  }
  const std::array state{a, b, c, d};
  for (std::size_t i = 0; i < 4; ++i) {
    hn::StoreU(hn::Add(state[i], hn::Set(kHalves, kStart[i])), kHalves, digests + (i * kHalfLanes));
  }
}

void Digests(const Expr& expr, Input values, std::size_t words, std::int64_t* out, Word* doubtful) {
  const std::string& before = expr.salt().before();
  const std::string& after = expr.salt().after();
  // A block holds 55 bytes, and an integer has up to 20.
  const bool fits = before.size() + after.size() <= 35;
  std::fill_n(doubtful, words, fits ? 0 : ~Word{0});
  const std::size_t first_word = expr.value() / 4;
  for (std::size_t first = 0; fits && first < 64 * words; first += kHalfLanes) {
    std::array<std::array<char, 64>, kHalfLanes> texts{};
    for (std::size_t lane = 0; lane < kHalfLanes; ++lane) {
      char* text = texts[lane].data();
      char* end =
          std::to_chars(std::ranges::copy(before, text).out, text + 55, values[first + lane]).ptr;
      end = std::ranges::copy(after, end).out;
      *end = '\x80';
      const std::uint64_t bits = 8 * (end - text);
      std::memcpy(text + 56, &bits, sizeof bits);
    }
    std::array<std::uint32_t, 16 * kHalfLanes> block;
    for (std::size_t word = 0; word < 16; ++word) {
      for (std::size_t lane = 0; lane < kHalfLanes; ++lane) {
        std::memcpy(&block[(word * kHalfLanes) + lane], &texts[lane][4 * word], 4);
      }
    }
    std::array<std::uint32_t, 4 * kHalfLanes> digests;
    DigestBlocks(block.data(), digests.data());
    for (std::size_t lane = 0; lane < kHalfLanes; ++lane) {
      const std::uint32_t* own = &digests[(first_word * kHalfLanes) + lane];
      out[first + lane] =
          static_cast<std::int64_t>(std::byteswap(std::uint64_t{own[kHalfLanes]} << 32 | own[0]));
    }
  }
}

}  // namespace shellcube::query::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query {
namespace {

HWY_EXPORT(OfDates);
HWY_EXPORT(Digests);

}  // namespace

void ApplyFunction(const pb::Expr& expr, Input a, Input b, std::size_t words, std::int64_t* out,
                   Word* doubtful) {
  if (expr.op() <= pb::Expr::ADD_MONTHS || expr.op() == pb::Expr::FIRST_DAY) {
    HWY_DYNAMIC_DISPATCH(OfDates)(expr, a, b, words, out, doubtful);
  } else if (IsOfTimes(expr.op())) {
    ApplyToTimes(expr, a, words, out, doubtful);
  } else if (expr.op() == pb::Expr::MD5) {
    HWY_DYNAMIC_DISPATCH(Digests)(expr, a, words, out, doubtful);
  } else {
    std::fill_n(doubtful, words, ~Word{0});
  }
}

}  // namespace shellcube::query
#endif
