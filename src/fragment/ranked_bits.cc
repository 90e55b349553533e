#include "fragment/ranked_bits.h"

#include <algorithm>
#include <atomic>
#include <limits>

namespace shellcube::fragment {
namespace {

constinit std::atomic<std::size_t> all_bytes = 0;
constinit std::atomic<std::size_t> limit_bytes = std::numeric_limits<std::size_t>::max();

}  // namespace

RankedCopy::RankedCopy(std::span<const Word> words)
    : steps_((words.size() + RankedBits::kStepWords - 1) / RankedBits::kStepWords),
      bytes_(words.size_bytes() + (steps_ * sizeof(std::uint32_t))),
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
  all_bytes += bytes_;
}

RankedCopy::~RankedCopy() { all_bytes -= bytes_; }

bool RankedCopy::HasRoom() { return all_bytes <= limit_bytes; }

void RankedCopy::SetLimit(std::size_t bytes) { limit_bytes = bytes; }

std::size_t RankedCopy::total_bytes() { return all_bytes; }

}  // namespace shellcube::fragment
