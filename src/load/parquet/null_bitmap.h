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

// The first `rows` definition levels of a flat column, from Parquet's hybrid of run lengths and
// packed bits. The last word's spare bits are 0. Nothing if `levels` ends early or is damaged.
std::optional<std::vector<std::uint64_t>> DecodeDefined(std::string_view levels, std::size_t rows);

// How many of the first `rows` have values.
std::size_t CountDefined(std::span<const std::uint64_t> defined, std::size_t rows);

}  // namespace shellcube::load
