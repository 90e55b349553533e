// Finds numbers such as -999 that stand for a missing value. See journal/misread-files.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <limits>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/column.h"
#include "load/notes.h"
#include "load/source.h"

namespace shellcube::load {

// It judges by all the files together, so that no verdict depends on where pieces end.
// Thread-safety: any number of threads may call Read at once.
class Sentinels {
 public:
  Sentinels(const pb::TableSchema& schema, const ReadOptions& options);

  // `values` has the value of each of the cells' entries. Those that the user has said are NULL
  // become so, however they are spelt.
  void Read(const pb::ColumnSchema& column, const Cells& cells, Piece& piece, Column& values);

  // Refuses a likely sentinel, and notes a possible one. Requires: every Read has returned.
  Status Judge(Notes& notes) const;

 private:
  struct Range {
    double least = std::numeric_limits<double>::infinity();
    double most = -std::numeric_limits<double>::infinity();
    std::uint64_t values = 0;

    [[nodiscard]] bool IsFarFrom(double number) const;
  };
  struct Sighting {
    std::uint64_t rows = 0;
    std::string place;
  };
  struct Watch {
    pb::ColumnSchema column;
    std::vector<std::int64_t> nulls;
    absl::flat_hash_map<std::int64_t, std::string> suspects;  // With their spellings.
    Range others;
    std::map<std::int64_t, Sighting> sightings;
  };

  std::mutex mutex_;                        // For each watch's range and sightings.
  std::map<std::uint32_t, Watch> watches_;  // By column.
};

}  // namespace shellcube::load
