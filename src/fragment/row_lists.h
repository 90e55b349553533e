// The rows of each member of a dimension, in one run. They find rare members without reading the
// planes, but take several times the room, so they are made in memory, and only where they pay.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "fragment/planes.h"

namespace shellcube::fragment {

class RowLists {
 public:
  // `codes` has each row's code, of `bits` bits. Rows with the code `omitted` aren't listed.
  RowLists(std::span<const std::uint32_t> codes, std::uint32_t bits,
           std::optional<std::uint32_t> omitted);

  // The rows are in order of their codes, so those of any member of any level are together.
  [[nodiscard]] std::span<const std::uint32_t> Of(CodeRange codes) const {
    return std::span(rows_).subspan(before_[codes.low],
                                    before_[codes.high + 1] - before_[codes.low]);
  }

 private:
  std::vector<std::uint32_t> before_;
  std::vector<std::uint32_t> rows_;
};

// The place for one dimension's lists. All of a process's share one limit, and lists that are out
// of use make way for others. Thread-safety: any number of threads may use one at once.
class KeptLists {
 public:
  using Clock = std::chrono::steady_clock;

  KeptLists() = default;
  KeptLists(const KeptLists&) = delete;
  KeptLists& operator=(const KeptLists&) = delete;
  ~KeptLists();

  // Null if there are none.
  std::shared_ptr<const RowLists> Get();

  // Notes that lists would have saved `saving`. Once such savings reach `price`, and there is room
  // for `bytes`, it returns true to one caller, who should then make the lists and Put them.
  bool Reserve(std::size_t saving, std::size_t price, std::size_t bytes);
  void Put(std::shared_ptr<const RowLists> lists);

  // Drops what is over the limit, and what has long been out of use. At first there is no limit.
  static void SetLimit(std::size_t bytes, Clock::time_point now = Clock::now());
  static std::size_t total_bytes();

 private:
  static bool MakeRoom(std::size_t bytes, Clock::time_point unused_since);
  void Drop();

  std::atomic<std::shared_ptr<const RowLists>> lists_;
  std::atomic<std::size_t> savings_ = 0;
  std::atomic<Clock::time_point> last_used_;
  std::size_t bytes_ = 0;  // Reserved.
};

}  // namespace shellcube::fragment
