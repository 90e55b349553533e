// Cuts what is added to a dictionary into deltas that any member can hold in memory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string_view>

#include "base/error.h"
#include "proto/dictionary.pb.h"

namespace shellcube::schema {

// A node or a gateway moves up to eight files at once, which is then an eighth of 512 MiB. The
// largest dictionary is still only a few hundred files. Those of release 0.2.0 may be of any size.
inline constexpr std::size_t kMostDeltaBytes = 8 << 20;

// Requires: columns come in ascending order, and each one's labels in order of number.
class DeltaCutter {
 public:
  using Sink = std::function<Status(const pb::DictionaryDelta&)>;

  explicit DeltaCutter(Sink sink) : sink_(std::move(sink)) {}

  Status AddLabel(std::uint32_t column, std::uint64_t number, std::string_view label);
  Status AddValue(std::uint32_t column, std::int64_t value);
  Status Add(const pb::DictionaryDelta& delta);

  // Passes on what is left, if anything.
  Status Flush();

 private:
  Result<pb::ColumnDelta*> MakeRoom(std::uint32_t column, std::size_t bytes);

  Sink sink_;
  pb::DictionaryDelta delta_;
  std::size_t bytes_ = 0;
};

}  // namespace shellcube::schema
