#include "load/parquet/null_bitmap.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "fragment/bits.h"

namespace shellcube::load {
namespace {

constexpr std::uint64_t LowBits(std::size_t count) {
  return count >= 64 ? ~std::uint64_t{0} : (std::uint64_t{1} << count) - 1;
}

std::optional<std::uint64_t> TakeVarint(std::string_view& bytes) {
  std::uint64_t value = 0;
  for (int shift = 0; shift <= 28 && !bytes.empty(); shift += 7) {
    const auto byte = static_cast<std::uint8_t>(bytes.front());
    bytes.remove_prefix(1);
    value |= std::uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return value;
  }
  return std::nullopt;
}

// Up to eight bytes from the front.
std::uint64_t PeekWord(std::string_view bytes) {
  std::uint64_t word = 0;
  if (bytes.size() >= sizeof word) {
    std::memcpy(&word, bytes.data(), sizeof word);
  } else {
    std::memcpy(&word, bytes.data(), bytes.size());
  }
  return word;
}

}  // namespace

std::optional<std::vector<std::uint64_t>> DecodeDefined(std::string_view levels, std::size_t rows) {
  std::vector<std::uint64_t> words((rows / 64) + 2);
  for (std::size_t row = 0; row < rows;) {
    const std::optional<std::uint64_t> header = TakeVarint(levels);
    if (!header || *header < 2 || levels.empty()) return std::nullopt;
    const bool is_packed = (*header & 1) != 0;
    const std::size_t count = std::min((*header >> 1) * (is_packed ? 8 : 1), rows - row);
    const std::size_t bytes = is_packed ? (count + 7) / 8 : 1;
    const auto repeated = static_cast<std::uint8_t>(levels.front());
    if (bytes > levels.size() || (!is_packed && repeated > 1)) return std::nullopt;

    for (std::size_t done = 0; done < count; done += 64) {
      const std::uint64_t next =
          is_packed ? PeekWord(levels.substr(done / 8)) : -std::uint64_t{repeated};
      const std::uint64_t bits = next & LowBits(count - done);
      const std::size_t word = (row + done) / 64;
      words[word] |= bits << (row % 64);
      words[word + 1] = (bits >> 1) >> (63 - (row % 64));
    }
    levels.remove_prefix(bytes);
    row += count;
  }
  return words;
}

std::size_t CountDefined(std::span<const std::uint64_t> defined, std::size_t rows) {
  return fragment::CountBits(defined.data(), rows / 64) +
         std::popcount(defined[rows / 64] & LowBits(rows % 64));
}

}  // namespace shellcube::load
