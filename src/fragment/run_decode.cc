// Turns a run back into facts, for compaction, splits and withdrawals.
#include <span>

#include "fragment/run.h"

namespace shellcube::fragment {
namespace {

// For each row, the number of the last set bit at or before it.
template <class Use>
void ForEachOwner(const Word* bits, std::size_t rows, Use use) {
  std::size_t owners = 0;
  for (std::size_t row = 0; row < rows; ++row) {
    const bool is_set = TestBit(bits, row);
    owners += is_set ? 1 : 0;
    use(row, owners - 1, is_set);
  }
}

std::vector<std::uint32_t> DecodeMembers(const LevelView& leaves, std::size_t rows) {
  std::vector<std::uint32_t> member_of(std::size_t{1} << leaves.planes.bits);
  ForEachOwner(leaves.starts.words, member_of.size(),
               [&](std::size_t code, std::size_t owner, bool) { member_of[code] = owner; });
  // Element 0 stands for the rows that aren't stored.
  std::vector<std::uint32_t> stored(1 + 64 * leaves.planes.stride, leaves.common_code);
  DecodePlanes(leaves.planes, leaves.planes.stride, stored.data() + 1);
  for (std::uint32_t& code : stored) code = member_of[code];
  if (leaves.storage == pb::RunDimension::EVERY_ROW) return {&stored[1], &stored[1] + rows};

  const bool fills_gaps = leaves.storage == pb::RunDimension::EVERY_SEGMENT;
  std::vector<std::uint32_t> members(rows);
  ForEachOwner(leaves.stored.words, rows, [&](std::size_t row, std::size_t owner, bool is_set) {
    members[row] = stored[(owner + 1) * static_cast<std::size_t>(is_set || fills_gaps)];
  });
  return members;
}

DimensionFacts DecodeDimension(std::span<const LevelView> levels, std::size_t rows) {
  const LevelView& leaves = levels.back();
  DimensionFacts dimension{.paths = std::vector<Column>(levels.size()),
                           .members = DecodeMembers(leaves, rows)};
  for (std::uint32_t code = 0; code >> leaves.planes.bits == 0; ++code) {
    if (!TestBit(leaves.starts.words, code)) continue;
    for (std::size_t level = 0; level < levels.size(); ++level) {
      dimension.paths[level].push_back(levels[level].LabelOf(code >> levels[level].zone_shift));
    }
  }
  return dimension;
}

Column DecodeMeasure(const MeasureView& measure, std::size_t rows) {
  Column stored = measure.values.ToColumn();
  if (measure.divisor != 0) {
    for (std::int64_t& value : stored.values) {
      value = EncodeDouble(static_cast<double>(value) / measure.divisor);
    }
  }
  if (measure.present.words == nullptr) return stored;
  Column column;
  column.resize(rows);
  ForEachOwner(measure.present.words, rows, [&](std::size_t row, std::size_t owner, bool is_set) {
    column.values[row] = is_set ? stored.values[measure.skips_nulls ? owner : row] : 0;
    column.nulls[row] = is_set ? 0 : 1;
  });
  return column;
}

}  // namespace

Result<Facts> Run::Decode() const {
  Facts facts{.rows = rows()};
  if (const auto segments = SC_TRY(Segments())) {
    facts.entities.resize(facts.rows);
    ForEachOwner(segments->starts.words, facts.rows, [&](std::size_t row, std::size_t owner, bool) {
      facts.entities[row] = segments->ids[segments->entities[owner]];
    });
  }
  for (int dimension = 0; dimension < directory_.dimensions_size(); ++dimension) {
    std::vector<LevelView> levels;
    std::vector<ColumnId> columns;
    for (const pb::RunLevel& level : directory_.dimensions(dimension).levels()) {
      levels.push_back(
          SC_TRY(LevelAt({.dimension = dimension, .level = static_cast<int>(levels.size())})));
      columns.push_back(ColumnId{level.column()});
    }
    facts.dimensions.push_back(DecodeDimension(levels, facts.rows));
    facts.dimensions.back().levels = std::move(columns);
  }
  for (const pb::RunMeasure& measure : directory_.measures()) {
    const ColumnId column{measure.column()};
    if (const auto view = SC_TRY(Measure(column))) {
      facts.measures.emplace_back(column, measure.is_double(), DecodeMeasure(*view, facts.rows));
    }
  }
  return facts;
}

}  // namespace shellcube::fragment
