// Finds the rows of some entities and batches in stored runs, and decodes chosen rows.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "fragment/facts.h"
#include "node/build/build_job.h"

namespace shellcube::node {

using RowNumbers = std::vector<std::uint32_t>;  // Of one run, ascending.

// Thread-safety: any thread.
class MarkedRows {
 public:
  // Requires: `job` outlives it.
  MarkedRows(BuildJob& job, const pb::RowDrop& marks);

  [[nodiscard]] bool empty() const;

  // It reads only the run's entities, or its column of batches. With no marks it reads nothing.
  [[nodiscard]] Result<RowNumbers> In(const pb::File& run) const;

 private:
  struct Marks;

  BuildJob& job_;
  std::shared_ptr<const Marks> marks_;
};

// The rows of a run that aren't among `rows`.
RowNumbers OtherRows(const pb::File& run, const RowNumbers& rows);

// Gives `use` those rows of the run, up to `part_rows` at a time, with the job's schema.
Status DecodeInParts(BuildJob& job, const pb::File& run, std::span<const std::uint32_t> rows,
                     std::size_t part_rows, std::size_t threads,
                     absl::FunctionRef<Status(fragment::Facts)> use);

}  // namespace shellcube::node
