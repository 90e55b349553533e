// What pandas and Spark say in a Parquet file's footer that changes the meaning of its rows.
#pragma once

#include <parquet/metadata.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace shellcube::load {

// pandas stores an index of evenly spaced integers as these numbers, and not as a column.
struct RangeIndex {
  std::string name;
  std::int64_t start = 0;
  std::int64_t stop = 0;
  std::int64_t step = 1;

  // Tools that filter or split a file copy its footer, and the range then says nothing of its rows.
  [[nodiscard]] bool HasLength(std::int64_t rows) const;
};

// Nothing unless the index has a name. Throws if pandas' entry is damaged.
std::optional<RangeIndex> NamedRangeIndex(const parquet::FileMetaData& file);

// The columns that hold pandas' index. Throws likewise.
std::vector<std::string> IndexColumns(const parquet::FileMetaData& file);

// The columns of durations, or of pandas' periods. Parquet has those as bare
// integers, whose unit differs from file to file. Throws if Arrow's entry is damaged.
// Requires: no column is nested.
std::vector<int> CountsOfTime(const parquet::FileMetaData& file);

// The name of the zone of each column of instants. Parquet keeps them in UTC, and Arrow and pandas
// keep their zones beside it. Throws if their entries are damaged.
std::map<int, std::string> Zones(const parquet::FileMetaData& file);

// Whether such a column's zone rests only on the name of Hive's library, which Athena, Presto and
// Flink use for clocks' times.
bool MayBeClock(const parquet::FileMetaData& file, int column);

// Whether the column's early dates and times are in the Julian calendar, which Parquet's are not.
bool HasLegacyCalendar(const parquet::FileMetaData& file, int column);

}  // namespace shellcube::load
