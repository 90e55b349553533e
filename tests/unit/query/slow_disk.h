// Scans as a node does whose disks have none of the slice ready.
#pragma once

#include <algorithm>
#include <string>

#include "query/scanner.h"

namespace shellcube::testing {

// A file that can turn to zeros, except for what is then asked for.
class EvictedFile {
 public:
  explicit EvictedFile(std::string_view whole) : whole_(whole), present_(whole) {}

  [[nodiscard]] Bytes bytes() const { return {.view = present_}; }
  void Evict() { std::ranges::fill(present_, 0); }
  [[nodiscard]] query::HasParts Reader() {
    return [this](const std::vector<std::string_view>& ranges) {
      for (const std::string_view range : ranges) {
        const std::size_t offset = range.data() - present_.data();
        whole_.copy(&present_[offset], range.size(), offset);
      }
      return true;
    };
  }

 private:
  const std::string whole_;
  std::string present_;
};

// Each question is refused once, and the scan then starts the slice, or the sources, again.
Result<query::ScanStats> ScanAfterWaits(query::Scanner& scanner, const auto& slice) {
  std::size_t settled = 0;
  while (true) {
    std::size_t asked = 0;
    const query::HasParts has_parts = [&](const auto& /*ranges*/) { return ++asked <= settled; };
    Result<query::ScanStats> stats = scanner.Scan(slice, std::atomic(false), &has_parts);
    if (asked <= settled++) return stats;
  }
}

}  // namespace shellcube::testing
