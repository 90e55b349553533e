#include "schema/label_index.h"

#include <algorithm>
#include <array>
#include <bit>

#include "schema/labels.h"

namespace shellcube::schema {
namespace {

// Calls use(i, hash) for each of `count` labels, some time after asking for its slot's cache line.
void WithSlotsFetched(std::span<const LabelSlot> slots, std::size_t count, const auto& label_at,
                      const auto& use) {
  std::array<std::uint32_t, 64> hashes{};
  for (std::size_t start = 0; start < count; start += hashes.size()) {
    const std::size_t end = std::min(start + hashes.size(), count);
    for (std::size_t i = start; i < end; ++i) {
      hashes[i - start] = HashLabel(label_at(i));
      __builtin_prefetch(&slots[hashes[i - start] & (slots.size() - 1)]);
    }
    for (std::size_t i = start; i < end; ++i) use(i, hashes[i - start]);
  }
}

void Place(std::span<LabelSlot> slots, LabelSlot slot) {
  const std::size_t mask = slots.size() - 1;
  std::size_t at = (slot >> 32) & mask;
  while (slots[at] != 0) at = (at + 1) & mask;
  slots[at] = slot;
}

void PlaceLabels(LabelList labels, std::size_t first, std::span<LabelSlot> slots) {
  WithSlotsFetched(
      slots, labels.size() - first, [&](std::size_t i) { return labels[first + i]; },
      [&](std::size_t i, std::uint64_t hash) {
        if (labels[first + i] != kGoneLabel) Place(slots, (hash << 32) | (first + i + 1));
      });
}

}  // namespace

// At most three quarters full.
std::size_t SlotsFor(std::size_t labels) { return std::bit_ceil((labels * 4 / 3) + 1); }

void IndexLabels(LabelList labels, std::size_t first, std::vector<LabelSlot>& slots) {
  const std::size_t needed = SlotsFor(labels.size());
  if (slots.size() >= needed) return PlaceLabels(labels, first, slots);
  const std::vector<LabelSlot> before = std::exchange(slots, std::vector<LabelSlot>(needed));
  IndexLabels(labels, first, before, slots);
}

void IndexLabels(LabelList labels, std::size_t first, std::span<const LabelSlot> before,
                 std::span<LabelSlot> slots) {
  if (before.size() == slots.size()) {
    std::ranges::copy(before, slots.begin());
  } else {
    for (const LabelSlot slot : before) {
      if (slot != 0) Place(slots, slot);
    }
  }
  PlaceLabels(labels, first, slots);
}

std::vector<std::int64_t> FindLabels(LabelList labels, std::span<const LabelSlot> slots,
                                     std::span<const std::string_view> wanted) {
  std::vector<std::int64_t> positions(wanted.size(), -1);
  if (slots.empty()) return positions;
  const auto label_at = [&](std::size_t position) { return labels[position]; };
  WithSlotsFetched(
      slots, wanted.size(), [&](std::size_t i) { return wanted[i]; },
      [&](std::size_t i, std::uint32_t hash) {
        if (const auto found = FindLabel(label_at, slots, wanted[i], hash)) positions[i] = *found;
      });
  return positions;
}

}  // namespace shellcube::schema
