// Which rows of a Parquet page have values. Arrow widens this to 16 bits a row, which took a third
// of a load's reading time, so it stays a bitmap here.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

namespace shellcube::load {

// SpreadValues reads this many entries past the last value.
inline constexpr std::size_t kSpreadSlack = 16;

// The first `rows` definition levels of a flat column, from Parquet's hybrid of run lengths and
// packed bits. The last word's spare bits are 0. Nothing if `levels` ends early or is damaged.
std::optional<std::vector<std::uint64_t>> DecodeDefined(std::string_view levels, std::size_t rows);

// How many of the first `rows` have values.
std::size_t CountDefined(std::span<const std::uint64_t> defined, std::size_t rows);

// Sets the code of each defined row to the next of `values` plus `base`, and other rows' to 0.
void SpreadValues(const std::uint64_t* defined, const std::uint32_t* values, std::uint32_t base,
                  std::span<std::uint32_t> codes);

// The greatest of them, or 0.
std::uint32_t Highest(std::span<const std::uint32_t> values);

}  // namespace shellcube::load
