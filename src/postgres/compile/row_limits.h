// How many rows one scan may bring to the gateway: see docs/guide/extracts.md.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

struct RowLimit {
  std::int64_t rows = kHighest;
  const char* remedy = nullptr;

  [[nodiscard]] bool is_absent() const { return remedy == nullptr; }
  // Raises if so many groups are too many.
  void Check(std::size_t groups) const;
};

// These are for the running statement. Groups may be as fine as the facts themselves.
RowLimit LimitOnFacts();
RowLimit LimitOnGroups(bool are_of_entities);

}  // namespace shellcube::postgres
