// Shared immutable bytes, and the hashes that name and check them.
#pragma once

#include <compare>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace shellcube {

// A view that keeps what it points into alive: a string, or a mapped file.
struct Bytes {
  std::string_view view;
  std::shared_ptr<const void> owner;

  static Bytes Own(std::string text) {
    auto owned = std::make_shared<const std::string>(std::move(text));
    return {.view = *owned, .owner = owned};
  }
};

// XXH3, 128 bits. A file's name is the digest of all its bytes.
struct Digest {
  std::uint64_t high = 0;
  std::uint64_t low = 0;

  [[nodiscard]] std::string Hex() const;
  auto operator<=>(const Digest&) const = default;

  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const Digest& digest) {
    return Hash::combine(std::move(hash), digest.low);
  }
};

Digest DigestOf(std::string_view bytes);

// XXH3, 64 bits, for the sections inside a file.
std::uint64_t Checksum(std::string_view bytes);

// A bijection that spreads every input bit over the output (SplitMix64's last step). Slices are
// cut by it, so it is part of the stored format.
constexpr std::uint64_t Mix(std::uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

}  // namespace shellcube
