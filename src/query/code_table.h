// A hash table from 64-bit codes to 32-bit numbers, made for many look-ups in a row.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/work_vector.h"

namespace shellcube::query {

// Among 2^(64 - shift) slots. The factor must not be kHashFactor, by which a pass or a share picks
// its codes: those would all have their homes in one stretch of the slots.
inline std::size_t HomeOfCode(std::uint64_t code, int shift) {
  return ((code ^ (code >> 29)) * 0x94d049bb133111eb) >> shift;
}

class CodeTable {
 public:
  CodeTable() = default;
  // With room for so many, in BytesFor them.
  explicit CodeTable(std::size_t codes)
      : slots_(SlotsFor(codes)), shift_(std::countl_zero(slots_.size()) + 1) {}
  static std::size_t BytesFor(std::size_t codes) { return SlotsFor(codes) * sizeof(Slot); }

  // The code's number. If it has none yet, it gets make(), which must be below 2^32 - 1.
  template <class Make>
  std::uint32_t Number(std::uint64_t code, Make make) {
    if (2 * size_ >= slots_.size()) [[unlikely]] {
      Grow();
    }
    Slot& slot = slots_[PlaceOf(code)];
    if (slot.number_plus_one == 0) {
      slot = {.code = code, .number_plus_one = make() + 1};
      ++size_;
    }
    return slot.number_plus_one - 1;
  }

  [[nodiscard]] std::optional<std::uint32_t> Find(std::uint64_t code) const {
    const std::uint32_t found = slots_.empty() ? 0 : slots_[PlaceOf(code)].number_plus_one;
    return found == 0 ? std::nullopt : std::optional(found - 1);
  }

  // out[i] = Number(code_of(i), [] { return make(i); }), with the cache misses overlapped.
  template <class CodeOf, class Make>
  void NumberAll(std::size_t count, CodeOf code_of, Make make, std::uint32_t* out) {
    for (std::size_t i = 0; i < count; ++i) {
      if (i + kLookAhead < count) Prefetch(code_of(i + kLookAhead));
      out[i] = Number(code_of(i), [&] { return make(i); });
    }
  }

  static constexpr std::size_t kLookAhead = 16;
  void Prefetch(std::uint64_t code) const {
    if (!slots_.empty()) __builtin_prefetch(&slots_[HomeOfCode(code, shift_)]);
  }

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::size_t memory_bytes() const { return slots_.size() * sizeof(Slot); }

 private:
  struct [[gnu::packed]] Slot {
    std::uint64_t code = 0;
    std::uint32_t number_plus_one = 0;
  };

  static std::size_t SlotsFor(std::size_t codes) { return std::bit_ceil((2 * codes) + 2); }

  // The slot with that code, or else the empty one where it belongs.
  [[nodiscard]] std::size_t PlaceOf(std::uint64_t code) const {
    std::size_t at = HomeOfCode(code, shift_);
    while (slots_[at].number_plus_one != 0 && slots_[at].code != code) {
      at = (at + 1) & (slots_.size() - 1);
    }
    return at;
  }

  // Slots are in order of the hash's top bits, so this writes the new ones in order too.
  [[gnu::noinline]] void Grow() {
    constexpr std::size_t kFewest = 256;
    constexpr std::size_t kLarge = 1 << 20;
    const std::size_t count = std::max(kFewest, slots_.size() * (slots_.size() < kLarge ? 4 : 2));
    shift_ = std::countl_zero(count) + 1;
    for (const Slot& slot : std::exchange(slots_, WorkVector<Slot>(count))) {
      if (slot.number_plus_one != 0) slots_[PlaceOf(slot.code)] = slot;
    }
  }

  WorkVector<Slot> slots_;  // At most half are in use.
  std::size_t size_ = 0;
  int shift_ = 0;
};

}  // namespace shellcube::query
