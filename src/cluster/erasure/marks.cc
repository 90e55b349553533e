#include "cluster/erasure/marks.h"

#include <algorithm>
#include <array>
#include <map>
#include <ranges>
#include <vector>

#include "cluster/placement/placement.h"
#include "fragment/facts.h"
#include "schema/column_changes.h"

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

SliceIds SlicesListedIn(const pb::Table& table, const auto& record) {
  return SlicesUnder(table, {record.slices().begin(), record.slices().end()});
}

// Puts a slice in the place of its two halves, so that a mark of every slice lists one.
void JoinSiblings(google::protobuf::RepeatedField<std::uint32_t>& slices) {
  SliceIds left(slices.begin(), slices.end());
  slices.Clear();
  while (!left.empty()) {
    const std::uint32_t last = left.extract(std::prev(left.end())).value();
    if (last > kRootSlice && left.erase(last ^ 1) != 0) {
      left.insert(last / 2);
    } else {
      slices.Add(last);
    }
  }
}

void AwaitPurgeOf(const auto& slices, pb::PendingErasure& erasing) {
  erasing.mutable_slices()->Add(slices.begin(), slices.end());
  JoinSiblings(*erasing.mutable_slices());
  erasing.set_is_dictionary_purged(false);
}

// Only what a node needs, so that nothing else makes it open a slice again.
pb::Mark Bare(pb::Mark mark) {
  mark.clear_epoch();
  mark.clear_kept_through();
  mark.clear_slices();
  mark.clear_facts();
  return mark;
}

bool Reads(const pb::Mark& mark, std::uint32_t column) {
  return std::ranges::contains(mark.tests(), column, &pb::Mark::Test::column) ||
         std::ranges::contains(mark.keys().columns(), column);
}

bool KeepsRows(const pb::Mark& mark) {
  return mark.first_batch() > 0 && std::cmp_less_equal(mark.first_batch(), mark.kept_through());
}

// The last of its batches whose rows stay, or one before its first.
std::int32_t LastKept(const pb::RowDrop& all, const pb::Mark& mark) {
  if (KeepsRows(mark)) {
    return std::min(mark.last_batch(), static_cast<std::int32_t>(mark.kept_through()));
  }
  const bool holds_keys = std::ranges::any_of(all.marks(), [&](const pb::Mark& other) {
    return other.has_keys() && other.keys().batch() == mark.first_batch() && KeepsRows(other);
  });
  return holds_keys ? mark.last_batch() : mark.first_batch() - 1;
}

std::optional<std::uint64_t> MarkedRowsOf(const pb::Table& table) {
  if (HasCubes(table)) return table.erasing().marked_rows();
  if (!table.erasing().has_marked_without_cubes()) return std::nullopt;
  return table.erasing().marked_without_cubes();
}

pb::PendingErasure& AddMarks(pb::Table& table, const pb::RowDrop& rows) {
  if (!table.has_erasing()) table.mutable_erasing()->set_is_dictionary_purged(true);
  pb::PendingErasure& erasing = *table.mutable_erasing();
  pb::RowDrop& all = *erasing.mutable_rows();
  all.mutable_entities()->MergeFrom(rows.entities());
  std::ranges::sort(*all.mutable_entities());
  if (!rows.entities().empty()) erasing.set_is_dictionary_purged(false);
  all.mutable_batches()->MergeFrom(rows.batches());
  if (!rows.batches().empty()) AwaitPurgeOf(std::array{kRootSlice}, erasing);
  for (const pb::Mark& mark : rows.marks()) {
    pb::Mark& added = *all.add_marks() = mark;
    JoinSiblings(*added.mutable_slices());
    if (LastKept(all, added) < added.last_batch()) AwaitPurgeOf(added.slices(), erasing);
    if (!mark.has_keys()) continue;
    pb::Mark& of_keys = *all.add_marks() = MarkOfBatches(mark.keys().batch(), mark.keys().batch());
    *of_keys.mutable_slices() = added.slices();
  }
  return erasing;
}

}  // namespace

std::optional<std::uint64_t> FactsOf(const pb::Table& table) {
  std::uint64_t rows = 0;
  for (const pb::Shard& slice : table.shards() | std::views::filter(IsFilledSlice)) {
    for (const pb::File& run : slice.files()) rows += run.rows();
  }
  return MarkedRowsOf(table).transform([&](std::uint64_t marked) { return rows - marked; });
}

pb::Mark MarkOfBatches(std::int64_t first, std::int64_t last) {
  pb::Mark mark;
  mark.set_first_batch(static_cast<std::int32_t>(first));
  mark.set_last_batch(static_cast<std::int32_t>(last));
  mark.add_slices(kRootSlice);
  return mark;
}

void AddTally(const pb::Mark& more, pb::Mark& sum) {
  if (more.facts() == 0) return;
  if (sum.facts() == 0 || more.first_batch() < sum.first_batch())
    sum.set_first_batch(more.first_batch());
  if (sum.facts() == 0 || more.last_batch() > sum.last_batch())
    sum.set_last_batch(more.last_batch());
  sum.set_facts(sum.facts() + more.facts());
  sum.mutable_slices()->MergeFrom(more.slices());
}

pb::Table WithMarksInSlices(pb::Table table) {
  const pb::RowDrop& all = table.erasing().rows();
  auto entities = EntitiesBySlice(table, all);
  std::map<std::uint32_t, std::vector<const pb::Mark*>> listed;
  for (const pb::Mark& mark : all.marks()) {
    for (const std::uint32_t slice : mark.slices()) listed[slice].push_back(&mark);
  }
  for (pb::Shard& shard : *table.mutable_shards() | std::views::filter(IsFilledSlice)) {
    pb::RowDrop own;
    const std::vector<std::int64_t>& ids = entities[shard.key().id()];
    own.mutable_entities()->Assign(ids.begin(), ids.end());
    *own.mutable_batches() = all.batches();
    for (std::uint32_t ancestor = shard.key().id(); ancestor > 0; ancestor /= 2) {
      for (const pb::Mark* mark : listed[ancestor]) *own.add_marks() = Bare(*mark);
    }
    if (!IsEmpty(own)) *shard.mutable_marks() = std::move(own);
  }
  return table;
}

SliceIds SlicesThatMayHold(const pb::Table& table, const pb::RowDrop& rows) {
  if (!rows.batches().empty()) return FilledSlices(table);
  SliceIds slices = EntitiesBySlice(table, rows) | std::views::keys | std::ranges::to<SliceIds>();
  for (const pb::Mark& mark : rows.marks()) slices.merge(SlicesListedIn(table, mark));
  return slices;
}

SliceIds SlicesUnder(const pb::Table& table, const SliceIds& listed) {
  if (listed.empty()) return {};
  SliceIds slices;
  for (const std::uint32_t slice : FilledSlices(table)) {
    for (std::uint32_t ancestor = slice; ancestor > 0; ancestor /= 2) {
      if (listed.contains(ancestor)) slices.insert(slice);
    }
  }
  return slices;
}

SliceIds SlicesOfMarkedEntities(const pb::Table& table) {
  return EntitiesBySlice(table, table.erasing().rows()) | std::views::keys |
         std::ranges::to<SliceIds>();
}

SliceIds SlicesToPurge(const pb::Table& table) {
  SliceIds slices = SlicesListedIn(table, table.erasing());
  slices.merge(SlicesOfMarkedEntities(table));
  return slices;
}

pb::RowDrop RowsToPurge(const pb::Table& table) {
  const pb::RowDrop& all = table.erasing().rows();
  pb::RowDrop rows;
  *rows.mutable_entities() = all.entities();
  *rows.mutable_batches() = all.batches();
  for (const pb::Mark& mark : all.marks()) {
    const std::int32_t last_kept = LastKept(all, mark);
    if (last_kept == mark.last_batch()) continue;
    (*rows.add_marks() = Bare(mark)).set_first_batch(last_kept + 1);
  }
  return rows;
}

bool HasKeptRows(const pb::Table& table) {
  return std::ranges::any_of(table.erasing().rows().marks(), KeepsRows);
}

void Mark(pb::Table& table, const pb::RowDrop& rows, std::uint64_t marked_rows) {
  SC_CHECK(HasCubes(table));
  if (IsEmpty(rows)) return;
  pb::PendingErasure& erasing = AddMarks(table, rows);
  erasing.set_marked_rows(erasing.marked_rows() + marked_rows);
}

void MarkAndGiveUpCubes(pb::Table& table, const pb::RowDrop& rows,
                        std::optional<std::uint64_t> marked_rows) {
  if (IsEmpty(rows) || !table.has_layout()) return;
  const std::optional<std::uint64_t> before = MarkedRowsOf(table);
  pb::PendingErasure& erasing = AddMarks(table, rows);
  erasing.clear_marked_rows();
  erasing.clear_marked_without_cubes();
  if (before && marked_rows) erasing.set_marked_without_cubes(*before + *marked_rows);
  ForgetLearned(table);
  for (pb::Shard& shard : *table.mutable_shards()) {
    if (shard.key().kind() == pb::SHARD_KIND_CUBE) shard.clear_files();
  }
}

const pb::ColumnSchema* DroppedColumnOf(const pb::Mark& mark, const pb::TableSchema& schema) {
  for (const pb::ColumnSchema* column : schema::DroppedColumns(schema)) {
    if (Reads(mark, column->id())) return column;
  }
  return nullptr;
}

bool ReadsDroppedColumn(const pb::Table& table) {
  return std::ranges::any_of(table.erasing().rows().marks(), [&](const pb::Mark& mark) {
    return DroppedColumnOf(mark, table.schema()) != nullptr;
  });
}

pb::TableSchema StoredSchema(const pb::Table& table) {
  pb::TableSchema stored = table.schema();
  for (const pb::ColumnChange& change : table.schema().changes()) {
    const auto reads_it = [&](const pb::Mark& mark) { return Reads(mark, change.dropped().id()); };
    if (change.has_dropped() && std::ranges::any_of(table.erasing().rows().marks(), reads_it))
      schema::AddDropped(change, stored);
  }
  return stored;
}

void AwaitPurgeOfColumns(pb::Table& table) {
  if (!table.has_erasing()) table.mutable_erasing()->set_marked_rows(0);
  if (!FilledSlices(table).empty()) AwaitPurgeOf(std::array{kRootSlice}, *table.mutable_erasing());
}

bool KeepLess(pb::Table& table, pb::Mark& mark, std::uint32_t kept_through) {
  const std::int32_t before = LastKept(table.erasing().rows(), mark);
  mark.set_kept_through(std::min(kept_through, mark.kept_through()));
  if (LastKept(table.erasing().rows(), mark) == before) return false;
  AwaitPurgeOf(mark.slices(), *table.mutable_erasing());
  return true;
}

void NotePurged(pb::Table& table, const SliceIds& slices, std::uint64_t rows) {
  const auto entities = EntitiesBySlice(table, table.erasing().rows());
  SliceIds pending = SlicesListedIn(table, table.erasing());
  std::erase_if(pending, [&](std::uint32_t slice) { return slices.contains(slice); });

  pb::PendingErasure& erasing = *table.mutable_erasing();
  pb::RowDrop& all = *erasing.mutable_rows();
  erasing.mutable_slices()->Assign(pending.begin(), pending.end());
  JoinSiblings(*erasing.mutable_slices());
  if (pending.empty()) {
    all.clear_batches();
    const bool has_kept_columns = ReadsDroppedColumn(table);
    for (pb::Mark& mark : *all.mutable_marks()) mark.set_last_batch(LastKept(all, mark));
    google::protobuf::erase_if(*all.mutable_marks(), [](const pb::Mark& mark) {
      return mark.last_batch() < mark.first_batch();
    });
    if (has_kept_columns) AwaitPurgeOfColumns(table);
  }
  auto& left = *all.mutable_entities();
  left.Clear();
  for (const auto& [slice, its] : entities) {
    if (!slices.contains(slice)) left.Add(its.begin(), its.end());
  }
  std::ranges::sort(left);
  if (erasing.has_marked_rows()) erasing.set_marked_rows(erasing.marked_rows() - rows);
  if (erasing.has_marked_without_cubes())
    erasing.set_marked_without_cubes(erasing.marked_without_cubes() - rows);
  if (!slices.empty()) erasing.set_is_dictionary_purged(false);
}

bool AwaitsPurge(const pb::Table& table) {
  const pb::PendingErasure& erasing = table.erasing();
  return table.has_erasing() && (!erasing.rows().entities().empty() || !erasing.slices().empty() ||
                                 !erasing.is_dictionary_purged() || !HasCubes(table));
}

}  // namespace shellcube::cluster
