// Scans as a node does whose disks have none of the slice ready.
#pragma once

#include "query/scanner.h"

namespace shellcube::testing {

// Each question is refused once, and the scan then starts the slice again.
inline Result<query::ScanStats> ScanAfterWaits(query::Scanner& scanner, const query::Slice& slice) {
  std::size_t settled = 0;
  while (true) {
    std::size_t asked = 0;
    const query::HasParts has_parts = [&](const auto& /*ranges*/) { return ++asked <= settled; };
    Result<query::ScanStats> stats = scanner.Scan(slice, std::atomic(false), &has_parts);
    if (asked <= settled++) return stats;
  }
}

}  // namespace shellcube::testing
