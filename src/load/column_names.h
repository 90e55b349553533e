// Finds the table's column that a file's header means.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <string_view>

#include "proto/table.pb.h"

namespace shellcube::load {

// The same for names that differ only in case, in how accents are composed, or by spaces for
// underscores. Requires: it came from FoldName.
std::string LooseName(std::string name);

// SQL folds only A to Z, so a table's names may have other capitals, and two of them may differ in
// nothing else. Thread-safety: any number of threads may use one at once.
class ColumnNames {
 public:
  // With no schema, no name is known. Requires: it outlives this.
  explicit ColumnNames(const pb::TableSchema* schema);

  // FoldName(header), unless the table lacks that and has just one column of the same LooseName, or
  // has renamed one that had it.
  [[nodiscard]] std::string Resolve(std::string_view header) const;

  // Null if the table has no such column.
  [[nodiscard]] const pb::ColumnSchema* Find(std::string_view header) const;
  [[nodiscard]] bool Has(std::string_view header) const { return Find(header) != nullptr; }

 private:
  absl::flat_hash_map<std::string, const pb::ColumnSchema*> columns_;
  absl::flat_hash_map<std::string, std::string> by_loose_name_;  // One that is ambiguous is empty.
};

}  // namespace shellcube::load
