// A file's name, between messages and code.
#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "proto/state.pb.h"

namespace shellcube {

inline Digest DigestOf(const pb::File& file) {
  return {.high = file.hash_high(), .low = file.hash_low()};
}

// Of enough of a file's end to cover any format's trailer, which has the checksum of a directory of
// its sections' checksums. So it vouches for whatever is read through those.
inline std::uint64_t SealOf(std::string_view bytes) {
  constexpr std::size_t kSealBytes = 256;
  return Checksum(bytes.substr(bytes.size() - std::min(bytes.size(), kSealBytes)));
}

inline pb::File FileNamed(const Digest& digest, std::uint64_t bytes) {
  pb::File file;
  file.set_hash_high(digest.high);
  file.set_hash_low(digest.low);
  file.set_bytes(bytes);
  return file;
}

}  // namespace shellcube
