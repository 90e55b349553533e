// Cuts what is added to a dictionary into deltas that any member can hold in memory.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <string_view>

#include "base/error.h"
#include "proto/dictionary.pb.h"

namespace shellcube::schema {

// A node or a gateway moves up to eight files at once, which is then an eighth of 512 MiB. Those of
// release 0.2.0 may be of any size.
inline constexpr std::size_t kMostDeltaBytes = 8 << 20;

// A sixteenth of the dictionary, so that one can be rewritten on disks that are nine tenths full.
// Below 256 KiB, a file's round trips and syncs would cost more than its bytes.
constexpr std::size_t FullDeltaBytes(std::size_t dictionary_bytes) {
  return std::clamp<std::size_t>(dictionary_bytes / 16, 256 << 10, kMostDeltaBytes);
}

// Requires: columns come in ascending order, and each one's labels in order of number.
class DeltaCutter {
 public:
  using Sink = std::function<Status(const pb::DictionaryDelta&)>;

  explicit DeltaCutter(Sink sink, std::size_t dictionary_bytes = 0)
      : sink_(std::move(sink)), dictionary_bytes_(dictionary_bytes) {}

  Status AddLabel(std::uint32_t column, std::uint64_t number, std::string_view label);
  Status AddValue(std::uint32_t column, std::int64_t value);
  Status Add(const pb::DictionaryDelta& delta);

  // Passes on what is left, if anything.
  Status Flush();

 private:
  Result<pb::ColumnDelta*> MakeRoom(std::uint32_t column, std::size_t bytes);

  Sink sink_;
  std::size_t dictionary_bytes_;  // With the deltas passed on so far.
  pb::DictionaryDelta delta_;
  std::size_t bytes_ = 0;
};

}  // namespace shellcube::schema
