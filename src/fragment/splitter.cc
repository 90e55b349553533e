#include "fragment/splitter.h"

#include <algorithm>
#include <deque>
#include <numeric>

namespace shellcube::fragment {
namespace {

// One level of one dimension.
struct Cut {
  std::span<const std::uint32_t> paths;  // Of each row.
  const Cut* finer = nullptr;            // The next level, in the first dimension only.
  std::vector<std::uint32_t> ancestors;  // Of each path: its member at this level.

  [[nodiscard]] std::uint32_t MemberOf(std::uint32_t row) const { return ancestors[paths[row]]; }
};

Cut MakeCut(const SplitDimension& dimension, std::size_t level) {
  const LevelCodes& codes = dimension.codes->levels[level];
  Cut cut{.paths = dimension.members};
  for (const std::uint32_t code : dimension.codes->codes) {
    const std::uint32_t prefix = code >> (dimension.codes->bits() - codes.bits);
    cut.ancestors.push_back(std::ranges::upper_bound(codes.starts, prefix) - codes.starts.begin());
  }
  return cut;
}

// Neighbouring members that stay together.
struct Bucket {
  std::uint32_t rows = 0;
  bool is_heavy = false;
};

class Splitter {
 public:
  explicit Splitter(std::size_t fragment_rows) : fragment_rows_(fragment_rows) {}

  void Split(std::span<std::uint32_t> rows, std::span<const Cut* const> cuts) {
    if (cuts.empty() || rows.size() < 2 * fragment_rows_) {
      ends_.push_back((ends_.empty() ? 0 : ends_.back()) + rows.size());
      return;
    }
    const std::size_t half = rows.size() / 2;
    for (const Bucket& bucket : Distribute(rows, *cuts[0])) {
      std::vector<const Cut*> rest(bucket.is_heavy ? cuts.begin() + 1 : cuts.end(), cuts.end());
      if (bucket.rows > half) {
        std::ranges::stable_partition(rest, [&](const Cut* cut) { return cut == cuts[0]->finer; });
      }
      Split(rows.first(bucket.rows), rest);
      rows = rows.subspan(bucket.rows);
    }
  }

  std::vector<std::uint32_t> Finish() && { return std::move(ends_); }

 private:
  std::vector<Bucket> Distribute(std::span<std::uint32_t> rows, const Cut& cut) const {
    std::vector<std::uint32_t> members(rows.size());
    std::ranges::transform(rows, members.begin(), [&](auto row) { return cut.MemberOf(row); });
    const auto [low, high] = std::ranges::minmax(members);
    std::vector<std::uint32_t> counts(high - low + 1);
    for (const std::uint32_t member : members) ++counts[member - low];

    std::vector<Bucket> buckets;
    std::vector<std::uint32_t> bucket_of(counts.size());
    for (std::size_t member = 0; member < counts.size(); ++member) {
      if (counts[member] == 0) continue;
      const bool is_heavy = counts[member] >= fragment_rows_;
      if (is_heavy || buckets.empty() || buckets.back().rows >= fragment_rows_) {
        buckets.push_back({.is_heavy = is_heavy});
      }
      buckets.back().rows += counts[member];
      bucket_of[member] = buckets.size() - 1;
    }

    std::vector<std::uint32_t> next(buckets.size());
    for (std::size_t i = 1; i < next.size(); ++i) next[i] = next[i - 1] + buckets[i - 1].rows;
    const std::vector<std::uint32_t> before(rows.begin(), rows.end());
    for (std::size_t i = 0; i < before.size(); ++i) {
      rows[next[bucket_of[members[i] - low]]++] = before[i];
    }
    return buckets;
  }

  std::size_t fragment_rows_;
  std::vector<std::uint32_t> ends_;
};

}  // namespace

std::vector<std::uint32_t> SplitRows(std::span<const SplitDimension> dimensions,
                                     std::size_t fragment_rows, std::span<std::uint32_t> rows) {
  std::size_t depth = 0;
  for (const SplitDimension& dimension : dimensions) {
    depth = std::max(depth, dimension.codes->levels.size());
  }
  std::deque<Cut> cuts;
  std::vector<const Cut*> order;
  Cut* coarser = nullptr;
  for (std::size_t level = 0; level < depth; ++level) {
    for (const SplitDimension& dimension : dimensions) {
      if (level >= dimension.codes->levels.size()) continue;
      Cut& cut = cuts.emplace_back(MakeCut(dimension, level));
      order.push_back(&cut);
      if (&dimension != dimensions.data()) continue;
      if (coarser != nullptr) coarser->finer = &cut;
      coarser = &cut;
    }
  }
  Splitter splitter(fragment_rows);
  splitter.Split(rows, order);
  return std::move(splitter).Finish();
}

}  // namespace shellcube::fragment
