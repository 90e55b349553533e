// Bitmaps that say where other things are, and their copies in memory of our own.
#pragma once

#include <bit>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "fragment/bits.h"

namespace shellcube::fragment {

// A bitmap that can say how many bits are set before any point.
struct RankedBits {
  static constexpr std::size_t kStepWords = 8;

  const Word* words = nullptr;
  const std::uint32_t* ranks = nullptr;  // Before every kStepWords-th word, and one past the end.

  [[nodiscard]] std::size_t BeforeWord(std::size_t word) const {
    std::size_t rank = ranks[word / kStepWords];
    for (std::size_t w = word / kStepWords * kStepWords; w < word; ++w) {
      rank += std::popcount(words[w]);
    }
    return rank;
  }
  // The number of the last set bit at or before `bit`.
  [[nodiscard]] std::size_t OwnerOf(std::size_t bit) const {
    return BeforeWord(bit / 64) + std::popcount(words[bit / 64] << (63 - bit % 64)) - 1;
  }
};

class RankedCopy {
 public:
  explicit RankedCopy(std::span<const Word> words);

  // About what a copy of so many takes, with its ranks.
  static constexpr std::size_t BytesFor(std::size_t bits) { return 128 + (bits / 8 * 17 / 16); }

  [[nodiscard]] RankedBits bits() const { return {.words = words_.get(), .ranks = ranks_.get()}; }
  [[nodiscard]] std::size_t set_bits() const { return ranks_[steps_]; }

 private:
  std::size_t steps_;
  std::unique_ptr<Word[]> words_;
  std::unique_ptr<std::uint32_t[]> ranks_;
};

}  // namespace shellcube::fragment
