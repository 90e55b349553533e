#include "load/erasure/withdrawn_lists.h"

#include <utility>

#include "cluster/rights/withdrawn_ids.h"
#include "load/erasure/erase.h"
#include "load/erasure/identity.h"

namespace shellcube::load {

Leaving LeavingOf(const pb::Table& table, const pb::ColumnDelta& column) {
  const auto leaving = static_cast<Leaving>(column.id());
  return leaving == Leaving::kUnsaid && table.uid() != 0 ? Leaving::kEveryTable : leaving;
}

Result<WithdrawnList> FetchList(cluster::Files& files, const pb::Table& table) {
  const pb::DictionaryDelta joined =
      SC_TRY(FetchDeltas(files, cluster::SoleShard(table, pb::SHARD_KIND_WITHDRAWN)));
  WithdrawnList list;
  for (const pb::ColumnDelta& column : joined.columns()) {
    if (column.id() == cluster::kUnseenColumn) {  // It has the highest id, and so comes last.
      for (const std::int64_t key : column.values()) list.seen.erase(key);
      continue;
    }
    list.all.insert(column.values().begin(), column.values().end());
    list.seen.insert(column.values().begin(), column.values().end());
    const Leaving leaving = LeavingOf(table, column);
    if (leaving == Leaving::kThisTable) continue;
    (leaving == Leaving::kUnsaid ? list.unsaid : list.from_every_table)
        .insert(column.values().begin(), column.values().end());
  }
  return list;
}

Result<pb::Shard> StoreWithdrawn(cluster::Files& files, std::uint64_t change,
                                 const pb::Table& table, const Leavers& leavers) {
  pb::DictionaryDelta delta;
  pb::ColumnDelta& column = *delta.add_columns();
  column.set_id(std::to_underlying(leavers.leaving));
  column.mutable_values()->Assign(leavers.keys.begin(), leavers.keys.end());
  pb::ColumnDelta unseen;
  unseen.set_id(cluster::kUnseenColumn);
  for (const std::int64_t key : leavers.keys) {
    if (leavers.unseen.contains(key)) unseen.add_values(key);
  }
  if (!unseen.values().empty()) *delta.add_columns() = std::move(unseen);
  return StoreDeltas(files, change, cluster::SoleShard(table, pb::SHARD_KIND_WITHDRAWN), delta);
}

absl::flat_hash_set<std::int64_t> SeenIn(const pb::ErasureRecord& record) {
  absl::flat_hash_set<std::int64_t> seen(record.withdrawn().begin(), record.withdrawn().end());
  for (const std::int64_t key : record.unseen()) seen.erase(key);
  return seen;
}

Leavers Departed::AsLeavers(const absl::flat_hash_set<std::int64_t>& keys, Leaving leaving) const {
  Leavers leavers{.keys = {keys.begin(), keys.end()}, .leaving = leaving, .unseen = keys};
  absl::erase_if(leavers.unseen, [&](std::int64_t key) { return seen.contains(key); });
  return leavers;
}

namespace {

Result<Departed> DepartedFromEntity(cluster::Files& files, const pb::State& state,
                                    const pb::ColumnSchema& entity) {
  Departed departed;
  absl::flat_hash_set<std::int64_t> unsaid;
  for (const pb::ErasureRecord& dropped : state.dropped_tables()) {
    if (!IsSameEntity(entity, dropped.entity())) continue;
    departed.seen.merge(SeenIn(dropped));
    for (const std::int64_t key : dropped.withdrawn()) {
      departed.from_some_table.insert(key);
      if (!HasWithdrawn(dropped, key, /*confined=*/false)) continue;
      (IsUnsaid(dropped, key) ? unsaid : departed.from_every_table).insert(key);
    }
  }
  std::optional<absl::flat_hash_set<std::int64_t>> on_every_list;
  for (const pb::Table& table : cluster::LiveTables(state)) {
    if (!IsSameEntity(entity, table.schema().entity())) continue;
    WithdrawnList list = SC_TRY(FetchList(files, table));
    if (!on_every_list) on_every_list = list.all;
    absl::erase_if(*on_every_list, [&](std::int64_t key) { return !list.all.contains(key); });
    departed.from_some_table.merge(list.all);
    departed.from_every_table.merge(list.from_every_table);
    departed.seen.merge(list.seen);
    unsaid.merge(list.unsaid);
  }
  for (const pb::ErasureRecord& dropped : state.dropped_tables()) {
    if (!IsSameEntity(entity, dropped.entity()) || !SawAllUnsaid(dropped)) continue;
    absl::erase_if(
        unsaid, [&](std::int64_t key) { return !HasWithdrawn(dropped, key, /*confined=*/true); });
  }
  departed.from_every_table.merge(unsaid);
  absl::erase_if(departed.from_every_table,
                 [&](std::int64_t key) { return on_every_list && !on_every_list->contains(key); });
  return departed;
}

}  // namespace

Result<Departed> DepartedFrom(cluster::Files& files, const pb::State& state,
                              const pb::TableSchema& table) {
  Departed departed = SC_TRY(DepartedFromEntity(files, state, table.entity()));
  pb::ColumnSchema retyped = table.entity();
  retyped.set_type(retyped.type() == pb::TYPE_TEXT ? pb::TYPE_BIGINT : pb::TYPE_TEXT);
  Departed namesakes = SC_TRY(DepartedFromEntity(files, state, retyped));
  departed.of_other_type = std::move(namesakes.from_some_table);
  departed.seen.merge(namesakes.seen);
  const auto is_its_past = [&](const pb::ErasureRecord& dropped) {
    return dropped.table() == table.name() && IsSameEntity(dropped.entity(), retyped);
  };
  // Such a table has inherited them already, or else is of other people.
  const auto is_sibling = [&](const pb::Table& other) {
    return IsSameEntity(other.schema().entity(), table.entity());
  };
  const auto last =
      std::ranges::find_last(state.dropped_tables(), table.name(), &pb::ErasureRecord::table);
  const bool keeps_its_type = !last.empty() && IsSameEntity(last.front().entity(), table.entity());
  // One that is made again as it was takes nothing from a study that it has lived beside.
  const bool is_beside_others =
      keeps_its_type &&
      std::ranges::any_of(cluster::LiveTables(state), [&](const pb::Table& other) {
        return IsSameEntity(other.schema().entity(), retyped) &&
               other.first_epoch() <= last.front().dropped_epoch();
      });
  if (std::ranges::any_of(state.dropped_tables(), is_its_past) ||
      (!is_beside_others && std::ranges::none_of(cluster::LiveTables(state), is_sibling))) {
    departed.from_every_table.merge(namesakes.from_every_table);
  }
  return departed;
}

}  // namespace shellcube::load
