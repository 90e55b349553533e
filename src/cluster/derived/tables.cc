#include "cluster/derived/tables.h"

#include <algorithm>
#include <bit>
#include <format>
#include <set>

#include "base/random_id.h"
#include "cluster/erasure/marks.h"
#include "cluster/placement/families.h"
#include "cluster/placement/placement.h"
#include "cluster/rights/policies.h"
#include "cluster/saved/sections.h"
#include "cluster/snapshot.h"
#include "cluster/transfer/deltas.h"
#include "schema/schema.h"

namespace shellcube::cluster {
namespace {

// A slice that is coarser than the facts' is borrowed whole for a join, so it is kept small.
constexpr std::uint64_t kRowsPerSlice = 1 << 16;

// Disks that hold the facts have room for more in proportion. A small cluster gets the least.
constexpr std::uint64_t kAnalystsPerFacts = 4;
constexpr std::uint64_t kLeastBytesOfAnalyst = std::uint64_t{4} << 30;
constexpr std::uint64_t kLeastBytesOfAll = std::uint64_t{16} << 30;
// Every commit writes the state, in which a slice takes about 100 bytes and a table 1,000.
constexpr std::uint64_t kMostTablesOfAnalyst = 500;
constexpr std::uint64_t kMostSlicesOfAll = 1 << 16;

std::uint64_t SlicesIn(const pb::Table& table) {
  return std::ranges::count(table.shards(), pb::SHARD_KIND_SLICE,
                            [](const pb::Shard& shard) { return shard.key().kind(); });
}

struct Use {
  std::uint64_t own_bytes = 0;
  std::uint64_t own_tables = 0;
  std::uint64_t all_bytes = 0;
  std::uint64_t all_slices = 0;
};

Use UseBesides(const pb::State& state, const pb::Table& table) {
  Use use;
  for (const pb::Table& other : DerivedTables(state)) {
    if (other.id() == table.id()) continue;
    const std::uint64_t bytes = StoredBytes(other);
    use.all_bytes += bytes;
    use.all_slices += SlicesIn(other);
    if (other.derived().owner() != table.derived().owner()) continue;
    use.own_bytes += bytes;
    ++use.own_tables;
  }
  return use;
}

bool IsSource(const pb::Table& facts, const pb::DerivedSource& source) {
  return facts.uid() == source.uid() && facts.schema().name() == source.schema().name();
}

}  // namespace

std::vector<const pb::ColumnSchema*> ColumnsInOrder(const pb::Table& table) {
  std::vector<const pb::ColumnSchema*> columns;
  for (const schema::ColumnRef& column : schema::Columns(table.schema())) {
    if (column.role != schema::Role::kEntity) columns.push_back(column.column);
  }
  std::ranges::sort(columns, {}, &pb::ColumnSchema::id);
  if (table.schema().has_entity())
    columns.insert(columns.begin() + table.derived().entity_position(), &table.schema().entity());
  return columns;
}

void SetDefinition(pb::Table& table, pb::DerivedDefinition definition) {
  table.mutable_schema()->set_name(table.derived().schema() + "." + definition.name());
  *table.mutable_derived()->mutable_definition() = std::move(definition);
}

std::uint32_t SlicesOfDerived(const pb::State& state, const pb::Table& table, std::uint64_t rows) {
  std::uint32_t of_facts = MostSlicesOfFamily(state, table);
  if (FamilyOf(state, table).size() == 1) of_facts = WantedSlices(state, rows);
  return std::min<std::uint64_t>(std::bit_ceil((rows / kRowsPerSlice) + 1), of_facts);
}

void MakeEmpty(const pb::State& state, pb::Table& table, std::uint64_t rows) {
  table.clear_shards();
  table.clear_erasing();
  table.mutable_layout()->Clear();
  AddEmptyShards(state, table, SlicesOfDerived(state, table, rows));
}

const pb::Table* FindSource(const pb::State& state, const pb::DerivedSource& source) {
  const pb::Table* namesake = FindTable(state, source.schema().name());
  return namesake != nullptr && IsSource(*namesake, source) ? namesake : nullptr;
}

void AddSource(pb::Derived& derived, pb::DerivedSource source) {
  source.clear_table();
  const auto known = std::ranges::find_if(*derived.mutable_sources(), [&](const auto& one) {
    return one.uid() == source.uid() && one.schema().name() == source.schema().name();
  });
  const bool is_new = known == derived.mutable_sources()->end();
  pb::DerivedSource& kept = is_new ? *derived.add_sources() = source : *known;
  std::set<std::string> columns(kept.columns().begin(), kept.columns().end());
  columns.insert(source.columns().begin(), source.columns().end());
  kept.mutable_columns()->Assign(columns.begin(), columns.end());
  erase_if(*kept.mutable_policies(),
           [&](const pb::Policy& policy) { return !HasOneLike(source.policies(), policy); });
}

std::vector<const pb::Table*> GovernorsOf(const pb::State& state, const pb::Table& table) {
  std::vector<const pb::Table*> all;
  std::vector<const pb::Table*> sources;
  for (const pb::Table* facts : FamilyOf(state, table) | std::views::drop(1)) {
    if (facts->origin() != 0) continue;
    all.push_back(facts);
    if (std::ranges::any_of(table.derived().sources(),
                            std::bind_front(IsSource, std::cref(*facts))))
      sources.push_back(facts);
  }
  return sources.empty() ? all : sources;
}

void MarkEntities(pb::State& state, pb::Table& table, std::span<const std::int64_t> ids) {
  const auto& marked = table.erasing().rows().entities();
  pb::RowDrop rows;
  for (const std::int64_t id : ids) {
    if (!std::ranges::binary_search(marked, id)) rows.add_entities(id);
  }
  if (SlicesThatMayHold(table, rows).empty()) return;
  MarkAndGiveUpCubes(table, rows);
  table.mutable_derived()->set_stamp(RandomId());
  state.set_erasure_version(state.version() + 1);
}

void WithdrawFromDerived(pb::State& state, const pb::Table& facts,
                         std::span<const std::int64_t> ids) {
  for (pb::Table& table : *state.mutable_tables()) {
    if (table.has_derived() &&
        std::ranges::contains(GovernorsOf(state, table), facts.id(), &pb::Table::id))
      MarkEntities(state, table, ids);
  }
}

std::uint64_t StoredBytes(const pb::Table& table) {
  return std::ranges::fold_left(table.shards() | std::views::transform(BytesOf), 0UL, std::plus());
}

std::uint64_t RoomFor(const pb::State& state, const pb::Table& table) {
  std::uint64_t facts = 0;
  for (const pb::Table& live : LiveTables(state)) facts += StoredBytes(live);
  const std::uint64_t own =
      ChosenQuota(state.access(), table.derived().owner())
          .value_or(std::max(kLeastBytesOfAnalyst, facts / kAnalystsPerFacts));
  const std::uint64_t all = std::max(kLeastBytesOfAll, facts);
  const Use use = UseBesides(state, table);
  return std::min(own - std::min(own, use.own_bytes), all - std::min(all, use.all_bytes));
}

std::unexpected<Error> OverQuota(const pb::Table& table, std::uint64_t room) {
  return Fail(code::kOverQuota,
              std::format("table {} would pass the quota, which leaves it {} bytes",
                          table.schema().name(), room),
              "Save fewer rows or columns, or drop other tables. The view shellcube.derived_tables "
              "has their sizes.");
}

Status CheckQuota(const pb::State& state, const pb::Table& table) {
  const std::uint64_t room = RoomFor(state, table);
  if (StoredBytes(table) > room) return OverQuota(table, room);
  const Use use = UseBesides(state, table);
  if (use.own_tables >= kMostTablesOfAnalyst) {
    return Fail(code::kOverQuota,
                std::format("the owner of schema {} has {} tables on the nodes, which is the limit",
                            table.derived().schema(), use.own_tables),
                "Drop some of them.");
  }
  if (use.all_slices + SlicesIn(table) <= kMostSlicesOfAll) return {};
  return Fail(code::kOverQuota,
              std::format("analysts' tables would have over {} slices in all", kMostSlicesOfAll),
              "Drop some large ones. The view shellcube.derived_tables has their sizes.");
}

}  // namespace shellcube::cluster
