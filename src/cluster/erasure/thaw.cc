#include "cluster/erasure/thaw.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <map>
#include <ranges>

#include "cluster/erasure/marks.h"
#include "cluster/erasure/releases.h"
#include "cluster/placement/placement.h"
#include "cluster/transfer/build.h"
#include "cluster/transfer/deltas.h"
#include "cluster/transfer/room.h"
#include "fragment/run.h"
#include "schema/labels.h"
#include "schema/schema.h"

namespace shellcube::cluster {
namespace {

// Those that only the copy has. If the origin has a mark of one, it has kept its rows.
std::vector<pb::Batch> MissingBatches(const pb::Table& copy, const pb::Table& origin) {
  std::vector<pb::Batch> missing;
  for (const auto& [then, now] : std::views::zip(copy.batch_log(), origin.batch_log())) {
    const auto is_of_it = [&](const pb::Mark& mark) {
      return mark.tests().empty() && !mark.has_keys() &&
             std::cmp_equal(mark.first_batch(), now.number());
    };
    if (then.retracted_epoch() == 0 && now.retracted_epoch() != 0 && now.rows() != 0 &&
        std::ranges::none_of(origin.erasing().rows().marks(), is_of_it)) {
      missing.push_back(now);
    }
  }
  return missing;
}

// The origin may have purged a label, and may have numbered it anew, so labels go by their text.
class Relabeller {
 public:
  Relabeller(const pb::TableSchema& schema, pb::DictionaryDelta from, pb::DictionaryDelta to)
      : from_(std::move(from)), to_(std::move(to)) {
    for (const schema::ColumnRef& column : schema::Columns(schema)) {
      Page& page = pages_[column.id()];
      page.is_text = column.type() == pb::TYPE_TEXT;
      page.added.set_id(column.column->id());
    }
    for (const pb::ColumnDelta& column : from_.columns()) {
      pages_[ColumnId{column.id()}].labels = schema::SplitLabels(column.labels());
    }
    for (const pb::ColumnDelta& column : to_.columns()) {
      Page& page = pages_[ColumnId{column.id()}];
      for (const std::string_view label : schema::SplitLabels(column.labels())) {
        page.numbers[label] = page.next++;
      }
      page.added.set_first(page.next);
      page.values.insert(column.values().begin(), column.values().end());
    }
  }

  // Requires: the facts use each of their members.
  Status Relabel(fragment::Facts& facts) {
    if (Page& page = pages_[kEntityColumn]; page.is_text) {
      for (std::int64_t& entity : facts.entities) SC_TRY(page.Relabel(entity));
    }
    for (fragment::DimensionFacts& dimension : facts.dimensions) {
      for (auto [level, column] : std::views::zip(dimension.levels, dimension.paths)) {
        Page& page = pages_[level];
        for (auto [value, is_null] : std::views::zip(column.values, column.nulls)) {
          if (is_null == 0) SC_TRY(page.Relabel(value));
        }
      }
    }
    return {};
  }

  [[nodiscard]] pb::DictionaryDelta Additions() const {
    pb::DictionaryDelta delta;
    for (const Page& page : pages_ | std::views::values) *delta.add_columns() = page.added;
    return delta;
  }

 private:
  struct Page {
    bool is_text = false;
    std::vector<std::string_view> labels;                         // The copy's.
    absl::flat_hash_map<std::string_view, std::int64_t> numbers;  // The origin's.
    absl::flat_hash_set<std::int64_t> values;
    std::int64_t next = 0;
    pb::ColumnDelta added;

    Status Relabel(std::int64_t& value) {
      if (!is_text) {
        if (values.insert(value).second) added.add_values(value);
        return {};
      }
      if (value < 0 || value >= std::ssize(labels) || labels[value] == schema::kGoneLabel) {
        return Fail(code::kCorrupt, "a frozen copy's dictionary lacks a label of its facts");
      }
      const auto [known, is_new] = numbers.try_emplace(labels[value], next);
      if (is_new) {
        schema::AddLabel(*added.mutable_labels(), labels[value]);
        ++next;
      }
      value = known->second;
      return {};
    }
  };

  const pb::DictionaryDelta from_;
  const pb::DictionaryDelta to_;
  std::map<ColumnId, Page> pages_;
};

struct Brought {
  std::vector<pb::Shard> additions;  // To the origin's slices and dictionary.
  std::uint64_t rows = 0;
};

// The nodes cut the copy's runs down to those batches, so no other rows pass through this process.
Result<Brought> Bring(net::Network& network, const Change& change, const pb::Table& copy,
                      const pb::Table& origin, std::span<const pb::Batch> batches) {
  const Nodes& nodes = change.base()->state.nodes();
  pb::RowDrop others = copy.erasing().rows();
  std::uint32_t next = 1;
  for (const pb::Batch& batch : batches) {
    *others.add_marks() = MarkOfBatches(next, batch.number() - 1);
    next = batch.number() + 1;
  }
  *others.add_marks() = MarkOfBatches(next, copy.batches());
  const std::vector<pb::Shard> slices(copy.shards().begin(), copy.shards().end());
  const auto cut = SC_TRY(DropRows(network, change.id(), nodes, copy, slices, others));

  pb::Table of_runs = origin;  // No cube gains them.
  of_runs.mutable_layout()->clear_groups();
  of_runs.mutable_layout()->clear_learned();
  of_runs.mutable_layout()->clear_cube_fragments();
  google::protobuf::erase_if(*of_runs.mutable_shards(), [](const pb::Shard& shard) {
    return shard.key().kind() == pb::SHARD_KIND_CUBE;
  });
  const pb::BuildPlan plan = SC_TRY(PlanBuild(network, change.id(), nodes, of_runs));
  Files files(network, nodes);
  const pb::Shard& dictionary = SoleShard(origin, pb::SHARD_KIND_DICTIONARY);
  Relabeller labels(origin.schema(),
                    SC_TRY(FetchDeltas(files, SoleShard(copy, pb::SHARD_KIND_DICTIONARY))),
                    SC_TRY(FetchDeltas(files, dictionary)));
  Feeder feeder(network, plan);
  Brought brought;
  for (const pb::Shard& slice : cut) {
    for (const pb::File& file : slice.files()) {
      const auto run = SC_TRY(fragment::Run::Open(SC_TRY(files.Get(file))));
      fragment::Facts facts = SC_TRY(run->Decode());
      SC_TRY(labels.Relabel(facts));
      brought.rows += facts.rows;
      SC_TRY(feeder.Add(std::move(facts)));
    }
  }
  brought.additions = SC_TRY(Build(network, plan, origin, std::array{SC_TRY(feeder.Finish())}));
  brought.additions.push_back(
      SC_TRY(StoreDeltas(files, change.id(), dictionary, labels.Additions())));
  return brought;
}

// For those rows twice over, since they are cut out and then built again.
bool HasRoom(net::Network& network, const pb::State& state, const pb::Table& copy,
             std::span<const pb::Batch> batches) {
  std::uint64_t wanted = 0;
  std::uint64_t held = 1;
  for (const pb::Batch& batch : batches) wanted += batch.rows();
  for (const pb::Batch& batch : copy.batch_log()) {
    if (batch.retracted_epoch() == 0) held += batch.rows();
  }
  Room room = Room::Measure(network, state.nodes());
  return std::ranges::all_of(
      copy.shards() | std::views::filter(IsFilledSlice), [&](const pb::Shard& slice) {
        pb::Shard added;
        *added.mutable_homes() = slice.homes();
        added.add_files()->set_bytes(
            static_cast<std::uint64_t>(Int128{2} * BytesOf(slice) * wanted / held));
        return room.Take(added);
      });
}

}  // namespace

Result<bool> Thaw(Cluster& cluster, const ChangeOptions& options, TableId copy_id) {
  const auto change = SC_TRY(Change::Begin(cluster, options));
  pb::State base = change->base()->state;
  const pb::Table* copy = FindTable(base, copy_id);
  const pb::Table* origin = FindTable(base, options.table);
  if (copy == nullptr || origin == nullptr || AwaitsPurge(*origin)) return false;
  const std::vector<pb::Batch> missing = MissingBatches(*copy, *origin);
  Brought brought;
  if (!missing.empty()) {
    if (!HasRoom(cluster.network(), base, *copy, missing)) return false;
    brought = SC_TRY(Bring(cluster.network(), *change, *copy, *origin, missing));
  }
  SC_TRY(change->Commit([&](pb::State& state) -> Result<Effect> {
    const pb::Table* frozen = FindTable(state, copy_id);
    pb::Table* table = FindTable(state, options.table);
    if (frozen == nullptr || table == nullptr || !HaveSameMarks(*table, *origin))
      return Effect::kNone;
    pb::RowDrop marks;
    for (const pb::Batch& batch : missing) {
      pb::Mark& mark = *marks.add_marks() = MarkOfBatches(batch.number(), batch.number());
      mark.set_epoch(batch.retracted_epoch());
      mark.set_kept_through(LastBatchReleased(state, options.table, Epoch{mark.epoch()}));
      mark.set_facts(batch.rows());
    }
    AppendFiles(*table, brought.additions);
    Mark(*table, marks, brought.rows);
    table->mutable_releases()->MergeFrom(frozen->releases());
    if (AwaitsPurge(*frozen)) state.set_erasure_version(state.version() + 1);
    google::protobuf::erase_if(*state.mutable_tables(),
                               [&](const pb::Table& one) { return TableId{one.id()} == copy_id; });
    return Effect::kNewLayout;
  }));
  spdlog::info("moved {} rows of {} into its table", brought.rows, copy->schema().name());
  return true;
}

}  // namespace shellcube::cluster
