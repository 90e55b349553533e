#include "backup/corrections.h"

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>
#include <bit>
#include <ranges>
#include <set>

#include "base/parallel.h"
#include "cluster/erasure/marks.h"
#include "fragment/key_rows.h"
#include "fragment/periods.h"
#include "fragment/run_builder.h"
#include "fragment/run_columns.h"
#include "load/erasure/identity.h"
#include "load/erasure/records.h"
#include "schema/column_changes.h"

namespace shellcube::backup {
namespace {

using fragment::RowNumbers;
using fragment::Run;
using Hashes = absl::flat_hash_set<std::uint64_t>;
using Reader = absl::FunctionRef<Result<Bytes>(const pb::File&)>;

// Any node can rewrite a run of so many.
constexpr std::int64_t kKeyRunRows = 1 << 16;
// A load's key rows have the negative of its number, and no table has so many batches.
constexpr std::int32_t kFirstKeysBatch = -(1 << 30);

// How many of their first batches are the same commits.
std::uint32_t SharedBatches(const pb::Table& a, const pb::Table& b) {
  const auto ends = std::ranges::mismatch(a.batch_log(), b.batch_log(), load::IsSameCommit);
  return static_cast<std::uint32_t>(ends.in1 - a.batch_log().begin());
}

pb::Mark::Keys KeysIn(const pb::TableSchema& schema, const auto& columns) {
  pb::Mark::Keys keys;
  for (const std::uint32_t id : columns) {
    const auto column = schema::FindColumn(schema, ColumnId{id});
    if (!column) continue;
    keys.add_columns(id);
    if (column->type() == pb::TYPE_DOUBLE) keys.add_doubles(id);
  }
  return keys;
}

std::vector<std::uint64_t> HashesOf(const fragment::Keys& keys) {
  std::vector<std::uint64_t> hashes(keys.front().size());
  for (const Column& column : keys) {
    for (auto [hash, value, is_null] : std::views::zip(hashes, column.values, column.nulls)) {
      const std::array<std::uint64_t, 3> words{hash, static_cast<std::uint64_t>(value), is_null};
      hash = Checksum({reinterpret_cast<const char*>(words.data()), sizeof words});
    }
  }
  return hashes;
}

// Gives each run with the facts that it has among `wanted`, if any. Requires: the slice has its
// marks.
Status ForEachRun(Reader read, const pb::Shard& slice, const pb::Mark& wanted,
                  absl::FunctionRef<Status(const Run&, RowNumbers)> use) {
  pb::RowDrop only;
  *only.add_marks() = wanted;
  const fragment::Marks finder(std::move(only));
  fragment::Marks marked(slice.marks());
  for (const pb::File& file : slice.files()) {
    if (marked.has_keys())
      marked.AddKeys(SC_TRY(marked.KeysIn(*SC_TRY(Run::Open(SC_TRY(read(file)))))));
  }
  for (const pb::File& file : slice.files()) {
    const auto run = SC_TRY(Run::Open(SC_TRY(read(file))));
    const RowNumbers found = SC_TRY(finder.In(*run));
    if (found.empty()) continue;
    RowNumbers facts;
    std::ranges::set_difference(found, SC_TRY(marked.In(*run)), std::back_inserter(facts));
    if (!facts.empty()) SC_TRY(use(*run, std::move(facts)));
  }
  return {};
}

// Whether one is the other, or was split from it.
bool Overlap(std::uint32_t a, std::uint32_t b) {
  const auto [upper, lower] = std::minmax(a, b);
  return lower >> (std::bit_width(lower) - std::bit_width(upper)) == upper;
}

// One LaterKeys, ready for each slice of the saved table.
struct Probe {
  pb::Table table;  // With marks in its slices.
  pb::Mark rows;
  pb::Mark::Keys keys;
  std::int64_t shared_batches;
  std::shared_ptr<const Hashes> of_all_slices;  // With no entity, a key may be in any.

  [[nodiscard]] Result<std::shared_ptr<const Hashes>> In(const BackupFolder& folder,
                                                         std::uint32_t id) const {
    if (of_all_slices) return of_all_slices;
    const auto hashes = std::make_shared<Hashes>();
    const auto add = [&](const Run& run, const RowNumbers& facts) -> Status {
      const auto more = HashesOf(SC_TRY(fragment::KeysOf(run, keys, facts)));
      hashes->insert(more.begin(), more.end());
      return {};
    };
    const auto read = [&](const pb::File& file) { return folder.Read(file); };
    for (const pb::Shard& slice : table.shards() | std::views::filter(cluster::IsFilledSlice)) {
      if (Overlap(id, slice.key().id())) SC_TRY(ForEachRun(read, slice, rows, add));
    }
    return hashes;
  }

  // Those of the saved run's rows that have none of the keys.
  [[nodiscard]] Result<RowNumbers> Without(const Hashes& hashes, const Run& run,
                                           const RowNumbers& some) const {
    const Column batches = SC_TRY(fragment::ColumnOf(run, kBatchColumn, some));
    const auto own = HashesOf(SC_TRY(fragment::KeysOf(run, keys, some)));
    RowNumbers left;
    for (const auto [row, batch, hash] : std::views::zip(some, batches.values, own)) {
      if (batch > shared_batches || !hashes.contains(hash)) left.push_back(row);
    }
    return left;
  }
};

struct Search {
  const BackupFolder& folder;
  cluster::Files& files;
  std::uint64_t change;
  pb::Table table;  // With marks in its slices.
  pb::Mark rows;
  pb::Mark::Keys keys;
  std::vector<Probe> probes;

  // Gives the tally of the slice, and leaves it only its new runs.
  Result<pb::Mark> In(pb::Shard& slice) const {
    std::vector<std::shared_ptr<const Hashes>> spared;
    for (const Probe& probe : probes) spared.push_back(SC_TRY(probe.In(folder, slice.key().id())));
    pb::Mark tally;
    fragment::KeySet seen;
    fragment::Keys distinct(keys.columns_size());
    std::vector<fragment::RunEntities> entities;
    const auto add = [&](const Run& run, RowNumbers facts) -> Status {
      for (const auto& [probe, hashes] : std::views::zip(probes, spared)) {
        facts = SC_TRY(probe.Without(*hashes, run, facts));
        if (facts.empty()) return {};
      }
      cluster::AddTally(SC_TRY(fragment::TallyOf(run, facts)), tally);
      const fragment::Keys found = SC_TRY(fragment::KeysOf(run, keys, facts));
      for (const std::uint32_t row : seen.Add(found)) {
        for (auto [all, more] : std::views::zip(distinct, found)) all.push_back(more[row]);
      }
      if (table.schema().has_entity()) entities.push_back(SC_TRY(run.Entities()));
      return {};
    };
    // Only the nodes have the key rows that this restore has made.
    const auto read = [&](const pb::File& file) {
      return file.period() == fragment::kKeysPeriod ? files.Get(file) : folder.Read(file);
    };
    SC_TRY(ForEachRun(read, slice, rows, add));
    slice.clear_files();
    slice.clear_marks();
    if (tally.facts() == 0) return tally;
    tally.add_slices(slice.key().id());
    SC_TRY(StoreKeyRows(distinct, entities, slice));
    return tally;
  }

  Status StoreKeyRows(const fragment::Keys& values, std::span<const fragment::RunEntities> entities,
                      pb::Shard& slice) const {
    const pb::TableSchema& schema = table.schema();
    const auto all = SC_TRY(fragment::KeyRows(schema, keys.columns(), values, keys.batch()));
    std::vector<std::size_t> misfits;
    fragment::Numbering numbering = fragment::Numbering::Of(entities, misfits);
    for (const auto some : std::views::iota(0U, static_cast<std::uint32_t>(all.rows)) |
                               std::views::chunk(kKeyRunRows)) {
      const fragment::Facts part = fragment::Take(all, std::ranges::to<RowNumbers>(some));
      std::string run =
          fragment::BuildRun(schema, table.layout(), fragment::Concatenate(schema, {&part, 1}),
                             [&](auto ids) { return numbering.Add(ids); });
      pb::File file = SC_TRY(files.Put(change, slice, Bytes::Own(std::move(run)), part.rows));
      file.set_period(fragment::kKeysPeriod);
      *slice.add_files() = std::move(file);
    }
    return {};
  }
};

// The mark's own keys tell apart whichever facts the spared ones do.
pb::Mark::Keys KeysOfMark(const pb::Table& table, std::span<const LaterKeys> spared) {
  std::set<std::uint32_t> columns;
  for (const LaterKeys& some : spared) columns.insert(some.columns.begin(), some.columns.end());
  pb::Mark::Keys keys = KeysIn(table.schema(), columns);
  // They were all added later. The facts are then alike, and any column will do.
  if (keys.columns().empty()) keys.add_columns(table.schema().dimensions(0).levels(0).id());
  keys.set_batch(kFirstKeysBatch);
  for (const pb::Mark& other : table.erasing().rows().marks())
    keys.set_batch(std::min(keys.batch(), other.first_batch() - 1));
  return keys;
}

// Whether the table has every fact that those of its batches brought, but for retracted batches.
Result<bool> AreWhole(const BackupFolder& folder, const pb::Table& table, std::uint32_t first,
                      std::uint32_t last) {
  std::uint64_t loaded = 0;
  for (const pb::Batch& one :
       table.batch_log() | std::views::take(last) | std::views::drop(first - 1))
    loaded += one.retracted_epoch() == 0 ? one.rows() : 0;
  std::uint64_t held = 0;
  const auto count = [&](const Run&, const RowNumbers& facts) {
    held += facts.size();
    return Status();
  };
  const auto read = [&](const pb::File& file) { return folder.Read(file); };
  const pb::Table marked = cluster::WithMarksInSlices(table);
  for (const pb::Shard& slice : marked.shards() | std::views::filter(cluster::IsFilledSlice))
    SC_TRY(ForEachRun(read, slice, cluster::MarkOfBatches(first, last), count));
  return held == loaded;
}

}  // namespace

Status Correction::See(const BackupFolder& folder, const pb::Table& saved,
                       const std::shared_ptr<const pb::Table>& later) {
  const auto own =
      std::ranges::find_if(later->batch_log(), std::bind_front(load::IsSameCommit, batch));
  if (own == later->batch_log().end()) return {};
  const auto note_if_added = [&](const pb::ColumnSchema& column) {
    if (column.stamp() <= batch.stamp() && !schema::HasHad(saved.schema(), column))
      added_column = column.name();
  };
  for (const pb::ColumnChange& change : later->schema().changes()) {
    if (change.has_dropped() && change.stamp() >= batch.stamp()) note_if_added(change.dropped());
  }
  for (const schema::ColumnRef& one : schema::Columns(later->schema())) note_if_added(*one.column);
  const auto is_kept = [&](std::uint32_t id) {
    const auto column = schema::FindColumn(later->schema(), ColumnId{id});
    return column && !(schema::IsDropped(saved.schema(), id) &&
                       schema::HasHad(saved.schema(), *column->column));
  };
  pb::ErasureRecord record;
  *record.mutable_batches() = later->batch_log();
  const auto reached = load::BatchesReached(saved, record, batch);
  if (!std::ranges::all_of(batch.replace_by(), is_kept) || !load::IsCorrection(*own) ||
      reached.empty()) {
    return {};
  }
  // Two commits of a batch number their labels apart, so its keys can't be compared.
  std::set<std::uint32_t> reloaded;
  for (const std::uint32_t shared = SharedBatches(saved, *later); const auto& one : reached) {
    if (one.own->number() > shared) reloaded.insert(one.recorded->number());
  }
  if (!reloaded.empty() && !SC_TRY(AreWhole(folder, *later, *reloaded.begin(), *reloaded.rbegin())))
    return {};
  last_after = later;
  if (!first_with_rows && own->retracted_epoch() == 0) first_with_rows = later;
  return {};
}

LaterKeys KeysLeft(const pb::Table& saved, const Correction& correction) {
  return {.table = correction.last_after.get(),
          .columns = std::ranges::to<std::vector>(correction.batch.replace_by()),
          .first_batch = 1,
          .last_batch = SharedBatches(saved, *correction.last_after)};
}

LaterKeys KeysLoaded(const Correction& correction) {
  return {.table = correction.first_with_rows.get(),
          .columns = std::ranges::to<std::vector>(correction.batch.replace_by()),
          .first_batch = correction.batch.number(),
          .last_batch = correction.batch.number()};
}

Result<cluster::Marking> MarkAllBut(const BackupFolder& folder, cluster::Files& files,
                                    std::uint64_t change, const pb::Table& table, pb::Mark mark,
                                    std::span<const LaterKeys> spared) {
  Search search{.folder = folder,
                .files = files,
                .change = change,
                .table = cluster::WithMarksInSlices(table),
                .rows = mark,
                .keys = KeysOfMark(table, spared)};
  for (const LaterKeys& some : spared) {
    Probe probe{.table = cluster::WithMarksInSlices(*some.table),
                .rows = cluster::MarkOfBatches(some.first_batch, some.last_batch),
                .keys = KeysIn(some.table->schema(), some.columns),
                .shared_batches = SharedBatches(table, *some.table)};
    if (!table.schema().has_entity())
      probe.of_all_slices = SC_TRY(probe.In(folder, cluster::kRootSlice));
    search.probes.push_back(std::move(probe));
  }
  auto slices = search.table.shards() | std::views::filter(cluster::IsFilledSlice) |
                std::ranges::to<std::vector>();
  std::vector<pb::Mark> tallies(slices.size());
  SC_TRY(ParallelFor(slices.size(), kFilesAtOnce, [&](std::size_t index) -> Status {
    tallies[index] = SC_TRY(search.In(slices[index]));
    return {};
  }));
  mark.clear_slices();
  for (const pb::Mark& tally : tallies) cluster::AddTally(tally, mark);
  if (mark.facts() == 0) return cluster::Marking();
  *mark.mutable_keys() = search.keys;
  std::erase_if(slices, std::not_fn(cluster::IsFilledSlice));
  cluster::Marking marking{.facts = mark.facts(), .key_runs = std::move(slices)};
  *marking.rows.add_marks() = std::move(mark);
  return marking;
}

}  // namespace shellcube::backup
