#include "load/erase.h"

#include <format>

#include "cluster/build.h"
#include "cluster/placement.h"
#include "cluster/relayout.h"
#include "load/cells.h"
#include "load/label_book.h"
#include "load/stored.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

struct Erasure {
  pb::RowDrop drop;  // Empty if there is nothing left to do.
  std::vector<pb::Shard> additions;
};

using Planner = std::function<Result<Erasure>(const pb::Table&, const cluster::Change&)>;

Result<Erased> TryErase(const Session& session, const cluster::ChangeOptions& options,
                        const Planner& plan) {
  const auto change = SC_TRY(cluster::Change::Begin(session.cluster, options));
  const pb::State& base = change->base()->state;
  const pb::Table& locked = *SC_TRY(TableIn(base, options.table));
  const Erasure erasure = SC_TRY(plan(locked, *change));
  const pb::RowDrop& drop = erasure.drop;
  if (drop.entities().empty() && drop.batches().empty()) {
    SC_TRY(session.cluster.Publish(change->base()->root));
    return Erased{.epoch = Epoch{base.epoch()}, .is_repeat = true};
  }

  cluster::Rebuilt rebuilt;
  if (locked.has_layout()) {
    rebuilt = SC_TRY(
        cluster::Rebuild(session.cluster.network(), change->id(), base.nodes(), locked, drop));
  }
  Erased erased{.rows = rebuilt.dropped_rows,
                .entities = static_cast<std::uint64_t>(drop.entities_size())};
  SC_TRY(change->Commit([&](pb::State& state) -> Result<cluster::Effect> {
    pb::Table& table = *SC_TRY(TableIn(state, options.table));
    erased.epoch = Epoch{state.epoch() + 1};
    cluster::ReplaceFiles(table, rebuilt.shards);
    cluster::AppendFiles(table, erasure.additions);
    for (pb::Batch& batch : *table.mutable_batch_log()) {
      if (std::ranges::contains(drop.batches(), batch.number())) {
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

std::unexpected<Error> BadId(const pb::ColumnSchema& entity, std::string_view id,
                             std::string_view what) {
  return Fail(
      code::kBadData,
      std::format("{} ({}): {} {}", entity.name(), schema::SqlTypeName(entity), Excerpt(id), what),
      "Correct the list. Nobody has been withdrawn.");
}

Result<std::vector<std::int64_t>> ParseIds(const pb::ColumnSchema& entity,
                                           std::span<const std::string> ids) {
  std::vector<std::int64_t> values;
  for (const std::string& id : ids) {
    const Parsed<Value> value = ParseValue(id, entity, {});
    if (!value || !*value) return BadId(entity, id, "is not a value of that type");
    values.push_back(value->value_or(0));
  }
  return values;
}

// An id that the table hasn't seen gets a number too, so that a later batch can't bring it.
Result<std::vector<std::int64_t>> NumberIds(const pb::Table& table,
                                            std::span<const std::string> ids, cluster::Files& files,
                                            std::uint64_t change,
                                            std::vector<pb::Shard>& additions) {
  const pb::ColumnSchema& entity = table.schema().entity();
  for (const std::string& id : ids) {
    if (const auto checked = CheckLabel(id); !checked)
      return BadId(entity, id, checked.error().what);
  }
  const pb::Shard& dictionary = SoleShard(table, pb::SHARD_KIND_DICTIONARY);
  LabelBook labels(table.schema(), SC_TRY(FetchDeltas(files, dictionary)));
  const std::vector<std::string_view> views(ids.begin(), ids.end());
  auto numbers = SC_TRY(labels.Add(entity.id(), views));
  SC_TRY(StoreDelta(files, change, dictionary, labels.Additions(), additions));
  return numbers;
}

}  // namespace

Result<Erased> Withdraw(const Session& session, TableId table, std::span<const std::string> ids) {
  const auto plan = [&](const pb::Table& locked, const cluster::Change& change) -> Result<Erasure> {
    cluster::Files files(session.cluster.network(), change.base()->state.nodes());
    Erasure erasure;
    const pb::ColumnSchema& entity = locked.schema().entity();
    const std::vector<std::int64_t> entities =
        SC_TRY(entity.type() == pb::TYPE_TEXT
                   ? NumberIds(locked, ids, files, change.id(), erasure.additions)
                   : ParseIds(entity, ids));
    const pb::Shard& list = SoleShard(locked, pb::SHARD_KIND_WITHDRAWN);
    auto withdrawn = SC_TRY(FetchWithdrawn(files, list));
    for (const std::int64_t value : entities) {
      if (withdrawn.insert(value).second) erasure.drop.add_entities(value);
    }
    pb::DictionaryDelta delta;
    if (!erasure.drop.entities().empty()) {
      *delta.add_columns()->mutable_values() = erasure.drop.entities();
    }
    SC_TRY(StoreDelta(files, change.id(), list, delta, erasure.additions));
    return erasure;
  };
  return Erase(session, "withdrawal", table, plan);
}

Result<Erased> Retract(const Session& session, TableId table, const std::string& batch) {
  const auto plan = [&](const pb::Table& locked, const cluster::Change&) -> Result<Erasure> {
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
