#include "query/scan/group/group_queues.h"

#include <algorithm>
#include <bit>

#include "base/work.h"
#include "fragment/numbers.h"
#include "query/expression/vector_kernels.h"

namespace shellcube::query::scan {
namespace {

using Columns = GroupQueues::Columns;
constexpr std::size_t kRunRows = GroupQueues::kRunRows;

// For so few, a vector pass for each group beats moving rows one at a time.
constexpr std::size_t kMostPickedGroups = 6;
// A row must wait for the last one in its queue. So while groups are few, and therefore often
// repeat, neighbouring rows join different queues.
constexpr std::size_t kMostCopiedGroups = 32;
constexpr std::size_t kMostCopies = 4;

Columns From(Columns columns, std::size_t row) {
  return {columns[0] + row, columns[1] == nullptr ? nullptr : columns[1] + row};
}

void TakeAll(std::size_t group, Columns columns, std::size_t rows, GroupQueues::TakeRun take) {
  for (std::size_t first = 0; first < rows; first += kRunRows) {
    take(group, From(columns, first), std::min(kRunRows, rows - first));
  }
}

void PickEachGroup(const Groups& groups, Columns columns, GroupQueues::TakeRun take) {
  constexpr std::size_t kStepRows = 4 * kRunRows;  // They stay in the cache between groups.
  const ScratchFrame frame;
  const std::array picked{Take<std::int64_t>(kStepRows), Take<std::int64_t>(kStepRows)};
  Word* bits = Take<Word>(kStepRows / 64);
  for (std::size_t first = 0; first < groups.rows; first += kStepRows) {
    const std::size_t rows = std::min(kStepRows, groups.rows - first);
    const std::size_t words = fragment::WordsFor(rows);
    for (std::uint32_t group = 0; group < groups.count; ++group) {
      fragment::MarkDifferent({groups.ids + first, rows}, group, bits);
      for (std::size_t w = 0; w < words; ++w) bits[w] = ~bits[w];
      bits[words - 1] &= ~Word{0} >> (-rows % 64);
      const std::size_t count = fragment::CountBits(bits, words);
      if (count == 0) continue;
      KeepValues(columns[0] + first, bits, words, picked[0]);
      if (columns[1] != nullptr) KeepValues(columns[1] + first, bits, words, picked[1]);
      TakeAll(group, {picked[0], columns[1] == nullptr ? nullptr : picked[1]}, count, take);
    }
  }
}

}  // namespace

void GroupQueues::Add(const Groups& groups, Columns columns, TakeRun take) {
  if (groups.ids == nullptr) return TakeAll(0, columns, groups.rows, take);
  if (groups.count <= kMostPickedGroups) return PickEachGroup(groups, columns, take);
  const bool has_two = columns[1] != nullptr;
  if (ends_.size() < groups.count * copies_) {
    Flush(take);
    Resize(std::max(std::bit_ceil(groups.count), kMostCopiedGroups), has_two);
  }
  if (copies_ == 1) {
    has_two ? Enqueue<1, true>(groups, columns, take) : Enqueue<1, false>(groups, columns, take);
  } else {
    has_two ? Enqueue<kMostCopies, true>(groups, columns, take)
            : Enqueue<kMostCopies, false>(groups, columns, take);
  }
}

void GroupQueues::Resize(std::size_t groups, bool has_two) {
  copies_ = groups <= kMostCopiedGroups ? kMostCopies : 1;
  ends_.resize(groups * copies_);
  for (std::size_t queue = 0; std::uint32_t& end : ends_) end = kRunRows * queue++;
  for (Room& room : std::span(waiting_).first(has_two ? 2 : 1)) {
    Checkpoint(kRunRows * ends_.size() * sizeof(std::int64_t));
    // NOLINTNEXTLINE(*-avoid-c-arrays)
    room = std::make_unique_for_overwrite<std::int64_t[]>(kRunRows * ends_.size());
  }
}

template <std::size_t kCopies, bool kHasTwo>
void GroupQueues::Enqueue(const Groups& groups, Columns columns, TakeRun take) {
  const auto enqueue = [this, take, ids = groups.ids, ends = ends_.data(), x = columns[0],
                        y = columns[1], xs = waiting_[0].get(),
                        ys = waiting_[1].get()](std::size_t row, std::size_t copy) {
    const std::size_t queue = (ids[row] * kCopies) + copy;
    const std::uint32_t at = ends[queue]++;
    xs[at] = x[row];
    if constexpr (kHasTwo) ys[at] = y[row];
    if ((at + 1) % kRunRows == 0) [[unlikely]] {
      Empty(queue, take);
    }
  };
  const std::size_t rows = groups.rows;
  std::size_t row = 0;
  for (; row + kMostCopies <= rows; row += kMostCopies) {
#pragma GCC unroll 4
    for (std::size_t i = 0; i < kMostCopies; ++i) enqueue(row + i, i % kCopies);
  }
  for (; row < rows; ++row) enqueue(row, 0);
}

[[gnu::noinline]] void GroupQueues::Empty(std::size_t queue, TakeRun take) {
  const std::size_t first = kRunRows * queue;
  const std::size_t rows = std::exchange(ends_[queue], first) - first;
  if (rows != 0) take(queue / copies_, From({waiting_[0].get(), waiting_[1].get()}, first), rows);
}

void GroupQueues::Flush(TakeRun take) {
  for (std::size_t queue = 0; queue < ends_.size(); ++queue) Empty(queue, take);
}

}  // namespace shellcube::query::scan
