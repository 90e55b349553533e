// Facts in memory: what the loader sends, what runs and cubes are built from, and what a run
// decodes to. A batch describes itself, so it needs neither a dictionary nor a schema to be read.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/column.h"
#include "base/error.h"
#include "base/ids.h"
#include "proto/table.pb.h"

namespace shellcube::fragment {

struct DimensionFacts {
  std::vector<ColumnId> levels;  // Coarse to fine.
  // paths[level][member]. Members may be unused or repeated, in any order.
  std::vector<Column> paths;
  std::vector<std::uint32_t> members;  // One for each row.
};

struct MeasureFacts {
  ColumnId id{};
  bool is_double = false;
  Column column;
};

struct Facts {
  std::size_t rows = 0;
  std::vector<std::int64_t> entities;  // Empty in a table with no entity.
  std::vector<DimensionFacts> dimensions;
  std::vector<MeasureFacts> measures;  // kBatchColumn is one of them.
};

// Of facts that follow the schema, apart from their paths.
std::uint64_t BytesPerRow(const pb::TableSchema& schema);

// The given rows, in that order, with only the members that they use.
Facts Take(const Facts& facts, std::span<const std::uint32_t> rows);
// The same, but it frees each dimension as it goes.
Facts Take(Facts&& facts, std::span<const std::uint32_t> rows);

// All the parts' rows, with each used member once. Dimensions and measures come in the schema's
// order, then kBatchColumn. A column that a part lacks is NULL in its rows.
Facts Concatenate(const pb::TableSchema& schema, std::span<const Facts> parts,
                  std::size_t threads = 1);
// The same, but it frees each dimension of the parts as it goes.
Facts ConcatenateAndFree(const pb::TableSchema& schema, std::vector<Facts> parts,
                         std::size_t threads = 1);

// Whether the facts have just the columns that Concatenate gives, in its order.
bool FollowsSchema(const pb::TableSchema& schema, const Facts& facts);

// For each of `slices`, its rows. Rows that belong to none of them are left out. Where there is
// no entity, rows are spread by their position and `salt`.
// Requires: no slice contains another.
std::vector<std::vector<std::uint32_t>> RowsBySlice(const Facts& facts,
                                                    std::span<const SliceId> slices,
                                                    std::uint64_t salt);

bool SliceHolds(SliceId slice, std::int64_t entity);

// The compact, versioned and checksummed form in which facts travel and are staged.
std::string Encode(const Facts& facts);
// Encode(Take(facts, rows)) for each list of rows, without the copies.
// Requires: no row is listed twice.
std::vector<std::string> EncodeEach(const Facts& facts,
                                    std::span<const std::vector<std::uint32_t>> row_lists);
Result<Facts> DecodeFacts(std::string_view bytes);
// The rows of several, with each member once, and without decoding each by itself first. They must
// all have the same columns in the same order. If they follow a schema, the result is as good as
// Concatenate's.
Result<Facts> DecodeFacts(std::span<const std::string_view> parts, std::size_t threads = 1);

}  // namespace shellcube::fragment
