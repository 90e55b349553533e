#include "cube/learned.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>

#include "cube/subtraction.h"
#include "query/cuboid/building.h"
#include "query/scanner.h"

namespace shellcube::cube {
namespace {

using query::GroupTable;
using query::StateKind;

pb::Expr ColumnOf(const pb::TableSchema& schema, std::uint32_t id) {
  const auto is_it = [&](const pb::ColumnSchema& column) {
    return column.id() == id && column.type() == pb::TYPE_DOUBLE;
  };
  const bool is_double = std::ranges::any_of(schema.measures(), is_it) ||
                         std::ranges::any_of(schema.dimensions(), [&](const auto& dimension) {
                           return std::ranges::any_of(dimension.levels(), is_it);
                         });
  pb::Expr column = query::Node(pb::Expr::COLUMN, is_double);
  column.set_value(id);
  return column;
}

pb::Cuboid RequestFor(const pb::TableSchema& schema, std::span<const std::uint32_t> levels,
                      std::span<const StateId> states) {
  pb::Cuboid request;
  pb::GroupingSet& set = *request.add_sets();
  for (const std::uint32_t level : levels) {
    set.add_keys(request.keys_size());
    *request.add_keys() = ColumnOf(schema, level);
  }
  for (const StateId id : states) {
    set.add_aggregates(request.aggregates_size());
    pb::Aggregate& aggregate = *request.add_aggregates();
    aggregate.set_function(IsSum(id.kind)               ? pb::Aggregate::SUM
                           : id.kind == StateKind::kMin ? pb::Aggregate::MIN
                           : id.kind == StateKind::kMax ? pb::Aggregate::MAX
                                                        : pb::Aggregate::COUNT);
    if (id != kRowCount) *aggregate.add_args() = ColumnOf(schema, id.column);
  }
  return request;
}

Result<GroupTable> Scan(const pb::Cuboid& request,
                        std::span<const std::shared_ptr<const query::Slice>> slices,
                        const std::atomic<bool>& cancelled) {
  // The chooser has bounded the cells, and a build is never refused memory.
  query::Scanner scanner(SC_TRY(query::PlanScan(request)), std::numeric_limits<std::size_t>::max());
  for (const auto& slice : slices) SC_TRY(scanner.Scan(*slice, cancelled));
  return std::move(std::move(scanner).Finish().tables.at(0));
}

// Equal labels of the first levels come together, so they pack into few bits, and a filter on them
// passes over whole blocks.
void SortCells(const GroupTable& table, WorkVector<std::uint32_t>& rows) {
  std::vector<std::pair<std::uint64_t, std::uint32_t>> codes;
  codes.reserve(rows.size());
  for (const std::uint32_t row : rows) codes.emplace_back(0, row);
  int free_bits = 64;
  for (const Column& key : table.keys) {
    if (rows.empty()) break;
    const auto [low, high] = std::ranges::minmax(key.values);
    const auto base = static_cast<std::uint64_t>(low);
    const int bits = std::bit_width(static_cast<std::uint64_t>(high) - base);
    if (bits > free_bits) break;  // The order is only an aid, and the last levels matter least.
    if (bits == 0) continue;
    free_bits -= bits;
    for (auto& [code, row] : codes) {
      code |= (static_cast<std::uint64_t>(key.values[row]) - base) << free_bits;
    }
  }
  std::ranges::sort(codes);
  std::ranges::copy(codes | std::views::values, rows.begin());
}

void Settle(std::span<const StateId> states, GroupTable& table) {
  WorkVector<std::uint32_t> rows = ClearEmptied(states, table);
  SortCells(table, rows);
  table = Gather(table, rows);
}

std::vector<StateId> StatesOf(const pb::LearnedCuboid& cuboid) {
  std::vector<StateId> states = {kRowCount};
  std::ranges::transform(cuboid.states(), std::back_inserter(states), StateOf);
  return states;
}

}  // namespace

std::set<std::uint32_t> LearnedFragments(const pb::Layout& layout) {
  std::set<std::uint32_t> fragments;
  for (const pb::LearnedCuboid& cuboid : layout.learned()) fragments.insert(cuboid.fragment());
  return fragments;
}

std::map<std::uint32_t, Growth> GrowthOfFragments(const pb::Table& table) {
  std::map<std::uint32_t, Growth> as_built;
  std::map<std::uint32_t, Growth> growths;
  for (const pb::LearnedCuboid& cuboid : table.layout().learned()) {
    as_built[cuboid.fragment()].cells += static_cast<double>(cuboid.cells());
    as_built[cuboid.fragment()].bytes += static_cast<double>(cuboid.bytes());
    growths[cuboid.fragment()];
  }
  for (const pb::Shard& shard : table.shards()) {
    const auto built = as_built.find(shard.key().id());
    if (shard.key().kind() != pb::SHARD_KIND_CUBE || built == as_built.end()) continue;
    Growth& growth = growths[built->first];
    for (const pb::File& file : shard.files()) {
      growth.cells = std::max(
          growth.cells, static_cast<double>(file.rows()) / std::max(built->second.cells, 1.0));
      growth.bytes += static_cast<double>(file.bytes()) / std::max(built->second.bytes, 1.0);
    }
  }
  return growths;
}

pb::LearnedCuboid Grown(pb::LearnedCuboid cuboid, Growth growth) {
  cuboid.set_cells(std::llround(static_cast<double>(cuboid.cells()) * growth.cells));
  cuboid.set_bytes(std::llround(static_cast<double>(cuboid.bytes()) * growth.bytes));
  return cuboid;
}

Result<Piece> ScanPiece(const pb::TableSchema& schema,
                        std::span<const pb::LearnedCuboid* const> cuboids,
                        std::span<const std::shared_ptr<const query::Slice>> slices, Sign sign,
                        const std::atomic<bool>& cancelled) {
  std::int64_t facts = 0;
  for (const auto& slice : slices) facts += static_cast<std::int64_t>(slice->rows());
  CubeWriter writer;
  for (const pb::LearnedCuboid* cuboid : cuboids) {
    std::vector<StateId> states = StatesOf(*cuboid);
    if (sign == Sign::kRemove) std::erase_if(states, [](StateId id) { return IsExtreme(id.kind); });
    GroupTable table =
        SC_TRY(Scan(RequestFor(schema, cuboid->levels(), states), slices, cancelled));
    for (auto i = std::ssize(states); sign == Sign::kRemove && i-- > 0;) {
      if (Negate(states[i].kind, table.aggregates[i])) continue;
      states.erase(states.begin() + i);
      table.aggregates.erase(table.aggregates.begin() + i);
    }
    writer.StartLearned(*cuboid, states, sign == Sign::kAdd ? facts : -facts);
    writer.AddCuboid(cuboid->levels(), table);
  }
  return std::move(writer).Finish();
}

void ForgetExtremes(pb::Layout& layout) {
  for (pb::LearnedCuboid& cuboid : *layout.mutable_learned()) {
    auto& states = *cuboid.mutable_states();
    const auto is_extreme = [](std::uint32_t code) { return IsExtreme(StateOf(code).kind); };
    states.erase(std::ranges::remove_if(states, is_extreme).begin(), states.end());
  }
}

Result<Piece> MergeLearned(std::span<const Bytes> files, const pb::Layout& layout,
                           const MergeOptions& options) {
  std::map<std::uint32_t, std::vector<std::shared_ptr<const CubeFile>>> holders;
  for (const Bytes& bytes : files) {
    const auto file = SC_TRY(CubeFile::Open(bytes));
    for (const auto& group : file->directory().groups()) holders[group.group()].push_back(file);
  }
  CubeWriter writer;
  for (const pb::LearnedCuboid& cuboid : layout.learned()) {
    const auto found = holders.find(cuboid.id());
    if (found == holders.end()) continue;
    std::vector<StateId> states = StatesOf(cuboid);
    std::vector<CuboidReader> readers;
    std::int64_t facts = 0;
    for (const auto& file : found->second) {
      const CuboidReader& reader =
          readers.emplace_back(SC_TRY(file->Read(cuboid.id(), cuboid.levels())));
      std::erase_if(states, [&](StateId id) { return !reader.Holds(id); });
      facts += reader.facts();
    }
    const std::vector<StateId> held = states;
    std::erase_if(states, [&](StateId id) {
      return IsSum(id.kind) && !std::ranges::contains(held, StateId{.column = id.column});
    });
    if (!std::ranges::contains(states, kRowCount)) continue;
    if (options.whole_facts && std::cmp_not_equal(facts, *options.whole_facts)) continue;
    GroupTable table = SC_TRY(MergeCells(readers, cuboid.levels(), states));
    if (options.is_last_step) Settle(states, table);
    writer.StartLearned(cuboid, states, facts);
    writer.AddCuboid(cuboid.levels(), table);
  }
  return std::move(writer).Finish();
}

}  // namespace shellcube::cube
