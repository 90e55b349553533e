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

#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX3_DL
// Two registers hold a page of the table. Up to so many, going through them all beats a gather.
constexpr std::size_t kPageWords = 16;
constexpr std::size_t kMostPages = 32;

HWY_INLINE Word LookUpInPages(const Word* table, std::size_t pages, const std::uint16_t* places) {
  const Lanes<std::uint8_t> d;
  const auto first = hn::LoadU(Lanes<std::uint16_t>(), places);
  const auto second = hn::LoadU(Lanes<std::uint16_t>(), places + 32);
  const auto from_bit = [&](int bit) HWY_ATTR {
    return hn::OrderedTruncate2To(d, hn::ShiftRightSame(first, bit),
                                  hn::ShiftRightSame(second, bit));
  };
  const auto page_of = from_bit(10);
  const auto byte_of = hn::IndicesFromVec(d, hn::And(from_bit(3), hn::Set(d, 127)));
  auto found = hn::Zero(d);
  for (std::size_t page = 0; page < pages; ++page) {
    const auto* bytes = reinterpret_cast<const std::uint8_t*>(table + (kPageWords * page));
    const auto own =
        hn::TwoTablesLookupLanes(d, hn::LoadU(d, bytes), hn::LoadU(d, bytes + 64), byte_of);
    found = hn::IfThenElse(hn::Eq(page_of, hn::Set(d, page)), own, found);
  }
  const auto powers = hn::BitCast(d, hn::Set(Lanes<Word>(), 0x8040201008040201));
  const auto bit = hn::TableLookupBytes(powers, hn::And(from_bit(0), hn::Set(d, 7)));
  return WordFromMask(d, hn::TestBit(found, bit));
}
#endif

void LookUpBits(std::span<const Word> table, const std::uint16_t* places, std::size_t words,
                Word* out) {
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX3_DL
  const std::size_t pages = (table.size() - kWriteAhead + kPageWords - 1) / kPageWords;
  if (pages <= kMostPages) {
    for (std::size_t w = 0; w < words; ++w) {
      out[w] = LookUpInPages(table.data(), pages, places + (64 * w));
    }
    return;
  }
#endif
  const Lanes<std::int32_t> d;
  const auto* halves = reinterpret_cast<const std::int32_t*>(table.data());
  for (std::size_t w = 0; w < words; ++w) {
    Word hits = 0;
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(d)) {
      const auto place =
          hn::BitCast(d, LoadWidened(Lanes<std::uint32_t>(), places + (64 * w) + lane));
      const auto found = hn::GatherIndex(d, halves, hn::ShiftRight<5>(place));
      const auto bit = hn::Shl(hn::Set(d, 1), hn::And(place, hn::Set(d, 31)));
      hits |= WordFromMask(d, hn::TestBit(found, bit)) << lane;
    }
    out[w] = hits;
  }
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

void Spread(const Word* packed, std::size_t skip, bool before, const Word* starts,
            std::size_t words, Word* HWY_RESTRICT out) {
  Word carry = before ? 1 : 0;
  for (std::size_t w = 0; w < words; ++w) {
    const Word heads = DepositWord(BitsFrom(packed, skip), starts[w]);
    skip += hwy::PopCount(starts[w]);
    // Adding one at the start of a gap carries through all of it.
    const Word gaps = ~starts[w];
    out[w] = heads | (~(gaps + (heads << 1 | carry)) & gaps);
    carry = out[w] >> 63;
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

void Ranks(const Word* bits, std::size_t words, const std::uint16_t* positions, std::size_t n,
           std::uint16_t first, std::uint16_t* HWY_RESTRICT out) {
  std::array<std::uint16_t, 1024> before;  // NOLINT(*-member-init)
#pragma GCC unroll 4
  for (std::size_t w = 0; w < words; ++w) {
    before[w] = first;
    first += hwy::PopCount(bits[w]);
  }
  for (std::size_t i = 0; i < n; ++i) {
    const std::size_t at = positions[i];
    out[i] = before[at / 64] + hwy::PopCount(bits[at / 64] << (~at % 64));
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

std::size_t KeepNarrow(const std::uint16_t* values, const Word* bits, std::size_t words,
                       std::uint32_t* out) {
  // Where 16-bit lanes compress quickly, they are widened only once the unchosen ones are gone.
  using Lane = std::conditional_t<HWY_TARGET <= HWY_AVX3_DL, std::uint16_t, std::uint32_t>;
  const Lanes<Lane> d;
  const Lanes<std::uint32_t> wide;
  constexpr std::size_t kStep = 32;
  HWY_ALIGN std::array<Lane, 64 * (kStep + 1)> some;  // NOLINT(*-member-init)
  std::size_t kept = 0;
  for (std::size_t begin = 0; begin < words; begin += kStep) {
    FetchSome();
    std::size_t n = 0;
    for (std::size_t w = begin; w < std::min(words, begin + kStep); ++w) {
      for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(d)) {
        n += StoreChosen(d, LoadWidened(d, values + 64 * w + lane), bits[w] >> lane, &some[n]);
      }
    }
    for (std::size_t i = 0; i < n; i += hn::Lanes(wide)) {
      hn::StoreU(LoadWidened(wide, &some[i]), wide, out + kept + i);
    }
    kept += n;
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

void FirstChosen(const Word* chosen, const Word* starts, std::size_t words,
                 Word* HWY_RESTRICT out) {
  // One is added at each stretch's start. It carries through unchosen bits, but not past the end.
  Word carry = ~starts[0] & 1;
  for (std::size_t w = 0; w < words; ++w) {
    const Word ends = starts[w] >> 1 | (w + 1 < words ? starts[w + 1] : 1) << 63;
    const Word passed = ~(chosen[w] | ends);
    Word sum = 0;
    carry = __builtin_add_overflow(passed, starts[w] | carry, &sum) ? 1 : 0;
    out[w] = sum & ~passed;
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
HWY_EXPORT(LookUpBits);
HWY_EXPORT(Extract);
HWY_EXPORT(Deposit);
HWY_EXPORT(Spread);
HWY_EXPORT(Positions);
HWY_EXPORT(Ranks);
HWY_EXPORT(Keep);
HWY_EXPORT(KeepNarrow);
HWY_EXPORT(HasBits);
HWY_EXPORT(Expand);
HWY_EXPORT(FirstChosen);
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

void LookUpBits(std::span<const Word> table, const std::uint16_t* places, std::size_t words,
                Word* out) {
  FetchSome();
  HWY_DYNAMIC_DISPATCH(LookUpBits)(table, places, words, out);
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

void Spread(const Word* packed, std::size_t skip, bool before, const Word* starts,
            std::size_t words, Word* out) {
  FetchSome();
  HWY_DYNAMIC_DISPATCH(Spread)(packed, skip, before, starts, words, out);
}

void Positions(const Word* bits, std::size_t words, std::size_t count, std::uint16_t* out) {
  FetchSome();
  HWY_DYNAMIC_DISPATCH(Positions)(bits, words, count, out);
}

void Ranks(const Word* bits, std::size_t words, const std::uint16_t* positions, std::size_t n,
           std::uint16_t first, std::uint16_t* out) {
  FetchSome();
  HWY_DYNAMIC_DISPATCH(Ranks)(bits, words, positions, n, first, out);
}

std::size_t Keep(const std::uint32_t* values, std::size_t n, const Word* bits, bool invert,
                 std::uint32_t* out) {
  return HWY_DYNAMIC_DISPATCH(Keep)(values, n, bits, invert, out);
}

std::size_t KeepNarrow(const std::uint16_t* values, const Word* bits, std::size_t words,
                       std::uint32_t* out) {
  return HWY_DYNAMIC_DISPATCH(KeepNarrow)(values, bits, words, out);
}

void Expand(const std::uint32_t* values, const Word* bits, std::size_t n,
            std::optional<std::uint32_t> gap, std::uint32_t* out) {
  HWY_DYNAMIC_DISPATCH(Expand)(values, bits, n, gap, out);
}

void FirstChosen(const Word* chosen, const Word* starts, std::size_t words, Word* out) {
  FetchSome();
  HWY_DYNAMIC_DISPATCH(FirstChosen)(chosen, starts, words, out);
}

}  // namespace shellcube::fragment
#endif
