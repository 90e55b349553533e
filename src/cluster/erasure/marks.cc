#include "cluster/erasure/marks.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <vector>

#include "cluster/placement/placement.h"
#include "fragment/facts.h"

namespace shellcube::cluster {
namespace {

SliceIds FilledSlices(const pb::Table& table) {
  SliceIds filled;
  for (const pb::Shard& shard : table.shards() | std::views::filter(IsFilledSlice)) {
    filled.insert(shard.key().id());
  }
  return filled;
}

// Leaves out the entities whose slices have no runs.
std::map<std::uint32_t, std::vector<std::int64_t>> EntitiesBySlice(const pb::Table& table,
                                                                   const pb::RowDrop& rows) {
  if (rows.entities().empty()) return {};
  std::vector<SliceId> slices;
  for (const std::uint32_t slice : FilledSlices(table)) slices.push_back(SliceId{slice});
  fragment::Facts facts;
  facts.entities.assign(rows.entities().begin(), rows.entities().end());
  facts.rows = facts.entities.size();
  std::map<std::uint32_t, std::vector<std::int64_t>> entities;
  for (const auto& [slice, its] :
       std::views::zip(slices, fragment::RowsBySlice(facts, slices, 0))) {
    for (const std::uint32_t row : its) {
      entities[std::to_underlying(slice)].push_back(facts.entities[row]);
    }
  }
  return entities;
}

SliceIds SlicesOfMarkedBatches(const pb::Table& table) {
  if (table.erasing().rows().batches().empty()) return {};
  const SliceIds listed(table.erasing().slices().begin(), table.erasing().slices().end());
  SliceIds slices;
  for (const std::uint32_t slice : FilledSlices(table)) {
    for (std::uint32_t ancestor = slice; ancestor > 0; ancestor /= 2) {
      if (listed.contains(ancestor)) slices.insert(slice);
    }
  }
  return slices;
}

pb::PendingErasure& AddMarks(pb::Table& table, const pb::RowDrop& rows) {
  pb::PendingErasure& erasing = *table.mutable_erasing();
  erasing.mutable_rows()->MergeFrom(rows);
  std::ranges::sort(*erasing.mutable_rows()->mutable_entities());  // As each scan needs them.
  if (!rows.batches().empty()) {
    const SliceIds slices = FilledSlices(table);
    erasing.mutable_slices()->Assign(slices.begin(), slices.end());
  }
  erasing.set_is_dictionary_purged(false);
  return erasing;
}

}  // namespace

SliceIds SlicesThatMayHold(const pb::Table& table, const pb::RowDrop& rows) {
  if (!rows.batches().empty()) return FilledSlices(table);
  return EntitiesBySlice(table, rows) | std::views::keys | std::ranges::to<SliceIds>();
}

SliceIds SlicesOfMarkedEntities(const pb::Table& table) {
  return EntitiesBySlice(table, table.erasing().rows()) | std::views::keys |
         std::ranges::to<SliceIds>();
}

SliceIds MarkedSlices(const pb::Table& table) {
  SliceIds slices = SlicesOfMarkedBatches(table);
  slices.merge(SlicesOfMarkedEntities(table));
  return slices;
}

void Mark(pb::Table& table, const pb::RowDrop& rows, std::uint64_t facts) {
  SC_CHECK(HasCubes(table));
  pb::PendingErasure& erasing = AddMarks(table, rows);
  erasing.set_marked_rows(erasing.marked_rows() + facts);
}

void MarkAndGiveUpCubes(pb::Table& table, const pb::RowDrop& rows) {
  if (IsEmpty(rows) || !table.has_layout()) return;
  AddMarks(table, rows).clear_marked_rows();
  ForgetLearned(table);
  for (pb::Shard& shard : *table.mutable_shards()) {
    if (shard.key().kind() == pb::SHARD_KIND_CUBE) shard.clear_files();
  }
}

void NotePurged(pb::Table& table, const SliceIds& slices, std::uint64_t rows) {
  const auto entities = EntitiesBySlice(table, table.erasing().rows());
  SliceIds of_batches = SlicesOfMarkedBatches(table);
  std::erase_if(of_batches, [&](std::uint32_t slice) { return slices.contains(slice); });

  pb::PendingErasure& erasing = *table.mutable_erasing();
  erasing.mutable_slices()->Assign(of_batches.begin(), of_batches.end());
  if (of_batches.empty()) erasing.mutable_rows()->clear_batches();
  auto& left = *erasing.mutable_rows()->mutable_entities();
  left.Clear();
  for (const auto& [slice, its] : entities) {
    if (!slices.contains(slice)) left.Add(its.begin(), its.end());
  }
  std::ranges::sort(left);
  if (erasing.has_marked_rows()) erasing.set_marked_rows(erasing.marked_rows() - rows);
  if (!slices.empty()) erasing.set_is_dictionary_purged(false);
}

bool ShareOrigin(const pb::Table& a, const pb::Table& b) {
  const auto origin = [](const pb::Table& one) {
    return one.origin() != 0 ? one.origin() : one.id();
  };
  return origin(a) == origin(b);
}

bool AreMarkedBatchesKept(const Tables& tables, const pb::Table& table) {
  const auto& marked = table.erasing().rows().batches();
  std::set<std::uint32_t> unkept(marked.begin(), marked.end());
  for (const pb::Table& other : tables) {
    if (other.id() == table.id() || !ShareOrigin(other, table)) continue;
    for (const pb::Batch& batch : other.batch_log()) {
      if (batch.retracted_epoch() == 0) unkept.erase(batch.number());
    }
  }
  return !marked.empty() && unkept.empty();
}

bool AwaitsPurge(const Tables& tables, const pb::Table& table) {
  return table.has_erasing() &&
         !(table.erasing().is_dictionary_purged() && AreMarkedBatchesKept(tables, table));
}

}  // namespace shellcube::cluster
