// Joins small sets of facts, for work that has a high fixed cost for each set.
#pragma once

#include <cstddef>
#include <functional>
#include <mutex>
#include <vector>

#include "base/error.h"
#include "fragment/facts.h"

namespace shellcube::fragment {

// Thread-safety: any number of threads may Add at once.
class Gatherer {
 public:
  // Gets facts that follow the schema, on the caller's thread, and never none.
  using Sink = std::function<Status(const Facts&)>;

  // Requires: `schema` outlives it.
  Gatherer(const pb::TableSchema& schema, std::size_t wanted_rows)
      : schema_(schema), wanted_rows_(wanted_rows) {}

  // Calls `sink` if these facts, alone or with those that wait, are enough rows.
  Status Add(Facts facts, const Sink& sink);
  // Calls `sink` if any rows wait.
  Status Flush(const Sink& sink);

 private:
  Status Flush(std::unique_lock<std::mutex> lock, const Sink& sink);

  const pb::TableSchema& schema_;
  const std::size_t wanted_rows_;
  std::mutex mutex_;
  std::vector<Facts> waiting_;
  std::size_t waiting_rows_ = 0;
};

}  // namespace shellcube::fragment
