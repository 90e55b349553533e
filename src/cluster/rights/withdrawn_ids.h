// Tells whether an id is on a list of the withdrawn, whichever type of entity put it there.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>

namespace shellcube::cluster {

// As lists of the withdrawn have them: see WithdrawalKey.
using WithdrawalKeys = absl::flat_hash_set<std::int64_t>;

// A list's column that repeats those of its keys that no table had had: see load::Leavers.
inline constexpr std::uint32_t kUnseenColumn = 4;

// False if all are too small to be hashes of text ids. That spares most lists IsListedAsText.
bool MayHaveHashes(const WithdrawalKeys& keys);

// Whether the keys have that of a text id which is this integer, with any leading zeros.
bool IsListedAsText(const WithdrawalKeys& keys, std::int64_t id);

}  // namespace shellcube::cluster
