// What the writer and the reader of run files agree on. See docs/internals/run-format.md.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/bytes.h"

namespace shellcube::fragment {

inline constexpr std::string_view kRunMagic = "SCRUN002";
inline constexpr std::string_view kOldRunMagic = "SCRUN001";

// A run is built in memory, at about 4 bytes for each row and dimension.
inline constexpr std::size_t kMaxRunRows = 1 << 20;

// Ends the file.
struct RunTrailer {
  std::uint64_t directory_bytes = 0;
  std::uint64_t directory_checksum = 0;
};

// Begins a block of a column's first stream.
struct BlockHeader {
  std::uint16_t count = 0;  // Of the rows in the planes. With fewer than all, the block is sparse.
  std::uint16_t bits = 0;   // How many planes this stream has in the block.
};

// What a block's checksum is XORed with, so that no other block can pass for it.
constexpr std::uint64_t BlockKey(std::uint64_t salt, std::uint64_t fragment, std::uint64_t block) {
  return Mix(salt + (fragment << 32) + block);
}

// A double stored with d decimals is its integer divided by kPowersOfTen[d].
inline constexpr std::array kPowersOfTen = {1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9};

}  // namespace shellcube::fragment
