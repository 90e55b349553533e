#include "cluster/transfer/relayout.h"

#include <algorithm>
#include <map>
#include <optional>
#include <random>
#include <set>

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

// Learned cuboids hold the same facts under any layout, so the table keeps its own.
void AdoptLayout(const pb::State& state, pb::Layout layout, pb::Table& table) {
  const pb::Layout& old = table.layout();
  *layout.mutable_learned() = old.learned();
  for (const cube::Kind kind : cube::kKinds) cube::SetLag(layout, kind, cube::LagOf(old, kind));
  cube::NoteEntities(layout, cube::EntitiesIn(old));
  layout.set_last_cuboid_id(old.last_cuboid_id());
  *table.mutable_layout() = std::move(layout);
  PlaceCubeFragments(state, table);
}

// A slice that has been merged or split meanwhile keeps what it has.
void RecordRebuilt(const pb::Table& before, std::span<const pb::Shard> rebuilt, pb::Table& table) {
  ShardIndex<const pb::Shard> inputs;
  for (const pb::Shard& shard : before.shards()) inputs[IdOf(shard.key())] = &shard;
  ShardIndex<pb::Shard> shards;
  for (pb::Shard& shard : *table.mutable_shards()) shards[IdOf(shard.key())] = &shard;
  for (const pb::Shard& output : rebuilt) {
    const ShardId id = IdOf(output.key());
    if (output.key().kind() == pb::SHARD_KIND_CUBE) {
      *shards.at(id)->mutable_files() = output.files();
    } else if (shards.contains(id)) {
      std::ignore = ReplaceMerged(*shards.at(id), *inputs.at(id), output);
    }
  }
}

// False if facts were removed, or the schema changed, meanwhile.
Result<bool> TryRelayout(Cluster& cluster, const ChangeOptions& options,
                         const LayoutChooser& choose) {
  const auto change = SC_TRY(Change::Begin(cluster, options));
  const pb::State& base = change->base()->state;
  const auto old =
      std::ranges::find(base.tables(), std::to_underlying(options.table), &pb::Table::id);
  if (old == base.tables().end() || !old->has_layout()) return true;

  Files files(cluster.network(), base.nodes());
  const pb::Layout layout = SC_TRY(choose(*old, files));
  pb::Table planned = *old;
  AdoptLayout(base, layout, planned);
  // That would lose marked rows, or repeat a purge's work. The runs then take the new layout only
  // as they are merged or purged.
  const bool rewrite_all = !HasMarks(*old) && old->erasing().slices().empty() &&
                           !std::ranges::equal(old->layout().fragment_by(), layout.fragment_by());
  const std::vector<pb::Shard> rebuilt =
      SC_TRY(Rebuild(cluster.network(), change->id(), base.nodes(), planned, rewrite_all));

  bool is_overtaken = false;
  std::optional<std::vector<pb::Shard>> deltas;  // The lock keeps them up to date.
  const auto record = [&](pb::State& state) -> Result<Effect> {
    pb::Table* table = FindTable(state, options.table);
    if (table == nullptr) return Effect::kNone;
    // Without cubes, the count takes in marked rows.
    const bool has_same_marks = HasCubes(*old) ? HasCubes(*table) : HaveSameMarks(*old, *table);
    is_overtaken = !HasOnlyGained(*old, *table) || !has_same_marks ||
                   table->schema().SerializeAsString() != old->schema().SerializeAsString();
    if (is_overtaken) return Effect::kNone;
    AdoptLayout(state, layout, *table);
    if (!deltas && table->batches() != old->batches()) {
      deltas = SC_TRY(
          Rebuild(cluster.network(), change->id(), state.nodes(), LaterBatches(*old, *table)));
    }
    RecordRebuilt(*old, rebuilt, *table);
    if (deltas) AppendFiles(*table, *deltas);
    return Effect::kNewLayout;
  };
  SC_TRY(options.lock == pb::TABLE_LOCK_NONE ? change->CommitLocked(pb::TABLE_LOCK_REWRITE, record)
                                             : change->Commit(record));
  return !is_overtaken;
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

bool HasOnlyGained(const pb::Table& before, const pb::Table& after) {
  std::uint64_t rows = RowsOf(before);
  for (const pb::Batch& batch : after.batch_log()) {
    if (batch.number() > before.batches()) rows += batch.rows();
  }
  return rows == RowsOf(after);
}

pb::Table LaterBatches(const pb::Table& before, pb::Table table) {
  std::set<Digest> known;
  for (const pb::Shard& shard : before.shards()) {
    for (const pb::File& file : shard.files()) known.insert(DigestOf(file));
  }
  for (pb::Shard& shard : *table.mutable_shards()) {
    google::protobuf::erase_if(*shard.mutable_files(),
                               [&](const pb::File& run) { return known.contains(DigestOf(run)); });
  }
  *table.mutable_erasing()->mutable_rows()->add_marks() = MarkOfBatches(1, before.batches());
  return table;
}

bool Outgrows(const pb::Table& table, std::uint64_t rows) {
  if (!table.has_layout() || table.has_derived()) return false;
  const std::uint64_t planned = table.layout().planned_rows();
  return planned == 0 ? rows > 0 : rows >= std::max(kLeastRows, kGrowthFactor * planned);
}

// Planners' estimates are then as far off as they are just before any new layout.
void AskForNewLayout(pb::Table& table) {
  pb::Layout& layout = *table.mutable_layout();
  layout.set_planned_rows(std::min(layout.planned_rows(), RowsOf(table) / kGrowthFactor));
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
  if (SC_TRY(TryRelayout(cluster, options, choose))) return {};
  options.lock = pb::TABLE_LOCK_REWRITE;
  SC_TRY(TryRelayout(cluster, options, choose));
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
