#include "load/commit/erase.h"

#include <algorithm>
#include <format>

#include "cluster/placement/placement.h"
#include "cluster/transfer/erasure.h"
#include "cluster/transfer/relayout.h"
#include "cube/learned.h"
#include "load/commit/stored.h"
#include "load/facts_reader.h"
#include "schema/labels.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

struct Erasure {
  pb::RowDrop drop;
  std::vector<pb::Shard> additions;  // To the list of the withdrawn. They are stored.
  Erased outcome;

  [[nodiscard]] bool IsDone() const { return additions.empty() && drop.batches().empty(); }
};

using Planner =
    std::function<Result<Erasure>(const pb::Table&, cluster::Files&, std::uint64_t change)>;

// The numbers of the text ids that have these keys. It takes their keys out of `keys`.
Result<std::vector<std::int64_t>> NumbersOf(absl::flat_hash_set<std::int64_t>& keys,
                                            const pb::Table& table, cluster::Files& files) {
  std::vector<std::int64_t> numbers;
  const auto search = [&](const pb::File&, const pb::DictionaryDelta& delta) {
    for (const pb::ColumnDelta& column : delta.columns()) {
      if (column.id() != table.schema().entity().id()) continue;
      auto number = static_cast<std::int64_t>(column.first());
      for (const std::string_view id : schema::SplitLabels(column.labels())) {
        if (keys.erase(WithdrawalKey(id).value_or(0)) > 0) numbers.push_back(number);
        ++number;
      }
    }
    return Status();
  };
  SC_TRY(ForEachDelta(files, SoleShard(table, pb::SHARD_KIND_DICTIONARY), search));
  return numbers;
}

Result<Erasure> PlanWithdrawal(std::span<const std::int64_t> keys, const pb::Table& table,
                               cluster::Files& files, std::uint64_t change) {
  const pb::Shard& list = SoleShard(table, pb::SHARD_KIND_WITHDRAWN);
  auto withdrawn = SC_TRY(FetchWithdrawn(files, list));
  std::vector<std::int64_t> barred;
  std::ranges::copy_if(keys, std::back_inserter(barred),
                       [&](std::int64_t key) { return withdrawn.insert(key).second; });
  Erasure erasure{.outcome = {.entities = barred.size()}};
  if (barred.empty()) return erasure;
  pb::DictionaryDelta delta;
  delta.add_columns()->mutable_values()->Assign(barred.begin(), barred.end());
  erasure.additions.push_back(SC_TRY(StoreDeltas(files, change, list, delta)));
  if (table.schema().entity().type() == pb::TYPE_TEXT) {
    absl::flat_hash_set<std::int64_t> unfound(barred.begin(), barred.end());
    barred = SC_TRY(NumbersOf(unfound, table, files));
    erasure.outcome.strangers.assign(unfound.begin(), unfound.end());
  }
  erasure.drop.mutable_entities()->Assign(barred.begin(), barred.end());
  return erasure;
}

// With no `rebuilt` files, the rows are only marked.
void Apply(const Erasure& erasure, const std::optional<cluster::Rebuilt>& rebuilt, Epoch epoch,
           pb::Table& table) {
  if (rebuilt) {
    cluster::ReplaceFiles(table, rebuilt->shards);
    if (rebuilt->dropped_rows > 0) cube::ForgetExtremes(*table.mutable_layout());
  } else {
    cluster::MarkErased(table, erasure.drop);
  }
  cluster::AppendFiles(table, erasure.additions);
  for (pb::Batch& batch : *table.mutable_batch_log()) {
    if (std::ranges::contains(erasure.drop.batches(), batch.number())) {
      batch.set_retracted_epoch(std::to_underlying(epoch));
    }
  }
}

Result<Erased> TryErase(const Session& session, const cluster::ChangeOptions& options,
                        const Planner& plan) {
  const auto change = SC_TRY(cluster::Change::Begin(session.cluster, options));
  const pb::State& base = change->base()->state;
  const pb::Table& locked = *SC_TRY(TableIn(base, options.table));
  cluster::Files files(session.cluster.network(), base.nodes());
  const Erasure erasure = SC_TRY(plan(locked, files, change->id()));
  if (erasure.IsDone()) {
    SC_TRY(session.cluster.Publish(change->base()->root));
    return Erased{.epoch = Epoch{base.epoch()}, .is_repeat = true};
  }

  const std::optional<cluster::Rebuilt> rebuilt =
      SC_TRY(cluster::EraseAtOnce(session.cluster.network(), *change, locked, erasure.drop));
  Erased erased = erasure.outcome;
  if (rebuilt) erased.rows = rebuilt->dropped_rows;
  SC_TRY(change->Commit([&](pb::State& state) -> Result<cluster::Effect> {
    erased.epoch = Epoch{state.epoch() + 1};
    Apply(erasure, rebuilt, erased.epoch, *SC_TRY(TableIn(state, options.table)));
    return cluster::Effect::kErasure;
  }));
  return erased;
}

Result<Erased> Erase(const Session& session, std::string purpose, TableId table,
                     const Planner& plan) {
  const auto options = session.Options(std::move(purpose), table, pb::TABLE_LOCK_REWRITE);
  return session.Persist<Erased>([&] { return TryErase(session, options, plan); });
}

}  // namespace

bool IsSameEntity(const pb::ColumnSchema& a, const pb::ColumnSchema& b) {
  // An integer and a bigint with one name are the same ids, whatever a schema's author chose.
  return !a.name().empty() && a.name() == b.name() &&
         (a.type() == pb::TYPE_TEXT) == (b.type() == pb::TYPE_TEXT);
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

Result<Erased> Withdraw(const Session& session, TableId table, std::span<const std::int64_t> keys) {
  return Erase(session, "withdrawal", table, std::bind_front(PlanWithdrawal, keys));
}

Result<Erased> Retract(const Session& session, TableId table, const std::string& batch) {
  const auto plan = [&](const pb::Table& locked, cluster::Files&,
                        std::uint64_t) -> Result<Erasure> {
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

Result<Erased> EraseInAdvance(cluster::Files& files, std::uint64_t change, Epoch epoch,
                              std::span<const std::int64_t> keys,
                              std::span<const std::uint32_t> batches, pb::Table& table) {
  Erasure erasure = SC_TRY(PlanWithdrawal(keys, table, files, change));
  erasure.drop.mutable_batches()->Assign(batches.begin(), batches.end());
  Apply(erasure, std::nullopt, epoch, table);
  erasure.outcome.epoch = epoch;
  erasure.outcome.is_repeat = erasure.IsDone();
  return erasure.outcome;
}

Result<std::vector<std::int64_t>> WithdrawnElsewhere(const Session& session, TableId table) {
  const cluster::SnapshotPtr latest = SC_TRY(session.Reach());
  const pb::Table& own = *SC_TRY(TableIn(latest->state, table));
  cluster::Files files(session.cluster.network(), latest->state.nodes());
  absl::flat_hash_set<std::int64_t> keys;
  for (const pb::Table& other : latest->state.tables()) {
    if (!IsSameEntity(own.schema().entity(), other.schema().entity())) continue;
    keys.merge(SC_TRY(FetchWithdrawn(files, SoleShard(other, pb::SHARD_KIND_WITHDRAWN))));
  }
  for (const pb::ErasureRecord& dropped : latest->state.dropped_tables()) {
    if (!IsSameEntity(own.schema().entity(), dropped.entity())) continue;
    keys.insert(dropped.withdrawn().begin(), dropped.withdrawn().end());
  }
  for (const std::int64_t key :
       SC_TRY(FetchWithdrawn(files, SoleShard(own, pb::SHARD_KIND_WITHDRAWN))))
    keys.erase(key);
  return std::vector(keys.begin(), keys.end());
}

pb::ErasureRecord RecordOf(const pb::Table& table, const pb::DictionaryDelta& withdrawn) {
  pb::ErasureRecord record;
  record.set_table(table.schema().name());
  *record.mutable_entity() = table.schema().entity();
  if (!table.batch_log().empty()) *record.mutable_first_batch() = table.batch_log(0);
  for (const pb::ColumnDelta& column : withdrawn.columns()) {
    record.mutable_withdrawn()->MergeFrom(column.values());
  }
  std::ranges::sort(*record.mutable_withdrawn());
  for (const pb::Batch& batch : table.batch_log()) {
    if (batch.retracted_epoch() != 0) *record.add_retracted() = batch;
  }
  return record;
}

}  // namespace shellcube::load
