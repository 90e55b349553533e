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
  RankedCopy(const RankedCopy&) = delete;
  RankedCopy& operator=(const RankedCopy&) = delete;
  ~RankedCopy();

  [[nodiscard]] RankedBits bits() const { return {.words = words_.get(), .ranks = ranks_.get()}; }
  [[nodiscard]] std::size_t set_bits() const { return ranks_[steps_]; }

  // Whether all of the process's copies are within their limit, so that this one may be kept.
  // Unlike the pages that they come from, the kernel can't take them back.
  [[nodiscard]] static bool HasRoom();
  static void SetLimit(std::size_t bytes);  // At first there is none.
  [[nodiscard]] static std::size_t total_bytes();

 private:
  std::size_t steps_;
  std::size_t bytes_;
  std::unique_ptr<Word[]> words_;
  std::unique_ptr<std::uint32_t[]> ranks_;
};

}  // namespace shellcube::fragment
