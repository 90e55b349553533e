#include "base/bytes.h"

#include <xxhash.h>

#include <format>

namespace shellcube {

std::string Digest::Hex() const { return std::format("{:016x}{:016x}", high, low); }

Digest DigestOf(std::string_view bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {.high = hash.high64, .low = hash.low64};
}

std::uint64_t Checksum(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace shellcube
