// What the writer and the reader of run files agree on. See docs/run-format.md.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace shellcube::fragment {

inline constexpr std::string_view kRunMagic = "SCRUN001";

// Ends the file.
struct RunTrailer {
  std::uint64_t directory_bytes = 0;
  std::uint64_t directory_checksum = 0;
};

// A double stored with d decimals is its integer divided by kPowersOfTen[d].
inline constexpr std::array kPowersOfTen = {1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9};

}  // namespace shellcube::fragment
