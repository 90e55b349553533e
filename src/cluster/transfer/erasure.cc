#include "cluster/transfer/erasure.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "cluster/transfer/deltas.h"
#include "cluster/transfer/relayout.h"
#include "cluster/transfer/room.h"

namespace shellcube::cluster {
namespace {

using SliceIds = std::set<std::uint32_t>;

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

// Every slice and cube fragment without the rows, and the dictionary without what only they had.
Result<Rebuilt> RebuildWithout(net::Network& network, const Change& change, const pb::Table& table,
                               const pb::RowDrop& rows) {
  const Nodes& nodes = change.base()->state.nodes();
  Rebuilt rebuilt = SC_TRY(Rebuild(network, change.id(), nodes, table, rows));
  Files files(network, nodes);
  rebuilt.shards.push_back(
      SC_TRY(PurgeDictionary(files, change.id(), SoleShard(table, pb::SHARD_KIND_DICTIONARY),
                             std::bind_front(&fragment::UsedValues::Has, &rebuilt.used))));
  return rebuilt;
}

// Only their own slices are read, unless those turn out to have facts of theirs.
Result<Rebuilt> RebuildWithoutEntities(net::Network& network, const Change& change, pb::Table table,
                                       std::span<const pb::Shard> slices, const pb::RowDrop& rows) {
  const std::uint64_t before = RowsOf(table);
  ReplaceFiles(table, SC_TRY(DropRows(network, change.id(), change.base()->state.nodes(), table,
                                      slices, rows)));
  if (RowsOf(table) == before) return Rebuilt();
  Rebuilt rebuilt = SC_TRY(RebuildWithout(network, change, table, rows));
  rebuilt.dropped_rows = before - RowsOf(table);
  return rebuilt;
}

Status CommitRound(Change& change, TableId id, std::span<const pb::Shard> rebuilt,
                   const std::optional<SliceIds>& still_pending) {
  SC_TRY(change.Commit([&](pb::State& state) -> Result<Effect> {
    pb::Table* table = FindTable(state, id);
    if (table == nullptr) return Effect::kNone;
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

}  // namespace

Result<std::optional<Rebuilt>> EraseAtOnce(net::Network& network, const Change& change,
                                           const pb::Table& table, const pb::RowDrop& rows) {
  const SliceIds slices = SlicesThatMayHold(table, rows);
  if (slices.empty()) return Rebuilt();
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
  Result<Rebuilt> rebuilt = rows.batches().empty()
                                ? RebuildWithoutEntities(network, change, table, holding, rows)
                                : RebuildWithout(network, change, table, rows);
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
  const pb::RowDrop& rows = table->erasing().rows();
  SliceIds pending = PendingSlices(*table);
  if (pending.empty()) {
    const Rebuilt rebuilt = SC_TRY(RebuildWithout(cluster.network(), *change, *table, rows));
    SC_TRY(CommitRound(*change, id, rebuilt.shards, std::nullopt));
    *this = {};
    return true;
  }

  Room room = Room::Measure(cluster.network(), base.nodes());
  std::vector<pb::Shard> chosen;
  for (const pb::Shard& shard : table->shards() | std::views::filter(IsFilledSlice)) {
    if (chosen.size() < most_slices_ && pending.contains(shard.key().id()) && room.Take(shard)) {
      pending.erase(chosen.emplace_back(shard).key().id());
    }
  }
  if (chosen.empty()) {
    return Fail(code::kDiskFull, "no slice's new runs fit beside its old ones yet",
                "If this lasts, end old transactions, free some space, or add nodes.");
  }
  const auto rewritten =
      DropRows(cluster.network(), change->id(), base.nodes(), *table, chosen, rows);
  if (!rewritten) {
    if (rewritten.error().Is(code::kDiskFull)) most_slices_ = (chosen.size() + 1) / 2;
    return std::unexpected(rewritten.error());
  }
  SC_TRY(CommitRound(*change, id, *rewritten, pending));
  return true;
}

}  // namespace shellcube::cluster
