#include "load/null_bitmap.h"

#include <algorithm>
#include <bit>
#include <cstring>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "load/null_bitmap.cc"
#include <hwy/foreach_target.h>

#include "fragment/mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::load::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;
namespace masks = fragment::HWY_NAMESPACE;

void Spread(const std::uint64_t* defined, const std::uint32_t* values, std::uint32_t base,
            std::uint32_t* codes, std::size_t rows) {
  const masks::Lanes<std::uint32_t> d;
  const std::size_t lanes = hn::Lanes(d);
  std::size_t row = 0;
  for (; row + lanes <= rows; row += lanes) {
    const std::uint64_t word = defined[row / 64] >> (row % 64);
    const auto next = hn::Add(hn::LoadU(d, values), hn::Set(d, base));
    hn::StoreU(hn::Expand(next, masks::MaskFromWord(d, word)), d, codes + row);
    values += masks::CountChosen(d, word);
  }
  for (; row < rows; ++row) {
    codes[row] = ((defined[row / 64] >> (row % 64)) & 1) != 0 ? *values++ + base : 0;
  }
}

std::uint32_t Max(const std::uint32_t* values, std::size_t count) {
  const hn::ScalableTag<std::uint32_t> d;
  auto highest = hn::Zero(d);
  std::size_t i = 0;
  for (; i + hn::Lanes(d) <= count; i += hn::Lanes(d)) {
    highest = hn::Max(highest, hn::LoadU(d, values + i));
  }
  return hn::ReduceMax(d, hn::Max(highest, hn::LoadN(d, values + i, count - i)));
}

std::size_t CountOnes(const std::uint64_t* words, std::size_t count) {
  std::size_t ones = 0;
  for (std::size_t i = 0; i < count; ++i) ones += hwy::PopCount(words[i]);
  return ones;
}

}  // namespace shellcube::load::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::load {
HWY_EXPORT(Spread);
HWY_EXPORT(Max);
HWY_EXPORT(CountOnes);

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
  return HWY_DYNAMIC_DISPATCH(CountOnes)(defined.data(), rows / 64) +
         std::popcount(defined[rows / 64] & LowBits(rows % 64));
}

void SpreadValues(const std::uint64_t* defined, const std::uint32_t* values, std::uint32_t base,
                  std::span<std::uint32_t> codes) {
  HWY_DYNAMIC_DISPATCH(Spread)(defined, values, base, codes.data(), codes.size());
}

std::uint32_t Highest(std::span<const std::uint32_t> values) {
  return HWY_DYNAMIC_DISPATCH(Max)(values.data(), values.size());
}

}  // namespace shellcube::load
#endif
