// A takeover stores its state outside any change. The file's tag is far above clean-up's horizon,
// which reaches it only if the takeover succeeds. See cluster/witness/takeover.h.
#pragma once

#include <cstdint>

namespace shellcube::store {

// Versions and epochs leap by this, so that no history that was left behind has the new numbers.
inline constexpr std::uint64_t kTakeoverLeap = 1'000'000;

// Whether a takeover lies between two versions that were current at about the same time.
constexpr bool HasLeapt(std::uint64_t from, std::uint64_t to) {
  return to > from + (kTakeoverLeap / 2);
}

constexpr bool IsTakeoverTag(std::uint64_t tag) {
  return static_cast<std::uint32_t>(tag) == 0 && tag >> 32U >= kTakeoverLeap;
}

// Whether the tag is a takeover's, and `published` is later than every version that it had heard
// of. A node that has taken such a version refuses it, and one that has promised cleans nothing.
constexpr bool IsOvertaken(std::uint64_t tag, std::uint64_t published) {
  return IsTakeoverTag(tag) && published > (tag >> 32U) - kTakeoverLeap;
}

}  // namespace shellcube::store
