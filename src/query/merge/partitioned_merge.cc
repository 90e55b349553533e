#include "query/merge/partitioned_merge.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <numeric>
#include <ranges>

#include "base/parallel.h"
#include "query/expression/operators.h"
#include "query/merge/grouping.h"

namespace shellcube::query {
namespace {

// Fewer rows fit the cache as they are, and so does a table with a cell for fewer possible groups.
constexpr std::size_t kFewestRows = 1 << 16;
constexpr double kFewestPossibleGroups = 1 << 19;
constexpr std::size_t kRowsWorthAThread = 1 << 17;

// Where each partition begins, and where the last ends.
using Starts = std::array<std::uint32_t, kPartitions + 1>;

void ForEach(std::size_t count, std::size_t threads, const std::function<void(std::size_t)>& work) {
  std::ignore = ParallelFor(count, threads, [&](std::size_t i) {
    work(i);
    return Status();
  });
}

std::size_t RowsIn(std::span<const GroupTable> tables) {
  std::size_t rows = 0;
  for (const GroupTable& table : tables) rows += table.rows;
  return rows;
}

Starts PutInOrder(GroupTable& table) {
  WorkVector<std::uint8_t> partitions(table.rows);
  for (std::size_t key = 0; key < table.keys.size(); ++key) {
    AddToPartitions(table.keys[key], key, 0, partitions);
  }
  Starts starts{};
  if (std::ranges::is_sorted(partitions)) {
    for (std::size_t p = 0; p < kPartitions; ++p) {
      starts[p + 1] = std::ranges::upper_bound(partitions, p) - partitions.begin();
    }
    return starts;
  }
  for (const std::uint8_t partition : partitions) ++starts[partition + 1];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  Starts next = starts;
  WorkVector<std::uint32_t> rows(table.rows);
  for (std::uint32_t row = 0; row < table.rows; ++row) rows[next[partitions[row]]++] = row;
  for (Column& key : table.keys) key = Gather(key, rows);
  for (States& states : table.aggregates) states = Gather(states, rows);
  return starts;
}

}  // namespace

void AddToPartitions(const Column& key, std::size_t position, std::size_t first,
                     std::span<std::uint8_t> partitions) {
  constexpr std::size_t kRowsAtOnce = 1024;
  for (std::size_t done = 0; done < partitions.size(); done += kRowsAtOnce) {
    const std::size_t rows = std::min(kRowsAtOnce, partitions.size() - done);
    std::array<std::uint32_t, kRowsAtOnce> hashes{};
    AddHashes(&key.values[first + done], static_cast<int>(position), {hashes.data(), rows});
    std::uint8_t* out = &partitions[done];
    for (std::size_t row = 0; row < rows; ++row) out[row] += hashes[row] >> 24;
  }
}

void AppendPartition(GroupTable& all, GroupTable part, std::size_t partition) {
  all.keys.resize(part.keys.size());
  all.aggregates.resize(part.aggregates.size());
  all.rows += part.rows;
  // Partitions are alike, so the first few say how much room they all need.
  const std::size_t room = all.rows * kPartitions / (partition + 1) * 9 / 8;
  const auto append = [&]<class T>(WorkVector<T>& to, WorkVector<T>& from) {
    if (to.size() + from.size() > to.capacity()) to.reserve(room);
    to.insert(to.end(), std::move_iterator(from.begin()), std::move_iterator(from.end()));
  };
  const auto append_column = [&](Column& to, Column& from) {
    append(to.values, from.values);
    append(to.nulls, from.nulls);
  };
  for (auto [to, from] : std::views::zip(all.keys, part.keys)) append_column(to, from);
  for (auto [to, from] : std::views::zip(all.aggregates, part.aggregates)) {
    append_column(to.column, from.column);
    append(to.sums, from.sums);
    append(to.exact, from.exact);
    append(to.bags, from.bags);
  }
}

bool DeservePartitions(std::span<const GroupTable> tables) {
  if (RowsIn(tables) < kFewestRows) return false;
  constexpr std::size_t kSampleRows = 1024;
  const GroupTable& largest = *std::ranges::max_element(tables, {}, &GroupTable::rows);
  double possible_groups = 1;
  for (const Column& key : largest.keys) {
    const auto [low, high] =
        std::ranges::minmax(key.values | std::views::stride(1 + (largest.rows / kSampleRows)));
    possible_groups *= static_cast<double>(high) - static_cast<double>(low) + 1;
  }
  return possible_groups >= kFewestPossibleGroups;
}

GroupTable MergePartitions(std::span<const StateKind> kinds, std::vector<GroupTable> tables,
                           std::size_t threads) {
  threads = std::min(threads, 1 + (RowsIn(tables) / kRowsWorthAThread));
  std::vector<Starts> starts(tables.size());
  ForEach(tables.size(), threads, [&](std::size_t i) { starts[i] = PutInOrder(tables[i]); });
  const auto merge = [&](std::size_t p) {
    std::vector<SomeRows> pieces;
    for (const auto& [table, at] : std::views::zip(tables, starts)) {
      pieces.push_back({.table = &table, .first = at[p], .count = at[p + 1] - at[p]});
    }
    return MergeRows(tables[0].keys.size(), kinds, pieces);
  };
  // One thread appends each partition while it is still in the cache.
  std::vector<GroupTable> merged(threads > 1 ? kPartitions : 0);
  ForEach(merged.size(), threads, [&](std::size_t p) { merged[p] = merge(p); });
  GroupTable all;
  for (std::size_t p = 0; p < kPartitions; ++p) {
    AppendPartition(all, merged.empty() ? merge(p) : std::move(merged[p]), p);
  }
  return all;
}

}  // namespace shellcube::query
