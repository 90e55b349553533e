#include "load/erasure/erase.h"

#include <algorithm>
#include <format>
#include <functional>
#include <map>

#include "base/random_id.h"
#include "cluster/derived/tables.h"
#include "cluster/erasure/marking.h"
#include "cluster/erasure/marks.h"
#include "cluster/erasure/releases.h"
#include "cluster/placement/placement.h"
#include "cluster/rights/shared.h"
#include "cluster/saved/saved_rows.h"
#include "load/commit/stored.h"
#include "load/erasure/identity.h"
#include "load/erasure/mark_of_condition.h"
#include "load/erasure/records.h"
#include "load/facts_reader.h"
#include "load/topics.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

struct Erasure {
  pb::RowDrop drop;
  std::vector<pb::Shard> additions;  // To the list of the withdrawn. They are stored.
  std::vector<std::int64_t> barred;  // The keys that were not on it.
  std::vector<std::int64_t> listed;  // Also those who had left this table, and now leave all.
  Leaving leaving = Leaving::kEveryTable;
  // The same entities in each frozen copy of the table, which may number text ids otherwise.
  std::map<TableId, pb::RowDrop> frozen_drops;
  std::uint32_t batch = 0;    // That is retracted.
  pb::Retraction retraction;  // Of a condition, less what only the commit knows.
  Erased outcome;

  [[nodiscard]] bool IsDone(const cluster::Marking& marking) const {
    return barred.empty() && batch == 0 && marking.facts == 0;
  }
};

using Planner = std::function<Result<Erasure>(const pb::State&, const pb::Table&, cluster::Files&,
                                              std::uint64_t change)>;

// The entities that have these keys.
Result<pb::RowDrop> DropOf(std::span<const std::int64_t> keys, const pb::Table& table,
                           cluster::Files& files) {
  pb::RowDrop drop;
  if (table.schema().entity().type() != pb::TYPE_TEXT) {
    drop.mutable_entities()->Assign(keys.begin(), keys.end());
    return drop;
  }
  const absl::flat_hash_set<std::int64_t> wanted(keys.begin(), keys.end());
  SC_TRY(cluster::ForEachLabel(files, table, kEntityColumn,
                               [&](std::int64_t number, std::string_view id) {
                                 if (cluster::IsListed(wanted, id)) drop.add_entities(number);
                               }));
  return drop;
}

Result<Erasure> PlanWithdrawal(const Leavers& leavers, const pb::State& state,
                               const pb::Table& table, cluster::Files& files,
                               std::uint64_t change) {
  WithdrawnList list = SC_TRY(FetchList(files, table));
  std::vector<std::int64_t> barred;
  Leavers listed{.leaving = leavers.leaving};
  for (const std::int64_t key : leavers.keys) {
    const bool is_new = list.all.insert(key).second;
    const bool is_wider =
        leavers.leaving == Leaving::kEveryTable && list.from_every_table.insert(key).second;
    if (is_new) barred.push_back(key);
    if (is_new || is_wider) listed.keys.push_back(key);
    if (is_new && leavers.unseen.contains(key)) listed.unseen.insert(key);
  }
  Erasure erasure{
      .listed = listed.keys, .leaving = listed.leaving, .outcome = {.entities = barred.size()}};
  if (!listed.keys.empty())
    erasure.additions.push_back(SC_TRY(StoreWithdrawn(files, change, table, listed)));
  if (barred.empty()) return erasure;
  erasure.drop = SC_TRY(DropOf(barred, table, files));
  for (const pb::Table& frozen : state.tables()) {
    if (frozen.origin() != table.id()) continue;
    erasure.frozen_drops[TableId{frozen.id()}] = SC_TRY(DropOf(barred, frozen, files));
  }
  erasure.barred = std::move(barred);
  return erasure;
}

Erasure OfBatch(std::uint32_t number) {
  Erasure erasure{.batch = number};
  *erasure.drop.add_marks() = cluster::MarkOfBatches(number, number);
  return erasure;
}

Result<Erasure> OfCondition(cluster::Files& files, const pb::Table& table,
                            const std::string& condition) {
  const std::vector<Term> terms = SC_TRY(ParseCondition(condition));
  const std::vector<pb::ColumnSchema> levels = SC_TRY(LevelsOf(table.schema(), terms));
  Erasure erasure;
  if (table.batches() == 0) return erasure;
  erasure.retraction.set_condition(condition);
  erasure.retraction.set_id(RandomId());
  erasure.retraction.mutable_columns()->Add(levels.begin(), levels.end());
  *erasure.drop.add_marks() =
      SC_TRY(MarkOfCondition(files, table, terms, levels, 1, table.batches()));
  SC_TRY(CheckSize(erasure.drop.marks(0), terms));
  return erasure;
}

std::vector<std::string> KeepersOf(const cluster::Marking& marking, const pb::State& state,
                                   TableId id) {
  if (marking.rows.marks().empty()) return {};
  return cluster::ReleasesWith(state, id, marking.rows.marks(0).first_batch());
}

Result<Erased> Apply(const Erasure& erasure, const cluster::Marking& marking, Epoch epoch,
                     TableId id, pb::State& state) {
  pb::Table& table = *SC_TRY(TableIn(state, id));
  Erased erased = erasure.outcome;
  erased.epoch = epoch;
  erased.keepers = KeepersOf(marking, state, id);
  marking.ApplyTo(state, id, epoch);
  erased.rows = marking.facts;
  erased.has_cubes = cluster::HasCubes(table);
  cluster::AppendFiles(table, erasure.additions);
  if (erasure.batch != 0) NoteRetracted(table, erasure.batch, epoch, RandomId());
  if (!erasure.retraction.condition().empty()) {
    pb::Retraction& logged = *table.add_retractions() = erasure.retraction;
    logged.set_epoch(std::to_underlying(epoch));
    logged.set_spared_batches(marking.rows.marks(0).first_batch() - 1);
    logged.set_last_batch(marking.rows.marks(0).last_batch());
  }
  // A restore gives up the cubes, and counts nothing. Nobody counts the rows that are only kept.
  const bool may_lose_facts = marking.facts > 0 || !marking.cubes || cluster::HasKeptRows(table);
  if (!marking.rows.entities().empty() && may_lose_facts) cluster::NoteLoss(state, table, epoch);
  for (const auto& [copy, drop] : erasure.frozen_drops) {
    pb::Table* frozen = cluster::FindTable(state, copy);
    if (frozen == nullptr || drop.entities().empty()) continue;
    cluster::MarkAndGiveUpCubes(*frozen, drop);
    cluster::NoteLoss(state, *frozen, epoch);
  }
  return erased;
}

Status ApplyToCopies(net::Network& network, std::uint64_t change, const Erasure& erasure,
                     TableId id, pb::State& state) {
  if (erasure.listed.empty()) return {};
  state.set_withdrawal_version(state.version() + 1);
  cluster::WithdrawFromDerived(state, *SC_TRY(TableIn(state, id)), erasure.listed);
  const pb::TableSchema& table = SC_TRY(TableIn(state, id))->schema();
  const bool is_wide = erasure.leaving == Leaving::kEveryTable;
  SC_TRY(cluster::DeleteFromSaved(
      network, change, state, cluster::WhoLeaves(network, state, table, erasure.listed, is_wide)));
  return cluster::ForgetWithdrawn(network, change, state, table, erasure.listed, is_wide);
}

// Commits what was read under no lock, with the batches that have come since. It gives nothing if
// the table has changed in other ways.
Result<std::optional<Erased>> CommitBesideLoads(net::Network& network, cluster::Change& change,
                                                const pb::Table& before, const Planner& plan,
                                                const cluster::Marking& marking) {
  const TableId id{before.id()};
  std::optional<Erased> erased;
  std::optional<std::pair<Erasure, cluster::Marking>> extended;  // The lock keeps it up to date.
  SC_TRY(
      change.CommitLocked(pb::TABLE_LOCK_REWRITE, [&](pb::State& state) -> Result<cluster::Effect> {
        const pb::Table& now = *SC_TRY(TableIn(state, id));
        erased.reset();
        if (!cluster::CanExtend(before, now)) return cluster::Effect::kNone;
        if (!extended) {
          cluster::Files files(network, state.nodes());
          const Erasure erasure = SC_TRY(plan(state, now, files, change.id()));
          extended.emplace(erasure,
                           SC_TRY(cluster::Extend(network, change.id(), state.nodes(), before, now,
                                                  marking, erasure.drop.marks(0))));
        }
        erased =
            SC_TRY(Apply(extended->first, extended->second, Epoch{state.epoch() + 1}, id, state));
        return cluster::Effect::kErasure;
      }));
  return erased;
}

// Under no lock, which is only for retractions, it may give nothing, and has then changed nothing.
Result<std::optional<Erased>> TryErase(const Session& session,
                                       const cluster::ChangeOptions& options, const Planner& plan) {
  const auto change = SC_TRY(cluster::Change::Begin(session.cluster, options));
  const pb::State& base = change->base()->state;
  const pb::Table& table = *SC_TRY(TableIn(base, options.table));
  cluster::Files files(session.cluster.network(), base.nodes());
  const Erasure erasure = SC_TRY(plan(base, table, files, change->id()));
  cluster::Marking marking =
      SC_TRY(cluster::FindFacts(session.cluster.network(), *change, table, erasure.drop));
  if (erasure.IsDone(marking)) {
    // A load that came before it may yet bring facts that match.
    if (options.lock == pb::TABLE_LOCK_NONE && options.order == cluster::Order::kOverrides)
      return std::nullopt;
    // A condition still commits, so that an earlier load that has lost its turn can't follow it.
    if (erasure.additions.empty() && options.order != cluster::Order::kOverrides) {
      SC_TRY(session.cluster.Publish(change->base()->root));
    } else {
      SC_TRY(change->Commit([&](pb::State& state) -> Result<cluster::Effect> {
        cluster::AppendFiles(*SC_TRY(TableIn(state, options.table)), erasure.additions);
        SC_TRY(
            ApplyToCopies(session.cluster.network(), change->id(), erasure, options.table, state));
        return cluster::Effect::kNewLayout;
      }));
    }
    return Erased{.epoch = Epoch{base.epoch()}, .is_repeat = true};
  }

  SC_TRY(cluster::AdjustCubes(session.cluster.network(), *change, table, marking));
  if (options.lock == pb::TABLE_LOCK_NONE) {
    if (marking.facts == 0 || !marking.cubes) return std::nullopt;
    return CommitBesideLoads(session.cluster.network(), *change, table, plan, marking);
  }
  Erased erased;
  SC_TRY(change->Commit([&](pb::State& state) -> Result<cluster::Effect> {
    erased = SC_TRY(Apply(erasure, marking, Epoch{state.epoch() + 1}, options.table, state));
    SC_TRY(ApplyToCopies(session.cluster.network(), change->id(), erasure, options.table, state));
    return cluster::Effect::kErasure;
  }));
  return erased;
}

Result<const pb::Batch*> BatchNamed(const pb::Table& table, const std::string& name) {
  if (const pb::Batch* found = FindBatch(table, name)) return found;
  return Fail(code::kNotFound,
              std::format("table '{}' has no batch {}", table.schema().name(), Excerpt(name)),
              "The view shellcube.batches lists them.");
}

Result<Erasure> PlanRetraction(const Retractee& what, const pb::Table& table,
                               cluster::Files& files) {
  if (what.batch.empty()) return OfCondition(files, table, what.condition);
  const pb::Batch& found = *SC_TRY(BatchNamed(table, what.batch));
  return found.retracted_epoch() == 0 ? OfBatch(found.number()) : Erasure();
}

Result<Erased> Erase(const Session& session, std::string purpose, TableId table,
                     pb::TableLock first_lock, cluster::Order order, const Planner& plan,
                     std::string_view batch = {}) {
  auto options = session.InTurn(std::move(purpose), table, pb::TABLE_LOCK_REWRITE, order);
  if (!batch.empty())
    options.topics.push_back(BatchTopic(table, batch, cluster::Order::kOverrides));
  // It reads beside earlier loads. It would take the facts of later ones too, so those wait.
  if (order == cluster::Order::kOverrides) SC_TRY(cluster::Change::Queue(session.cluster, options));
  options.lock = first_lock;
  return session.Persist<Erased>([&]() -> Result<Erased> {
    if (auto erased = SC_TRY(TryErase(session, options, plan))) return *std::move(erased);
    options.lock = pb::TABLE_LOCK_REWRITE;
    return SC_TRY(TryErase(session, options, plan)).value();
  });
}

}  // namespace

Result<std::int64_t> KeyOf(const pb::ColumnSchema& entity, std::string_view id) {
  // No fact has such an id, so the one that was meant would stay.
  if (const Parsed<void> checked = CheckLabel(id); !checked) {
    return Fail(code::kBadData, std::format("the id {} {}", Excerpt(id), checked.error().what),
                std::format("{} Nobody has been withdrawn.", checked.error().remedy));
  }
  const Parsed<Value> key =
      entity.type() == pb::TYPE_TEXT ? WithdrawalKey(id) : ParseValue(id, entity, {});
  if (key && *key) return key->value_or(0);
  return Fail(code::kBadData,
              std::format("{} ({}): {} is not a value of that type", entity.name(),
                          schema::SqlTypeName(entity), Excerpt(id)),
              "Correct the list. Nobody has been withdrawn.");
}

Result<Erased> Withdraw(const Session& session, TableId table, const Leavers& leavers) {
  return WithdrawChosen(session, table, [&](const pb::State&, std::uint64_t) { return leavers; });
}

Result<Erased> WithdrawChosen(const Session& session, TableId table, const KeyChoice& choose) {
  const auto plan = [&](const pb::State& state, const pb::Table& locked, cluster::Files& files,
                        std::uint64_t change) -> Result<Erasure> {
    return PlanWithdrawal(SC_TRY(choose(state, change)), state, locked, files, change);
  };
  return Erase(session, "withdrawal", table, pb::TABLE_LOCK_REWRITE, cluster::Order::kAny, plan);
}

Result<Erased> Retract(const Session& session, TableId table, const Retractee& what) {
  const auto plan = [&](const pb::State&, const pb::Table& locked, cluster::Files& files,
                        std::uint64_t) { return PlanRetraction(what, locked, files); };
  return Erase(session, what.batch.empty() ? "retraction" : "retraction of batch " + what.batch,
               table, pb::TABLE_LOCK_NONE,
               what.batch.empty() ? cluster::Order::kOverrides : cluster::Order::kAny, plan,
               what.batch);
}

Result<Erased> RehearseRetraction(const Session& session, TableId id, const Retractee& what) {
  return session.Persist<Erased>([&]() -> Result<Erased> {
    const auto change = SC_TRY(cluster::Change::Begin(
        session.cluster, session.Options("trial of a retraction", id, pb::TABLE_LOCK_NONE)));
    const pb::State& base = change->base()->state;
    const pb::Table& table = *SC_TRY(TableIn(base, id));
    cluster::Files files(session.cluster.network(), base.nodes());
    const Erasure erasure = SC_TRY(PlanRetraction(what, table, files));
    const cluster::Marking marking =
        SC_TRY(cluster::FindFacts(session.cluster.network(), *change, table, erasure.drop));
    return Erased{.epoch = Epoch{base.epoch()},
                  .rows = marking.facts,
                  .keepers = KeepersOf(marking, base, id),
                  .is_repeat = erasure.IsDone(marking)};
  });
}

Result<std::uint32_t> NumberToReplace(const pb::Table& table, const std::string& batch) {
  const pb::Batch& found = *SC_TRY(BatchNamed(table, batch));
  if (found.retracted_epoch() == 0) return found.number();
  const auto heir = std::ranges::find(table.batch_log(), batch, &pb::Batch::replaces);
  if (heir != table.batch_log().end()) {
    return Fail(code::kInvalid,
                std::format("batch '{}' was already replaced by '{}', at epoch {}", batch,
                            heir->name(), heir->epoch()),
                "Replace that one.");
  }
  return Fail(code::kInvalid,
              std::format("batch '{}' was retracted at epoch {}", batch, found.retracted_epoch()),
              "Load the new files without --replace.");
}

void NoteRetracted(pb::Table& table, std::uint32_t batch, Epoch epoch, std::uint64_t stamp) {
  const auto logged = std::ranges::find(*table.mutable_batch_log(), batch, &pb::Batch::number);
  logged->set_retracted_epoch(std::to_underlying(epoch));
  logged->set_retracted_stamp(stamp);
}

Result<bool> EraseInAdvance(cluster::Files& files, std::uint64_t change, Epoch epoch,
                            const Leavers& due, TableId id, pb::State& state) {
  const pb::Table& table = *SC_TRY(TableIn(state, id));
  const Erasure erasure = SC_TRY(PlanWithdrawal(due, state, table, files, change));
  SC_TRY(Apply(erasure, {.rows = erasure.drop}, epoch, id, state));
  cluster::WithdrawFromDerived(state, table, erasure.listed);
  return !erasure.barred.empty();
}

Result<Leavers> WithdrawnElsewhere(const Session& session, TableId table) {
  const cluster::SnapshotPtr latest = SC_TRY(session.Reach());
  const pb::Table& own = *SC_TRY(TableIn(latest->state, table));
  cluster::Files files(session.cluster.network(), latest->state.nodes());
  Departed departed = SC_TRY(DepartedFrom(files, latest->state, own.schema()));
  auto& keys = departed.from_some_table;
  for (const std::int64_t key : SC_TRY(FetchList(files, own)).all) {
    keys.erase(key);
    departed.of_other_type.erase(key);
  }
  if (!departed.of_other_type.empty() && own.schema().entity().type() != pb::TYPE_TEXT &&
      own.batches() != 0) {
    session.tell(
        "warning: ids that were withdrawn as text are kept as hashes, which bar only later "
        "loads. To remove facts that this table has, withdraw those ids from it.");
  }
  keys.merge(departed.of_other_type);
  return departed.AsLeavers(keys, Leaving::kThisTable);
}

pb::ErasureRecord RecordOf(const pb::Table& table, const pb::DictionaryDelta& withdrawn) {
  pb::ErasureRecord record = IdentityOf(table);
  std::map<std::int64_t, Leaving> widest;
  cluster::WithdrawalKeys unseen;
  for (const pb::ColumnDelta& column : withdrawn.columns()) {
    if (column.id() == cluster::kUnseenColumn) {
      unseen.insert(column.values().begin(), column.values().end());
      continue;
    }
    const Leaving leaving = LeavingOf(table, column);
    if (leaving == Leaving::kBeforeCreation) continue;
    for (const std::int64_t key : column.values()) {
      Leaving& known = widest.try_emplace(key, leaving).first->second;
      if (known == Leaving::kThisTable || leaving == Leaving::kEveryTable) known = leaving;
    }
  }
  for (const auto& [key, leaving] : widest) {
    record.add_withdrawn(key);
    if (unseen.contains(key)) record.add_unseen(key);
    if (leaving == Leaving::kThisTable) record.add_confined(key);
    if (leaving == Leaving::kEveryTable && table.uid() == 0) record.add_withdrawn(key);
  }
  RecordRemovals(table, record);
  return record;
}

}  // namespace shellcube::load
