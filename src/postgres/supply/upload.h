// Runs a plan, and streams its rows to the coordinator.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

struct UploadOrder {
  std::uint64_t version;  // Pinned.
  PlannedStmt* plan;      // Its first column is the key, as for Supply.
  const char* source;
  bool may_run_twice;
  const pb::SupplyRequest::Key& key;
};

// In the current memory context.
struct Uploaded {
  std::string_view name;
  std::string_view summary;  // A SupplySummary.
};

// It holds one chunk of rows at a time, and the distinct values of the columns that are listed.
Uploaded Upload(const UploadOrder& order);

}  // namespace shellcube::postgres
