#include "query/scan/group/slots.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "query/cuboid/screen.h"
#include "query/expression/expression.h"

namespace shellcube::query::scan {

SlotPlan::SlotPlan(const pb::Screen& screen)
    : screen(screen), radix(RadicesOf(screen)), candidates(screen.candidates().size()) {
  for (const std::uint64_t hash : screen.candidates()) candidates.Add(hash);
  if (!screen.has_wanted()) return;
  // So few other rows then share a wanted bit that looking each up costs less than missing the
  // cache.
  constexpr std::uint64_t kBitsForASlot = 256;
  const std::uint64_t bits = std::bit_ceil(
      std::min<std::uint64_t>(SlotsOf(screen), kBitsForASlot * SizeOf(screen.wanted())) | 64);
  wanted.resize(bits / 64);
  const auto& bounds = screen.wanted().bounds();
  for (int i = 0; i < bounds.size(); i += 2) {
    for (std::int64_t slot = bounds[i]; slot <= bounds[i + 1]; ++slot) {
      fragment::SetBit(wanted.data(), slot & (bits - 1));
    }
  }
}

SlotReader::SlotReader(const SlotPlan& plan) : plan_(plan), digits_(plan.screen.keys().size()) {
  for (const pb::Screen::Key& key : plan.screen.keys()) {
    keys_.emplace_back(key.expr(), ValueNumbering(key));
  }
}

void SlotReader::Bind(Source& source) {
  for (KeyReader& key : keys_) key.Bind(source);
}

Result<const std::uint32_t*> SlotReader::Read(Selection& selection, UseHashes use) {
  const std::size_t rows = selection.size();
  for (auto [key, digits] : std::views::zip(keys_, digits_)) {
    digits.numbers = SC_TRY(key.Read(selection));
  }
  auto* slots = Take<std::uint32_t>(rows);
  auto* room = Take<std::uint64_t>(MixedRadix::kMostRows);
  const auto bucket_bits = static_cast<int>(plan_.screen.bucket_bits());
  const std::uint64_t kept_bits = ~std::uint64_t{0} << plan_.screen.dropped_bits();
  for (std::size_t first = 0; first < rows; first += MixedRadix::kMostRows) {
    const std::span hashes(room, std::min(MixedRadix::kMostRows, rows - first));
    plan_.radix.Hash(digits_, first, hashes.size(), room);
    if (plan_.screen.dropped_bits() != 0) {
      for (std::uint64_t& hash : hashes) hash &= kept_bits;
    }
    plan_.candidates.FindAll(hashes, bucket_bits, slots + first);
    use(hashes, slots + first);
  }
  return slots;
}

Result<const Word*> SlotReader::Wanted(Selection& selection) {
  const std::size_t rows = selection.size();
  const std::uint32_t* slots = SC_TRY(Read(selection));
  auto* flags = Take<std::uint8_t>(rows);
  const Word* wanted = plan_.wanted.data();
  const auto last_bit = static_cast<std::uint32_t>((64 * plan_.wanted.size()) - 1);
#pragma GCC unroll 4
  for (std::size_t row = 0; row < rows; ++row)
    flags[row] = fragment::TestBit(wanted, slots[row] & last_bit);
  Word* bits = Take<Word>(fragment::WordsFor(rows));
  FlagsToBits(flags, rows, bits);
  if (rows % 64 != 0) bits[rows / 64] &= (Word{1} << (rows % 64)) - 1;
  if (last_bit < SlotsOf(plan_.screen) - 1) {
    for (const std::size_t row : ListBits(bits, rows)) {
      if (!Contains(plan_.screen.wanted(), slots[row])) bits[row / 64] &= ~(Word{1} << (row % 64));
    }
  }
  return selection.MaskWhere(bits);
}

}  // namespace shellcube::query::scan
