#include "query/merge/partitioned_merge.h"

#include <algorithm>
#include <iterator>

#include "base/bytes.h"
#include "base/parallel.h"
#include "query/aggregate/states.h"
#include "query/merge/grouping.h"

namespace shellcube::query {
namespace {

constexpr std::size_t kLeastThreads = 4;  // Partitioning about doubles the work.
constexpr std::size_t kLeastPartitions = 4;
constexpr std::size_t kMostPartitions = 128;

using Rows = std::vector<std::uint32_t>;

void ForEach(std::size_t count, std::size_t threads, const std::function<void(std::size_t)>& work) {
  std::ignore = ParallelFor(count, threads, [&](std::size_t i) {
    work(i);
    return Status();
  });
}

std::vector<Rows> Partition(const GroupTable& table, std::size_t partitions) {
  std::vector<Rows> rows(partitions);
  for (Rows& some : rows) some.reserve(table.rows / partitions * 9 / 8);
  for (std::uint32_t row = 0; row < table.rows; ++row) {
    std::uint64_t hash = 0;
    for (const Column& key : table.keys) {
      hash = Mix(hash + (key.nulls[row] != 0 ? 0 : static_cast<std::uint64_t>(key.values[row])));
    }
    rows[((hash >> 32) * partitions) >> 32].push_back(row);
  }
  return rows;
}

GroupTable Take(const GroupTable& table, const Rows& rows) {
  GroupTable taken{.rows = rows.size()};
  for (const Column& key : table.keys) taken.keys.push_back(Gather(key, rows));
  for (const States& states : table.aggregates) taken.aggregates.push_back(Gather(states, rows));
  return taken;
}

GroupTable Concatenate(std::vector<GroupTable> tables, std::size_t threads) {
  GroupTable all{.keys = std::vector<Column>(tables[0].keys.size()),
                 .aggregates = std::vector<States>(tables[0].aggregates.size())};
  for (const GroupTable& table : tables) all.rows += table.rows;
  const auto append = [&]<class T>(std::vector<T>& to, std::vector<T> from) {
    if (!from.empty()) to.reserve(all.rows);
    to.insert(to.end(), std::move_iterator(from.begin()), std::move_iterator(from.end()));
  };
  const auto append_column = [&](Column& to, Column& from) {
    append(to.values, std::move(from.values));
    append(to.nulls, std::move(from.nulls));
  };
  const std::size_t keys = all.keys.size();
  ForEach(keys + all.aggregates.size(), threads, [&](std::size_t i) {
    for (GroupTable& table : tables) {
      if (i < keys) {
        append_column(all.keys[i], table.keys[i]);
        continue;
      }
      States& to = all.aggregates[i - keys];
      States& from = table.aggregates[i - keys];
      append_column(to.column, from.column);
      append(to.sums, std::move(from.sums));
      append(to.exact, std::move(from.exact));
      append(to.bags, std::move(from.bags));
    }
  });
  return all;
}

GroupTable MergeSet(std::vector<GroupTable> tables, std::span<const StateKind> kinds,
                    std::size_t partitions, std::size_t threads) {
  std::vector<std::vector<GroupTable>> pieces(partitions, std::vector<GroupTable>(tables.size()));
  const std::size_t keys = tables[0].keys.size();
  ForEach(tables.size(), threads, [&](std::size_t i) {
    const GroupTable table = std::move(tables[i]);
    const std::vector<Rows> rows = Partition(table, partitions);
    for (std::size_t p = 0; p < partitions; ++p) pieces[p][i] = Take(table, rows[p]);
  });
  std::vector<GroupTable> merged(partitions);
  ForEach(partitions, threads,
          [&](std::size_t p) { merged[p] = MergeTables(keys, kinds, std::move(pieces[p])); });
  return Concatenate(std::move(merged), threads);
}

}  // namespace

Partial MergeInPartitions(const pb::Cuboid& cuboid, std::vector<Partial> parts, std::size_t threads,
                          std::size_t partition_rows) {
  if (cuboid.has_row_limit() || parts.size() < 2 || threads < kLeastThreads) {
    return Merge(cuboid, std::move(parts));
  }
  // A large set is merged here and left in the first part, where Merge passes it through.
  for (int set = 0; set < cuboid.sets_size(); ++set) {
    std::size_t rows = 0;
    for (const Partial& part : parts) rows += part.tables[set].rows;
    const std::size_t partitions = std::min(rows / partition_rows, kMostPartitions);
    if (partitions < kLeastPartitions) continue;
    std::vector<GroupTable> tables;
    for (Partial& part : parts) {
      if (part.tables[set].rows > 0) tables.push_back(std::exchange(part.tables[set], {}));
    }
    const std::vector<StateKind> kinds = KindsOf(cuboid, cuboid.sets(set));
    parts[0].tables[set] =
        AreAligned(tables) ? MergeGroups(cuboid.sets(set).keys().size(), kinds, std::move(tables))
                           : MergeSet(std::move(tables), kinds, partitions, threads);
  }
  return Merge(cuboid, std::move(parts));
}

}  // namespace shellcube::query
