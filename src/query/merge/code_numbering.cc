#include "query/merge/code_numbering.h"

#include <algorithm>
#include <bit>

#include "query/code_table.h"

namespace shellcube::query {
namespace {

constexpr std::uint32_t kEmpty = ~0U;
// A sparse table seldom needs a second probe, and a slot is only four bytes.
constexpr std::size_t kSlotsPerCode = 4;
constexpr std::size_t kCodesAtOnce = 512;

}  // namespace

void CodeNumbering::MakeRoom(std::size_t codes) {
  if (codes < codes_.size()) return;
  codes_.resize(std::bit_ceil(codes + 1));
  slots_.assign(kSlotsPerCode * codes_.size(), kEmpty);
  shift_ = std::countl_zero(slots_.size()) + 1;
  for (std::uint32_t number = 0; number < size_; ++number) {
    std::size_t at = HomeOfCode(codes_[number], shift_);
    while (slots_[at] != kEmpty) at = (at + 1) & (slots_.size() - 1);
    slots_[at] = number;
  }
}

void CodeNumbering::NumberAll(std::span<const std::uint64_t> codes, std::uint32_t* numbers) {
  for (std::size_t first = 0; first < codes.size(); first += kCodesAtOnce) {
    const auto some = codes.subspan(first, std::min(kCodesAtOnce, codes.size() - first));
    MakeRoom(size_ + some.size());
    NumberSome(some, numbers + first);
  }
}

// Each code is first written where a new one would go, so an empty slot looks like a match.
void CodeNumbering::NumberSome(std::span<const std::uint64_t> codes, std::uint32_t* numbers) {
  std::uint32_t* slots = slots_.data();
  std::uint64_t* known = codes_.data();
  const std::size_t last_slot = slots_.size() - 1;
  const int shift = shift_;
  auto next = static_cast<std::uint32_t>(size_);
  for (const std::uint64_t code : codes) {
    known[next] = code;
    std::size_t at = HomeOfCode(code, shift);
    std::uint32_t is_new = 0;
    std::uint32_t number = 0;
    while (true) {
      // The compiler would make a branch of a minimum or a choice here, at twice the cost.
      is_new = slots[at] >> 31;
      number = slots[at] & (next | (is_new - 1));
      if (known[number] == code) [[likely]] {
        break;
      }
      at = (at + 1) & last_slot;
    }
    slots[at] = *numbers++ = number;
    next += is_new;
  }
  size_ = next;
}

}  // namespace shellcube::query
