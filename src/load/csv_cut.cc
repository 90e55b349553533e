#include "load/csv_cut.h"

#include <array>
#include <bit>
#include <cstdint>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "load/csv_cut.cc"
#include <hwy/foreach_target.h>

#include "fragment/mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::load::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;
namespace masks = fragment::HWY_NAMESPACE;

// A bit for each of 64 bytes.
HWY_INLINE std::uint64_t Where(const char* block, char wanted) {
  const masks::Lanes<std::uint8_t> d;
  std::uint64_t bits = 0;
  for (std::size_t at = 0; at < 64; at += hn::Lanes(d)) {
    const auto bytes = hn::LoadU(d, reinterpret_cast<const std::uint8_t*>(block) + at);
    bits |= masks::WordFromMask(d, hn::Eq(bytes, hn::Set(d, wanted))) << at;
  }
  return bits;
}

// A byte is inside quotes if an odd number of them come before it, as long as each quote that
// opens follows a delimiter, a line break or the quote that it doubles.
std::optional<std::size_t> ScanRows(std::string_view text, char delimiter) {
  std::size_t end = 0;
  std::uint64_t was_inside = 0;  // All ones or all zeros.
  std::uint64_t may_open = 1;
  std::array<char, 64> tail{};
  for (std::size_t at = 0; at < text.size(); at += 64) {
    const char* block = &text[at];
    if (text.size() - at < 64) {
      text.copy(tail.data(), 64, at);
      block = tail.data();
    }
    const std::uint64_t quotes = Where(block, '"');
    const std::uint64_t breaks = Where(block, '\n') | Where(block, '\r');
    const std::uint64_t boundaries = quotes | breaks | Where(block, delimiter);
    std::uint64_t inside = quotes;
    for (int shift = 1; shift < 64; shift *= 2) inside ^= inside << shift;
    inside ^= was_inside;
    if ((quotes & inside & ~((boundaries << 1) | may_open)) != 0) return std::nullopt;
    if (const std::uint64_t ends = breaks & ~inside; ends != 0) end = at + std::bit_width(ends);
    was_inside = -(inside >> 63);
    may_open = boundaries >> 63;
  }
  return end;
}

}  // namespace shellcube::load::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::load {
HWY_EXPORT(ScanRows);

std::optional<std::size_t> EndOfWholeRows(std::string_view text, char delimiter) {
  return HWY_DYNAMIC_DISPATCH(ScanRows)(text, delimiter);
}

}  // namespace shellcube::load
#endif
