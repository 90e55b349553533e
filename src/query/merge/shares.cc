#include "query/merge/shares.h"

#include <algorithm>
#include <ranges>

#include "query/aggregate/value_aggregates.h"
#include "query/merge/finish.h"
#include "query/merge/grouping.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;

// Every share of the values may have every group, and all of those reach one process.
constexpr double kMostGroupsOfValueShares = 8e6;
// So that shares of groups are about equal.
constexpr double kLeastGroupsPerShare = 16;
// With fewer, percentiles are found from a small part of their values, which a share can't do.
constexpr double kLeastGroupsOfPercentiles = 20'000;

// Whether shares of the values give results that can be joined. Rounded sums can't.
bool IsCutByValues(const Aggregate& aggregate) {
  return aggregate.function() == Aggregate::COUNT_DISTINCT ||
         aggregate.function() == Aggregate::MODE ||
         (aggregate.function() == Aggregate::SUM_DISTINCT && !aggregate.args(0).is_double());
}

pb::Cuboid WholeRequest(const Lowered& lowered) {
  pb::Cuboid request = lowered.request;
  if (lowered.cuboid.has_filter()) *request.mutable_filter() = lowered.cuboid.filter();
  if (lowered.cuboid.has_screen()) *request.mutable_screen() = lowered.cuboid.screen();
  *request.mutable_entity_aggregates() = lowered.cuboid.entity_aggregates();
  *request.mutable_steps() = lowered.cuboid.steps();
  for (const std::uint32_t key : lowered.key_of) {
    *request.add_keys() = lowered.cuboid.keys(static_cast<int>(key));
  }
  return request;
}

// All the groups of `whole`, with either the aggregates that are cut by their values or the others.
// In each set, a mode that is cut is followed by its frequency.
pb::Cuboid PartOf(const pb::Cuboid& whole, bool cut) {
  pb::Cuboid part = whole;
  part.clear_top();
  part.clear_having();
  part.clear_aggregates();
  std::vector<WorkVector<std::uint32_t>> became;
  for (const Aggregate& aggregate : whole.aggregates()) {
    WorkVector<std::uint32_t>& indexes = became.emplace_back();
    const auto add = [&] {
      indexes.push_back(part.aggregates_size());
      return &(*part.add_aggregates() = aggregate);
    };
    if (IsCutByValues(aggregate) != cut) continue;
    add();
    if (aggregate.function() == Aggregate::MODE) add()->set_function(Aggregate::MODE_FREQUENCY);
  }
  for (pb::GroupingSet& set : *part.mutable_sets()) {
    for (const std::uint32_t index : std::exchange(*set.mutable_aggregates(), {})) {
      set.mutable_aggregates()->Add(became[index].begin(), became[index].end());
    }
  }
  return part;
}

// For each set, its rows from all the answers.
Result<Answer> Concatenate(const pb::Cuboid& request, std::vector<Answer> answers) {
  Answer all;
  for (const pb::GroupingSet& set : request.sets()) {
    all.tables.push_back({.keys = std::vector<Column>(set.keys().size()),
                          .aggregates = std::vector<AnswerColumn>(set.aggregates().size())});
  }
  const auto same_shape = [](const AnswerTable& a, const AnswerTable& b) {
    return a.keys.size() == b.keys.size() && a.aggregates.size() == b.aggregates.size();
  };
  for (Answer& share : answers) {
    const Answer answer = std::move(share);
    if (!std::ranges::equal(all.tables, answer.tables, same_shape)) {
      return Fail(code::kProtocol, "a share of an answer has the wrong columns");
    }
    for (auto [to, from] : std::views::zip(all.tables, answer.tables)) {
      to.rows += from.rows;
      for (auto [key, more] : std::views::zip(to.keys, from.keys)) Append(key, more);
      for (auto [values, more] : std::views::zip(to.aggregates, from.aggregates)) {
        if (from.rows != 0 || to.rows == 0) values.kind = more.kind;
        Append(values.column, more.column);
        values.wide.insert(values.wide.end(), more.wide.begin(), more.wide.end());
        values.decimals.insert(values.decimals.end(), more.decimals.begin(), more.decimals.end());
      }
    }
  }
  return all;
}

// Of counts or sums. Row i of `parts` belongs to group ids[i].
AnswerColumn AddUp(const AnswerColumn& parts, std::span<const std::uint32_t> ids,
                   std::size_t groups) {
  AnswerColumn total{.kind = parts.kind};
  total.column.resize(groups);
  std::ranges::fill(total.column.nulls, 1);
  if (parts.kind == AnswerColumn::Kind::kWide) total.wide.resize(groups);
  for (std::size_t row = 0; row < ids.size(); ++row) {
    total.column.nulls[ids[row]] &= parts.column.nulls[row];
    total.column.values[ids[row]] += parts.column.values[row];
    if (!parts.wide.empty()) total.wide[ids[row]] += parts.wide[row];
  }
  return total;
}

// Of equally frequent values, the first in the sort order wins.
AnswerColumn BestModes(const Column& modes, const Column& frequencies, bool descending,
                       std::span<const std::uint32_t> ids, std::size_t groups) {
  WorkVector<std::pair<std::int64_t, std::int64_t>> best(groups);
  const std::int64_t flip = descending ? 0 : -1;
  for (std::size_t row = 0; row < ids.size(); ++row) {
    best[ids[row]] = std::max(best[ids[row]], {frequencies.values[row], modes.values[row] ^ flip});
  }
  AnswerColumn joined;
  for (const auto& [frequency, rank] : best) {
    joined.column.push_back(frequency > 0 ? Value(rank ^ flip) : Value());
  }
  return joined;
}

// `others` has each group once, or has no rows if it has no aggregates either.
Result<AnswerTable> JoinSet(const pb::Cuboid& request, const pb::GroupingSet& set,
                            const AnswerTable& cut, AnswerTable others) {
  AnswerTable joined{.keys = std::move(others.keys)};
  joined.keys.resize(cut.keys.size());
  for (auto [key, more] : std::views::zip(joined.keys, cut.keys)) Append(key, more);
  // Groups are numbered by their first rows, so those of `others` keep their places.
  const Grouping grouping = KeepDistinctRows(joined.keys, others.rows + cut.rows);
  joined.rows = grouping.groups();
  const auto ids = std::span(grouping.ids).subspan(others.rows);
  auto next_cut = cut.aggregates.begin();
  auto next_other = others.aggregates.begin();
  for (const std::uint32_t index : set.aggregates()) {
    const Aggregate& aggregate = request.aggregates(static_cast<int>(index));
    if (!IsCutByValues(aggregate)) {
      if (others.rows != joined.rows) {
        return Fail(code::kProtocol, "the scans for an answer have different groups");
      }
      joined.aggregates.push_back(std::move(*next_other++));
    } else if (aggregate.function() == Aggregate::MODE) {
      joined.aggregates.push_back(BestModes(next_cut[0].column, next_cut[1].column,
                                            aggregate.descending(), ids, joined.rows));
      next_cut += 2;
    } else {
      joined.aggregates.push_back(AddUp(*next_cut++, ids, joined.rows));
    }
  }
  return joined;
}

Result<Answer> SolveByValues(const pb::Cuboid& request, const pb::Layout& layout,
                             const FinishShares& shares, const ScanAll& scan) {
  const pb::Cuboid of_values = PartOf(request, true);
  const Answer cut = SC_TRY(Concatenate(of_values, SC_TRY(shares(of_values, {}))));
  Answer others{.tables = std::vector<AnswerTable>(cut.tables.size())};
  if (!std::ranges::all_of(request.aggregates(), IsCutByValues)) {
    others = SC_TRY(SolveAll(SC_TRY(Lower(PartOf(request, false))), layout, scan));
  }
  Answer joined;
  for (auto [set, values, rest] : std::views::zip(request.sets(), cut.tables, others.tables)) {
    joined.tables.push_back(SC_TRY(JoinSet(request, set, values, std::move(rest))));
  }
  return joined;
}

}  // namespace

ShareKeys CommonKeys(const Lowered& lowered) {
  const pb::Cuboid& request = lowered.request;
  if (request.sets().empty() || DropsGroups(lowered.cuboid)) return {};
  ShareKeys common(request.sets(0).keys().begin(), request.sets(0).keys().end());
  for (const pb::GroupingSet& set : request.sets()) {
    std::erase_if(common,
                  [&](std::uint32_t key) { return !std::ranges::contains(set.keys(), key); });
  }
  return common;
}

std::optional<ShareKeys> ChooseShareKeys(const Lowered& lowered, const TableEstimates& table,
                                         std::size_t shares) {
  const pb::Cuboid& request = lowered.request;
  if (request.sets().empty() || DropsGroups(lowered.cuboid)) return std::nullopt;
  const ShareKeys common = CommonKeys(lowered);
  double all_groups = 0;
  for (const pb::GroupingSet& set : request.sets())
    all_groups += GroupsOf(lowered, set.keys(), table);
  const bool can_cut_values = std::ranges::any_of(request.aggregates(), IsCutByValues);
  const auto count = static_cast<double>(shares);
  if (can_cut_values && all_groups * count <= kMostGroupsOfValueShares) return ShareKeys();
  const double least = std::ranges::any_of(request.aggregates(), IsPercentile)
                           ? kLeastGroupsOfPercentiles
                           : kLeastGroupsPerShare * count;
  if (GroupsOf(lowered, common, table) >= least) return common;
  return can_cut_values ? std::optional(ShareKeys()) : std::nullopt;
}

Result<Answer> JoinAnswers(const pb::Cuboid& request, std::vector<Answer> answers) {
  return Trim(request, SC_TRY(Concatenate(request, std::move(answers))));
}

Result<Answer> SolveInShares(const Lowered& lowered, const pb::Layout& layout,
                             const ShareKeys& keys, const FinishShares& shares,
                             const ScanAll& scan) {
  const pb::Cuboid request = WholeRequest(lowered);
  if (keys.empty()) return Trim(request, SC_TRY(SolveByValues(request, layout, shares, scan)));
  return JoinAnswers(request, SC_TRY(shares(request, keys)));
}

Result<SharePlan> PlanShare(pb::Cuboid request, std::span<const std::uint32_t> keys) {
  SharePlan plan{.lowered = SC_TRY(Lower(std::move(request)))};
  if (std::ranges::any_of(plan.lowered.request.aggregates(), NeedsValues)) {
    plan.lowered = WithBags(plan.lowered);
  }
  for (const std::uint32_t key : keys) {
    if (key >= plan.lowered.key_of.size())
      return Fail(code::kProtocol, "a share has an unknown key");
    plan.keys.push_back(plan.lowered.key_of[key]);
  }
  return plan;
}

}  // namespace shellcube::query
