#include "cluster/transfer/erasure.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/file_digest.h"
#include "cluster/placement/placement.h"
#include "cluster/transfer/deltas.h"
#include "cluster/transfer/relayout.h"
#include "cluster/transfer/room.h"
#include "cube/learned.h"

namespace shellcube::cluster {
namespace {

using SliceIds = std::set<std::uint32_t>;

// A disk has six slices or more, so an eighth of one is about a fiftieth of the disk.
constexpr std::uint32_t kMostPieces = 8;

// Past one row in so many, groups would lose most of their minima and maxima, so they are rebuilt.
constexpr std::uint64_t kRowsPerSubtracted = 16;

bool IsFilledSlice(const pb::Shard& shard) {
  return shard.key().kind() == pb::SHARD_KIND_SLICE && !shard.files().empty();
}

SliceIds SlicesThatMayHold(const pb::Table& table, const pb::RowDrop& rows) {
  std::vector<SliceId> slices;
  for (const pb::Shard& shard : table.shards() | std::views::filter(IsFilledSlice)) {
    slices.push_back(SliceId{shard.key().id()});
  }
  fragment::Facts entities;
  entities.entities.assign(rows.entities().begin(), rows.entities().end());
  entities.rows = entities.entities.size();
  SliceIds holding;
  for (const auto& [slice, its] :
       std::views::zip(slices, fragment::RowsBySlice(entities, slices, 0))) {
    if (!its.empty() || !rows.batches().empty()) holding.insert(std::to_underlying(slice));
  }
  return holding;
}

SliceIds PendingSlices(const pb::Table& table) {
  const SliceIds listed(table.erasing().slices().begin(), table.erasing().slices().end());
  SliceIds pending;
  for (const pb::Shard& shard : table.shards() | std::views::filter(IsFilledSlice)) {
    for (std::uint32_t ancestor = shard.key().id(); ancestor > 0; ancestor /= 2) {
      if (listed.contains(ancestor)) pending.insert(shard.key().id());
    }
  }
  return pending;
}

Result<Purged> PurgeUnused(Files& files, const Change& change, const pb::Table& table,
                           const fragment::UsedValues& used) {
  return PurgeDictionary(files, change.id(), SoleShard(table, pb::SHARD_KIND_DICTIONARY),
                         std::bind_front(&fragment::UsedValues::Has, &used));
}

bool IsFew(std::uint64_t dropped_rows, std::uint64_t rows) {
  return dropped_rows <= rows / kRowsPerSubtracted;
}

// At most so many of a table's rows are in the batches.
std::uint64_t RowsOfBatches(const pb::Table& table, const pb::RowDrop& rows) {
  std::uint64_t count = 0;
  for (const pb::Batch& batch : table.batch_log()) {
    if (std::ranges::contains(rows.batches(), batch.number())) count += batch.rows();
  }
  return count;
}

// Only the runs that have the rows are decoded. `holding` are slices from before they were dropped.
Result<Rebuilt> Subtract(net::Network& network, const Change& change, const pb::Table& table,
                         const std::vector<pb::Shard>& holding, const pb::RowDrop& rows) {
  const Nodes& nodes = change.base()->state.nodes();
  const CuboidWork work{.fragments = std::views::iota(0U, table.layout().cube_fragments()) |
                                     std::ranges::to<std::set>(),
                        .slices = holding,
                        .drop = rows,
                        .facts = RowsOf(table)};
  Rebuilt left{.shards = SC_TRY(BuildCuboids(network, change.id(), nodes, table, work)).shards,
               .used = SC_TRY(FindUsedValues(network, change.id(), nodes, table, rows))};
  std::ranges::copy_if(table.shards(), std::back_inserter(left.shards), [](const pb::Shard& shard) {
    return shard.key().kind() == pb::SHARD_KIND_SLICE;
  });
  return left;
}

// When no fact is erased. A text id has a number even so, if a part of a load was refused.
Result<Rebuilt> PurgeLabelsOnly(net::Network& network, const Change& change, const pb::Table& table,
                                const pb::RowDrop& rows) {
  if (rows.entities().empty() || table.schema().entity().type() != pb::TYPE_TEXT) return Rebuilt();
  const Nodes& nodes = change.base()->state.nodes();
  Files files(network, nodes);
  const fragment::UsedValues used =
      SC_TRY(FindUsedValues(network, change.id(), nodes, table, rows));
  const Purged purged = SC_TRY(PurgeUnused(files, change, table, used));
  SC_TRY(purged.outcome);
  return Rebuilt{.shards = {purged.dictionary}};
}

// Every slice and group without the rows, and the dictionary without what only they had.
Result<Rebuilt> RebuildWithout(net::Network& network, const Change& change, pb::Table table,
                               const std::vector<pb::Shard>& holding, const pb::RowDrop& rows) {
  const Nodes& nodes = change.base()->state.nodes();
  const std::uint64_t before = RowsOf(table);
  if (IsFew(RowsOfBatches(table, rows), before)) {
    ReplaceFiles(table, SC_TRY(DropRows(network, change.id(), nodes, table, holding, rows)));
    if (RowsOf(table) == before) return PurgeLabelsOnly(network, change, table, rows);
  }
  const std::uint64_t dropped = before - RowsOf(table);
  Result<Rebuilt> rebuilt = Fail(cube::kLacking, {});
  if (dropped > 0 && IsFew(dropped, before)) {
    rebuilt = Subtract(network, change, table, holding, rows);
    if (!rebuilt) spdlog::info("can't subtract from the cubes: {}", rebuilt.error().cause);
  }
  if (!rebuilt && !rebuilt.error().Is(code::kDiskFull)) {
    rebuilt = Rebuild(network, change.id(), nodes, table, rows);
  }
  if (!rebuilt) return rebuilt;
  rebuilt->dropped_rows += dropped;
  Files files(network, nodes);
  const Purged purged = SC_TRY(PurgeUnused(files, change, table, rebuilt->used));
  SC_TRY(purged.outcome);
  rebuilt->shards.push_back(purged.dictionary);
  return rebuilt;
}

Status CommitRound(Change& change, const pb::Table& base, std::span<const pb::Shard> rebuilt,
                   const std::optional<SliceIds>& still_pending) {
  SC_TRY(change.Commit([&](pb::State& state) -> Result<Effect> {
    pb::Table* table = FindTable(state, TableId{base.id()});
    // A frozen copy is marked under its origin's lock, so this round may have missed some rows.
    if (table == nullptr ||
        table->erasing().rows().SerializeAsString() != base.erasing().rows().SerializeAsString()) {
      return Effect::kNone;
    }
    ReplaceFiles(*table, rebuilt);
    if (still_pending) {
      table->mutable_erasing()->mutable_slices()->Assign(still_pending->begin(),
                                                         still_pending->end());
    } else {
      table->clear_erasing();
      state.set_erasure_version(state.version() + 1);
    }
    return Effect::kNewLayout;
  }));
  return {};
}

// A dictionary that doesn't fit at once is purged over several tries, which each read the table.
Status LastRound(net::Network& network, Change& change, const pb::Table& table) {
  const Nodes& nodes = change.base()->state.nodes();
  Rebuilt rebuilt = SC_TRY(Rebuild(network, change.id(), nodes, table, table.erasing().rows()));
  Files files(network, nodes);
  const Purged purged = SC_TRY(PurgeUnused(files, change, table, rebuilt.used));
  if (!purged.outcome) {
    SC_TRY(CommitRound(change, table, {&purged.dictionary, 1}, SliceIds()));
    return purged.outcome;
  }
  rebuilt.shards.push_back(purged.dictionary);
  return CommitRound(change, table, rebuilt.shards, std::nullopt);
}

bool AreOneFamily(const pb::Table& a, const pb::Table& b) {
  const auto family = [](const pb::Table& one) {
    return one.origin() != 0 ? one.origin() : one.id();
  };
  return family(a) == family(b);
}

// The runs of the table's relatives. None, unless they keep every batch that it is erasing.
std::set<Digest> RunsOfKeepers(const pb::State& state, const pb::Table& table) {
  const auto& marked = table.erasing().rows().batches();
  if (marked.empty()) return {};
  std::set<std::uint32_t> unkept(marked.begin(), marked.end());
  std::set<Digest> runs;
  for (const pb::Table& relative : state.tables()) {
    if (relative.id() == table.id() || !AreOneFamily(relative, table)) continue;
    for (const pb::Batch& batch : relative.batch_log()) {
      if (batch.retracted_epoch() == 0) unkept.erase(batch.number());
    }
    for (const pb::Shard& shard : relative.shards() | std::views::filter(IsFilledSlice)) {
      for (const pb::File& file : shard.files()) runs.insert(DigestOf(file));
    }
  }
  if (!unkept.empty()) runs.clear();
  return runs;
}

// Erasing a batch that a relative keeps frees nothing, and takes room for good. These pending
// slices wait until there is room for all of them. One that may hold a withdrawn entity never
// waits.
SliceIds SlicesThatWait(const pb::State& state, const pb::Table& table, Room room) {
  const std::set<Digest> kept_runs = RunsOfKeepers(state, table);
  if (kept_runs.empty()) return {};
  pb::RowDrop withdrawn = table.erasing().rows();
  withdrawn.clear_batches();
  const SliceIds urgent = SlicesThatMayHold(table, withdrawn);
  const SliceIds pending = PendingSlices(table);
  std::multimap<std::uint64_t, const pb::Shard*> sharing;  // By the bytes that they share.
  std::uint64_t unshared_before = 0;
  std::uint64_t unshared_after = 0;
  std::size_t done = 0;
  for (const pb::Shard& shard : table.shards() | std::views::filter(IsFilledSlice)) {
    if (urgent.contains(shard.key().id())) continue;
    std::uint64_t shared = 0;
    std::uint64_t unshared = 0;
    for (const pb::File& file : shard.files()) {
      (kept_runs.contains(DigestOf(file)) ? shared : unshared) += file.bytes();
    }
    if (!pending.contains(shard.key().id())) {
      ++done;
      unshared_after += unshared;
    } else if (shared > 0) {
      sharing.emplace(shared, &shard);
      unshared_before += unshared;
    }
  }
  if (sharing.empty()) return {};

  // A batch in runs of its own costs nothing, and a merged one up to a copy of the slice. Only the
  // slices that are done tell which, so the smallest goes ahead if there are none.
  std::uint64_t growth = sharing.rbegin()->first;
  if (done > 0) {
    growth = unshared_after / done;
    growth -= std::min<std::uint64_t>(growth, unshared_before / sharing.size());
  }
  SliceIds waiting;
  bool all_fit = true;
  for (const auto& [shared, slice] : sharing) {
    pb::Shard added;
    *added.mutable_homes() = slice->homes();
    added.add_files()->set_bytes(std::min(shared, growth));
    all_fit &= room.Take(added, kMostPieces);
    waiting.insert(slice->key().id());
  }
  if (all_fit) return {};
  if (done == 0) waiting.erase(sharing.begin()->second->key().id());
  return waiting;
}

struct Candidate {
  const pb::Shard* slice = nullptr;
  std::size_t sharers = 1;  // The tables that must rewrite it before its old runs are freed.
};

// The pending slices that the table should rewrite next. It and its frozen copies share runs, so
// they all finish the slices that one of them has begun before any begins others.
std::vector<Candidate> NextSlices(const pb::State& state, const pb::Table& table,
                                  const Room& room) {
  std::vector<const pb::Shard*> slices;
  std::map<Digest, std::set<std::uint32_t>> users;
  for (const pb::Table& relative : state.tables()) {
    if (!AreOneFamily(relative, table)) continue;
    SliceIds pending = PendingSlices(relative);
    for (const std::uint32_t slice : SlicesThatWait(state, relative, room)) pending.erase(slice);
    for (const pb::Shard& shard : relative.shards() | std::views::filter(IsFilledSlice)) {
      if (!pending.contains(shard.key().id())) continue;
      slices.push_back(&shard);
      for (const pb::File& file : shard.files()) users[DigestOf(file)].insert(relative.id());
    }
  }
  std::map<std::size_t, std::vector<Candidate>> by_sharers;
  for (const pb::Shard* slice : slices) {
    Candidate candidate{.slice = slice};
    for (const pb::File& file : slice->files()) {
      candidate.sharers = std::max(candidate.sharers, users[DigestOf(file)].size());
    }
    std::vector<Candidate>& alike = by_sharers[candidate.sharers];
    if (slice->key().table() == table.id()) alike.push_back(candidate);
  }
  return by_sharers.empty() ? std::vector<Candidate>() : by_sharers.begin()->second;
}

// Up to `most` of them, which fit for every sharer if their runs are cut into so many pieces.
std::vector<pb::Shard> Choose(std::span<const Candidate> candidates, Room& room, std::size_t most,
                              std::uint32_t pieces) {
  std::vector<pb::Shard> chosen;
  for (const auto& [slice, sharers] : candidates) {
    if (chosen.size() == most) break;
    if (!room.Take(*slice, pieces)) continue;
    bool fits_all = true;
    for (std::size_t other = 1; other < sharers; ++other) fits_all &= room.Take(*slice, pieces);
    // The others may come to the very same file, which then takes no more room.
    if (fits_all || chosen.empty()) chosen.push_back(*slice);
    if (!fits_all) break;
  }
  return chosen;
}

}  // namespace

Result<std::optional<Rebuilt>> EraseAtOnce(net::Network& network, const Change& change,
                                           const pb::Table& table, const pb::RowDrop& rows) {
  const SliceIds slices = SlicesThatMayHold(table, rows);
  if (slices.empty()) return PurgeLabelsOnly(network, change, table, rows);
  if (table.has_erasing()) return std::nullopt;
  Room room = Room::Measure(network, change.base()->state.nodes());
  std::vector<pb::Shard> holding;
  for (const pb::Shard& shard : table.shards()) {
    const pb::ShardKind kind = shard.key().kind();
    if (kind == pb::SHARD_KIND_SLICE && slices.contains(shard.key().id())) {
      holding.push_back(shard);
    } else if (kind != pb::SHARD_KIND_CUBE && kind != pb::SHARD_KIND_DICTIONARY) {
      continue;
    }
    if (!room.Take(shard)) return std::nullopt;
  }
  Result<Rebuilt> rebuilt = RebuildWithout(network, change, table, holding, rows);
  if (rebuilt && rebuilt->dropped_rows > 0) {
    const auto cuboids = BuildCuboids(network, change.id(), change.base()->state.nodes(), table,
                                      {.fragments = cube::LearnedFragments(table.layout()),
                                       .slices = holding,
                                       .drop = rows,
                                       .facts = RowsOf(table) - rebuilt->dropped_rows});
    if (cuboids) {
      std::ranges::copy(cuboids->shards, std::back_inserter(rebuilt->shards));
    } else {
      rebuilt = std::unexpected(cuboids.error());
    }
  }
  if (!rebuilt && rebuilt.error().Is(code::kDiskFull)) return std::nullopt;
  return rebuilt;
}

void MarkErased(pb::Table& table, const pb::RowDrop& rows) {
  SliceIds slices = SlicesThatMayHold(table, rows);
  if (slices.empty()) return;
  slices.merge(PendingSlices(table));
  pb::PendingErasure& erasing = *table.mutable_erasing();
  erasing.mutable_slices()->Assign(slices.begin(), slices.end());
  erasing.mutable_rows()->MergeFrom(rows);
  ForgetLearned(table);
  for (pb::Shard& shard : *table.mutable_shards()) {
    if (shard.key().kind() == pb::SHARD_KIND_CUBE) shard.clear_files();
  }
}

Result<bool> ErasureRounds::Run(Cluster& cluster, ChangeOptions options) {
  const TableId id = options.table;
  const auto change = SC_TRY(Change::Begin(cluster, std::move(options)));
  const pb::State& base = change->base()->state;
  const auto table = std::ranges::find(base.tables(), std::to_underlying(id), &pb::Table::id);
  if (table == base.tables().end() || !table->has_erasing()) return false;
  SliceIds pending = PendingSlices(*table);
  if (pending.empty()) {
    SC_TRY(LastRound(cluster.network(), *change, *table));
    *this = {};
    return true;
  }

  Room room = Room::Measure(cluster.network(), base.nodes());
  const std::vector<Candidate> candidates = NextSlices(base, *table, room);
  if (candidates.empty()) {
    if (Clock::now() < last_round_ + kCleanUpTime || SlicesThatWait(base, *table, room) != pending)
      return false;
    return Fail(code::kDiskFull,
                "the table and a release differ by a batch, and their runs don't fit side by side",
                "Drop the release, free some space, or add nodes.");
  }
  std::uint32_t pieces = 1;
  std::vector<pb::Shard> chosen = Choose(candidates, room, most_slices_, pieces);
  if (chosen.empty() && Clock::now() < last_round_ + kCleanUpTime) return false;
  // Waiting has not helped. With few slices on each disk, a run can be larger than any disk's room.
  room.DropSlack();
  for (std::uint32_t more = 1; chosen.empty() && more <= kMostPieces; more *= 2) {
    pieces = more;
    chosen = Choose(candidates, room, most_slices_, pieces);
  }
  if (chosen.empty()) {
    return Fail(code::kDiskFull, "no slice's new runs fit beside its old ones",
                "End old transactions, free some space, or add nodes.");
  }
  const auto rewritten = DropRows(cluster.network(), change->id(), base.nodes(), *table, chosen,
                                  table->erasing().rows(), pieces);
  for (const pb::Shard& shard : chosen) pending.erase(shard.key().id());
  if (!rewritten) {
    if (rewritten.error().Is(code::kDiskFull)) most_slices_ = (chosen.size() + 1) / 2;
    return std::unexpected(rewritten.error());
  }
  SC_TRY(CommitRound(*change, *table, *rewritten, pending));
  spdlog::info("erased from {} slices of {}; {} are left", chosen.size(), table->schema().name(),
               pending.size());
  last_round_ = Clock::now();
  if (chosen.size() == most_slices_) ++most_slices_;
  return true;
}

}  // namespace shellcube::cluster
