// The generator's rows as facts, with no files in between.
#pragma once

#include <cmath>
#include <numeric>

#include "fragment/facts.h"
#include "generate/rows.h"
#include "schema/schema.h"

namespace shellcube::experiment {

inline const pb::TableSchema& Schema() {
  static const pb::TableSchema schema =
      schema::ParseSchema(generate::SchemaToml(generate::Biobank()), "generated").value();
  return schema;
}

// The rows of each slice.
inline std::vector<std::vector<std::uint64_t>> Slices(const generate::Batch& batch,
                                                      std::size_t rows, std::size_t slices) {
  std::vector<std::vector<std::uint64_t>> numbers(slices);
  for (std::uint64_t row = 0; row < rows; ++row) {
    numbers[Mix(generate::ParticipantOf(batch, row)) % slices].push_back(row);
  }
  return numbers;
}

inline fragment::Facts MakeFacts(const generate::Batch& batch,
                                 std::span<const std::uint64_t> numbers) {
  const generate::Shape& shape = generate::Biobank();
  const generate::Rows rows = MakeRows(shape, batch, numbers);
  fragment::Facts facts{.rows = rows.Size(), .entities = rows.participant_ids};
  for (std::size_t d = 0; d < shape.dimensions.size(); ++d) {
    fragment::DimensionFacts& out = facts.dimensions.emplace_back();
    for (int depth = 0; const generate::Level& level : shape.dimensions[d].levels) {
      out.levels.push_back(ColumnId{Schema().dimensions(d).levels(depth++).id()});
      Column& path = out.paths.emplace_back();
      path.push_back({});
      for (const std::int32_t label : level.label_of_leaf) {
        path.push_back(label < 0 ? Value() : level.numbers.empty() ? label : level.numbers[label]);
      }
    }
    for (const std::int32_t leaf : rows.leaves[d]) out.members.push_back(leaf + 1);
  }
  for (std::size_t m = 0; m < shape.measures.size(); ++m) {
    const generate::Type type = shape.measures[m].type;
    auto& out = facts.measures.emplace_back(ColumnId{Schema().measures(m).id()},
                                            type == generate::Type::kDouble);
    for (const double value : rows.measures[m]) {
      out.column.push_back(std::isnan(value) ? Value()
                           : out.is_double
                               ? EncodeDouble(value)
                               : std::llround(value * (type == generate::Type::kMoney ? 100 : 1)));
    }
  }
  return fragment::Concatenate(Schema(), {&facts, 1});
}

}  // namespace shellcube::experiment
