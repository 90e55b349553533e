#include "base/bytes.h"

#include <format>

#include "base/xxh3.h"

namespace shellcube {

std::string Digest::Hex() const { return std::format("{:016x}{:016x}", high, low); }

Digest DigestOf(std::string_view bytes) {
  const xxh3::Halves hash = xxh3::Best().hash128(bytes.data(), bytes.size());
  return {.high = hash.high, .low = hash.low};
}

std::uint64_t Checksum(std::string_view bytes) {
  return xxh3::Best().hash64(bytes.data(), bytes.size());
}

}  // namespace shellcube
