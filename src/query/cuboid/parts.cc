#include "query/cuboid/parts.h"

#include <algorithm>
#include <format>
#include <ranges>

#include "base/work.h"
#include "query/aggregate/value_aggregates.h"
#include "query/cuboid/lower.h"
#include "query/cuboid/ranges.h"
#include "query/merge/finish.h"
#include "query/merge/grouping.h"

namespace shellcube::query {
namespace {

// A scan's working memory for one block of rows is 64 KiB a set, which should stay near the cache.
constexpr std::size_t kMostSetsAtOnce = 64;

template <class T>
bool IsTooLarge(const Result<T>& result) {
  return !result && result.error().Is(code::kOutOfMemory);
}

// Both should have the same groups, in any order.
Status AddAggregates(AnswerTable& all, AnswerTable more) {
  std::vector<Column> keys = all.keys;
  for (auto [both, own] : std::views::zip(keys, more.keys)) query::Append(both, own);
  const Grouping grouping = KeepDistinctRows(keys, all.rows + more.rows);
  if (more.rows != all.rows || grouping.groups() != all.rows) {
    return Fail(code::kProtocol, "the parts of an answer have different groups");
  }
  WorkVector<std::uint32_t> rows(all.rows);
  for (std::uint32_t row = 0; row < more.rows; ++row) rows[grouping.ids[all.rows + row]] = row;
  for (const AnswerColumn& column : more.aggregates) all.aggregates.push_back(Gather(column, rows));
  return {};
}

class Cutter {
 public:
  Cutter(std::uint64_t most_bytes, const SolvePart& solve)
      : most_bytes_(most_bytes), solve_(solve) {}

  Result<Answer> BySets(const pb::Cuboid& request) {
    const std::vector<int> order = FinestFirst(request);
    pb::Cuboid part = request;
    Answer answer{.tables = std::vector<AnswerTable>(order.size())};
    const Pace pace{.most = kMostSetsAtOnce};
    SC_TRY(InRanges(order.size(), pace, [&](std::size_t begin, std::size_t end) -> Result<bool> {
      const std::span sets = std::span(order).subspan(begin, end - begin);
      part.clear_sets();
      for (const int set : sets) *part.add_sets() = request.sets(set);
      Result<Answer> some = solve_(part);
      if (IsTooLarge(some) && sets.size() > 1) return false;
      if (IsTooLarge(some) && CanBeCut(part)) some = ByAggregates(part);
      if (!some) return std::unexpected(some.error());
      for (auto [set, table] : std::views::zip(sets, some->tables)) {
        SC_TRY(CheckSize(table.rows, MemoryBytes(table)));
        rows_ += table.rows;
        bytes_ += MemoryBytes(table);
        answer.tables[set] = std::move(table);
      }
      return true;
    }));
    return answer;
  }

  // Of one set.
  Result<Answer> ByAggregates(const pb::Cuboid& request) {
    const auto& aggregates = request.sets(0).aggregates();
    const auto count = static_cast<std::size_t>(aggregates.size());
    pb::Cuboid part = request;
    part.clear_top();
    part.clear_having();
    Answer answer;
    SC_TRY(InRanges(count, {.first = count / 8}, [&](auto begin, auto end) -> Result<bool> {
      part.clear_aggregates();
      part.mutable_sets(0)->clear_aggregates();
      for (const int index : std::span(aggregates.data(), count).subspan(begin, end - begin)) {
        part.mutable_sets(0)->add_aggregates(part.aggregates_size());
        *part.add_aggregates() = request.aggregates(index);
      }
      Result<Answer> some = solve_(part);
      if (IsTooLarge(some) && end - begin > 1) return false;
      AnswerTable table = std::move(SC_TRY(std::move(some)).tables[0]);
      SC_TRY(CheckSize(0, kValueBytes * table.rows * (table.keys.size() + count)));
      if (answer.tables.empty()) {
        answer.tables.push_back(std::move(table));
      } else {
        SC_TRY(AddAggregates(answer.tables[0], std::move(table)));
      }
      return true;
    }));
    return Trim(request, std::move(answer));
  }

 private:
  // Of the sets that are done, and one more of this size.
  [[nodiscard]] Status CheckSize(std::size_t rows, std::uint64_t bytes) const {
    SC_TRY(CheckAnswerRows(rows_ + rows));
    if (bytes_ + bytes <= most_bytes_) return {};
    return Fail(code::kOutOfMemory,
                std::format("the groups that the statement asks for need more than the {} MiB that "
                            "one result may have on this gateway",
                            most_bytes_ >> 20),
                "Add a filter, group by coarser levels, or raise the gateway's memory_mib.");
  }

  const std::uint64_t most_bytes_;
  const SolvePart& solve_;
  std::size_t rows_ = 0;
  std::uint64_t bytes_ = 0;
};

}  // namespace

bool HasManySets(const pb::Cuboid& request) {
  return request.sets().size() > static_cast<int>(kMostSetsAtOnce);
}

Status CheckFewRows(const pb::Cuboid& request, const SolvePart& solve) {
  // Enough to fill the wide sets of a large CUBE, and few enough to be grouped in a core's cache.
  constexpr std::size_t kRows = 1 << 16;
  // Where the groups are fewer than a quarter of the rows, it would only delay the answer.
  constexpr std::size_t kMostSetsTried = 4 * kMaxAnswerRows / kRows;
  const auto is_costly = [](const pb::Aggregate& aggregate) {
    return NeedsValues(aggregate) || aggregate.function() == pb::Aggregate::COUNT_ENTITIES;
  };
  const std::size_t sets = std::min<std::size_t>(request.sets_size(), kMostSetsTried);
  if (sets * kRows <= kMaxAnswerRows || std::ranges::none_of(request.aggregates(), is_costly)) {
    return {};
  }
  pb::Cuboid listing = request;
  listing.clear_aggregates();
  listing.clear_sets();
  listing.set_row_limit(kRows);
  const Result<Answer> listed = solve(listing);
  if (!listed) return IsTooLarge(listed) ? Status() : std::unexpected(listed.error());
  const AnswerTable& table = listed->tables.at(0);
  const std::vector<int> order = FinestFirst(request);
  std::size_t all = 0;
  for (std::size_t tried = 0, most = 0; tried < sets; ++tried) {
    Checkpoint();
    std::vector<const Column*> keys;
    for (const std::uint32_t key : request.sets(order[tried]).keys()) {
      keys.push_back(&table.keys.at(key));
    }
    const std::size_t groups = GroupRows(keys, table.rows).groups();
    SC_TRY(CheckAnswerRows(all += groups));
    most = std::max(most, groups);
    if (all + (most * (sets - tried)) <= kMaxAnswerRows) break;
  }
  return {};
}

bool HasTooManySets(const pb::Cuboid& request) {
  if (!HasManySets(request)) return false;
  const Result<Lowered> lowered = Lower(request);
  return lowered && lowered->cuboid.sets().size() > static_cast<int>(kMostSetsAtOnce);
}

bool CanBeCut(const pb::Cuboid& request) {
  if (request.has_row_limit() || request.sets().empty()) return false;
  return request.sets_size() > 1 || request.sets(0).aggregates_size() > 1;
}

Result<Answer> SolveInParts(const pb::Cuboid& request, std::uint64_t most_answer_bytes,
                            const SolvePart& solve) {
  Cutter cutter(most_answer_bytes, solve);
  return request.sets_size() == 1 ? cutter.ByAggregates(request) : cutter.BySets(request);
}

}  // namespace shellcube::query
