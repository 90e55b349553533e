#include "load/commit/tables.h"

#include <format>
#include <ranges>

#include "base/random_id.h"
#include "cluster/erasure/dropped_columns.h"
#include "cluster/erasure/releases.h"
#include "cluster/placement/placement.h"
#include "cluster/rights/column_rights.h"
#include "cluster/rights/shared_views.h"
#include "cluster/rights/users.h"
#include "cluster/transfer/deltas.h"
#include "cluster/transfer/relayout.h"
#include "load/erasure/erase.h"
#include "load/erasure/identity.h"
#include "load/erasure/last_record.h"
#include "load/topics.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

using cluster::Effect;

Result<cluster::SnapshotPtr> Commit(const Session& session, const cluster::ChangeOptions& options,
                                    const cluster::Mutation& mutation) {
  return session.Persist<cluster::SnapshotPtr>(
      [&] { return cluster::CommitChange(session.cluster, options, mutation); });
}

cluster::ChangeOptions ForRelease(const Session& session, const std::string& deed,
                                  const std::string& name, cluster::Order order) {
  auto options = session.Options(deed + " of release " + name, {}, pb::TABLE_LOCK_NONE);
  options.topics = {{"release/" + name, order}};
  return options;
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

// In the table's own commit, so that no load and no withdrawal comes in between.
Status AddBarringWithdrawn(const Session& session, std::uint64_t change, pb::State& state,
                           const pb::TableSchema& schema) {
  cluster::Files files(session.cluster.network(), state.nodes());
  const Departed departed = SC_TRY(DepartedFrom(files, state, schema));
  pb::Table& table = cluster::AddTable(state, schema);
  table.set_uid(RandomId());
  table.set_first_epoch(state.epoch() + 1);
  if (departed.from_every_table.empty()) return {};
  const Leavers leavers = departed.AsLeavers(departed.from_every_table, Leaving::kBeforeCreation);
  const pb::Shard list = SC_TRY(StoreWithdrawn(files, change, table, leavers));
  cluster::AppendFiles(table, {&list, 1});
  return {};
}

std::unexpected<Error> DroppedMeanwhile(const std::string& what) {
  return Fail(code::kOvertaken,
              std::format("the command lost its turn, and {} was dropped meanwhile", what),
              "It has changed nothing. Run it again only if it should come after that drop.");
}

Result<bool> TryCreate(const Session& session, const pb::TableSchema& schema,
                       std::span<const std::uint64_t> known_drops) {
  auto options = session.Options("creation of table " + schema.name(), {}, pb::TABLE_LOCK_NONE);
  options.topics = {SchemaTopic(schema.name(), cluster::Order::kAdds)};
  const auto change = SC_TRY(cluster::Change::Begin(session.cluster, options));
  bool is_new = false;
  SC_TRY(change->Commit([&](pb::State& state) -> Result<Effect> {
    const pb::Table* existing = cluster::FindTable(state, schema.name());
    is_new = existing == nullptr;
    if (is_new) {
      for (const pb::ErasureRecord& dropped : state.dropped_tables()) {
        if (dropped.table() == schema.name() && !std::ranges::contains(known_drops, dropped.uid()))
          return DroppedMeanwhile("table " + schema.name());
      }
      cluster::BindSharedIds(state);  // An earlier release's are yet to be bound.
      SC_TRY(AddBarringWithdrawn(session, change->id(), state, schema));
      cluster::BindSharedIds(state);
      return Effect::kNewLayout;
    }
    if (schema::PrintSchema(existing->schema()) == schema::PrintSchema(schema))
      return Effect::kNone;
    return Fail(code::kDuplicate,
                std::format("table '{}' already exists, with another schema", schema.name()),
                "Change it with `shellcube alter`, or choose another name.");
  }));
  return is_new;
}

struct Altered {
  schema::Alteration done;
  pb::Table table;
};

Result<Altered> TryAlter(const Session& session, const cluster::ChangeOptions& options,
                         const pb::TableSchema& wanted, std::span<const pb::ColumnChange> changes) {
  if (!changes.empty()) SC_TRY(cluster::PublishedWithAccess(session.cluster));
  const auto change = SC_TRY(cluster::Change::Begin(session.cluster, options));
  const TableId id = options.table;
  schema::Alteration done;
  const auto committed = SC_TRY(change->Commit([&](pb::State& state) -> Result<Effect> {
    pb::Table& table = *SC_TRY(TableIn(state, id));
    const pb::TableSchema old = table.schema();
    done = SC_TRY(schema::Alter(old, wanted, changes));
    // It still commits, so that an earlier `alter` that has lost its turn can't follow it.
    if (schema::PrintSchema(old) == schema::PrintSchema(wanted)) return Effect::kNewLayout;
    if (done.schema.changes_size() != old.changes_size())
      SC_TRY(cluster::AlterRights(state, old, done.schema));
    if (!cluster::SetSchema(state, id, done.schema, Epoch{state.epoch() + 1}))
      return Effect::kNewLayout;
    SC_TRY(cluster::CheckNoneNeedsDropped(state, table));
    cluster::PurgeLearned(session.cluster.network(), change->id(), state, table);
    return Effect::kErasure;
  }));
  const pb::Table* altered = SC_TRY(TableIn(committed->state, id));
  return Altered{std::move(done), *altered};
}

Result<Epoch> TryDrop(const Session& session, const cluster::ChangeOptions& options,
                      bool accepts_loss) {
  const auto change = SC_TRY(cluster::Change::Begin(session.cluster, options));
  const TableId id = options.table;
  pb::ErasureRecord record;
  if (const auto locked = TableIn(change->base()->state, id)) {
    record = SC_TRY(LastRecordOf(session, change->base(), **locked, accepts_loss));
  }
  const auto dropped = SC_TRY(change->Commit([&](pb::State& state) -> Result<Effect> {
    cluster::BindSharedIds(state);  // An earlier release's are yet to be bound.
    const auto goes = [&](const pb::Table& table) {
      return TableId{table.id()} == id || TableId{table.origin()} == id;
    };
    for (const pb::Table& table : state.tables()) {
      if (goes(table)) cluster::NoteDrop(state, table, Epoch{state.epoch() + 1});
      if (TableId{table.id()} == id) cluster::DetachPoliciesFrom(state, table.schema());
      if (TableId{table.id()} == id) cluster::BindSharedViews(state, table);
    }
    if (google::protobuf::erase_if(*state.mutable_tables(), goes) == 0) return Effect::kNone;
    record.set_dropped_epoch(state.epoch() + 1);
    record.set_dropped_unix_s(std::time(nullptr));
    AddRecord(*state.mutable_dropped_tables(), record);
    cluster::BindSharedIds(state);
    return Effect::kErasure;
  }));
  return Epoch{dropped->state.epoch()};
}

}  // namespace

Result<bool> CreateTable(const Session& session, const pb::TableSchema& schema) {
  const auto known_drops = SC_TRY(session.Reach())->state.dropped_tables() |
                           std::views::transform(&pb::ErasureRecord::uid) |
                           std::ranges::to<std::vector>();
  return session.Persist<bool>([&] { return TryCreate(session, schema, known_drops); });
}

Result<schema::Alteration> AlterTable(const Session& session, const pb::TableSchema& wanted,
                                      std::vector<pb::ColumnChange> changes) {
  const TableId id{SC_TRY(session.FindTable(wanted.name())).id()};
  for (pb::ColumnChange& change : changes) change.set_id(RandomId());
  auto options =
      session.InTurn("change of schema", id, pb::TABLE_LOCK_REWRITE, cluster::Order::kOverrides);
  options.topics.push_back(SchemaTopic(wanted.name(), cluster::Order::kOverrides));
  const auto [done, table] =
      SC_TRY(session.Persist<Altered>([&] { return TryAlter(session, options, wanted, changes); }));
  options.place.reset();  // A new layout needs the lock.
  const bool has_lost_groups =
      table.layout().groups().empty() && std::ranges::contains(changes, "", &pb::ColumnChange::to);
  if (!table.has_layout() || (FollowsOverrides(table) && !has_lost_groups)) return done;
  const auto beside_loads = session.Options("new layout", id, pb::TABLE_LOCK_NONE);
  const auto build = [&] { return cluster::Relayout(session.cluster, beside_loads); };
  // A drop must succeed on full disks, where it may be what makes room.
  if (!has_lost_groups) {
    SC_TRY(session.Persist<void>(build).transform_error([](Error error) {
      error.cause = "the change is committed, but its new layout is not built: " + error.cause;
      return error;
    }));
  } else if (const Status built = build(); !built) {
    session.tell("warning: the mini-cubes are built after the purge, since " + built.error().cause);
  }
  return done;
}

Result<pb::Release> CreateRelease(const Session& session, const std::string& name,
                                  std::optional<Epoch> epoch) {
  const auto drops_in = [&](const pb::State& state) {
    return std::ranges::count(state.dropped_releases(), name, &pb::Release::name);
  };
  const auto known_drops = drops_in(SC_TRY(session.Reach())->state);
  const auto options = ForRelease(session, "naming", name, cluster::Order::kAdds);
  const auto named = SC_TRY(Commit(session, options, [&](pb::State& state) -> Result<Effect> {
    const bool is_new = SC_TRY(cluster::NameRelease(
        state, name, epoch.value_or(Epoch{state.epoch()}), std::time(nullptr)));
    if (is_new && drops_in(state) > known_drops) return DroppedMeanwhile("release " + name);
    return is_new ? Effect::kNewLayout : Effect::kNone;
  }));
  return *SC_TRY(cluster::FindRelease(named->state, name));
}

Status DropRelease(const Session& session, const std::string& name) {
  const pb::Release meant =
      SC_TRY(session.Reach().and_then([&](const cluster::SnapshotPtr& latest) {
        return cluster::FindRelease(latest->state, name).transform([](auto* found) {
          return *found;
        });
      }));
  const auto options = ForRelease(session, "drop", name, cluster::Order::kOverrides);
  SC_TRY(Commit(session, options, [&](pb::State& state) {
    const auto found = cluster::FindRelease(state, name);
    if (!found || !cluster::IsSameRelease(**found, meant)) return Effect::kNone;
    if (cluster::DropRelease(state, name)) state.set_erasure_version(state.version() + 1);
    return Effect::kNewLayout;
  }));
  return {};
}

Result<Epoch> DropTable(const Session& session, std::string_view name, bool accepts_loss) {
  const pb::Table table = SC_TRY(session.FindTable(name));
  const TableId id{table.id()};
  auto options = session.InTurn("drop", id, pb::TABLE_LOCK_REWRITE, cluster::Order::kOverrides);
  options.topics.push_back(SchemaTopic(table.schema().name(), cluster::Order::kOverrides));
  options.topics.push_back(BatchTopic(id, "", cluster::Order::kOverrides));
  options.topics.push_back(NameTopic(table.schema().name(), cluster::Order::kAdds));
  return session.Persist<Epoch>([&] { return TryDrop(session, options, accepts_loss); });
}

}  // namespace shellcube::load
