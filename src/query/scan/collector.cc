#include "query/scan/collector.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "fragment/fetch_queue.h"

namespace shellcube::query::scan {
namespace {

// A tally that grows serves the rows from the next step on.
constexpr std::size_t kStepRows = 1024;
constexpr std::size_t kMostCarries = 1024;

std::size_t BytesOf(const ValueBag& bag) {
  return bag.memory_bytes() + (8 * (bag.loose.capacity() - bag.loose.size()));
}

}  // namespace

void ValueCollector::Add(const Groups& groups, const std::int64_t* values, double divisor) {
  if (divisor != divisor_) Flush();
  divisor_ = divisor;
  if (bags_.size() < groups.count) {
    bytes_ += (groups.count - bags_.size()) * (sizeof(ValueBag) + (2 * sizeof(Cells)));
    bags_.resize(groups.count);
    cells_.resize(groups.count);
    carried_.resize(groups.count);
  }
  for (std::size_t first = 0; first < groups.rows; first += kStepRows) {
    fragment::FetchSome();
    const std::size_t rows = std::min(kStepRows, groups.rows - first);
    if (groups.ids == nullptr) {
      AddSome([](std::size_t) { return 0U; }, values + first, rows);
    } else {
      AddSome([ids = groups.ids + first](std::size_t row) { return ids[row]; }, values + first,
              rows);
    }
  }
}

template <class GroupOf>
void ValueCollector::AddSome(GroupOf group_of, const std::int64_t* values, std::size_t rows) {
  if (!has_cells_) {
    for (std::size_t row = 0; row < rows; ++row) Keep(group_of(row), values[row]);
    return;
  }
  std::array<std::uint16_t, kStepRows> others;  // NOLINT(*-member-init)
  std::size_t count = 0;
  const Cells* all = cells_.data();
#pragma GCC unroll 4
  for (std::size_t row = 0; row < rows; ++row) {
    const Cells& own = all[group_of(row)];
    const std::uint64_t at = values[row] - own.first;
    if (at >= own.size) [[unlikely]] {
      others[count++] = row;
    } else if (++own.cells[at] == 0) [[unlikely]] {
      Carry(group_of(row), values[row]);
    }
  }
  for (const std::size_t row : std::span(others).first(count)) Keep(group_of(row), values[row]);
}

inline void ValueCollector::Keep(std::uint32_t group, std::int64_t value) {
  std::vector<std::int64_t>& loose = bags_[group].loose;
  if (loose.size() == loose.capacity()) [[unlikely]] {
    MakeRoom(group);
  }
  loose.push_back(value);
}

[[gnu::noinline]] void ValueCollector::MakeRoom(std::uint32_t group) {
  constexpr std::size_t kFirstRoom = 16;
  constexpr std::size_t kFewestCompacted = 256;
  ValueBag& bag = bags_[group];
  bytes_ -= BytesOf(bag);
  if (bag.loose.size() >= kFewestCompacted) bag.Compact();
  // Compacting takes as long as what is left, and may copy the tally, so it waits for as much
  // again.
  bag.loose.reserve(
      std::max({kFirstRoom, (bag.loose.size() < kFewestCompacted ? 4 : 2) * bag.loose.size(),
                bag.tally.cells.size() / 64}));
  bytes_ += BytesOf(bag);
  cells_[group] = {.cells = bag.tally.cells.data(),
                   .first = static_cast<std::uint64_t>(bag.tally.first),
                   .size = bag.tally.cells.size()};
  has_cells_ = has_cells_ || !bag.tally.empty();
}

[[gnu::noinline]] void ValueCollector::Carry(std::uint32_t group, std::int64_t value) {
  std::vector<std::int64_t>& carried = carried_[group];
  carried.push_back(value);
  ValueBag& bag = bags_[group];
  if (carried.size() < std::max(kMostCarries, bag.values.size())) return;
  bytes_ -= BytesOf(bag);
  bag.AddEach(std::exchange(carried, {}), Tally::kCarry);
  bytes_ += BytesOf(bag);
}

void ValueCollector::Flush() {
  for (auto [bag, carried] : std::views::zip(bags_, carried_)) {
    bag.AddEach(std::move(carried), Tally::kCarry);
    bag.Divide(divisor_);
  }
  if (finished_.empty()) {
    finished_.swap(bags_);
  } else {
    finished_.resize(std::max(finished_.size(), bags_.size()));
    for (auto [all, bag] : std::views::zip(finished_, bags_)) {
      all.Add(bag);
      all.Compact();
    }
  }
  bags_.clear();
  cells_.clear();
  carried_.clear();
  has_cells_ = false;
  bytes_ = 0;
  for (const ValueBag& bag : finished_) bytes_ += BytesOf(bag);
}

std::vector<ValueBag> ValueCollector::Finish(std::size_t groups) && {
  Flush();
  finished_.resize(groups);
  return std::move(finished_);
}

}  // namespace shellcube::query::scan
