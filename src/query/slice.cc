#include "query/slice.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>

namespace shellcube::query {

Result<std::shared_ptr<const Slice>> Slice::Open(
    std::vector<std::shared_ptr<const fragment::Run>> runs) {
  auto slice = std::make_shared<Slice>();
  // Entities are numbered as the largest run meets them, so that its scan visits them in order.
  std::ranges::stable_sort(runs, std::greater(), &fragment::Run::rows);
  absl::flat_hash_map<std::int64_t, std::uint32_t> numbers;
  for (std::shared_ptr<const fragment::Run>& run : runs) {
    slice->rows_ += run->rows();
    const auto segments = SC_TRY(run->Segments());
    Part& part = slice->parts_.emplace_back(std::move(run));
    if (!segments) continue;
    part.segment_starts = segments->starts;
    constexpr std::uint32_t kUnknown = ~0U;
    std::vector<std::uint32_t> known(segments->ids.count, kUnknown);
    part.low_halves.resize(64 * fragment::WordsFor(segments->entities.count));
    for (std::size_t segment = 0; segment < segments->entities.count; ++segment) {
      const auto position = static_cast<std::size_t>(segments->entities[segment]);
      if (known[position] == kUnknown) {
        const auto [found, is_new] = numbers.try_emplace(segments->ids[position], numbers.size());
        if (is_new) slice->entities_.push_back(found->first);
        known[position] = found->second;
      }
      part.low_halves[segment] = known[position];
      if (const std::uint32_t high = known[position] >> 16; high != 0) {
        part.high_halves.resize(part.low_halves.size());
        part.high_halves[segment] = high;
      }
    }
  }
  return slice;
}

}  // namespace shellcube::query
