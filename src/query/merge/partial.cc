#include "query/merge/partial.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/packing.h"
#include "query/aggregate/states.h"
#include "query/aggregate/value_aggregates.h"
#include "query/cuboid/screen.h"
#include "query/merge/grouping.h"
#include "query/merge/partitioned_merge.h"
#include "query/merge/top.h"

namespace shellcube::query {
namespace {

constexpr std::uint64_t kVersion = 1;

GroupTable ConcatenateRows(const pb::Cuboid& cuboid, const std::vector<Partial>& parts) {
  GroupTable all{.keys = std::vector<Column>(cuboid.keys().size())};
  for (const Partial& part : parts) {
    const GroupTable& table = part.tables[0];
    if (table.rows == 0 || all.rows >= cuboid.row_limit()) continue;
    for (std::size_t key = 0; key < all.keys.size(); ++key) Append(all.keys[key], table.keys[key]);
    all.rows += table.rows;
  }
  all.rows = std::min<std::size_t>(all.rows, cuboid.row_limit());
  for (Column& key : all.keys) key.resize(all.rows);
  return all;
}

// Whether the tables have the same keys in the same order, as those of a census do.
bool AreAligned(std::span<const GroupTable> tables) {
  return !tables.empty() && std::ranges::all_of(tables.subspan(1), [&](const GroupTable& table) {
    return table.rows == tables[0].rows && table.keys == tables[0].keys;
  });
}

// Requires: no table repeats a group.
GroupTable MergeAligned(std::span<const StateKind> kinds, std::vector<GroupTable> tables) {
  GroupTable merged{.rows = tables[0].rows, .keys = std::move(tables[0].keys)};
  std::vector<std::uint32_t> ids(merged.rows);
  std::ranges::iota(ids, 0U);
  for (std::size_t i = 0; i < kinds.size(); ++i) {
    States& into = merged.aggregates.emplace_back(EmptyStates(kinds[i], merged.rows));
    for (const GroupTable& table : tables) Fold(kinds[i], table.aggregates[i], ids, into);
  }
  return merged;
}

GroupTable MergeSet(const pb::Cuboid& cuboid, int set, std::vector<Partial>& parts,
                    std::size_t threads) {
  std::vector<GroupTable> tables;
  tables.reserve(parts.size());
  for (Partial& part : parts) {
    GroupTable& table = part.tables[static_cast<std::size_t>(set)];
    if (table.rows > 0 && DropsGroups(cuboid)) KeepLocalTop(cuboid, table);
    if (table.rows > 0) tables.push_back(std::move(table));
  }
  if (tables.size() == 1) return std::move(tables[0]);
  const std::vector<StateKind> kinds = KindsOf(cuboid, cuboid.sets(set));
  if (AreAligned(tables)) return MergeAligned(kinds, std::move(tables));
  if (DeservePartitions(tables)) return MergePartitions(kinds, std::move(tables), threads);
  return MergeTables(cuboid.sets(set).keys().size(), kinds, tables);
}

void CompactSet(const pb::Cuboid& cuboid, int set, GroupTable& table, std::size_t threads) {
  for (auto [index, states] : std::views::zip(cuboid.sets(set).aggregates(), table.aggregates)) {
    CompactBags(cuboid.aggregates(static_cast<int>(index)), states.bags, threads);
  }
}

std::size_t RowsWithoutKeys(const pb::Cuboid& cuboid, std::size_t set) {
  if (!IsCensus(cuboid) || set == kRestSet) return 1;
  const pb::Screen& screen = cuboid.screen();
  return set == kCandidatesSet ? screen.candidates_size() : 1U << screen.bucket_bits();
}

GroupTable UnpackTable(std::size_t keys, std::span<const StateKind> kinds, Unpacker& in) {
  GroupTable table{.rows = in.Number(),
                   .keys = std::vector<Column>(keys),
                   .aggregates = std::vector<States>(kinds.size())};
  if (table.rows == 0) return table;
  for (Column& key : table.keys) key = in.Values(table.rows);
  for (std::size_t i = 0; i < kinds.size(); ++i) {
    table.aggregates[i] = UnpackStates(kinds[i], table.rows, in);
  }
  return table;
}

}  // namespace

bool DropsGroups(const pb::Cuboid& cuboid) {
  return cuboid.sets_size() == 1 && (cuboid.has_top() || !cuboid.having().empty());
}

Partial Merge(const pb::Cuboid& cuboid, std::vector<Partial> parts, std::size_t threads) {
  Partial merged;
  if (cuboid.has_row_limit()) {
    merged.tables.push_back(ConcatenateRows(cuboid, parts));
    return merged;
  }
  for (int set = 0; set < cuboid.sets_size(); ++set) {
    CompactSet(cuboid, set, merged.tables.emplace_back(MergeSet(cuboid, set, parts, threads)),
               threads);
  }
  return merged;
}

std::string Encode(const Partial& partial) {
  Packer out;
  out.Number(kVersion);
  for (const GroupTable& table : partial.tables) {
    out.Number(table.rows);
    if (table.rows == 0) continue;
    for (const Column& key : table.keys) out.Values(key);
    for (const States& states : table.aggregates) Pack(states, out);
  }
  return std::move(out).Finish();
}

Result<Partial> DecodePartial(const pb::Cuboid& cuboid, std::string_view bytes) {
  Unpacker in(bytes);
  in.Require(in.Number() == kVersion);
  Partial partial;
  if (cuboid.has_row_limit()) {
    partial.tables.push_back(UnpackTable(cuboid.keys().size(), {}, in));
  } else {
    for (const pb::GroupingSet& set : cuboid.sets()) {
      partial.tables.push_back(UnpackTable(set.keys().size(), KindsOf(cuboid, set), in));
      const std::size_t rows = partial.tables.back().rows;
      in.Require(!set.keys().empty() || rows == 0 ||
                 rows == RowsWithoutKeys(cuboid, partial.tables.size() - 1));
    }
  }
  if (!in.finished()) {
    return Fail(code::kProtocol, "a partial result is malformed or of another version",
                "Check that every member runs the same version of Shellcube.");
  }
  return partial;
}

}  // namespace shellcube::query
