// Finds the marked rows of a build's inputs, and decodes chosen rows.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "fragment/facts.h"
#include "fragment/marks.h"
#include "node/build/build_job.h"

namespace shellcube::node {

using fragment::RowNumbers;

// Thread-safety: any thread.
class MarkedRows {
 public:
  // Requires: `job` outlives it.
  MarkedRows(BuildJob& job, const pb::RowDrop& marks);

  [[nodiscard]] bool empty() const;

  // With no marks it reads nothing. Requires: `run` is an input in the job's request, not a copy.
  [[nodiscard]] Result<RowNumbers> In(const pb::File& run) const;

 private:
  using MarksPtr = std::shared_ptr<const fragment::Marks>;
  // Marks, with the keys that some runs have.
  struct Keyed;

  BuildJob& job_;
  MarksPtr marks_;
  std::map<const pb::File*, std::shared_ptr<Keyed>> keyed_;  // Empty unless the marks have keys.
};

// The request's dropped rows, less those that are no facts anyway.
class DroppedFacts {
 public:
  explicit DroppedFacts(BuildJob& job)
      : drop_(job, job.request().drop()), marked_(job, job.request().marked()) {}

  [[nodiscard]] Result<RowNumbers> In(const pb::File& run) const;

 private:
  MarkedRows drop_;
  MarkedRows marked_;
};

// The rows of a run that aren't among `rows`.
RowNumbers OtherRows(const pb::File& run, const RowNumbers& rows);

// Gives `use` those rows of the run, up to `part_rows` at a time, with the job's schema.
Status DecodeInParts(BuildJob& job, const pb::File& run, std::span<const std::uint32_t> rows,
                     std::size_t part_rows, std::size_t threads,
                     absl::FunctionRef<Status(fragment::Facts)> use);

}  // namespace shellcube::node
