// A recovery stores its state outside any change. The file's tag is far above clean-up's horizon,
// which reaches it only if the recovery succeeds. See cluster/witness/recovery.h.
#pragma once

#include <cstdint>

namespace shellcube::store {

// Versions and epochs leap by this, so that no history that was left behind has the new numbers.
inline constexpr std::uint64_t kRecoveryLeap = 1'000'000;

constexpr bool IsRecoveryTag(std::uint64_t tag) {
  return static_cast<std::uint32_t>(tag) == 0 && tag >> 32U >= kRecoveryLeap;
}

// Whether the tag is a recovery's, and `published` is later than every version that it had heard
// of. A node that has taken such a version refuses it, and one with its root cleans nothing.
constexpr bool IsOvertaken(std::uint64_t tag, std::uint64_t published) {
  return IsRecoveryTag(tag) && published > (tag >> 32U) - kRecoveryLeap;
}

}  // namespace shellcube::store
