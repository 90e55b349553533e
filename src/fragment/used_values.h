// The values that facts still have, so that an erasure can purge the rest from the dictionary.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>

#include "fragment/facts.h"
#include "proto/dictionary.pb.h"

namespace shellcube::fragment {

// Covers every level, and a text entity. Thread-safety: one thread at a time.
class UsedValues {
 public:
  // Counts each member that the facts list, whether or not a row has it.
  void Add(const pb::TableSchema& schema, const Facts& facts);

  // In a message they are each column's `values`, label numbers included.
  void Add(const pb::DictionaryDelta& message);
  [[nodiscard]] pb::DictionaryDelta ToMessage() const;

  [[nodiscard]] bool Has(std::uint32_t column, std::int64_t value) const;

 private:
  absl::flat_hash_map<std::uint32_t, absl::flat_hash_set<std::int64_t>> columns_;
};

}  // namespace shellcube::fragment
