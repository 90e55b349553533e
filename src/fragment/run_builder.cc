#include "fragment/run_builder.h"

#include <algorithm>
#include <ranges>

#include "base/parallel.h"
#include "fragment/members.h"
#include "fragment/numbers.h"
#include "fragment/run.h"
#include "fragment/run_writer.h"

namespace shellcube::fragment {
namespace {

// Gives codes to the dimensions that cut fragments, and arranges the rows by them.
Arrangement ArrangeByLayout(const pb::TableSchema& schema, const pb::Layout& layout,
                            const Facts& facts, const NumberEntities& number,
                            std::span<HierarchyCodes> hierarchies) {
  std::vector<SplitDimension> split;
  for (const std::string& name : layout.fragment_by()) {
    const auto found = std::ranges::find(schema.dimensions(), name, &pb::DimensionSchema::name);
    if (found == schema.dimensions().end()) continue;
    const std::size_t index = found - schema.dimensions().begin();
    hierarchies[index] = AssignCodes(facts.dimensions[index].paths);
    split.push_back({.codes = &hierarchies[index], .members = facts.dimensions[index].members});
  }
  return Arrange(facts.rows, facts.entities, number, split);
}

EncodedMeasure SortAndEncode(MeasureFacts& measure, const Arrangement& rows) {
  TakeRows(std::exchange(measure.column, {}), rows.order, measure.column);
  return EncodeMeasure(measure, rows);
}

EncodedDimension SortAndEncode(DimensionFacts& dimension, const Arrangement& rows,
                               HierarchyCodes hierarchy = {}) {
  if (hierarchy.levels.empty()) hierarchy = AssignCodes(dimension.paths);
  Reorder(dimension.members, dimension.paths[0].size(), rows.order);
  return EncodeDimension(dimension, std::move(hierarchy), rows);
}

}  // namespace

// Building takes about half as much again as the facts.
std::uint64_t BuildBytesPerRow(const pb::TableSchema& schema) {
  return BytesPerRow(schema) * 3 / 2;
}

std::uint64_t MostRunRows(const pb::TableSchema& schema, std::uint64_t memory_bytes) {
  // Below this, each run's fixed costs would take more memory than its rows.
  constexpr std::uint64_t kFewestRows = 1 << 15;
  return std::clamp<std::uint64_t>(memory_bytes / BuildBytesPerRow(schema), kFewestRows,
                                   kMaxRunRows);
}

std::string SortAndBuildRun(const pb::TableSchema& schema, const pb::Layout& layout, Facts& facts,
                            std::size_t threads, const NumberEntities& number) {
  SC_CHECK(facts.rows > 0 && facts.rows <= kMaxRunRows);
  SC_CHECK(std::cmp_equal(facts.dimensions.size(), schema.dimensions_size()));
  std::vector<HierarchyCodes> hierarchies(facts.dimensions.size());
  const Arrangement rows = ArrangeByLayout(schema, layout, facts, number, hierarchies);
  if (!facts.entities.empty()) {
    std::vector<std::int64_t> ids(rows.tiles * kTileEntities);
    for (const auto& [id, own] : std::views::zip(rows.entities.ids, rows.entities.numbers)) {
      ids[own] = id;
    }
    for (std::size_t row = 0; row < facts.rows; ++row) facts.entities[row] = ids[rows.numbers[row]];
  }

  std::vector<EncodedMeasure> measures(facts.measures.size());
  std::vector<EncodedDimension> dimensions(facts.dimensions.size());
  std::ignore = ParallelFor(measures.size() + dimensions.size(), threads, [&](std::size_t i) {
    if (i < measures.size()) {
      measures[i] = SortAndEncode(facts.measures[i], rows);
    } else {
      i -= measures.size();
      dimensions[i] = SortAndEncode(facts.dimensions[i], rows, std::move(hierarchies[i]));
    }
    return Status();
  });

  RunWriter writer(rows, facts.rows * ((dimensions.size() * 2 / 3) + (4 * measures.size())));
  for (EncodedMeasure& measure : measures) writer.Add(std::move(measure));
  for (EncodedDimension& dimension : dimensions) writer.Add(std::move(dimension));
  return std::move(writer).Finish();
}

Result<std::string> Retile(const Run& run, const NumberEntities& number) {
  const pb::RunDirectory& directory = run.directory();
  const Arrangement rows =
      Rearrange(directory.fragment_ends(), SC_TRY(run.DecodeEntities()), number);
  RunWriter writer(rows, run.bytes());
  for (const pb::RunMeasure& stored : directory.measures()) {
    MeasureFacts measure = SC_TRY(run.DecodeMeasure(stored));
    writer.Add(SortAndEncode(measure, rows));
  }
  for (const pb::RunDimension& stored : directory.dimensions()) {
    Checkpoint();
    DimensionFacts dimension = SC_TRY(run.DecodeDimension(stored));
    if (dimension.paths[0].size() > run.rows()) return Damaged("it has more members than rows");
    writer.Add(SortAndEncode(dimension, rows));
  }
  return std::move(writer).Finish();
}

}  // namespace shellcube::fragment
