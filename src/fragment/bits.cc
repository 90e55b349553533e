#include "fragment/bits.h"

#include <algorithm>
#include <array>
#include <bit>
#include <type_traits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "fragment/bits.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "fragment/fetch_queue.h"
#include "fragment/mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::fragment::HWY_NAMESPACE {

#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX2
HWY_INLINE Word ExtractWord(Word bits, Word where) { return _pext_u64(bits, where); }
HWY_INLINE Word DepositWord(Word bits, Word where) { return _pdep_u64(bits, where); }
#else
HWY_INLINE Word ExtractWord(Word bits, Word where) {
  Word out = 0;
  for (Word to = 1; where != 0; where &= where - 1, to <<= 1) {
    out |= (bits & where & -where) != 0 ? to : 0;
  }
  return out;
}
HWY_INLINE Word DepositWord(Word bits, Word where) {
  Word out = 0;
  for (; where != 0; where &= where - 1, bits >>= 1) out |= where & -where & -(bits & 1);
  return out;
}
#endif

// The 64 bits from bit `at` on.
HWY_INLINE Word BitsFrom(const Word* bits, std::size_t at) {
  return (bits[at / 64] >> (at % 64)) | (bits[at / 64 + 1] << 1 << (63 - at % 64));
}

std::size_t CountBits(const Word* bits, std::size_t words) {
  const Lanes<Word> d;
  auto counts = hn::Zero(d);
  std::size_t w = 0;
  // Elsewhere a vector's count takes a dozen instructions.
  for (; HWY_TARGET <= HWY_AVX3_DL && w + hn::Lanes(d) <= words; w += hn::Lanes(d)) {
    counts = hn::Add(counts, hn::PopulationCount(hn::LoadU(d, bits + w)));
  }
  std::size_t count = hn::ReduceSum(d, counts);
#pragma GCC unroll 4
  for (; w < words; ++w) count += hwy::PopCount(bits[w]);
  return count;
}

void Intersect(const Word* a, const Word* b, bool invert, std::size_t words, Word* out) {
  const Word flip = invert ? ~Word{0} : 0;
  for (std::size_t w = 0; w < words; ++w) out[w] = a[w] & (b[w] ^ flip);
}

void Unite(const Word* HWY_RESTRICT bits, std::size_t words, Word* HWY_RESTRICT out) {
  for (std::size_t w = 0; w < words; ++w) out[w] |= bits[w];
}

bool HasBits(const Word* bits, std::size_t words) {
  const Lanes<Word> d;
  for (std::size_t w = 0; w < words; w += hn::Lanes(d)) {
    if (!hn::AllBits0(d, hn::LoadN(d, bits + w, words - w))) return true;
  }
  return false;
}

std::size_t Extract(const Word* bits, const Word* where, std::size_t words, std::size_t skip,
                    Word* HWY_RESTRICT out) {
  std::size_t at = skip;
  Word pending = 0;
  for (std::size_t w = 0; w < words; ++w) {
    const Word taken = std::rotl(ExtractWord(bits[w], where[w]), static_cast<int>(at % 64));
    const std::size_t next = at + hwy::PopCount(where[w]);
    const Word overflow = taken & ((Word{1} << (at % 64)) - 1);
    pending |= taken ^ overflow;
    out[at / 64] = pending;
    pending = __builtin_expect_with_probability(at / 64 == next / 64, 1, 0.5) ? pending : overflow;
    at = next;
  }
  out[at / 64] = pending;
  return at;
}

void Deposit(const Word* packed, std::size_t skip, const Word* where, std::size_t words,
             Word* out) {
  for (std::size_t w = 0; w < words; ++w) {
    const Word places = where[w];
    out[w] = DepositWord(BitsFrom(packed, skip), places);
    skip += hwy::PopCount(places);
  }
}

HWY_INLINE void ListWord(Word word, std::uint16_t first, std::size_t count, bool is_sparse,
                         std::uint16_t* HWY_RESTRICT out) {
  if constexpr (HWY_TARGET <= HWY_AVX3_DL) {
    const Lanes<std::uint16_t> d;
    const Lanes<std::uint8_t> bytes;
    const auto listed = Compressed(bytes, hn::Iota(bytes, 0), word);
    hn::StoreU(hn::Add(hn::PromoteLowerTo(d, listed), hn::Set(d, first)), d, out);
    if (!is_sparse || count > 32) {
      hn::StoreU(hn::Add(hn::PromoteUpperTo(d, listed), hn::Set(d, first)), d, out + 32);
    }
  } else if (is_sparse) {
    // Four at a time, needed or not, so that the loop's end is predictable.
    for (std::size_t i = 0; i < count; i += 4) {
      for (std::size_t k = 0; k < 4; ++k, word &= word - 1) {
        out[i + k] = first + std::countr_zero(word);
      }
    }
  } else {
    const hn::FixedTag<std::uint16_t, 8> eight;
    auto from = hn::Set(eight, first);
#pragma GCC unroll 8
    for (std::size_t byte = 0; byte < 8; ++byte, word >>= 8) {
      const auto listed = LoadWidened(eight, kByteTables.set_bits[word & 255].data());
      hn::StoreU(hn::Add(listed, from), eight, out);
      out += hwy::PopCount(word & 255);
      from = hn::Add(from, hn::Set(eight, 8));
    }
  }
}

void Positions(const Word* bits, std::size_t words, std::size_t count,
               std::uint16_t* HWY_RESTRICT out) {
  const bool is_sparse = count < (HWY_TARGET <= HWY_AVX3_DL ? 16 : 1) * words;
  const Lanes<Word> d;
  for (std::size_t first = 0; first < words; first += 64) {
    const std::size_t some = std::min<std::size_t>(64, words - first);
    Word occupied = 0;
    for (std::size_t w = 0; w < some; w += hn::Lanes(d)) {
      const auto loaded = hn::LoadN(d, bits + first + w, some - w);
      occupied |= WordFromMask(d, hn::Ne(loaded, hn::Zero(d))) << w;
    }
    for (; occupied != 0; occupied &= occupied - 1) {
      const std::size_t w = first + std::countr_zero(occupied);
      const std::size_t in_word = hwy::PopCount(bits[w]);
      ListWord(bits[w], 64 * w, in_word, is_sparse, out);
      out += in_word;
    }
  }
}

std::size_t Keep(const std::uint32_t* values, std::size_t n, const Word* bits, bool invert,
                 std::uint32_t* out) {
  const Lanes<std::uint32_t> d;
  const std::size_t lanes = hn::Lanes(d);
  std::size_t kept = 0;
  for (std::size_t first = 0; first < n; first += 64) {
    if (first % 2048 == 0) FetchSome();
    Word word = invert ? ~bits[first / 64] : bits[first / 64];
    if (n - first < 64) word &= (Word{1} << (n - first)) - 1;
    for (std::size_t lane = 0; lane < 64; lane += lanes) {
      kept += StoreChosen(d, hn::LoadU(d, values + first + lane), word >> lane, out + kept);
    }
  }
  return kept;
}

void Expand(const std::uint32_t* values, const Word* bits, std::size_t n,
            std::optional<std::uint32_t> gap, std::uint32_t* HWY_RESTRICT out) {
  const Lanes<std::uint32_t> d;
  const std::size_t lanes = hn::Lanes(d);
  const auto each_vector = [&](auto expand) HWY_ATTR {
    for (std::size_t first = 0; first < n; first += 64) {
      if (first % 2048 == 0) FetchSome();
      const Word word = bits[first / 64];
      for (std::size_t lane = 0; lane < 64; lane += lanes) {
        hn::StoreU(expand(word >> lane), d, out + first + lane);
        values += CountChosen(d, word >> lane);
      }
    }
  };
  // Generic, so that only the branch for this processor is compiled.
  const auto spread = [&]<class D>(D tag, Word word) HWY_ATTR {
    if constexpr (kUsesByteTables<D>) {
      return Rearrange(tag, hn::LoadU(tag, values), kByteTables.set_before, word);
    } else {
      return hn::Expand(hn::LoadU(tag, values), MaskFromWord(tag, word));
    }
  };
  // A lane takes the first lane's value, moved on once for each bit set since.
  const auto repeat = [&]<class D>(D tag, Word word) HWY_ATTR {
    const auto from_first = hn::LoadU(tag, values + (word & 1) - 1);
    if constexpr (kUsesByteTables<D>) {
      return Rearrange(tag, from_first, kByteTables.set_since, word);
    } else {
      const auto since_first = hn::Sub(hn::Shl(hn::Set(tag, 2), hn::Iota(tag, 0)), hn::Set(tag, 2));
      const auto moves = hn::PopulationCount(hn::And(hn::Set(tag, word), since_first));
      return hn::TableLookupLanes(from_first, hn::IndicesFromVec(tag, moves));
    }
  };
  if (gap) {
    const auto filler = hn::Set(d, *gap);
    each_vector([&](Word word) HWY_ATTR {
      return hn::IfThenElse(MaskFromWord(d, word), spread(d, word), filler);
    });
  } else {
    each_vector([&](Word word) HWY_ATTR { return repeat(d, word); });
  }
}

}  // namespace shellcube::fragment::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::fragment {
namespace {
HWY_EXPORT(CountBits);
HWY_EXPORT(Intersect);
HWY_EXPORT(Unite);
HWY_EXPORT(Extract);
HWY_EXPORT(Deposit);
HWY_EXPORT(Positions);
HWY_EXPORT(Keep);
HWY_EXPORT(HasBits);
HWY_EXPORT(Expand);
}  // namespace

bool HasBits(const Word* bits, std::size_t words) {
  return HWY_DYNAMIC_DISPATCH(HasBits)(bits, words);
}

std::size_t CountBits(const Word* bits, std::size_t words) {
  return HWY_DYNAMIC_DISPATCH(CountBits)(bits, words);
}

void Intersect(const Word* a, const Word* b, bool invert, std::size_t words, Word* out) {
  HWY_DYNAMIC_DISPATCH(Intersect)(a, b, invert, words, out);
}

void Unite(const Word* bits, std::size_t words, Word* out) {
  HWY_DYNAMIC_DISPATCH(Unite)(bits, words, out);
}

std::size_t Extract(const Word* bits, const Word* where, std::size_t words, std::size_t skip,
                    Word* out) {
  FetchSome();
  return HWY_DYNAMIC_DISPATCH(Extract)(bits, where, words, skip, out);
}

void Deposit(const Word* packed, std::size_t skip, const Word* where, std::size_t words,
             Word* out) {
  FetchSome();
  HWY_DYNAMIC_DISPATCH(Deposit)(packed, skip, where, words, out);
}

void Positions(const Word* bits, std::size_t words, std::size_t count, std::uint16_t* out) {
  FetchSome();
  HWY_DYNAMIC_DISPATCH(Positions)(bits, words, count, out);
}

std::size_t Keep(const std::uint32_t* values, std::size_t n, const Word* bits, bool invert,
                 std::uint32_t* out) {
  return HWY_DYNAMIC_DISPATCH(Keep)(values, n, bits, invert, out);
}

void Expand(const std::uint32_t* values, const Word* bits, std::size_t n,
            std::optional<std::uint32_t> gap, std::uint32_t* out) {
  HWY_DYNAMIC_DISPATCH(Expand)(values, bits, n, gap, out);
}

}  // namespace shellcube::fragment
#endif
