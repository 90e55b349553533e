// A file's name, between messages and code.
#pragma once

#include "base/bytes.h"
#include "proto/state.pb.h"

namespace shellcube {

inline Digest DigestOf(const pb::File& file) {
  return {.high = file.hash_high(), .low = file.hash_low()};
}

inline pb::File FileNamed(const Digest& digest, std::uint64_t bytes) {
  pb::File file;
  file.set_hash_high(digest.high);
  file.set_hash_low(digest.low);
  file.set_bytes(bytes);
  return file;
}

}  // namespace shellcube
