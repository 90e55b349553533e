#include "load/commit/erase.h"

#include <format>

#include "cluster/placement/placement.h"
#include "cluster/transfer/build.h"
#include "cluster/transfer/relayout.h"
#include "load/commit/stored.h"
#include "load/facts_reader.h"
#include "schema/dictionary.h"
#include "schema/labels.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

// Both are empty if the work is already done.
struct Erasure {
  pb::RowDrop drop;
  std::vector<std::int64_t> barred;  // To join the list of the withdrawn.
};

using Planner = std::function<Result<Erasure>(const pb::Table&, cluster::Files&)>;

// Every slice and cube fragment without the rows, and the dictionary without what only they had.
Result<cluster::Rebuilt> RebuildWithout(const pb::RowDrop& drop, const pb::Table& table,
                                        const cluster::Change& change, net::Network& network,
                                        cluster::Files& files) {
  if (!table.has_layout() || drop.ByteSizeLong() == 0) return {};
  cluster::Rebuilt rebuilt =
      SC_TRY(cluster::Rebuild(network, change.id(), change.base()->state.nodes(), table, drop));
  if (rebuilt.dropped_rows == 0) return rebuilt;
  const pb::Shard& shard = SoleShard(table, pb::SHARD_KIND_DICTIONARY);
  pb::DictionaryDelta dictionary = SC_TRY(FetchDeltas(files, shard));
  if (schema::Purge(dictionary, std::bind_front(&fragment::UsedValues::Has, &rebuilt.used))) {
    SC_TRY(StoreDelta(files, change.id(), shard, dictionary, rebuilt.shards));
  }
  return rebuilt;
}

Result<Erased> TryErase(const Session& session, const cluster::ChangeOptions& options,
                        const Planner& plan) {
  const auto change = SC_TRY(cluster::Change::Begin(session.cluster, options));
  const pb::State& base = change->base()->state;
  const pb::Table& locked = *SC_TRY(TableIn(base, options.table));
  cluster::Files files(session.cluster.network(), base.nodes());
  const Erasure erasure = SC_TRY(plan(locked, files));
  if (erasure.barred.empty() && erasure.drop.batches().empty()) {
    SC_TRY(session.cluster.Publish(change->base()->root));
    return Erased{.epoch = Epoch{base.epoch()}, .is_repeat = true};
  }

  std::vector<pb::Shard> additions;
  if (!erasure.barred.empty()) {
    pb::DictionaryDelta list;
    list.add_columns()->mutable_values()->Assign(erasure.barred.begin(), erasure.barred.end());
    SC_TRY(StoreDelta(files, change->id(), SoleShard(locked, pb::SHARD_KIND_WITHDRAWN), list,
                      additions));
  }
  const cluster::Rebuilt rebuilt =
      SC_TRY(RebuildWithout(erasure.drop, locked, *change, session.cluster.network(), files));
  Erased erased{.rows = rebuilt.dropped_rows, .entities = erasure.barred.size()};
  SC_TRY(change->Commit([&](pb::State& state) -> Result<cluster::Effect> {
    pb::Table& table = *SC_TRY(TableIn(state, options.table));
    erased.epoch = Epoch{state.epoch() + 1};
    cluster::ReplaceFiles(table, rebuilt.shards);
    cluster::AppendFiles(table, additions);
    for (pb::Batch& batch : *table.mutable_batch_log()) {
      if (std::ranges::contains(erasure.drop.batches(), batch.number())) {
        batch.set_retracted_epoch(std::to_underlying(erased.epoch));
      }
    }
    return cluster::Effect::kErasure;
  }));
  return erased;
}

Result<Erased> Erase(const Session& session, std::string purpose, TableId table,
                     const Planner& plan) {
  const auto options = session.Options(std::move(purpose), table, pb::TABLE_LOCK_REWRITE);
  return session.Persist<Erased>([&] { return TryErase(session, options, plan); });
}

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

Result<Erasure> PlanWithdrawal(const Session& session, std::span<const std::string> ids,
                               const pb::Table& table, cluster::Files& files) {
  const pb::ColumnSchema& entity = table.schema().entity();
  auto withdrawn = SC_TRY(FetchWithdrawn(files, SoleShard(table, pb::SHARD_KIND_WITHDRAWN)));
  Erasure erasure;
  for (const std::string& id : ids) {
    const std::int64_t key = SC_TRY(KeyOf(entity, id));
    if (withdrawn.insert(key).second) erasure.barred.push_back(key);
  }
  std::vector<std::int64_t> entities = erasure.barred;
  if (entity.type() == pb::TYPE_TEXT) {
    LabelBook labels(table.schema(),
                     SC_TRY(FetchDeltas(files, SoleShard(table, pb::SHARD_KIND_DICTIONARY))));
    entities = labels.Find(entity.id(), std::vector<std::string_view>(ids.begin(), ids.end()));
    if (const auto unknown = std::ranges::find(entities, LabelBook::kUnknown);
        unknown != entities.end()) {
      session.tell(std::format("note: {} of the ids have no facts, such as {}",
                               std::ranges::count(entities, LabelBook::kUnknown),
                               Excerpt(ids[unknown - entities.begin()])));
    }
    std::erase(entities, LabelBook::kUnknown);
  }
  erasure.drop.mutable_entities()->Assign(entities.begin(), entities.end());
  return erasure;
}

Result<Erasure> PlanByKeys(std::span<const std::int64_t> keys, const pb::Table& table,
                           cluster::Files& files) {
  auto withdrawn = SC_TRY(FetchWithdrawn(files, SoleShard(table, pb::SHARD_KIND_WITHDRAWN)));
  Erasure erasure;
  for (const std::int64_t key : keys) {
    if (withdrawn.insert(key).second) erasure.barred.push_back(key);
  }
  const pb::ColumnSchema& entity = table.schema().entity();
  if (entity.type() != pb::TYPE_TEXT) {
    erasure.drop.mutable_entities()->Assign(erasure.barred.begin(), erasure.barred.end());
    return erasure;
  }
  const auto dictionary = SC_TRY(FetchDeltas(files, SoleShard(table, pb::SHARD_KIND_DICTIONARY)));
  const auto column = std::ranges::find(dictionary.columns(), entity.id(), &pb::ColumnDelta::id);
  if (column == dictionary.columns().end()) return erasure;
  for (std::int64_t number = 0; const std::string_view id : schema::SplitLabels(column->labels())) {
    if (withdrawn.contains(WithdrawalKey(id).value_or(0))) erasure.drop.add_entities(number);
    ++number;
  }
  return erasure;
}

}  // namespace

Result<Erased> WithdrawKeys(const Session& session, TableId table,
                            std::span<const std::int64_t> keys) {
  return Erase(session, "withdrawal", table, std::bind_front(PlanByKeys, keys));
}

Result<Erased> Withdraw(const Session& session, TableId table, std::span<const std::string> ids) {
  return Erase(session, "withdrawal", table,
               std::bind_front(PlanWithdrawal, std::cref(session), ids));
}

Result<Erased> Retract(const Session& session, TableId table, const std::string& batch) {
  const auto plan = [&](const pb::Table& locked, cluster::Files&) -> Result<Erasure> {
    const pb::Batch* found = FindBatch(locked, batch);
    if (found == nullptr) {
      return Fail(code::kNotFound,
                  std::format("table '{}' has no batch {}", locked.schema().name(), Excerpt(batch)),
                  "The view shellcube.batches lists them.");
    }
    Erasure erasure;
    if (found->retracted_epoch() == 0) erasure.drop.add_batches(found->number());
    return erasure;
  };
  return Erase(session, "retraction of batch " + batch, table, plan);
}

}  // namespace shellcube::load
