#include "generate/random.h"

#include <cmath>
#include <numeric>

namespace shellcube::generate {

std::vector<double> ZipfWeights(std::size_t count, double exponent) {
  std::vector<double> weights(count);
  for (std::size_t rank = 0; rank < count; ++rank) {
    weights[rank] = std::pow(static_cast<double>(rank + 1), -exponent);
  }
  return weights;
}

WeightedChoice::WeightedChoice(std::span<const double> weights) : slots_(weights.size()) {
  const double mean =
      std::accumulate(weights.begin(), weights.end(), 0.0) / static_cast<double>(weights.size());
  std::vector<double> left;
  std::vector<std::uint32_t> light;
  std::vector<std::uint32_t> heavy;
  for (std::uint32_t index = 0; index < weights.size(); ++index) {
    left.push_back(weights[index] / mean);
    (left.back() < 1 ? light : heavy).push_back(index);
    slots_[index] = {.keep_below = 0, .alias = index};
  }
  while (!light.empty() && !heavy.empty()) {
    const std::uint32_t index = light.back();
    const std::uint32_t donor = heavy.back();
    light.pop_back();
    slots_[index] = {.keep_below = static_cast<std::uint32_t>(left[index] * 0x1p32),
                     .alias = donor};
    left[donor] -= 1 - left[index];
    if (left[donor] < 1) {
      heavy.pop_back();
      light.push_back(donor);
    }
  }
}

}  // namespace shellcube::generate
