#include "query/merge/partial.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include "base/packing.h"
#include "base/parallel.h"
#include "query/aggregate/states.h"
#include "query/aggregate/value_aggregates.h"
#include "query/cuboid/screen.h"
#include "query/merge/grouping.h"
#include "query/merge/partitioned_merge.h"
#include "query/merge/running_totals.h"
#include "query/merge/top.h"

namespace shellcube::query {
namespace {

constexpr std::uint64_t kVersion = 1;

// Decoding these takes ten times as long as starting a thread.
constexpr std::size_t kBytesWorthAThread = 256 << 10;

GroupTable ConcatenateRows(const pb::Cuboid& cuboid, std::span<const GroupTable> tables) {
  GroupTable all{.keys = std::vector<Column>(cuboid.keys().size())};
  for (const GroupTable& table : tables) {
    if (all.rows >= cuboid.row_limit()) break;
    for (std::size_t key = 0; key < all.keys.size(); ++key) Append(all.keys[key], table.keys[key]);
    all.rows += table.rows;
  }
  all.rows = std::min<std::size_t>(all.rows, cuboid.row_limit());
  for (Column& key : all.keys) key.resize(all.rows);
  return all;
}

void CompactSet(const pb::Cuboid& cuboid, int set, GroupTable& table, std::size_t threads) {
  for (auto [index, states] : std::views::zip(cuboid.sets(set).aggregates(), table.aggregates)) {
    CompactBags(cuboid.aggregates(static_cast<int>(index)), states.bags, threads);
  }
}

// What the floor gains, each bucket loses.
void RaiseFloor(const pb::Screen& screen, GroupTable& rest) {
  if (rest.rows == 0) return;
  const auto rows = static_cast<std::uint64_t>(rest.aggregates[kAllRowsAt].column.values[0]);
  std::int64_t& floor = rest.aggregates[kFloorAt].column.values[0];
  const std::int64_t gain = static_cast<std::int64_t>(rows / screen.rows_for_a_floor()) - floor;
  if (gain <= 0) return;
  floor += gain;
  rest.aggregates[0].bags[0].TakeFromEach(gain);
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

// Takes parts one at a time, and keeps only the tables that running totals can't take.
class Merger {
 public:
  explicit Merger(const pb::Cuboid& cuboid)
      : cuboid_(cuboid), sets_(cuboid.has_row_limit() ? 1 : cuboid.sets_size()) {}

  void Add(Partial part) {
    std::ranges::move(part.bundles, std::back_inserter(bundles_));
    for (int index = 0; std::cmp_less(index, sets_.size()); ++index) {
      GroupTable& table = part.tables[index];
      if (table.rows > 0 && DropsGroups(cuboid_)) KeepLocalTop(cuboid_, table);
      if (table.rows == 0) continue;
      auto& [kept, totals] = sets_[index];
      kept.push_back(std::move(table));
      // A lone table is its own total.
      if (cuboid_.has_row_limit() || (!totals && kept.size() == 1)) continue;
      const auto unseen = totals ? kept.end() - 1 : kept.begin();
      if (!totals) totals.emplace(cuboid_.sets(index).keys().size(), KindsOfSet(index));
      const auto is_added = [&](const GroupTable& some) { return totals->TryAdd(some); };
      kept.erase(std::remove_if(unseen, kept.end(), is_added), kept.end());
    }
  }

  Partial Finish(std::size_t threads) && {
    Partial merged{.bundles = std::move(bundles_)};
    if (cuboid_.has_row_limit()) merged.tables.push_back(ConcatenateRows(cuboid_, sets_[0].kept));
    for (int index = 0; !cuboid_.has_row_limit() && index < cuboid_.sets_size(); ++index) {
      CompactSet(cuboid_, index, merged.tables.emplace_back(FinishSet(index, threads)), threads);
    }
    if (HasFloor(cuboid_)) RaiseFloor(cuboid_.screen(), merged.tables[kRestSet]);
    return merged;
  }

 private:
  struct Set {
    std::vector<GroupTable> kept;
    std::optional<RunningTotals> totals;
  };

  [[nodiscard]] std::vector<StateKind> KindsOfSet(int index) const {
    return KindsOf(cuboid_, cuboid_.sets(index));
  }

  GroupTable FinishSet(int index, std::size_t threads) {
    auto [tables, totals] = std::exchange(sets_[index], {});
    if (totals) tables.push_back(std::move(*totals).Finish());
    if (totals && tables.back().rows == 0) tables.pop_back();
    if (tables.size() == 1) return std::move(tables[0]);
    const std::vector<StateKind> kinds = KindsOfSet(index);
    if (DeservePartitions(tables)) return MergePartitions(kinds, std::move(tables), threads);
    return MergeTables(cuboid_.sets(index).keys().size(), kinds, tables);
  }

  const pb::Cuboid& cuboid_;
  std::vector<Set> sets_;
  std::vector<Bundle> bundles_;
};

}  // namespace

bool DropsGroups(const pb::Cuboid& cuboid) {
  return cuboid.sets_size() == 1 && (cuboid.has_top() || !cuboid.having().empty());
}

Partial Merge(const pb::Cuboid& cuboid, std::vector<Partial> parts, std::size_t threads) {
  Merger merger(cuboid);
  for (Partial& part : parts) merger.Add(std::move(part));
  return std::move(merger).Finish(threads);
}

Result<Partial> MergeEncoded(const pb::Cuboid& cuboid, std::span<const Bytes> parts,
                             std::size_t threads) {
  Merger merger(cuboid);
  while (!parts.empty()) {
    const std::size_t at_once = parts.front().view.size() < kBytesWorthAThread ? 1 : threads;
    std::vector<Partial> decoded(std::min(at_once, parts.size()));
    SC_TRY(ParallelFor(decoded.size(), at_once, [&](std::size_t i) -> Status {
      decoded[i] = SC_TRY(DecodePartial(cuboid, parts[i].view));
      return {};
    }));
    for (Partial& part : decoded) merger.Add(std::move(part));
    parts = parts.subspan(decoded.size());
  }
  return std::move(merger).Finish(threads);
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
  for (const Bundle& bundle : partial.bundles) {
    out.Number(bundle.slice);
    out.Number(bundle.rows);
    out.Text(bundle.bytes);
  }
  return std::move(out).Finish();
}

Result<Partial> DecodePartial(const pb::Cuboid& cuboid, std::string_view bytes) {
  Unpacker in(bytes);
  in.Require(in.Number() == kVersion);
  Partial partial;
  if (cuboid.has_row_limit()) {
    partial.tables.push_back(UnpackTable(cuboid.keys().size(), {}, in));
    while (!cuboid.steps().empty() && in.ok() && !in.finished()) {
      partial.bundles.push_back({.slice = static_cast<std::uint32_t>(in.Number()),
                                 .rows = static_cast<std::uint32_t>(in.Number()),
                                 .bytes = std::string(in.Text())});
    }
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
