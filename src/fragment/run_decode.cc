// Turns a run back into facts, for compaction, splits and withdrawals.
#include <algorithm>
#include <span>

#include "base/parallel.h"
#include "fragment/members.h"
#include "fragment/numbers.h"
#include "fragment/run.h"
#include "fragment/run_columns.h"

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
  std::vector<std::uint32_t> members = DecodeCodes(leaves, rows);
  LookUp(member_of.data(), std::span(members).first(rows), members.data());
  members.resize(rows);
  return members;
}

DimensionFacts DecodeDimension(std::span<const LevelView> levels, std::size_t rows) {
  const LevelView& leaves = levels.back();
  DimensionFacts dimension{.paths = std::vector<Column>(levels.size()),
                           .members = DecodeMembers(leaves, rows)};
  for (std::uint32_t code = 0; code >> leaves.planes.bits == 0; ++code) {
    if (!TestBit(leaves.starts.words, code)) continue;
    for (std::size_t level = 0; level < levels.size(); ++level) {
      dimension.paths[level].push_back(levels[level].LabelOf(code >> levels[level].finer_bits));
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

Column DecodeEntities(const SegmentsView& segments, std::size_t rows) {
  const Column ids = segments.ids.ToColumn();
  const Column places = segments.entities.ToColumn();
  Column column;
  column.resize(rows);
  ForEachOwner(segments.starts.words, rows, [&](std::size_t row, std::size_t owner, bool) {
    column.values[row] = ids.values[places.values[owner]];
  });
  return column;
}

Column Nulls(std::size_t rows) {
  Column column;
  column.resize(rows);
  std::ranges::fill(column.nulls, 1);
  return column;
}

}  // namespace

Result<Column> ColumnOf(const Run& run, ColumnId id) {
  if (id == kEntityColumn) {
    const auto segments = SC_TRY(run.Segments());
    return segments ? DecodeEntities(*segments, run.rows()) : Nulls(run.rows());
  }
  if (const auto measure = SC_TRY(run.Measure(id))) return DecodeMeasure(*measure, run.rows());
  const auto level = SC_TRY(run.Level(id));
  if (!level) return Nulls(run.rows());
  Column column;
  TakeRows(level->labels.ToColumn(), DecodeMembers(*level, run.rows()), column);
  return column;
}

Result<std::optional<Column>> ValuesOf(const Run& run, ColumnId id) {
  if (id == kEntityColumn && run.directory().has_entities()) {
    return SC_TRY(run.Unpack(run.directory().entities()));
  }
  if (run.MeasureOf(id) != nullptr) return std::nullopt;
  const auto level = SC_TRY(run.Members(id));
  return level ? level->labels.ToColumn() : Nulls(1);
}

std::vector<std::uint32_t> DecodeCodes(const LevelView& level, std::size_t rows) {
  std::vector<std::uint32_t> stored((64 * level.planes.stride) + kWriteAhead);
  DecodePlanes(level.planes, level.planes.stride, stored.data());
  if (level.storage == pb::RunDimension::EVERY_ROW) return stored;
  std::optional<std::uint32_t> gap;
  if (level.storage == pb::RunDimension::UNCOMMON_ROWS) gap = level.common_code;
  std::vector<std::uint32_t> codes(rows + kWriteAhead);
  Expand(stored.data(), level.stored.words, rows, gap, codes.data());
  return codes;
}

Result<Facts> Run::Decode(std::size_t threads, std::span<const std::uint32_t> some,
                          std::span<const ColumnId> columns) const {
  const auto is_wanted = [&](const auto& stored) {
    return columns.empty() || std::ranges::contains(columns, ColumnId{stored.column()});
  };
  Facts facts{.rows = rows()};
  if (const auto segments = SC_TRY(Segments())) {
    facts.entities.resize(facts.rows);
    ForEachOwner(segments->starts.words, facts.rows, [&](std::size_t row, std::size_t owner, bool) {
      facts.entities[row] = segments->ids[segments->entities[owner]];
    });
  }
  std::vector<int> wanted;
  for (int dimension = 0; dimension < directory_.dimensions_size(); ++dimension) {
    if (std::ranges::any_of(directory_.dimensions(dimension).levels(), is_wanted))
      wanted.push_back(dimension);
  }
  std::vector<DimensionFacts> dimensions(wanted.size());
  SC_TRY(ParallelFor(dimensions.size(), threads, [&](std::size_t index) -> Status {
    const int dimension = wanted[index];
    std::vector<LevelView> levels;
    std::vector<ColumnId> ids;
    for (const pb::RunLevel& level : directory_.dimensions(dimension).levels()) {
      levels.push_back(
          SC_TRY(MembersAt({.dimension = dimension, .level = static_cast<int>(levels.size())})));
      ids.push_back(ColumnId{level.column()});
    }
    SC_TRY(AddRows(levels.back()));
    Facts one{.rows = facts.rows};
    one.dimensions.emplace_back(DecodeDimension(levels, facts.rows)).levels = std::move(ids);
    if (!some.empty()) one = Take(one, some);
    dimensions[index] = std::move(one.dimensions.front());
    return {};
  }));
  for (const pb::RunMeasure& measure : directory_.measures()) {
    if (!is_wanted(measure)) continue;
    const ColumnId column{measure.column()};
    if (const auto view = SC_TRY(Measure(column))) {
      facts.measures.emplace_back(column, measure.is_double(), DecodeMeasure(*view, facts.rows));
    }
  }
  if (!some.empty()) facts = Take(facts, some);
  facts.dimensions = std::move(dimensions);
  return facts;
}

}  // namespace shellcube::fragment
