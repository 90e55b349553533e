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

// Thread-safety: any number of threads may call Read at once.
class Formats {
 public:
  // `values` has the value of each of the cells' entries, and NULL for those that are unused.
  void Read(const Source& source, const SourceColumn& read, const pb::ColumnSchema& column,
            const Cells& cells, const Column& values);

  // These three are as in Survey.
  Status Report(pb::Evidence& evidence, Notes& notes);
  static void Merge(pb::Evidence& whole, const pb::Evidence& part);
  static Status Judge(const pb::ColumnSchema& column, const pb::Evidence& part,
                      const pb::Evidence& whole);

 private:
  std::mutex mutex_;
  pb::Evidence seen_ ABSL_GUARDED_BY(mutex_);
  // As the evidence's `numbers`, for each CSV file.
  std::map<std::string, pb::FormatExamples> by_file_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace shellcube::load
