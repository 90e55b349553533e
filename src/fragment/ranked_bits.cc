#include "fragment/ranked_bits.h"

#include <algorithm>

namespace shellcube::fragment {

RankedCopy::RankedCopy(std::span<const Word> words)
    : steps_((words.size() + RankedBits::kStepWords - 1) / RankedBits::kStepWords),
      words_(std::make_unique_for_overwrite<Word[]>((steps_ * RankedBits::kStepWords) + 1)),
      ranks_(std::make_unique_for_overwrite<std::uint32_t[]>(steps_ + 1)) {
  std::ranges::copy(words, words_.get());
  // The last step is made whole, and kernels may read one word more.
  std::fill(&words_[words.size()], &words_[steps_ * RankedBits::kStepWords] + 1, 0);
  std::uint32_t rank = ranks_[0] = 0;
  for (std::size_t step = 0; step < steps_; ++step) {
    for (std::size_t w = 0; w < RankedBits::kStepWords; ++w) {
      rank += std::popcount(words_[(step * RankedBits::kStepWords) + w]);
    }
    ranks_[step + 1] = rank;
  }
}

}  // namespace shellcube::fragment
