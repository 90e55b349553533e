// The values that facts still have, so that an erasure can purge the rest from the dictionary.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "base/error.h"
#include "fragment/facts.h"
#include "proto/dictionary.pb.h"

namespace shellcube::fragment {

class Run;

// Covers every level, and a text entity. Thread-safety: one thread at a time.
class UsedValues {
 public:
  // Counts each member that the facts list, whether or not a row has it.
  void Add(const pb::TableSchema& schema, const Facts& facts);
  // The same, from the lists of members alone. After a failure it has some of them.
  Status Add(const pb::TableSchema& schema, const Run& run);

  // In a message they are each column's `values`, label numbers included.
  void Add(const pb::DictionaryDelta& message);
  [[nodiscard]] pb::DictionaryDelta ToMessage() const;

  [[nodiscard]] bool Has(std::uint32_t column, std::int64_t value) const;

 private:
  // Labels are numbered densely, so 50 million text ids take 17 MB.
  struct Bits {
    absl::flat_hash_map<std::int64_t, std::uint64_t> words;  // By a value's high 58 bits.

    void Set(std::int64_t value) { words[value >> 6] |= std::uint64_t{1} << (value & 63); }
    void Set(const Column& values);
  };

  absl::flat_hash_map<std::uint32_t, Bits> columns_;
};

}  // namespace shellcube::fragment
