// Finds the rows of a run that marks name. See cluster/erasure/marks.h.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <memory>
#include <span>
#include <tuple>
#include <vector>

#include "fragment/run.h"
#include "proto/state.pb.h"

namespace shellcube::fragment {

using RowNumbers = std::vector<std::uint32_t>;  // Of one run, ascending.
using Keys = std::vector<Column>;               // One for each of pb::Mark::Keys' columns.

// Those rows' values in the columns of `keys`.
Result<Keys> KeysOf(const Run& run, const pb::Mark::Keys& keys, const RowNumbers& rows);

// Numbers the keys' prefixes, so that a run can be matched a column at a time.
class KeySet {
 public:
  // Returns the rows whose keys are new.
  RowNumbers Add(const Keys& keys);
  [[nodiscard]] bool empty() const { return prefixes_.empty(); }

  // Whether any key has that value there.
  [[nodiscard]] bool Has(std::size_t column, Value value) const {
    return values_[column].contains(value);
  }
  // Keeps the rows whose key so far, which `prefixes` numbers, goes on with their value.
  // `values` has one for each of `rows`. For the first column, `prefixes` are all 0.
  void Narrow(std::size_t column, const Column& values, RowNumbers& rows,
              std::vector<std::uint32_t>& prefixes) const;

 private:
  std::vector<absl::flat_hash_map<std::pair<std::uint32_t, Value>, std::uint32_t>> prefixes_;
  std::vector<absl::flat_hash_set<Value>> values_;
};

// For the runs of one slice. Each call reads only the columns that the marks name, and no row of a
// run whose lists of members rule them out. Thread-safety: any number of threads may read one.
class Marks {
 public:
  explicit Marks(pb::RowDrop marks);

  [[nodiscard]] bool empty() const { return entities_.empty() && marks_.marks().empty(); }

  // If so, give AddKeys the KeysIn every run of the slice before asking for the rows of any.
  [[nodiscard]] bool has_keys() const;
  [[nodiscard]] Result<std::vector<Keys>> KeysIn(const Run& run) const;
  void AddKeys(std::span<const Keys> of_each_mark);

  [[nodiscard]] Result<RowNumbers> In(const Run& run) const;

 private:
  pb::RowDrop marks_;  // Has only `marks`.
  absl::flat_hash_set<std::int64_t> entities_;
  std::vector<KeySet> keys_;  // For each mark.
};

}  // namespace shellcube::fragment
