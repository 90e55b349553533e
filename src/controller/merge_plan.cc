#include "controller/merge_plan.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <map>
#include <ranges>

#include "cluster/derived/tables.h"
#include "cluster/placement/families.h"
#include "cluster/placement/placement.h"
#include "cluster/snapshot.h"
#include "cluster/transfer/deltas.h"
#include "cluster/transfer/relayout.h"
#include "controller/copy_plan.h"
#include "fragment/periods.h"
#include "fragment/run_builder.h"
#include "schema/delta_cutter.h"

namespace shellcube::controller {
namespace {

// Higher leaves a scan fewer runs, and rewrites each row more often.
constexpr std::uint64_t kTierRatio = 4;
// Below these sizes, what a file costs a query hardly depends on its size.
constexpr std::uint64_t kLeastRows = 4096;
constexpr std::uint64_t kLeastBytes = 64 << 10;
constexpr int kManyFiles = 8;
constexpr int kMergesPerNode = 4;

std::uint64_t Weight(const pb::Shard& shard, const pb::File& file) {
  return shard.key().kind() == pb::SHARD_KIND_SLICE ? std::max(file.rows(), kLeastRows)
                                                    : std::max(file.bytes(), kLeastBytes);
}

std::uint64_t MostRunRows(const pb::TableSchema& schema, const pb::Shard& shard,
                          const Liveness& liveness) {
  std::uint64_t rows = fragment::kMaxRunRows;
  for (const std::uint32_t home : shard.homes()) {
    const std::uint64_t bytes = liveness[home].status.build_bytes();
    if (bytes > 0) rows = std::min(rows, fragment::MostRunRows(schema, bytes));
  }
  return rows;
}

// Merging stops at a delta that is half full, and takes no more than the controller can hold.
std::vector<pb::File>::const_iterator EndOfSmallDeltas(const std::vector<pb::File>& files,
                                                       std::uint64_t full_bytes) {
  std::uint64_t bytes = 0;
  return std::ranges::find_if(files, [&](const pb::File& file) {
    bytes += file.bytes();
    return file.bytes() >= full_bytes / 2 || bytes > kManyFiles * full_bytes;
  });
}

// The files that may be merged, in the order in which they join in.
std::vector<pb::File> Candidates(const pb::Shard& shard, std::uint64_t most_run_rows) {
  std::vector<pb::File> files(shard.files().rbegin(), shard.files().rend());
  switch (shard.key().kind()) {
    case pb::SHARD_KIND_WITHDRAWN:
    case pb::SHARD_KIND_DICTIONARY:  // Only neighbours merge, and many deltas cost a query nothing.
      files.erase(EndOfSmallDeltas(files, schema::FullDeltaBytes(cluster::BytesOf(shard))),
                  files.end());
      return files.size() > kManyFiles ? files : std::vector<pb::File>();
    case pb::SHARD_KIND_SLICE:
      std::erase_if(files, [&](const pb::File& run) {
        return fragment::IsSealed(run.rows(), most_run_rows);
      });
      [[fallthrough]];
    case pb::SHARD_KIND_CUBE:
      std::ranges::stable_sort(files, {},
                               [&](const pb::File& file) { return Weight(shard, file); });
      return files;
    default:
      return {};
  }
}

cluster::Merge MergeOf(const pb::Shard& shard, std::span<const pb::File> files) {
  cluster::Merge merge{.input = shard};
  merge.input.mutable_files()->Assign(files.begin(), files.end());
  return merge;
}

// Keeps each node's first few merges.
std::vector<cluster::Merge> Ration(std::vector<cluster::Merge> merges) {
  absl::flat_hash_map<std::pair<std::uint32_t, int>, int> counts;
  std::vector<cluster::Merge> kept;
  for (cluster::Merge& merge : merges) {
    if (merge.input.files().empty() ||
        ++counts[{merge.input.homes(0), merge.input.key().kind()}] <= kMergesPerNode) {
      kept.push_back(std::move(merge));
    }
  }
  return kept;
}

}  // namespace

std::vector<pb::File> FilesToMerge(const pb::TableSchema& schema, const pb::Shard& shard,
                                   const Liveness& liveness) {
  std::map<std::int32_t, std::vector<pb::File>> by_period;
  for (pb::File& file : Candidates(shard, MostRunRows(schema, shard, liveness))) {
    by_period[file.period()].push_back(std::move(file));
  }
  for (std::vector<pb::File>& files : by_period | std::views::values) {
    std::size_t count = 0;
    std::uint64_t smaller = 0;
    for (std::size_t i = 0; i < files.size(); ++i) {
      const std::uint64_t weight = Weight(shard, files[i]);
      if (weight <= kTierRatio * smaller) count = i + 1;
      smaller += weight;
    }
    if (count == 0) continue;
    files.resize(count);
    std::ranges::reverse(files);
    return std::move(files);
  }
  const auto old = std::ranges::find(shard.files(), false, &pb::File::is_tiled);
  if (shard.key().kind() != pb::SHARD_KIND_SLICE || old == shard.files().end()) return {};
  return {*old};
}

std::vector<cluster::Merge> PlanCompaction(const pb::Table& table, const Liveness& liveness,
                                           bool loading) {
  std::vector<cluster::Merge> merges;
  for (const pb::Shard& shard : table.shards()) {
    const std::vector<pb::File> files = FilesToMerge(table.schema(), shard, liveness);
    if (std::ssize(files) > (loading ? kManyFiles : 0) && IsSettled(shard, liveness)) {
      merges.push_back(MergeOf(shard, files));
    }
  }
  std::ranges::stable_sort(merges, std::greater(),
                           [](const cluster::Merge& merge) { return merge.input.files_size(); });
  return Ration(std::move(merges));
}

std::uint32_t WantedSlices(const pb::State& state, const pb::Table& table) {
  // With no entity, a split would part rows from their keys.
  if (!table.schema().has_entity() &&
      std::ranges::any_of(table.erasing().rows().marks(), &pb::Mark::has_keys)) {
    return 1;
  }
  if (table.has_derived()) {  // A split that has begun is finished.
    return std::max(cluster::SlicesOfDerived(state, table, cluster::RowsOf(table)),
                    cluster::MostSlicesOfFamily({}, table));
  }
  std::uint64_t rows = 0;
  for (const pb::Table* member : cluster::FamilyOf(state, table)) {
    rows = std::max(rows, cluster::RowsOf(*member));
  }
  return std::max(cluster::WantedSlices(state, rows), cluster::MostSlicesOfFamily(state, table));
}

bool NeedsSplit(const pb::Shard& shard, std::uint32_t wanted_slices) {
  return shard.key().kind() == pb::SHARD_KIND_SLICE && shard.key().id() < wanted_slices;
}

std::vector<cluster::Merge> PlanSplits(const pb::State& state, const pb::Table& table,
                                       const Liveness& liveness) {
  const std::uint32_t wanted = WantedSlices(state, table);
  std::vector<cluster::Merge> merges;
  for (const pb::Shard& shard : table.shards()) {
    if (!NeedsSplit(shard, wanted) || !IsSettled(shard, liveness)) continue;
    cluster::Merge& merge = merges.emplace_back(shard);
    const std::uint32_t parts = wanted / std::bit_floor(shard.key().id());
    for (std::uint32_t part = 0; part < parts; ++part) {
      pb::Shard& output = merge.outputs.emplace_back(shard);
      output.clear_files();
      output.mutable_key()->set_id(shard.key().id() * parts + part);
    }
  }
  return Ration(std::move(merges));
}

std::vector<cluster::Merge> LeftToSplit(const pb::Table& table,
                                        std::span<const cluster::Merge> splits) {
  std::vector<cluster::Merge> left(splits.begin(), splits.end());
  for (cluster::Merge& split : left) {
    const pb::Shard* now = cluster::FindShard(table, pb::SHARD_KIND_SLICE, split.input.key().id());
    pb::Shard gained = now != nullptr ? *now : pb::Shard();
    if (!cluster::ReplaceMerged(gained, split.input, {})) gained.clear_files();
    *split.input.mutable_files() = gained.files();
  }
  return left;
}

bool RecordMerges(pb::Table& table, std::span<const cluster::Merge> merges,
                  std::span<const pb::Shard> outputs) {
  auto& shards = *table.mutable_shards();
  cluster::ShardIndex<pb::Shard> index;
  for (pb::Shard& shard : shards) index[cluster::IdOf(shard.key())] = &shard;

  bool changed = false;
  for (const cluster::Merge& merge : merges) {
    const auto made = outputs.first(std::max<std::size_t>(merge.outputs.size(), 1));
    outputs = outputs.subspan(made.size());
    pb::Shard* shard = index[cluster::IdOf(merge.input.key())];
    const bool is_split = !merge.outputs.empty();
    if (shard == nullptr || (is_split && shard->files_size() != merge.input.files_size())) continue;
    if (!cluster::ReplaceMerged(*shard, merge.input, made.front())) continue;
    changed = true;
    for (std::size_t i = 0; i < merge.outputs.size(); ++i) {
      pb::Shard& part = i == 0 ? *shard : *shards.Add();
      *part.mutable_key() = merge.outputs[i].key();
      *part.mutable_homes() = shard->homes();
      *part.mutable_files() = made[i].files();
    }
  }
  return changed;
}

}  // namespace shellcube::controller
