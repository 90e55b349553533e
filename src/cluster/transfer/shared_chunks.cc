#include "cluster/transfer/shared_chunks.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <vector>

namespace shellcube::cluster {
namespace {

// Larger chunks save few bytes, and splitting costs a copy.
constexpr std::uint64_t kEnoughChunkRows = 512;
// Slices that share are built together, at about 1 KB a row.
constexpr std::uint64_t kMostRowsTogether = 1 << 17;
// If the guess is far too low, runs come out this many times smaller than they might.
constexpr std::uint64_t kMostSlicesTogether = 16;

}  // namespace

void ShareChunks(pb::BuildPlan& plan, std::uint64_t rows, std::size_t parts) {
  const std::uint64_t slice_rows = (rows / std::max(plan.slices_size(), 1)) + 1;
  const std::uint64_t together = std::min(
      std::min(kEnoughChunkRows * parts, kMostRowsTogether) / slice_rows, kMostSlicesTogether);
  if (together < 2) return;

  std::map<std::uint32_t, std::vector<pb::BuildTarget>> by_builder;
  for (const pb::BuildTarget& slice : plan.slices()) by_builder[slice.builders(0)].push_back(slice);
  plan.clear_slices();
  std::map<std::uint32_t, std::size_t> reserved;  // Slices, by their first reserve.
  const auto of_reserve = [&](const pb::BuildTarget& slice) -> std::size_t& {
    return reserved[slice.builders(std::min(slice.builders_size() - 1, 1))];
  };
  for (const auto& [builder, slices] : by_builder) {
    for (const auto group : std::views::chunk(slices, static_cast<std::ptrdiff_t>(together))) {
      const pb::BuildTarget& model = *std::ranges::min_element(group, {}, of_reserve);
      of_reserve(model) += group.size();
      for (const pb::BuildTarget& slice : group) {
        pb::BuildTarget& added = *plan.add_slices() = slice;
        *added.mutable_builders() = model.builders();
        added.set_shares_chunks(&slice != &group.front());
      }
    }
  }
}

}  // namespace shellcube::cluster
