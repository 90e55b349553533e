#include "cube/learned.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include "cube/list_merge.h"
#include "cube/subtraction.h"
#include "query/cuboid/building.h"
#include "query/scanner.h"

namespace shellcube::cube {
namespace {

using query::GroupTable;
using query::StateKind;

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
  if (!table || table->rows > MostCells(cuboid)) {
    slices = {};
    return GivenUpList(cuboid.id());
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
  return ListCells(schema, cuboid, states, removes ? -facts : facts, *std::move(table));
}

// What a merge has been given of one cuboid.
struct Inputs {
  std::vector<Bytes> lists;
  std::vector<std::shared_ptr<const CubeFile>> files;
};

// Adds a list for each of the cuboid's parts in the file.
Status ListParts(const pb::TableSchema& schema, const pb::LearnedCuboid& cuboid,
                 const CubeFile& file, std::vector<Bytes>& lists) {
  const pb::StoredGroup& stored = *SC_TRY(file.Group(cuboid.id()));
  if (stored.cuboids().empty()) lists.push_back(Bytes::Own(GivenUpList(cuboid.id()).bytes));
  for (int part = 0; part < stored.cuboids_size(); ++part) {
    const CuboidReader reader = SC_TRY(file.Read(cuboid.id(), cuboid.levels(), part));
    std::vector<StateId> states = StatesOf(cuboid);
    std::erase_if(states, [&](StateId id) { return !reader.Holds(id); });
    if (states.empty() || states[0] != kRowCount)
      return Fail(code::kCorrupt, "a cuboid has no count of rows");
    GroupTable table{.rows = reader.cells()};
    for (const std::uint32_t level : cuboid.levels())
      table.keys.push_back(SC_TRY(reader.Key(level)));
    for (const StateId id : states) table.aggregates.push_back(SC_TRY(reader.State(id)));
    const std::int64_t facts = part == 0 ? stored.facts() : 0;
    lists.push_back(Bytes::Own(ListCells(schema, cuboid, states, facts, std::move(table)).bytes));
  }
  return {};
}

// It is code::kLimit once the cuboid has too many cells, or the writer passes `most_footprint`.
Status WriteMerged(const pb::LearnedCuboid& cuboid, const ListMerge& merge,
                   const MergeOptions& options, std::uint64_t most_footprint, CubeWriter& writer) {
  const std::uint64_t cells_before = writer.cells();
  bool has_part = false;
  return merge.Run(options.memory, [&](const CodedCells& cells) -> Status {
    GroupTable table = merge.TableOf(cells);
    if (std::ssize(table.keys) != cuboid.levels_size())
      return Fail(code::kCorrupt, "a list lacks its cuboid's levels");
    if (options.is_last_step) {
      const WorkVector<std::uint32_t> occupied = ClearEmptied(merge.header().states, table);
      if (occupied.size() < table.rows) table = Gather(table, occupied);
    }
    // One with no cells still needs a part, to differ from one that is given up.
    if (!std::exchange(has_part, true) || table.rows > 0) writer.AddCuboid(cuboid.levels(), table);
    if (writer.cells() - cells_before > MostCells(cuboid) ||
        Footprint(writer.bytes(), writer.cells()) > most_footprint) {
      return Fail(code::kLimit, "a cuboid is too large");
    }
    return {};
  });
}

Status MergeCuboid(const pb::TableSchema& schema, const pb::LearnedCuboid& cuboid, Inputs inputs,
                   const MergeOptions& options, std::uint64_t most_footprint, CubeWriter& writer) {
  for (const auto& file : inputs.files) SC_TRY(ListParts(schema, cuboid, *file, inputs.lists));
  std::vector<CellList> lists;
  for (const Bytes& bytes : inputs.lists) lists.push_back(SC_TRY(CellList::Open(bytes)));
  const ListMerge merge = SC_TRY(ListMerge::Of(lists, StatesOf(cuboid)));
  const ListHeader& header = merge.header();
  if (header.is_given_up) {
    writer.StartLearned(cuboid, StatesOf(cuboid), 0);
    return {};
  }
  if (options.whole_facts && std::cmp_not_equal(header.facts, *options.whole_facts)) return {};
  writer.StartLearned(cuboid, header.states, header.facts);
  Status written = WriteMerged(cuboid, merge, options, most_footprint, writer);
  if (written || !written.error().Is(code::kLimit)) return written;
  writer.GiveUp();
  return {};
}

}  // namespace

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
  const std::uint64_t most_bytes = BuildMemory(options.reserved_bytes).most_footprint();
  std::uint64_t bytes = first.bytes.size();
  std::vector lists = {Bytes::Own(std::move(first.bytes))};
  while (!slices.empty() && bytes < most_bytes) {
    Piece next = SC_TRY(ScanOnce(schema, cuboid, slices, options, cancelled));
    bytes += lists.emplace_back(Bytes::Own(std::move(next.bytes))).view.size();
  }
  return MergeLists(lists, options.memory);
}

void ForgetExtremes(pb::LearnedCuboid& cuboid) {
  google::protobuf::erase_if(*cuboid.mutable_states(),
                             [](std::uint32_t code) { return IsExtreme(StateOf(code).kind); });
}

Result<Piece> MergeLearned(const pb::TableSchema& schema, const pb::Layout& layout,
                           std::span<const Bytes> inputs, const MergeOptions& options) {
  std::map<std::uint32_t, Inputs> holders;
  for (const Bytes& bytes : inputs) {
    if (CellList::Begins(bytes.view)) {
      holders[CellList::CuboidOf(bytes.view)].lists.push_back(bytes);
      continue;
    }
    const auto file = SC_TRY(CubeFile::Open(bytes));
    for (const auto& group : file->directory().groups())
      holders[group.group()].files.push_back(file);
  }
  CubeWriter writer;
  for (const pb::LearnedCuboid& cuboid : layout.learned()) {
    const auto found = holders.find(cuboid.id());
    if (found == holders.end()) continue;
    // A small cuboid isn't given up because others have filled the file.
    const std::uint64_t most = options.memory.most_footprint();
    const std::uint64_t used = Footprint(writer.bytes(), writer.cells());
    SC_TRY(MergeCuboid(schema, cuboid, std::move(found->second), options,
                       std::max(most, used + (most / holders.size())), writer));
  }
  return std::move(writer).Finish();
}

}  // namespace shellcube::cube
