#include "query/scan/group/slots.h"

#include <algorithm>
#include <bit>

#include "fragment/fetch_queue.h"
#include "query/cuboid/screen.h"
#include "query/scan/group/mixed_radix.h"

namespace shellcube::query::scan {

SlotPlan::SlotPlan(const pb::Screen& screen)
    : screen_(screen), hashes_(CandidateHashes(screen)), table_(hashes_.size()) {
  for (const std::uint64_t hash : hashes_) table_.Add(hash);
  if (screen.has_wanted()) Want(screen.wanted());
  if (screen.has_repeats()) Want(FirstSlots(screen.candidates_size()));
}

void SlotPlan::Want(const pb::ValueSet& slots) {
  // So few other rows then share a flag that looking each up costs less than missing the cache.
  constexpr std::uint64_t kFlagsForASlot = 32;
  const int bits = std::clamp(std::bit_width(kFlagsForASlot * SizeOf(slots)), 14, 20);
  likely_shift_ = 64 - bits;
  likely_.resize(std::size_t{1} << bits);
  wanted_.resize(fragment::WordsFor(query::SlotsOf(screen_)));
  const auto allow = [&](std::uint64_t least, std::uint64_t most) {
    std::fill(&likely_[least >> likely_shift_], &likely_[most >> likely_shift_] + 1, 1);
  };
  const std::uint64_t last_of_bucket = ~std::uint64_t{0} >> screen_.bucket_bits();
  for (int i = 0; i < slots.bounds_size(); i += 2) {
    for (std::size_t slot = slots.bounds(i); std::cmp_less_equal(slot, slots.bounds(i + 1));
         ++slot) {
      fragment::SetBit(wanted_.data(), slot);
      if (slot < hashes_.size()) {
        allow(hashes_[slot], hashes_[slot]);
      } else {
        const std::uint64_t first = (slot - hashes_.size()) * (last_of_bucket + 1);
        allow(first, first + last_of_bucket);
      }
    }
  }
}

std::uint32_t* SlotPlan::SlotsOf(std::span<const std::uint64_t> hashes) const {
  auto* slots = Take<std::uint32_t>(hashes.size());
  for (std::size_t first = 0; first < hashes.size(); first += MixedRadix::kMostRows) {
    table_.FindAll(hashes.subspan(first, std::min(MixedRadix::kMostRows, hashes.size() - first)),
                   static_cast<int>(screen_.bucket_bits()), slots + first);
  }
  return slots;
}

const Word* SlotPlan::Mark(std::span<const std::uint64_t> hashes) const {
  auto* flags = Take<std::uint8_t>(hashes.size());
  const std::uint8_t* likely = likely_.data();
  const int shift = likely_shift_;
  fragment::WhileFetching(hashes.size(), [=, in = hashes.data()](std::size_t row) {
    flags[row] = likely[in[row] >> shift];
  });
  const Flagged some = Flagged::Of(flags, hashes);
  const std::uint32_t* slot = SlotsOf(some.hashes);
  const Word* wanted = wanted_.data();
  for (const std::size_t row : some.rows) {
    some.bits[row / 64] ^= Word{!fragment::TestBit(wanted, *slot++)} << (row % 64);
  }
  return some.bits;
}

}  // namespace shellcube::query::scan
