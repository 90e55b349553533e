#include "query/expression/texts.h"

// The replacement for MD5() looks the algorithm up at each call, and may refuse it.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/md5.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>
#include <cstring>
#include <limits>
#include <string>
#include <utility>

#include "fragment/packed.h"
#include "query/expression/functions.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/expression/texts.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "query/expression/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::HWY_NAMESPACE {
namespace {

constexpr fragment::HWY_NAMESPACE::Lanes<std::uint32_t> kHalves;
constexpr std::size_t kHalfLanes = hn::MaxLanes(kHalves);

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

// Collects texts until there is one for each lane.
class Digester {
 public:
  Digester(std::int64_t first_byte, std::int64_t* out) : first_byte_(first_byte), out_(out) {}

  void Add(std::string_view text, std::size_t row) {
    constexpr std::size_t kMostBytes = 55;  // In one block.
    if (text.size() > kMostBytes) {
      std::array<unsigned char, MD5_DIGEST_LENGTH> digest{};
      MD5(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
      out_[row] =
          static_cast<std::int64_t>(std::byteswap(fragment::LoadWord(&digest[first_byte_])));
      return;
    }
    std::array<char, 64>& block = texts_[count_] = {};
    *std::ranges::copy(text, block.begin()).out = '\x80';
    const std::uint64_t bits = 8 * text.size();
    std::memcpy(&block[kMostBytes + 1], &bits, sizeof bits);
    rows_[count_++] = row;
    if (count_ == kHalfLanes) Flush();
  }

  void Flush() {
    std::array<std::uint32_t, 16 * kHalfLanes> block;
    for (std::size_t word = 0; word < 16; ++word) {
      for (std::size_t lane = 0; lane < kHalfLanes; ++lane)
        std::memcpy(&block[(word * kHalfLanes) + lane], &texts_[lane][4 * word], 4);
    }
    std::array<std::uint32_t, 4 * kHalfLanes> digests;
    DigestBlocks(block.data(), digests.data());
    for (std::size_t lane = 0; lane < count_; ++lane) {
      const std::uint32_t* own = &digests[(first_byte_ / 4 * kHalfLanes) + lane];
      out_[rows_[lane]] =
          static_cast<std::int64_t>(std::byteswap(std::uint64_t{own[kHalfLanes]} << 32 | own[0]));
    }
    count_ = 0;
  }

 private:
  std::size_t first_byte_;
  std::int64_t* out_;
  std::array<std::array<char, 64>, kHalfLanes> texts_{};
  std::array<std::size_t, kHalfLanes> rows_{};
  std::size_t count_ = 0;
};

void Append(const pb::TextPiece& piece, std::int64_t value, std::string& text) {
  if (!piece.words().empty()) {
    if (value >= 0 && value < piece.words_size()) text += piece.words(static_cast<int>(value));
  } else if (!piece.least_is_blank() || value != std::numeric_limits<std::int64_t>::min()) {
    std::array<char, 20> digits;
    text.append(digits.data(), std::to_chars(digits.begin(), digits.end(), value).ptr);
  }
}

}  // namespace

void HashRows(const pb::Expr& expr, std::span<const Input> args, std::span<const Word> wanted,
              std::int64_t* out) {
  Digester digester(expr.value(), out);
  std::string text;
  for (std::size_t w = 0; w < wanted.size(); ++w) {
    for (Word left = wanted[w]; left != 0; left &= left - 1) {
      const std::size_t row = (64 * w) + std::countr_zero(left);
      text.clear();
      for (std::size_t i = 0; const pb::TextPiece& piece : expr.pieces()) {
        if (!piece.before().empty()) text += piece.before();
        if (i < args.size()) Append(piece, args[i++][row], text);
      }
      if (expr.op() == pb::Expr::MD5) {
        digester.Add(text, row);
      } else {
        out[row] = HashOfBytes(text);
      }
    }
  }
  digester.Flush();
}

}  // namespace shellcube::query::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query {

HWY_EXPORT(HashRows);

void HashTexts(const pb::Expr& expr, std::span<const Input> args, std::span<const Word> wanted,
               std::int64_t* out) {
  HWY_DYNAMIC_DISPATCH(HashRows)(expr, args, wanted, out);
}

}  // namespace shellcube::query
#endif
