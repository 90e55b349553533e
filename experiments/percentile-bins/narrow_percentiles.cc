// The first scan counts each group's values by BIN. A percentile needs the values themselves only
// in the bins that it falls in. Any value of another bin can stand for all of that bin's.
#include <algorithm>

#include "query/aggregate/states.h"
#include "query/aggregate/value_aggregates.h"
#include "query/cuboid/building.h"
#include "query/expression/expression.h"
#include "query/expression/scalar_operators.h"
#include "query/merge/finish.h"
#include "query/merge/grouping.h"
#include "query/plan/narrowing.h"

namespace shellcube::query {
namespace {

// A bin that shares a bucket with a wanted one is only read in vain.
constexpr std::int64_t kBuckets = kMaxBuckets;

// Calls visit(set, aggregate, recipe) for every aggregate of each of the request's sets.
template <class Visit>
void ForEachRecipe(const Lowered& lowered, Visit visit) {
  for (int i = 0; i < lowered.request.sets_size(); ++i) {
    const pb::GroupingSet& set = lowered.request.sets(i);
    for (int position = 0;
         const Recipe& recipe : lowered.sets[static_cast<std::size_t>(i)].aggregates) {
      visit(set, lowered.request.aggregates(static_cast<int>(set.aggregates(position++))), recipe);
    }
  }
}

class BinnedTable {
 public:
  // Makes `first` count this table's rows by bin.
  BinnedTable(const Lowered& lowered, PercentileTable table, pb::Cuboid& first)
      : lowered_(&lowered), table_(table.table) {
    const std::uint32_t value_key = table.value_key;
    const pb::Expr& value = lowered.cuboid.keys(static_cast<int>(value_key));
    pb::GroupingSet& set = *first.mutable_sets(static_cast<int>(table_));
    position_ =
        static_cast<std::size_t>(std::ranges::find(set.keys(), value_key) - set.keys().begin());
    set.set_keys(static_cast<int>(position_), static_cast<std::uint32_t>(first.keys_size()));
    *first.add_keys() = Node(pb::Expr::BIN, false, {&value});
    is_double_ = value.is_double();
    bucket_ = BucketOf(first, set, kBuckets);
  }

  // Turns the table that `first` gave into one with the same percentiles as the lowered cuboid's.
  Status Refine(Partial& partial, const ScanAll& scan) const {
    GroupTable& bins = partial.tables[table_];
    if (bins.rows == 0) return {};
    const Column buckets = SC_TRY(BucketsOf(bins));
    const pb::Expr is_wanted = IsAmong(bucket_, WantedBuckets(bins, buckets));

    const pb::GroupingSet& set = lowered_->cuboid.sets(static_cast<int>(table_));
    pb::Cuboid second = lowered_->cuboid;
    second.clear_sets();
    *second.add_sets() = set;
    AddFilter(second, is_wanted);
    std::vector<GroupTable> parts = SC_TRY(scan(second)).tables;

    std::vector<std::uint32_t> others;
    for (std::uint32_t row = 0; row < bins.rows; ++row) {
      if (!Contains(is_wanted.set(), buckets[row])) others.push_back(row);
    }
    Column& values = bins.keys[position_];
    for (std::size_t row = 0; row < bins.rows; ++row) {
      if (values.nulls[row] == 0) values.values[row] = ValueInBin(values.values[row], is_double_);
    }
    GroupTable& rest = parts.emplace_back(others.size());
    for (const Column& key : bins.keys) rest.keys.push_back(Gather(key, others));
    for (const States& states : bins.aggregates) rest.aggregates.push_back(Gather(states, others));
    bins = MergeTables(set.keys().size(), KindsOf(second, set), std::move(parts));
    return {};
  }

 private:
  // What `bucket_` is for the facts in each row of `bins`.
  [[nodiscard]] static Result<Column> BucketsOf(const GroupTable& bins) {
    pb::Expr bucket = Node(pb::Expr::BUCKET, false);
    bucket.set_value(kBuckets);
    for (std::size_t key = 0; key < bins.keys.size(); ++key) {
      *bucket.add_args() = Node(pb::Expr::COLUMN, false);
      bucket.mutable_args()->rbegin()->set_value(static_cast<std::int64_t>(key));
    }
    return Evaluate(bucket, bins.rows, [&](const pb::Expr& leaf) -> const Column& {
      return bins.keys[static_cast<std::size_t>(leaf.value())];
    });
  }

  // The rows of `bins`, rolled up to one of the request's sets.
  [[nodiscard]] Grouping GroupsOf(const pb::GroupingSet& set, const GroupTable& bins) const {
    const auto& listed = lowered_->cuboid.sets(static_cast<int>(table_)).keys();
    std::vector<const Column*> keys;
    for (const std::uint32_t key : set.keys()) {
      keys.push_back(&bins.keys[std::ranges::find(listed, lowered_->key_of[key]) - listed.begin()]);
    }
    return GroupRows(keys, bins.rows);
  }

  [[nodiscard]] std::vector<std::int64_t> WantedBuckets(const GroupTable& bins,
                                                        const Column& buckets) const {
    const Column& bin = bins.keys[position_];
    std::vector<std::int64_t> wanted;
    ForEachRecipe(*lowered_, [&](const auto& set, const auto& aggregate, const Recipe& recipe) {
      if (recipe.table != table_) return;
      const Grouping groups = GroupsOf(set, bins);
      const std::vector<std::optional<Neighbours>> neighbours =
          NeighboursByGroup(aggregate, {.groups = groups.groups(),
                                        .ids = groups.ids,
                                        .values = &bin,
                                        .counts = bins.aggregates[recipe.states[0]].column.values});
      for (std::size_t row = 0; row < bins.rows; ++row) {
        const std::optional<Neighbours>& around = neighbours[groups.ids[row]];
        if (around && (bin[row] == around->first || bin[row] == around->second)) {
          wanted.push_back(buckets.values[row]);
        }
      }
    });
    return wanted;
  }

  const Lowered* lowered_;
  std::uint32_t table_;
  std::size_t position_ = 0;  // Of the values, or their bins, among the table's keys.
  bool is_double_ = false;
  pb::Expr bucket_;  // Of a fact's group and bin.
};

}  // namespace

std::vector<PercentileTable> PercentileTables(const Lowered& lowered) {
  std::vector<PercentileTable> tables;
  std::vector<std::uint32_t> others;
  ForEachRecipe(lowered, [&](const auto& /*set*/, const auto& aggregate, const Recipe& recipe) {
    if (!IsPercentile(aggregate) || std::ranges::contains(lowered.key_of, recipe.value_key)) {
      others.push_back(recipe.table);
    } else if (!std::ranges::contains(tables, recipe.table, &PercentileTable::table)) {
      tables.push_back({.table = recipe.table, .value_key = recipe.value_key});
    }
  });
  std::erase_if(tables, [&](auto each) { return std::ranges::contains(others, each.table); });
  return tables;
}

Result<Answer> SolvePercentiles(const Lowered& lowered, std::span<const PercentileTable> tables,
                                const ScanAll& scan) {
  pb::Cuboid first = lowered.cuboid;
  std::vector<BinnedTable> binned;
  for (const PercentileTable table : tables) binned.emplace_back(lowered, table, first);
  Partial partial = SC_TRY(scan(first));
  for (const BinnedTable& table : binned) SC_TRY(table.Refine(partial, scan));
  return Finish(lowered, std::move(partial));
}

}  // namespace shellcube::query
