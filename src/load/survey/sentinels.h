// Finds numbers such as -999 that stand for a missing value. See journal/misread-files.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/column.h"
#include "load/notes.h"
#include "load/source.h"
#include "proto/evidence.pb.h"

namespace shellcube::load {

// Thread-safety: any number of threads may call Read at once.
class Sentinels {
 public:
  Sentinels(const pb::TableSchema& schema, const ReadOptions& options);

  // `values` has the value of each of the cells' entries.
  void Read(const pb::ColumnSchema& column, const CellType& type, const Cells& cells, Piece& piece,
            const Column& values);

  // These three are as in Survey. A likely sentinel is refused, and a possible one noted.
  void Report(pb::Evidence& evidence) const;
  static void Merge(pb::Evidence& whole, const pb::Evidence& part);
  static Status Judge(const pb::ColumnSchema& column, const pb::Evidence& part,
                      const pb::Evidence& whole, Notes& notes);

 private:
  struct Watch {
    absl::flat_hash_map<std::int64_t, std::string> suspects;  // With their spellings. See KeyOf.
    pb::SentinelEvidence seen;
  };

  std::mutex mutex_;                        // For what each watch has seen.
  std::map<std::uint32_t, Watch> watches_;  // By column.
};

}  // namespace shellcube::load
