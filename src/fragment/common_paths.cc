// The file is SCPATH01, and for each dimension its counts of levels and paths, and each level's
// column id and labels (base/packing.h).
#include "fragment/common_paths.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

#include "base/bytes.h"
#include "base/packing.h"
#include "fragment/rank_code.h"

namespace shellcube::fragment {
namespace {

constexpr std::string_view kMagic = "SCPATH01";
// Where over one row in so many has a path of its own, few of those paths will come again.
constexpr std::uint64_t kRowsForALonePath = 10;

}  // namespace

Result<CommonPaths> CommonPaths::Read(std::string_view bytes) {
  Unpacker in(bytes.substr(std::min(bytes.size(), kMagic.size())));
  in.Require(bytes.starts_with(kMagic));
  CommonPaths common;
  common.checksum_ = Checksum(bytes) | 1;
  while (in.ok() && !in.finished()) {
    const std::uint64_t levels = in.Number();
    const std::uint64_t size = in.Number();
    if (!in.Require(levels > 0 && levels <= PathSet::kMaxLevels && size <= kMostRank)) break;
    Dimension dimension{.ranks = PathSet(levels)};
    while (dimension.levels.size() < levels) {
      dimension.levels.push_back(static_cast<ColumnId>(in.Number()));
      dimension.paths.push_back(in.Values(size));
    }
    if (!in.ok()) break;
    dimension.ranks.Add(dimension.paths);
    in.Require(dimension.ranks.size() == size);
    common.dimensions_.push_back(std::move(dimension));
  }
  if (in.finished()) return common;
  return Fail(code::kCorrupt, "a batch's common paths are damaged");
}

void PathCounter::Add(const Facts& facts) {
  rows_ += facts.rows;
  for (const DimensionFacts& added : facts.dimensions | std::views::drop(dimensions_.size())) {
    dimensions_.push_back({.levels = added.levels, .paths = PathSet(added.levels.size())});
  }
  for (auto&& [own, added] : std::views::zip(dimensions_, facts.dimensions)) {
    SC_CHECK(own.levels == added.levels);
    const std::span<const std::uint32_t> numbers = own.paths.Add(added.paths);
    own.counts.resize(own.paths.size());
    for (const std::uint32_t member : added.members) ++own.counts[numbers[member]];
  }
}

std::string PathCounter::Finish() const {
  Packer out;
  Column ranked;
  for (const auto& [levels, paths, counts] : dimensions_) {
    const bool has_many_lone = std::ranges::count(counts, 1) * kRowsForALonePath > rows_;
    std::vector<std::uint32_t> order;
    for (std::uint32_t path = 0; path < counts.size(); ++path) {
      if (counts[path] > (has_many_lone ? 1 : 0)) order.push_back(path);
    }
    std::ranges::stable_sort(order, std::greater(), [&](std::uint32_t one) { return counts[one]; });
    order.resize(std::min<std::size_t>(order.size(), kMostRank));
    out.Number(levels.size());
    out.Number(order.size());
    for (const auto& [level, labels] : std::views::zip(levels, paths.Paths())) {
      out.Number(std::to_underlying(level));
      TakeRows(labels, order, ranked);
      out.Values(ranked);
    }
  }
  return std::string(kMagic) + std::move(out).Finish();
}

}  // namespace shellcube::fragment
