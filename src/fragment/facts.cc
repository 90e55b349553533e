#include "fragment/facts.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <functional>
#include <utility>

#include "base/bytes.h"
#include "base/parallel.h"
#include "fragment/members.h"
#include "fragment/numbers.h"

namespace shellcube::fragment {
namespace {

int DepthOf(SliceId slice) { return std::bit_width(std::to_underlying(slice)) - 1; }

// The slice of the given depth that holds a hash.
std::uint32_t SliceAt(int depth, std::uint64_t hash) {
  return (1U << depth) | static_cast<std::uint32_t>((hash >> 32) >> (32 - depth));
}

// Where each level of a part is. A level never moves to another dimension.
using LevelIndex = absl::flat_hash_map<ColumnId, std::pair<const DimensionFacts*, const Column*>>;

LevelIndex IndexLevels(const Facts& part) {
  LevelIndex index;
  index.reserve(part.dimensions.size() * 3);
  for (const DimensionFacts& dimension : part.dimensions) {
    for (std::size_t level = 0; level < dimension.levels.size(); ++level) {
      index[dimension.levels[level]] = {&dimension, &dimension.paths[level]};
    }
  }
  return index;
}

DimensionFacts JoinDimension(const pb::DimensionSchema& schema, std::span<const Facts> parts,
                             std::span<const LevelIndex> indexes, std::size_t rows) {
  DimensionFacts joined;
  for (const pb::ColumnSchema& level : schema.levels()) {
    joined.levels.push_back(ColumnId{level.id()});
  }
  joined.members.resize(rows);
  std::uint32_t* out = joined.members.data();
  PathSet paths(joined.levels.size());
  std::vector<const Column*> columns(joined.levels.size());
  for (std::size_t part = 0; part < parts.size(); out += parts[part++].rows) {
    if (parts[part].rows == 0) continue;
    const DimensionFacts* source = nullptr;
    for (std::size_t level = 0; level < columns.size(); ++level) {
      const auto found = indexes[part].find(joined.levels[level]);
      columns[level] = found == indexes[part].end() ? nullptr : found->second.second;
      if (columns[level] != nullptr) source = found->second.first;
    }
    if (source != nullptr) {
      LookUp(paths.Add(columns, source->paths[0].size()).data(), source->members, out);
    } else {
      std::fill_n(out, parts[part].rows, paths.Add(columns, 1)[0]);
    }
  }
  joined.paths = paths.Paths();
  DropUnusedMembers(joined);
  return joined;
}

MeasureFacts JoinMeasure(ColumnId id, bool is_double, std::span<const Facts> parts,
                         std::size_t rows) {
  MeasureFacts joined{.id = id, .is_double = is_double};
  auto& [values, nulls] = joined.column;
  values.reserve(rows);
  nulls.reserve(rows);
  for (const Facts& part : parts) {
    const auto found = std::ranges::find(part.measures, id, &MeasureFacts::id);
    if (found == part.measures.end()) {
      values.insert(values.end(), part.rows, 0);
      nulls.insert(nulls.end(), part.rows, 1);
    } else {
      values.insert(values.end(), found->column.values.begin(), found->column.values.end());
      nulls.insert(nulls.end(), found->column.nulls.begin(), found->column.nulls.end());
    }
  }
  return joined;
}

// `done` is called with the position of each dimension once it has been joined.
Facts Join(const pb::TableSchema& schema, std::span<const Facts> parts, std::size_t threads,
           const std::function<void(std::size_t)>& done) {
  Facts joined;
  std::vector<LevelIndex> indexes;
  for (const Facts& part : parts) {
    joined.rows += part.rows;
    joined.entities.insert(joined.entities.end(), part.entities.begin(), part.entities.end());
    indexes.push_back(IndexLevels(part));
  }
  joined.dimensions.resize(schema.dimensions_size());
  std::ignore = ParallelFor(joined.dimensions.size(), threads, [&](std::size_t i) {
    joined.dimensions[i] =
        JoinDimension(schema.dimensions(static_cast<int>(i)), parts, indexes, joined.rows);
    done(i);
    return Status();
  });
  for (const pb::ColumnSchema& measure : schema.measures()) {
    joined.measures.push_back(
        JoinMeasure(ColumnId{measure.id()}, measure.type() == pb::TYPE_DOUBLE, parts, joined.rows));
  }
  joined.measures.push_back(JoinMeasure(kBatchColumn, false, parts, joined.rows));
  return joined;
}

}  // namespace

std::uint64_t BytesPerRow(const pb::TableSchema& schema) {
  constexpr std::size_t kHiddenColumns = 2;  // The entity and the batch.
  return (sizeof(std::uint32_t) * schema.dimensions_size()) +
         ((sizeof(std::int64_t) + 1) * (schema.measures_size() + kHiddenColumns));
}

Facts Take(const Facts& facts, std::span<const std::uint32_t> rows) {
  Facts taken{.rows = rows.size()};
  if (!facts.entities.empty()) {
    taken.entities.reserve(rows.size());
    for (const std::uint32_t row : rows) taken.entities.push_back(facts.entities[row]);
  }
  for (const DimensionFacts& dimension : facts.dimensions) {
    taken.dimensions.push_back(TakeRows(dimension, rows));
  }
  for (const MeasureFacts& measure : facts.measures) {
    TakeRows(measure.column, rows,
             taken.measures.emplace_back(measure.id, measure.is_double).column);
  }
  return taken;
}

Facts Take(Facts&& facts, std::span<const std::uint32_t> rows) {
  Facts old = std::move(facts);
  std::vector<DimensionFacts> dimensions = std::exchange(old.dimensions, {});
  for (DimensionFacts& dimension : dimensions) dimension = TakeRows(dimension, rows);
  Facts taken = Take(old, rows);
  taken.dimensions = std::move(dimensions);
  return taken;
}

Facts Concatenate(const pb::TableSchema& schema, std::span<const Facts> parts,
                  std::size_t threads) {
  return Join(schema, parts, threads, [](std::size_t) {});
}

Facts ConcatenateAndFree(const pb::TableSchema& schema, std::vector<Facts> parts,
                         std::size_t threads) {
  return Join(schema, parts, threads, [&](std::size_t joined) {
    const auto& levels = schema.dimensions(static_cast<int>(joined)).levels();
    for (Facts& part : parts) {
      for (DimensionFacts& dimension : part.dimensions) {
        // A dropped level that a mark still reads is joined apart from its old dimension.
        const bool is_spent = std::ranges::all_of(dimension.levels, [&](ColumnId id) {
          return std::ranges::contains(levels, std::to_underlying(id), &pb::ColumnSchema::id);
        });
        if (is_spent) dimension.members = std::vector<std::uint32_t>();
      }
    }
  });
}

bool FollowsSchema(const pb::TableSchema& schema, const Facts& facts) {
  const auto id_of = [](const pb::ColumnSchema& column) { return ColumnId{column.id()}; };
  const auto same_dimension = [&](const pb::DimensionSchema& wanted, const DimensionFacts& found) {
    return std::ranges::equal(wanted.levels(), found.levels, {}, id_of);
  };
  const auto same_measure = [&](const pb::ColumnSchema& wanted, const MeasureFacts& found) {
    return id_of(wanted) == found.id && (wanted.type() == pb::TYPE_DOUBLE) == found.is_double;
  };
  return facts.entities.size() == (schema.has_entity() ? facts.rows : 0) &&
         std::ranges::equal(schema.dimensions(), facts.dimensions, same_dimension) &&
         !facts.measures.empty() && facts.measures.back().id == kBatchColumn &&
         std::ranges::equal(schema.measures(),
                            std::span(facts.measures).first(facts.measures.size() - 1),
                            same_measure);
}

std::vector<std::vector<std::uint32_t>> RowsBySlice(const Facts& facts,
                                                    std::span<const SliceId> slices,
                                                    std::uint64_t salt) {
  absl::flat_hash_map<std::uint32_t, std::size_t> positions;
  int shallowest = 31;
  int deepest = 0;
  for (const SliceId slice : slices) {
    positions.emplace(std::to_underlying(slice), positions.size());
    shallowest = std::min(shallowest, DepthOf(slice));
    deepest = std::max(deepest, DepthOf(slice));
  }
  std::vector<std::vector<std::uint32_t>> rows(slices.size());
  const std::uint64_t first = Mix(salt);
  for (std::uint32_t row = 0; row < facts.rows; ++row) {
    const std::uint64_t hash =
        Mix(facts.entities.empty() ? first + row : static_cast<std::uint64_t>(facts.entities[row]));
    for (int depth = deepest; depth >= shallowest; --depth) {
      const auto found = positions.find(SliceAt(depth, hash));
      if (found == positions.end()) continue;
      rows[found->second].push_back(row);
      break;
    }
  }
  return rows;
}

bool SliceHolds(SliceId slice, std::int64_t entity) {
  return SliceAt(DepthOf(slice), Mix(entity)) == std::to_underlying(slice);
}

}  // namespace shellcube::fragment
