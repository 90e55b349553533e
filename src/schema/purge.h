// Takes out of a dictionary what no fact has any more, one delta at a time.
#pragma once

#include <cstdint>
#include <functional>
#include <utility>

#include "proto/dictionary.pb.h"

namespace shellcube::schema {

// Numbers can't change, so such a label gives way to kGoneLabel.
class Purge {
 public:
  using IsUsed = std::function<bool(std::uint32_t column, std::int64_t value)>;

  explicit Purge(IsUsed is_used) : is_used_(std::move(is_used)) {}

  // Returns whether it changed anything.
  bool Apply(pb::DictionaryDelta& delta) const;

 private:
  IsUsed is_used_;
};

}  // namespace shellcube::schema
