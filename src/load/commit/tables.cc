#include "load/commit/tables.h"

#include <format>

#include "base/random_id.h"
#include "cluster/erasure/releases.h"
#include "cluster/placement/placement.h"
#include "cluster/rights/users.h"
#include "cluster/transfer/deltas.h"
#include "cluster/transfer/relayout.h"
#include "load/erasure/erase.h"
#include "load/erasure/identity.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

using cluster::Effect;

Result<cluster::SnapshotPtr> Commit(const Session& session, const cluster::ChangeOptions& options,
                                    const cluster::Mutation& mutation) {
  return session.Persist<cluster::SnapshotPtr>(
      [&] { return cluster::CommitChange(session.cluster, options, mutation); });
}

// Whether the layout does what the schema's overrides ask.
bool FollowsOverrides(const pb::Table& table) {
  const pb::TableSchema& schema = table.schema();
  const auto is_built = [&](const pb::TableSchema::Group& wanted) {
    return std::ranges::any_of(table.layout().groups(), [&](const pb::CubeGroup& group) {
      return std::ranges::is_permutation(group.dimensions(), wanted.dimensions());
    });
  };
  return std::ranges::all_of(schema.groups(), is_built) &&
         (schema.fragment_by().empty() ||
          std::ranges::equal(schema.fragment_by(), table.layout().fragment_by()));
}

// A table whose files are lost can still be dropped.
pb::ErasureRecord LastRecordOf(const Session& session, const pb::State& state,
                               const pb::Table& table) {
  cluster::Files files(session.cluster.network(), state.nodes());
  const auto withdrawn = FetchDeltas(files, cluster::SoleShard(table, pb::SHARD_KIND_WITHDRAWN));
  if (!withdrawn) {
    session.tell(
        "warning: a restore will know only of the withdrawals that backups record, since " +
        withdrawn.error().cause);
  }
  pb::ErasureRecord record = RecordOf(table, withdrawn.value_or(pb::DictionaryDelta()));
  record.set_is_partial(!withdrawn);
  return record;
}

// In the table's own commit, so that no load and no withdrawal comes in between.
Status AddBarringWithdrawn(const Session& session, std::uint64_t change, pb::State& state,
                           const pb::TableSchema& schema) {
  cluster::Files files(session.cluster.network(), state.nodes());
  const auto departed = SC_TRY(DepartedFrom(files, state, schema)).from_every_table;
  pb::Table& table = cluster::AddTable(state, schema);
  table.set_uid(RandomId());
  table.set_first_epoch(state.epoch() + 1);
  if (departed.empty()) return {};
  const std::vector keys(departed.begin(), departed.end());
  const pb::Shard list =
      SC_TRY(StoreWithdrawn(files, change, table, keys, Leaving::kBeforeCreation));
  cluster::AppendFiles(table, {&list, 1});
  return {};
}

Result<bool> TryCreate(const Session& session, const pb::TableSchema& schema) {
  const auto change = SC_TRY(cluster::Change::Begin(
      session.cluster,
      session.Options("creation of table " + schema.name(), {}, pb::TABLE_LOCK_NONE)));
  bool is_new = false;
  SC_TRY(change->Commit([&](pb::State& state) -> Result<Effect> {
    const pb::Table* existing = cluster::FindTable(state, schema.name());
    is_new = existing == nullptr;
    if (is_new) {
      SC_TRY(AddBarringWithdrawn(session, change->id(), state, schema));
      return Effect::kNewLayout;
    }
    if (schema::PrintSchema(existing->schema()) == schema::PrintSchema(schema))
      return Effect::kNone;
    return Fail(code::kDuplicate,
                std::format("table '{}' already exists, with another schema", schema.name()),
                "Add columns with `shellcube alter`, or choose another name.");
  }));
  return is_new;
}

Result<Epoch> TryDrop(const Session& session, TableId id) {
  const auto change = SC_TRY(
      cluster::Change::Begin(session.cluster, session.Options("drop", id, pb::TABLE_LOCK_REWRITE)));
  const pb::State& base = change->base()->state;
  const auto locked = TableIn(base, id);
  pb::ErasureRecord record = locked ? LastRecordOf(session, base, **locked) : pb::ErasureRecord();
  const auto dropped = SC_TRY(change->Commit([&](pb::State& state) -> Result<Effect> {
    const auto goes = [&](const pb::Table& table) {
      return TableId{table.id()} == id || TableId{table.origin()} == id;
    };
    for (const pb::Table& table : state.tables()) {
      if (goes(table)) cluster::NoteDrop(state, table, Epoch{state.epoch() + 1});
      if (TableId{table.id()} == id) cluster::NoteTypesInPolicies(state, table.schema());
    }
    if (google::protobuf::erase_if(*state.mutable_tables(), goes) == 0) return Effect::kNone;
    record.set_dropped_epoch(state.epoch() + 1);
    record.set_dropped_unix_s(std::time(nullptr));
    AddRecord(*state.mutable_dropped_tables(), record);
    return Effect::kErasure;
  }));
  return Epoch{dropped->state.epoch()};
}

}  // namespace

Result<bool> CreateTable(const Session& session, const pb::TableSchema& schema) {
  SC_TRY(session.Reach());
  return session.Persist<bool>([&] { return TryCreate(session, schema); });
}

Result<std::vector<std::string>> AlterTable(const Session& session, const pb::TableSchema& wanted) {
  const TableId id{SC_TRY(session.FindTable(wanted.name())).id()};
  const auto options = session.Options("change of schema", id, pb::TABLE_LOCK_REWRITE);
  std::vector<std::string> added;
  bool needs_layout = false;
  SC_TRY(Commit(session, options, [&](pb::State& state) -> Result<Effect> {
    pb::Table& table = *SC_TRY(TableIn(state, id));
    const pb::TableSchema old = table.schema();
    *table.mutable_schema() = SC_TRY(schema::Extend(old, wanted));
    added.clear();
    for (const schema::ColumnRef& column : schema::Columns(wanted)) {
      if (!schema::FindColumn(old, column.name())) added.push_back(column.name());
    }
    needs_layout = table.has_layout() && !FollowsOverrides(table);
    return schema::PrintSchema(old) == schema::PrintSchema(wanted) ? Effect::kNone
                                                                   : Effect::kNewLayout;
  }));
  if (needs_layout) {
    const auto beside_loads = session.Options("new layout", id, pb::TABLE_LOCK_NONE);
    SC_TRY(session.Persist<void>([&] { return cluster::Relayout(session.cluster, beside_loads); }));
  }
  return added;
}

Result<pb::Release> CreateRelease(const Session& session, const std::string& name,
                                  std::optional<Epoch> epoch) {
  SC_TRY(session.Reach());
  const auto options = session.Options("naming of release " + name, {}, pb::TABLE_LOCK_NONE);
  bool has_tried = false;
  const auto named = SC_TRY(Commit(session, options, [&](pb::State& state) -> Result<Effect> {
    // An earlier try may have committed unheard, and a load have followed.
    if (has_tried && !epoch && cluster::FindRelease(state, name)) return Effect::kNone;
    has_tried = true;
    const bool is_new = SC_TRY(cluster::NameRelease(
        state, name, epoch.value_or(Epoch{state.epoch()}), std::time(nullptr)));
    return is_new ? Effect::kNewLayout : Effect::kNone;
  }));
  return *SC_TRY(cluster::FindRelease(named->state, name));
}

Status DropRelease(const Session& session, const std::string& name) {
  SC_TRY(cluster::FindRelease(SC_TRY(session.Reach())->state, name));
  const auto options = session.Options("drop of release " + name, {}, pb::TABLE_LOCK_NONE);
  SC_TRY(Commit(session, options, [&](pb::State& state) {
    if (!cluster::FindRelease(state, name)) return Effect::kNone;
    if (cluster::DropRelease(state, name)) state.set_erasure_version(state.version() + 1);
    return Effect::kNewLayout;
  }));
  return {};
}

Result<Epoch> DropTable(const Session& session, std::string_view name) {
  const TableId id{SC_TRY(session.FindTable(name)).id()};
  return session.Persist<Epoch>([&] { return TryDrop(session, id); });
}

}  // namespace shellcube::load
