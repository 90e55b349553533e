// A hash table from labels to their positions in a list. It is flat, so that it can be mapped, and
// is filled with prefetching, since a text entity's is far larger than any cache.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace shellcube::schema {

// Strings end to end, and where each starts. The last offset is the end of the text.
struct LabelList {
  const char* text = nullptr;
  std::span<const std::uint32_t> offsets;

  [[nodiscard]] std::size_t size() const { return offsets.empty() ? 0 : offsets.size() - 1; }
  std::string_view operator[](std::size_t at) const {
    return {text + offsets[at], offsets[at + 1] - offsets[at]};
  }
};

// 0 if empty. Otherwise a label's hash in the high half, and its position plus one in the low.
using LabelSlot = std::uint64_t;

inline std::uint32_t HashLabel(std::string_view label) { return Checksum(label) >> 32; }

// Adds the labels from position `first` on, but no kGoneLabel, growing `slots` if need be.
// Requires: `slots` has exactly the labels before `first`.
void IndexLabels(LabelList labels, std::size_t first, std::vector<LabelSlot>& slots);

// The same, from `before` into `slots`, which are as many zeros as SlotsFor asks for.
void IndexLabels(LabelList labels, std::size_t first, std::span<const LabelSlot> before,
                 std::span<LabelSlot> slots);
std::size_t SlotsFor(std::size_t labels);

// Requires: `hash` is HashLabel(label).
std::optional<std::uint32_t> FindLabel(const auto& label_at, const auto& slots,
                                       std::string_view label, std::uint32_t hash) {
  if (slots.empty()) return std::nullopt;
  const std::size_t mask = slots.size() - 1;
  for (std::size_t at = hash & mask;; at = (at + 1) & mask) {
    const LabelSlot slot = slots[at];
    if (slot == 0) return std::nullopt;
    const std::uint32_t position = static_cast<std::uint32_t>(slot) - 1;
    if (slot >> 32 == hash && label_at(position) == label) return position;
  }
}

// Each wanted label's position, or -1.
std::vector<std::int64_t> FindLabels(LabelList labels, std::span<const LabelSlot> slots,
                                     std::span<const std::string_view> wanted);

}  // namespace shellcube::schema
