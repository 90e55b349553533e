// Finds the table's column that a file's header means.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <string>
#include <string_view>

#include "proto/table.pb.h"

namespace shellcube::load {

// SQL folds only A to Z, so a table's names may have other capitals, and two of them may differ in
// nothing else. Thread-safety: any number of threads may use one at once.
class ColumnNames {
 public:
  // With no schema, no name is known.
  explicit ColumnNames(const pb::TableSchema* schema);

  // FoldName(header), unless the table lacks that and has just one name that differs from it only
  // in case, or in how accents are composed.
  [[nodiscard]] std::string Resolve(std::string_view header) const;

  [[nodiscard]] bool Has(std::string_view header) const { return names_.contains(Resolve(header)); }

 private:
  absl::flat_hash_set<std::string> names_;
  // Only the names that aren't ASCII. One that is ambiguous is empty.
  absl::flat_hash_map<std::string, std::string> by_caseless_;
};

}  // namespace shellcube::load
