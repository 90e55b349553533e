// Finds a column in which a date order or a decimal mark was assumed, though another value shows
// the opposite: 2.500 beside 1,5, or 13/01/2026 beside 01/13/2026.
#pragma once

#include <absl/base/thread_annotations.h>

#include <map>
#include <mutex>
#include <string>

#include "load/notes.h"
#include "load/source.h"
#include "proto/evidence.pb.h"

namespace shellcube::load {

// Thread-safety: any number of threads may call Read and ReadSkipped at once.
class Formats {
 public:
  // `values` has the value of each of the cells' entries, and NULL for those that are unused.
  // Requires: `read` is one of the source's columns.
  void Read(const Source& source, const SourceColumn& read, const pb::ColumnSchema& column,
            const Cells& cells, const Column& values);
  // A column that isn't loaded still casts doubt on the others of its CSV file.
  Status ReadSkipped(const Source& source, Piece& piece);

  // These three are as in Survey.
  Status Report(pb::Evidence& evidence, Notes& notes);
  static void Merge(pb::Evidence& whole, const pb::Evidence& part);
  static Status Judge(const pb::ColumnSchema& column, const pb::Evidence& part,
                      const pb::Evidence& whole);

 private:
  // What one column of a CSV file has, as numbers or else as dates.
  struct Reading {
    pb::FormatExamples examples;
    pb::FormatExamples codes;  // What its codes for NULL show.
    bool casts_doubt = true;
    bool heeds_codes = false;  // Those of the other columns.
  };
  // By the column's place in its file, and whether it is read as dates.
  using Readings = std::map<std::pair<std::size_t, bool>, Reading>;

  void AddReading(const Source& source, const SourceColumn& read, bool is_date, const Reading& some)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  static Status JudgeReadings(const Readings& readings);

  std::mutex mutex_;
  pb::Evidence seen_ ABSL_GUARDED_BY(mutex_);
  // As the evidence's `numbers`, for each CSV file.
  std::map<std::string, pb::FormatExamples> by_file_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, Readings> readings_ ABSL_GUARDED_BY(mutex_);  // Of each CSV file.
};

}  // namespace shellcube::load
