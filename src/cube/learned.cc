#include "cube/learned.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include "cube/sorted_merge.h"
#include "cube/subtraction.h"
#include "query/cuboid/building.h"
#include "query/scanner.h"

namespace shellcube::cube {
namespace {

using query::GroupTable;
using query::StateKind;
using Files = std::vector<std::shared_ptr<const CubeFile>>;

// A query or a merge unpacks one part at a time. Each costs it some microseconds.
constexpr std::size_t kPartCells = 1 << 16;
// Merging more at once would only miss the caches more.
constexpr std::size_t kMostCellsAtOnce = 1 << 19;
// While a scan finishes, a cell is in its hash table, in its result, and in a merge of results.
constexpr std::uint64_t kScanCopies = 3;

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

std::vector<StateId> StatesOf(const pb::LearnedCuboid& cuboid) {
  std::vector<StateId> states = {kRowCount};
  std::ranges::transform(cuboid.states(), std::back_inserter(states), StateOf);
  return states;
}

// Scans slices until their cells may fill half of what is reserved. Gives nothing if the scan needs
// more than any build may have.
Result<std::optional<GroupTable>> ScanCells(const pb::Cuboid& request,
                                            std::span<const StateId> states, Slices& slices,
                                            const ScanOptions& options,
                                            const std::atomic<bool>& cancelled) {
  query::Scanner scanner(SC_TRY(query::PlanScan(request)), options.memory.bytes());
  const std::uint64_t most_cells =
      options.reserved_bytes / 2 / kScanCopies / UnpackedBytes(request.keys_size(), states);
  const std::uint64_t least_cell_bytes = sizeof(std::int64_t) * (1 + states.size());
  std::uint64_t rows = 0;
  do {
    const auto scanned = scanner.Scan(*slices.front(), cancelled);
    if (!scanned && scanned.error().Is(code::kOutOfMemory)) return std::nullopt;
    SC_TRY(scanned);
    rows += slices.front()->rows();
    slices = slices.subspan(1);
  } while (!slices.empty() &&
           std::min(rows, scanner.memory_bytes() / least_cell_bytes) < most_cells);
  return std::move(std::move(scanner).Finish().tables.at(0));
}

// As ScanPiece, from one hash table.
Result<Piece> ScanOnce(const pb::TableSchema& schema, const pb::LearnedCuboid& cuboid,
                       Slices& slices, const ScanOptions& options,
                       const std::atomic<bool>& cancelled) {
  const bool removes = options.sign == Sign::kRemove;
  std::vector<StateId> states = StatesOf(cuboid);
  if (removes) std::erase_if(states, [](StateId id) { return IsExtreme(id.kind); });
  const Slices before = slices;
  std::optional<GroupTable> table = SC_TRY(
      ScanCells(RequestFor(schema, cuboid.levels(), states), states, slices, options, cancelled));
  CubeWriter writer;
  if (!table || table->rows > MostCells(cuboid)) {
    slices = {};
    writer.StartLearned(cuboid, states, 0);
    return std::move(writer).Finish();
  }
  for (auto i = std::ssize(states); removes && i-- > 0;) {
    if (Negate(states[i].kind, table->aggregates[i])) continue;
    states.erase(states.begin() + i);
    table->aggregates.erase(table->aggregates.begin() + i);
  }
  std::int64_t facts = 0;
  for (const auto& slice : before.first(before.size() - slices.size())) {
    facts += static_cast<std::int64_t>(slice->rows());
  }
  writer.StartLearned(cuboid, states, removes ? -facts : facts);
  AddParts(cuboid, *table, writer);
  return std::move(writer).Finish();
}

// It is code::kLimit once the cuboid has too many cells, or the writer passes `most_footprint`.
Status WriteMerged(const pb::LearnedCuboid& cuboid, std::span<const CuboidReader> parts,
                   std::span<const StateId> states, const MergeOptions& options,
                   std::uint64_t most_footprint, CubeWriter& writer) {
  constexpr std::uint64_t kGroupingBytes = 48;
  const std::size_t keys = cuboid.levels_size();
  const std::size_t cells_at_once = std::min(
      options.memory.unpacked_bytes() / (kGroupingBytes + (2 * UnpackedBytes(keys, states))),
      kMostCellsAtOnce);
  const auto kinds =
      states | std::views::transform(&StateId::kind) | std::ranges::to<std::vector>();
  const std::uint64_t cells_before = writer.cells();
  std::vector<GroupTable> merged;  // Until they make a part.
  std::size_t cells = 0;
  const auto write = [&]() -> Status {
    if (merged.size() != 1) merged.push_back(query::MergeTables(keys, kinds, merged));
    AddParts(cuboid, merged.back(), writer);
    merged.clear();
    cells = 0;
    if (writer.cells() - cells_before > MostCells(cuboid) ||
        Footprint(writer.bytes(), writer.cells()) > most_footprint) {
      return Fail(code::kLimit, "a cuboid is too large");
    }
    return {};
  };
  SC_TRY(MergeSorted(parts, cuboid.levels(), states, cells_at_once, [&](GroupTable table) {
    if (options.is_last_step) {
      const WorkVector<std::uint32_t> occupied = ClearEmptied(states, table);
      if (occupied.size() < table.rows) table = Gather(table, occupied);
    }
    cells += merged.emplace_back(std::move(table)).rows;
    return cells < std::min(kPartCells, cells_at_once / 2) ? Status() : write();
  }));
  // One with no cells still needs a part, to differ from one that is given up.
  return cells > 0 || writer.cells() == cells_before ? write() : Status();
}

Status MergeCuboid(const pb::LearnedCuboid& cuboid, const Files& files, const MergeOptions& options,
                   std::uint64_t most_footprint, CubeWriter& writer) {
  std::vector<StateId> states = StatesOf(cuboid);
  if (std::ranges::any_of(files, [&](const auto& file) { return file->HasGivenUp(cuboid.id()); })) {
    writer.StartLearned(cuboid, states, 0);
    return {};
  }
  std::vector<CuboidReader> parts;
  std::int64_t facts = 0;
  for (const auto& file : files) {
    const pb::StoredGroup& stored = *SC_TRY(file->Group(cuboid.id()));
    for (int part = 0; part < stored.cuboids_size(); ++part) {
      parts.push_back(SC_TRY(file->Read(cuboid.id(), cuboid.levels(), part)));
    }
    std::erase_if(states, [&](StateId id) { return !parts.back().Holds(id); });
    facts += stored.facts();
  }
  const std::vector<StateId> held = states;
  std::erase_if(states, [&](StateId id) {
    return IsSum(id.kind) && !std::ranges::contains(held, StateId{.column = id.column});
  });
  if (!std::ranges::contains(states, kRowCount)) return {};
  if (options.whole_facts && std::cmp_not_equal(facts, *options.whole_facts)) return {};
  writer.StartLearned(cuboid, states, facts);
  Status written = WriteMerged(cuboid, parts, states, options, most_footprint, writer);
  if (written || !written.error().Is(code::kLimit)) return written;
  writer.GiveUp();
  return {};
}

}  // namespace

void AddParts(const pb::LearnedCuboid& cuboid, const GroupTable& table, CubeWriter& writer) {
  if (table.rows <= 2 * kPartCells) return writer.AddCuboid(cuboid.levels(), table);
  for (const auto rows : std::views::iota(0U, static_cast<std::uint32_t>(table.rows)) |
                             std::views::chunk(kPartCells)) {
    writer.AddCuboid(cuboid.levels(), Gather(table, rows | std::ranges::to<std::vector>()));
  }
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

std::uint64_t ScanBytes(const pb::LearnedCuboid& cuboid, Slices slices, std::uint64_t share_bytes) {
  const std::uint64_t cell_bytes =
      kScanCopies * UnpackedBytes(cuboid.levels_size(), StatesOf(cuboid));
  std::uint64_t largest = 0;
  std::uint64_t all = 0;
  for (const auto& slice : slices) {
    largest = std::max(largest, slice->rows());
    all += slice->rows();
  }
  return std::clamp(share_bytes, largest * cell_bytes, 2 * all * cell_bytes);
}

Result<Piece> ScanPiece(const pb::TableSchema& schema, const pb::LearnedCuboid& cuboid,
                        Slices& slices, const ScanOptions& options,
                        const std::atomic<bool>& cancelled) {
  Piece first = SC_TRY(ScanOnce(schema, cuboid, slices, options, cancelled));
  if (slices.empty()) return first;

  // Cells repeat from one scan to the next, so only a merge shows whether they are too many.
  const std::uint64_t most_footprint = BuildMemory(options.reserved_bytes).most_footprint() / 2;
  std::uint64_t cells = first.cells;
  std::uint64_t bytes = first.bytes.size();
  std::vector pieces = {Bytes::Own(std::move(first.bytes))};
  while (!slices.empty() && Footprint(bytes, cells) < most_footprint) {
    Piece next = SC_TRY(ScanOnce(schema, cuboid, slices, options, cancelled));
    cells += next.cells;
    bytes += pieces.emplace_back(Bytes::Own(std::move(next.bytes))).view.size();
  }
  pb::Layout layout;
  *layout.add_learned() = cuboid;
  return MergeLearned(pieces, layout, {.is_last_step = false, .memory = options.memory});
}

void ForgetExtremes(pb::LearnedCuboid& cuboid) {
  google::protobuf::erase_if(*cuboid.mutable_states(),
                             [](std::uint32_t code) { return IsExtreme(StateOf(code).kind); });
}

Result<Piece> MergeLearned(std::span<const Bytes> files, const pb::Layout& layout,
                           const MergeOptions& options) {
  std::map<std::uint32_t, Files> holders;
  for (const Bytes& bytes : files) {
    const auto file = SC_TRY(CubeFile::Open(bytes));
    for (const auto& group : file->directory().groups()) holders[group.group()].push_back(file);
  }
  CubeWriter writer;
  for (const pb::LearnedCuboid& cuboid : layout.learned()) {
    const auto found = holders.find(cuboid.id());
    if (found == holders.end()) continue;
    // A small cuboid isn't given up because others have filled the file.
    const std::uint64_t most = options.memory.most_footprint();
    const std::uint64_t used = Footprint(writer.bytes(), writer.cells());
    SC_TRY(MergeCuboid(cuboid, found->second, options,
                       std::max(most, used + (most / holders.size())), writer));
  }
  return std::move(writer).Finish();
}

}  // namespace shellcube::cube
