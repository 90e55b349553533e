#include "query/scan/group/level_cells.h"

#include <ranges>

namespace shellcube::query::scan {

void LevelCells::Read(Selection& selection, std::span<const Key> keys,
                      std::span<const std::uint64_t> radices, std::uint32_t* out) {
  decltype(multiples_) multiples(keys.size());
  for (std::uint32_t stride = 1, key = keys.size(); key-- > 0; stride *= radices[key]) {
    const SliceColumn* level = keys[key].level;
    multiples[key] = {.stride = stride, .count = level != nullptr ? level->labels.size : 0};
  }
  if (const bool are_new = multiples != multiples_; are_new || !is_bound_) {
    terms_.resize(keys.size());
    std::vector<TermSums<std::uint32_t>::Level> levels;
    for (auto [key, own, terms] : std::views::zip(keys, multiples, terms_)) {
      terms.resize(own.count);
      for (std::uint32_t code = 0; code < own.count; ++code) terms[code] = code * own.stride;
      if (key.level != nullptr) levels.push_back({.column = key.level, .terms = terms});
    }
    sums_.Bind(std::move(levels), are_new);
    multiples_ = multiples;
    is_bound_ = true;
  }
  sums_.Read(selection, out);
  for (const auto& [key, own] : std::views::zip(keys, multiples)) {
    if (key.level != nullptr) continue;
    JoinIndexes({.low = out, .high = key.digits, .stride = own.stride}, selection.size(), out);
  }
}

}  // namespace shellcube::query::scan
