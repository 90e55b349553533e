#include "query/relation/held_rows.h"

#include <functional>

#include "base/work.h"
#include "query/expression/vector_kernels.h"
#include "query/relation/kernels.h"

namespace shellcube::query::relation {

namespace {

// A batch takes a few rows from each of hundreds of fragments, which the processor can't foresee.
// The next batch takes the rows after those.
template <class T>
Array<std::int64_t> TakeAndPrefetch(const Array<T>& from, const Indexes& rows) {
  constexpr std::size_t kAhead = 32;
  static_assert(kAhead <= Array<T>::kSpare);
  Array<std::int64_t> taken(rows.size());
  const T* __restrict in = from.data();
  const std::uint32_t* __restrict at = rows.data();
  std::int64_t* __restrict out = taken.data();
#pragma GCC unroll 8
  for (std::size_t i = 0, count = rows.size(); i < count; ++i) {
    out[i] = in[at[i]];
    __builtin_prefetch(in + at[i] + kAhead, 0, 2);
  }
  return taken;
}

}  // namespace

void HeldColumn::Append(Vector vector, std::size_t rows) {
  const bool has_nulls = fragment::CountBits(vector.present, fragment::WordsFor(rows)) != rows;
  if (narrow_ && Narrow(vector, rows, narrow_.Grow(rows))) {
    has_nulls_ |= has_nulls;
    return;
  }
  if (narrow_) {
    wide_.values = Array<std::int64_t>::WithRoom(room_);
    wide_.Append(Take(Iota(narrow_.size() - rows)));
    narrow_ = {};
  }
  if (has_nulls && !wide_.nulls) wide_.nulls = Flags(wide_.size(), 0);
  if (wide_.nulls) return Store(vector, rows, wide_.values.Grow(rows), wide_.nulls.Grow(rows));
  std::copy_n(vector.values, rows, wide_.values.Grow(rows));
}

Field HeldColumn::Take(const Indexes& rows) const {
  if (!narrow_) return {TakeAndPrefetch(wide_.values, rows), relation::Take(wide_.nulls, rows)};
  Field field{TakeAndPrefetch(narrow_, rows)};
  if (!has_nulls_) return field;
  field.nulls = Flags(rows.size());
  FlagNulls(field.values.data(), rows.size(), field.nulls.data());
  return field;
}

// Each fragment gives a stream of ascending owners. Sorting them all at once would miss the cache
// at every row, so it takes a few entities at a time, from each stream in turn.
void HeldRows::Arrange(const Indexes& owners, std::size_t entities) {
  constexpr std::size_t kStepRows = 1 << 14;  // Their order fits the second-level cache.
  constexpr std::size_t kMostStreams = 1024;  // Visiting more in each step costs more than misses.
  struct Stream {
    std::uint32_t begin;
    std::uint32_t reached;
    std::uint32_t end;
  };
  const std::uint32_t* owner = owners.data();
  std::vector<Stream> streams;
  std::size_t steps = 1 + (owners.size() / kStepRows);
  for (std::uint32_t row = 0; row < owners.size(); row = streams.back().end) {
    if (streams.size() == kMostStreams) {
      streams = {{.begin = 0, .reached = 0, .end = static_cast<std::uint32_t>(owners.size())}};
      steps = 1;
      break;
    }
    const std::uint32_t end = std::is_sorted_until(owner + row, owner + owners.size()) - owner;
    streams.push_back({.begin = row, .reached = row, .end = end});
  }
  starts = Indexes(entities + 1, 0);
  if (std::ranges::any_of(columns, &HeldColumn::operator bool)) order = Indexes(owners.size());
  std::uint32_t* __restrict ends = starts.data() + 1;
  std::uint32_t* __restrict ordered = order.data();
  const std::size_t step = 1 + (entities / steps);
  std::uint32_t total = 0;
  for (std::size_t first = 0; first < entities; first += step) {
    Checkpoint();
    const std::size_t last = std::min(first + step, entities);
    for (Stream& stream : streams) {
      std::uint32_t row = stream.begin = stream.reached;
      for (const std::uint32_t end = stream.end; row < end && owner[row] < last; ++row)
        ++ends[owner[row]];
      stream.reached = row;
      // The next step will take about as many.
      for (std::size_t ahead = row; ahead < std::min(2 * row - stream.begin, stream.end);
           ahead += 16)
        __builtin_prefetch(owner + ahead, 0, 2);
    }
    if (ordered == nullptr) {
      for (std::size_t entity = first; entity < last; ++entity)
        ends[entity] = total += ends[entity];
      continue;
    }
    for (std::size_t entity = first; entity < last; ++entity)
      total += std::exchange(ends[entity], total);
    for (const Stream stream : streams) {
      for (std::uint32_t row = stream.begin; row < stream.reached; ++row)
        ordered[ends[owner[row]]++] = row;
    }
  }
}

}  // namespace shellcube::query::relation
