#include "cluster/erasure/marking.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "cluster/erasure/marks.h"
#include "cluster/transfer/build.h"
#include "cluster/transfer/relayout.h"
#include "cluster/transfer/room.h"
#include "cube/learned.h"

namespace shellcube::cluster {
namespace {

// Past one row in so many, groups would lose most of their minima and maxima, so they are rebuilt.
constexpr std::uint64_t kRowsPerSubtracted = 16;

bool HasRoomForCubes(net::Network& network, const Nodes& nodes, const pb::Table& table) {
  Room room = Room::Measure(network, nodes);
  return std::ranges::all_of(table.shards(), [&](const pb::Shard& shard) {
    return shard.key().kind() != pb::SHARD_KIND_CUBE || room.Take(shard);
  });
}

// `holding` are the slices that may have the rows.
Result<std::vector<pb::Shard>> CubesWithout(net::Network& network, const Change& change,
                                            const pb::Table& table, const Marking& marking,
                                            const std::vector<pb::Shard>& holding) {
  const Nodes& nodes = change.base()->state.nodes();
  const auto subtract = [&](std::set<std::uint32_t> fragments) -> Result<std::vector<pb::Shard>> {
    const CuboidWork work{.fragments = std::move(fragments),
                          .slices = holding,
                          .drop = marking.rows,
                          .facts = RowsOf(table) - marking.facts};
    return SC_TRY(BuildCuboids(network, change.id(), nodes, table, work)).shards;
  };
  const auto groups = [&]() -> Result<std::vector<pb::Shard>> {
    if (marking.facts <= RowsOf(table) / kRowsPerSubtracted) {
      auto left = subtract(std::views::iota(0U, table.layout().cube_fragments()) |
                           std::ranges::to<std::set>());
      if (left || left.error().Is(code::kDiskFull)) return left;
      spdlog::info("can't subtract from the cubes: {}", left.error().cause);
    }
    pb::Table marked = table;
    Mark(marked, marking.rows, marking.facts);
    return Rebuild(network, change.id(), nodes, std::move(marked));
  };
  std::vector<pb::Shard> cubes = SC_TRY(groups());
  std::ranges::move(SC_TRY(subtract(cube::LearnedFragments(table.layout()))),
                    std::back_inserter(cubes));
  return cubes;
}

}  // namespace

void Marking::ApplyTo(pb::Table& table) const {
  if (!cubes) return MarkAndGiveUpCubes(table, rows);
  Mark(table, rows, facts);
  ReplaceFiles(table, *cubes);
  if (facts > 0) cube::ForgetExtremes(*table.mutable_layout());
}

Result<Marking> PrepareMarking(net::Network& network, const Change& change, const pb::Table& table,
                               const pb::RowDrop& rows) {
  if (IsEmpty(rows) || !table.has_layout()) return Marking();
  const Nodes& nodes = change.base()->state.nodes();
  const SliceIds slices = SlicesThatMayHold(table, rows);
  std::vector<pb::Shard> holding;
  std::ranges::copy_if(table.shards(), std::back_inserter(holding), [&](const pb::Shard& shard) {
    return IsFilledSlice(shard) && slices.contains(shard.key().id());
  });
  Marking marking{.rows = rows,
                  .facts = SC_TRY(CountFacts(network, change.id(), nodes, table, holding, rows))};
  // Even with no facts, there may be rows behind another mark, or a text id in the dictionary.
  const bool has_labels =
      !rows.entities().empty() && table.schema().entity().type() == pb::TYPE_TEXT;
  if (marking.facts == 0 && !HasMarks(table) && !has_labels) return Marking();

  if (!HasCubes(table)) return marking;
  if (marking.facts == 0) {
    marking.cubes.emplace();
  } else if (HasRoomForCubes(network, nodes, table)) {
    auto cubes = CubesWithout(network, change, table, marking, holding);
    if (cubes || !cubes.error().Is(code::kDiskFull)) marking.cubes = SC_TRY(std::move(cubes));
  }
  return marking;
}

}  // namespace shellcube::cluster
