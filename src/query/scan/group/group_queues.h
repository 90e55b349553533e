// Sorts rows into runs of one group each, which vector kernels can then take whole.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <memory>

#include "base/work_vector.h"
#include "query/scan/group/grouper.h"

namespace shellcube::query::scan {

class GroupQueues {
 public:
  static constexpr std::size_t kMostGroups = 256;
  static constexpr std::size_t kRunRows = 512;

  // One or two values for each row. The second is null always or never.
  using Columns = std::array<const std::int64_t*, 2>;
  // It is given at most kRunRows rows, and may read up to a whole word of them.
  using TakeRun = absl::FunctionRef<void(std::size_t group, Columns columns, std::size_t rows)>;

  // Rows may wait until a later call. Requires: at most kMostGroups, and scratch memory.
  void Add(const Groups& groups, Columns columns, TakeRun take);
  void Flush(TakeRun take);

  [[nodiscard]] std::size_t memory_bytes() const { return 16 * kRunRows * ends_.size(); }

 private:
  using Room = std::unique_ptr<std::int64_t[]>;  // NOLINT(*-avoid-c-arrays): not to be cleared.

  void Resize(std::size_t groups, bool has_two);
  template <std::size_t kCopies, bool kHasTwo>
  void Enqueue(const Groups& groups, Columns columns, TakeRun take);
  void Empty(std::size_t queue, TakeRun take);

  std::size_t copies_ = 1;          // Queues for each group.
  WorkVector<std::uint32_t> ends_;  // Queue q begins at q * kRunRows.
  std::array<Room, 2> waiting_;
};

}  // namespace shellcube::query::scan
