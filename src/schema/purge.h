// Takes out of a dictionary what no fact has any more, one delta at a time.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <functional>
#include <string>
#include <utility>

#include "proto/dictionary.pb.h"

namespace shellcube::schema {

// Numbers can't change, so such a label gives way to a placeholder: a control character and its
// number.
class Purge {
 public:
  using IsUsed = std::function<bool(std::uint32_t column, std::int64_t value)>;

  explicit Purge(IsUsed is_used) : is_used_(std::move(is_used)) {}

  // Call it for each of the table's deltas first.
  void Survey(const pb::DictionaryDelta& delta);

  // Returns whether it changed anything.
  bool Apply(pb::DictionaryDelta& delta) const;

 private:
  IsUsed is_used_;
  // Labels stay distinct even if a live one looks like a placeholder. With their columns.
  absl::flat_hash_set<std::pair<std::uint32_t, std::string>> lookalikes_;
};

}  // namespace shellcube::schema
