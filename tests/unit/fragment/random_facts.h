// Random tables with every awkward shape, and a plain view of their rows.
#pragma once

#include <algorithm>
#include <limits>
#include <map>
#include <random>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "fragment/facts.h"
#include "proto/layout.pb.h"

namespace shellcube::testing {

using Row = std::map<ColumnId, Value>;

inline std::vector<Row> RowsOf(const fragment::Facts& facts) {
  std::vector<Row> rows(facts.rows);
  for (std::size_t row = 0; row < facts.rows; ++row) {
    if (!facts.entities.empty()) rows[row][kEntityColumn] = facts.entities[row];
    for (const auto& dimension : facts.dimensions) {
      for (std::size_t level = 0; level < dimension.levels.size(); ++level) {
        rows[row][dimension.levels[level]] = dimension.paths[level][dimension.members[row]];
      }
    }
    for (const auto& measure : facts.measures) rows[row][measure.id] = measure.column[row];
  }
  return rows;
}

class RandomTable {
 public:
  explicit RandomTable(std::uint64_t seed) : random_(seed), has_entity_(Below(5) != 0) {
    std::uint32_t id = std::to_underlying(kFirstUserColumn);
    if (has_entity_) schema.mutable_entity()->set_type(pb::TYPE_BIGINT);
    for (int i = 0; i < 6; ++i) {
      pb::DimensionSchema& dimension = *schema.add_dimensions();
      dimension.set_name("d" + std::to_string(i));
      for (std::size_t levels = 1 + Below(4); levels > 0; --levels) {
        dimension.add_levels()->set_id(id++);
      }
      if (Below(3) == 0) layout.add_fragment_by(dimension.name());
      shapes_.push_back({.paths = RandomPaths(dimension.levels_size()),
                         .follows_entity = Below(3) == 0,
                         .common_percent = Below(2) * Below(101)});
    }
    for (int i = 0; i < 6; ++i) {
      pb::ColumnSchema& measure = *schema.add_measures();
      measure.set_id(id++);
      measure.set_type(i < 3 ? pb::TYPE_BIGINT : pb::TYPE_DOUBLE);
    }
  }

  std::size_t Below(std::size_t limit) { return random_() % limit; }

  fragment::Facts Make(std::size_t rows, std::size_t entities, std::int64_t first_entity = 0) {
    fragment::Facts facts{.rows = rows};
    std::vector<std::uint64_t> owners(rows);
    for (std::uint64_t& owner : owners) owner = Mix(first_entity + Below(entities));
    if (has_entity_) facts.entities.assign(owners.begin(), owners.end());
    for (std::size_t i = 0; i < shapes_.size(); ++i) {
      const Shape& shape = shapes_[i];
      fragment::DimensionFacts& dimension = facts.dimensions.emplace_back();
      for (const auto& level : schema.dimensions(static_cast<int>(i)).levels()) {
        dimension.levels.push_back(ColumnId{level.id()});
      }
      dimension.paths = shape.paths;
      for (const std::uint64_t owner : owners) {
        const std::uint64_t draw = shape.follows_entity ? Mix(owner + i) : random_();
        dimension.members.push_back(
            draw % 100 < shape.common_percent ? 0 : (draw >> 8) % shape.paths[0].size());
      }
    }
    for (int i = 0; i < schema.measures_size(); ++i) {
      facts.measures.emplace_back(ColumnId{schema.measures(i).id()}, i >= 3,
                                  RandomMeasure(i, rows));
    }
    return facts;
  }

  pb::TableSchema schema;
  pb::Layout layout;

 private:
  struct Shape {
    std::vector<Column> paths;
    bool follows_entity;
    std::size_t common_percent;
  };

  std::int64_t Extreme() {
    const std::array<std::int64_t, 4> ends = {std::numeric_limits<std::int64_t>::min(),
                                              std::numeric_limits<std::int64_t>::max(), 0, -1};
    return Below(2) == 0 ? ends[Below(4)] : static_cast<std::int64_t>(random_());
  }

  std::vector<Column> RandomPaths(std::size_t levels) {
    std::vector<Column> paths(levels);
    const std::size_t members = 1 + Below(std::size_t{1} << Below(14));
    for (Column& level : paths) {
      const std::size_t labels = 1 + Below(std::size_t{2} << Below(9));
      const bool is_extreme = Below(8) == 0;
      for (std::size_t member = 0; member < members; ++member) {
        const auto label = static_cast<std::int64_t>(Below(1 + Below(labels))) - 3;
        level.push_back(Below(10) == 0 ? Value() : is_extreme ? Extreme() : label);
      }
    }
    return paths;
  }

  Column RandomMeasure(int kind, std::size_t rows) {
    const std::size_t null_percent = Below(2) * Below(101);
    const bool any_bits = Below(3) == 0;
    Column column;
    for (std::size_t row = 0; row < rows; ++row) {
      const auto small = static_cast<std::int64_t>(Below(100000)) - 2000;
      const std::array<std::int64_t, 6> values = {
          small % 50,
          small,
          Extreme(),
          EncodeDouble(static_cast<double>(small) / 100),
          EncodeDouble(static_cast<double>(small) / 7),
          EncodeDouble(any_bits ? std::bit_cast<double>(Extreme())
                                : std::ldexp(small, static_cast<int>(Below(300)) - 150))};
      column.push_back(Below(100) < null_percent ? Value() : values[kind]);
    }
    return column;
  }

  std::mt19937_64 random_;
  bool has_entity_;
  std::vector<Shape> shapes_;
};

}  // namespace shellcube::testing
