#include "backup/erase_from_derived.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <vector>

#include "cluster/derived/tables.h"
#include "cluster/transfer/deltas.h"
#include "load/erasure/erase.h"

namespace shellcube::backup {
namespace {

// Of every table, present or dropped.
Result<std::vector<pb::ErasureRecord>> RecordsOf(cluster::Files& files, const pb::State& state) {
  std::vector<pb::ErasureRecord> records(state.dropped_tables().begin(),
                                         state.dropped_tables().end());
  for (const pb::Table& table : cluster::LiveTables(state)) {
    const pb::Shard& list = cluster::SoleShard(table, pb::SHARD_KIND_WITHDRAWN);
    records.push_back(load::RecordOf(table, SC_TRY(cluster::FetchDeltas(files, list))));
  }
  return records;
}

// Whoever left one source with --only may since have come in from another.
std::set<std::int64_t> GoneFrom(const pb::Derived& derived,
                                const std::vector<pb::ErasureRecord>& records,
                                const pb::State& state) {
  auto sources = derived.sources() | std::views::filter([&](const pb::DerivedSource& source) {
                   return source.schema().entity().name() == derived.entity();
                 });
  const auto is_of = [](const pb::DerivedSource& source, const pb::ErasureRecord& record) {
    return source.uid() == record.uid() && source.schema().name() == record.table();
  };
  const auto has_left = [&](std::int64_t id, const pb::DerivedSource& source) {
    return std::ranges::any_of(records, [&](const pb::ErasureRecord& record) {
      return is_of(source, record) && std::ranges::binary_search(record.withdrawn(), id);
    });
  };
  const bool is_orphan = std::ranges::none_of(sources, [&](const pb::DerivedSource& source) {
    return cluster::FindSource(state, source) != nullptr;
  });
  std::set<std::int64_t> gone;
  for (const pb::ErasureRecord& record : records) {
    const bool is_source = std::ranges::any_of(sources, std::bind_back(is_of, std::cref(record)));
    // A record with no uid doesn't say whom it has lost to --only.
    const bool is_of_same_people = record.entity().name() == derived.entity() &&
                                   record.uid() != 0 && record.unrelated().empty();
    if (!is_source && !(is_orphan && is_of_same_people)) continue;
    for (const std::int64_t id : record.withdrawn()) {
      if (!std::ranges::binary_search(record.confined(), id) ||
          (is_source && std::ranges::all_of(sources, std::bind_front(has_left, id))))
        gone.insert(id);
    }
  }
  return gone;
}

}  // namespace

Status EraseFromDerived(cluster::Files& files, bool spares_restored, pb::State& state) {
  auto tables = *state.mutable_tables() | std::views::filter([&](const pb::Table& table) {
    return table.has_derived() && table.schema().has_entity() &&
           (!spares_restored || table.first_epoch() == 0);
  });
  if (tables.empty()) return {};
  const std::vector<pb::ErasureRecord> records = SC_TRY(RecordsOf(files, state));
  for (pb::Table& table : tables) {
    const auto gone = std::ranges::to<std::vector>(GoneFrom(table.derived(), records, state));
    cluster::MarkEntities(state, table, gone);
  }
  return {};
}

}  // namespace shellcube::backup
