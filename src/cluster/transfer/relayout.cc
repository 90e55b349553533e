#include "cluster/transfer/relayout.h"

#include <algorithm>
#include <map>
#include <random>

#include "base/file_digest.h"
#include "cluster/erasure/marks.h"
#include "cluster/placement/placement.h"
#include "cluster/transfer/build.h"
#include "cube/kinds.h"
#include "cube/layout.h"
#include "fragment/run.h"

namespace shellcube::cluster {
namespace {

// All the rebuilds of a table's life then cost a third more than its last.
constexpr std::uint64_t kGrowthFactor = 4;
// No layout makes much difference to a smaller table.
constexpr std::uint64_t kLeastRows = 4096;

// Each row with probability `share`. A run is sorted, so its first rows would not do.
Result<fragment::Facts> SampleRun(Files& files, const pb::File& file, double share) {
  const auto run = SC_TRY(fragment::Run::Open(SC_TRY(files.Get(file))));
  const fragment::Facts facts = SC_TRY(run->Decode());
  std::mt19937_64 random(file.hash_low());
  std::bernoulli_distribution is_taken(share);
  std::vector<std::uint32_t> rows;
  for (std::uint32_t row = 0; row < facts.rows; ++row) {
    if (is_taken(random)) rows.push_back(row);
  }
  return fragment::Take(facts, rows);
}

}  // namespace

std::uint64_t RowsOf(const pb::Table& table) {
  std::uint64_t rows = 0;
  for (const pb::Shard& shard : table.shards()) {
    if (shard.key().kind() != pb::SHARD_KIND_SLICE) continue;
    for (const pb::File& file : shard.files()) rows += file.rows();
  }
  return rows - table.erasing().marked_rows();
}

bool Outgrows(const pb::Table& table, std::uint64_t rows) {
  if (!table.has_layout()) return false;
  const std::uint64_t planned = table.layout().planned_rows();
  return planned == 0 ? rows > 0 : rows >= std::max(kLeastRows, kGrowthFactor * planned);
}

// Each slice is a fair sample of the table, so the first few are enough.
Result<fragment::Facts> SampleRuns(const pb::Table& table, Files& files, std::size_t wanted_rows,
                                   std::size_t from_rows) {
  std::vector<const pb::File*> runs;
  std::uint64_t rows = 0;
  for (const pb::Shard& shard : table.shards()) {
    if (shard.key().kind() != pb::SHARD_KIND_SLICE || rows >= from_rows) continue;
    for (const pb::File& file : shard.files()) {
      runs.push_back(&file);
      rows += file.rows();
    }
  }
  std::vector<fragment::Facts> parts;
  for (const pb::File* run : runs) {
    const double share =
        std::min(1.0, static_cast<double>(wanted_rows) / static_cast<double>(rows));
    parts.push_back(SC_TRY(SampleRun(files, *run, share)));
  }
  return fragment::Concatenate(table.schema(), parts);
}

Result<pb::Layout> LayoutFromRuns(const pb::Table& table, Files& files) {
  return cube::ChooseLayout(
      table.schema(),
      SC_TRY(SampleRuns(table, files, cube::kLayoutSampleRows, cube::kLayoutSampleRows)),
      RowsOf(table));
}

Status Relayout(Cluster& cluster, ChangeOptions options, const LayoutChooser& choose) {
  const TableId id = options.table;
  const auto change = SC_TRY(Change::Begin(cluster, std::move(options)));
  const pb::State& base = change->base()->state;
  const auto old = std::ranges::find(base.tables(), std::to_underlying(id), &pb::Table::id);
  if (old == base.tables().end() || !old->has_layout()) return {};

  Files files(cluster.network(), base.nodes());
  pb::Table planned = *old;
  *planned.mutable_layout() = SC_TRY(choose(*old, files));
  // Learned cuboids hold the same facts under any layout.
  *planned.mutable_layout()->mutable_learned() = old->layout().learned();
  for (const cube::Kind kind : cube::kKinds)
    cube::SetLag(*planned.mutable_layout(), kind, cube::LagOf(old->layout(), kind));
  cube::NoteEntities(*planned.mutable_layout(), cube::EntitiesIn(old->layout()));
  planned.mutable_layout()->set_last_cuboid_id(old->layout().last_cuboid_id());
  PlaceCubeFragments(base, planned);
  // That would lose marked rows. The runs then take the new layout only as they are merged.
  const bool rewrite_all =
      !HasKeptRows(*old) &&
      !std::ranges::equal(old->layout().fragment_by(), planned.layout().fragment_by());
  const std::vector<pb::Shard> rebuilt =
      SC_TRY(Rebuild(cluster.network(), change->id(), base.nodes(), planned, rewrite_all));
  SC_TRY(change->Commit([&](pb::State& state) -> Result<Effect> {
    pb::Table* table = FindTable(state, id);
    if (table == nullptr || !HaveSameMarks(*table, *old)) return Effect::kNone;
    *table->mutable_layout() = planned.layout();
    PlaceCubeFragments(state, *table);
    ReplaceFiles(*table, rebuilt);
    if (rewrite_all && HasMarks(*old)) {
      NotePurged(*table, SlicesToPurge(*old), old->erasing().marked_rows());
    }
    return Effect::kNewLayout;
  }));
  return {};
}

void ReplaceFiles(pb::Table& table, std::span<const pb::Shard> rebuilt) {
  const auto key_of = [](const pb::Shard& shard) {
    return std::pair(shard.key().kind(), shard.key().id());
  };
  std::map<std::pair<pb::ShardKind, std::uint32_t>, const pb::Shard*> by_key;
  for (const pb::Shard& shard : rebuilt) by_key[key_of(shard)] = &shard;
  for (pb::Shard& shard : *table.mutable_shards()) {
    const auto replacement = by_key.extract(key_of(shard));
    if (replacement) *shard.mutable_files() = replacement.mapped()->files();
  }
  SC_CHECK(by_key.empty());
}

// Equal batches give equal cube deltas, so a file may be listed twice, and then counts twice.
bool ReplaceMerged(pb::Shard& shard, const pb::Shard& input, const pb::Shard& output) {
  std::map<Digest, int> unfound;
  for (const pb::File& file : input.files()) ++unfound[DigestOf(file)];
  google::protobuf::RepeatedPtrField<pb::File> files;
  int found = 0;
  for (const pb::File& file : shard.files()) {
    if (unfound[DigestOf(file)]-- <= 0) {
      *files.Add() = file;
    } else if (found++ == 0) {
      files.MergeFrom(output.files());
    }
  }
  if (found != input.files_size()) return false;
  *shard.mutable_files() = std::move(files);
  return true;
}

}  // namespace shellcube::cluster
