#include "query/scan/group/key_table.h"

#include <algorithm>
#include <array>
#include <bit>

#include "query/scan/group/mixed_radix.h"
#include "query/scan/kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/scan/group/key_table.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "fragment/fetch_queue.h"
#include "fragment/mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::scan::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;
using fragment::HWY_NAMESPACE::Lanes;
using fragment::HWY_NAMESPACE::WordFromMask;

// A hash that its slot lacks gets `first_bucket` plus its top `bucket_bits`. Lists those rows that
// need a closer look, and returns how many: the ones whose slots are flagged or, with no buckets,
// all.
std::size_t Probe(const std::uint64_t* slots, int bits, std::span<const std::uint64_t> hashes,
                  std::uint32_t first_bucket, int bucket_bits, std::uint32_t* HWY_RESTRICT out,
                  std::uint16_t* doubts) {
  fragment::FetchSome();
  // A loop that only loads keeps the most misses in flight, and beats the processors' gathers.
  HWY_ALIGN std::array<std::uint64_t, MixedRadix::kMostRows> seen;  // NOLINT(*-member-init)
  const std::size_t rows = hashes.size();
  const std::uint64_t* in = hashes.data();
  const int shift = 64 - bits;
#pragma GCC unroll 8
  for (std::size_t row = 0; row < rows; ++row) {
    std::uint64_t slot = slots[in[row] >> shift];
    asm("" : "+r"(slot));  // Keeps the compiler from making a gather of it.
    seen[row] = slot;
  }

  const Lanes<std::uint64_t> d;
  const hn::Rebind<std::uint32_t, decltype(d)> narrow;
  const auto one = hn::Set(d, 1);
  const auto flag = hn::Set(d, std::uint64_t{1} << (bits - 1));
  const auto always = bucket_bits == 0 ? flag : hn::Zero(d);
  const int bucket_shift = 64 - std::max(bucket_bits, 1);
  std::array<Word, MixedRadix::kMostRows / 64> doubtful;  // NOLINT(*-member-init)
  std::size_t count = 0;
  for (std::size_t first = 0; first < rows; first += 64) {
    Word word = 0;
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(d)) {
      const auto hash = hn::LoadU(d, in + first + lane);
      const auto slot = hn::Load(d, &seen[first + lane]);
      const auto number =
          hn::Sub(hn::AndNot(flag, hn::Xor(slot, hn::ShiftLeftSame(hash, bits))), one);
      const auto found = hn::Lt(number, flag);
      const auto bucket = hn::Add(hn::ShiftRightSame(hash, bucket_shift), hn::Set(d, first_bucket));
      hn::StoreU(hn::TruncateTo(narrow, hn::IfThenElse(found, number, bucket)), narrow,
                 out + first + lane);
      word |= WordFromMask(d, hn::AndNot(found, hn::TestBit(hn::Or(slot, always), flag))) << lane;
    }
    if (rows - first < 64) word &= (Word{1} << (rows - first)) - 1;
    doubtful[first / 64] = word;
    count += hwy::PopCount(word);
  }
  if (count != 0) fragment::Positions(doubtful.data(), fragment::WordsFor(rows), count, doubts);
  return count;
}

}  // namespace shellcube::query::scan::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query::scan {
namespace {

HWY_EXPORT(Probe);

// With a quarter of the slots in use, one hash in nine is displaced.
constexpr std::size_t kSlotsPerHash = 4;
constexpr std::size_t kFewestSlots = 4096;

using Doubts = std::array<std::uint16_t, MixedRadix::kMostRows + fragment::kWriteAhead>;

}  // namespace

void KeyTable::Resize(std::size_t expected) {
  slots_.assign(std::bit_ceil(std::max(kSlotsPerHash * expected, kFewestSlots)), 0);
  bits_ = std::countr_zero(slots_.size());
  displaced_ = {};
  for (std::uint32_t number = 0; number < size(); ++number) {
    const std::size_t later = std::min(number + CodeTable::kLookAhead, size() - 1);
    __builtin_prefetch(&slots_[hashes_[later] >> (64 - bits_)]);
    Place(number);
  }
}

void KeyTable::Place(std::uint32_t number) {
  const std::uint64_t hash = hashes_[number];
  std::uint64_t& slot = slots_[hash >> (64 - bits_)];
  if (slot != 0) displaced_.Number(hash, [number] { return number; });
  slot = slot != 0 ? slot | flag() : (hash << bits_) | (number + 1);
}

void KeyTable::Add(std::uint64_t hash) {
  // Small tables grow fourfold, since placing everything again costs more than their slots.
  constexpr std::size_t kManyHashes = 1 << 15;
  if (kSlotsPerHash * size() >= slots_.size()) Resize((size() < kManyHashes ? 4 : 2) * size());
  hashes_.push_back(hash);
  Place(size() - 1);
}

std::uint32_t KeyTable::Find(std::uint64_t hash) const {
  const std::uint64_t slot = slots_[hash >> (64 - bits_)];
  const std::uint64_t number = ((slot ^ (hash << bits_)) & ~flag()) - 1;
  if (number < flag()) return number;
  return (slot & flag()) != 0 ? displaced_.Find(hash).value_or(kUnnumbered) : kUnnumbered;
}

std::size_t KeyTable::NumberAll(std::span<const std::uint64_t> hashes, std::uint32_t* out,
                                std::uint16_t* fresh) {
  Doubts doubts;  // NOLINT(*-member-init)
  const std::size_t count =
      HWY_DYNAMIC_DISPATCH(Probe)(slots_.data(), bits_, hashes, 0, 0, out, doubts.data());
  const std::size_t before = size();
  for (const std::uint16_t row : std::span(doubts).first(count)) {
    out[row] = Find(hashes[row]);
    if (out[row] != kUnnumbered) continue;
    out[row] = size();
    fresh[size() - before] = row;
    Add(hashes[row]);
  }
  return size() - before;
}

void KeyTable::FindAll(std::span<const std::uint64_t> hashes, int bucket_bits,
                       std::uint32_t* out) const {
  Doubts doubts;  // NOLINT(*-member-init)
  const std::size_t count = HWY_DYNAMIC_DISPATCH(Probe)(slots_.data(), bits_, hashes, size(),
                                                        bucket_bits, out, doubts.data());
  for (const std::uint16_t row : std::span(doubts).first(count)) {
    out[row] = displaced_.Find(hashes[row]).value_or(out[row]);
  }
}

}  // namespace shellcube::query::scan
#endif
