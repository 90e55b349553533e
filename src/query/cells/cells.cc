#include "query/cells/cells.h"

#include <algorithm>

namespace shellcube::query::cells {
namespace {

template <class T>
std::size_t BytesOf(const WorkVector<T>& items) {
  return sizeof(T) * items.capacity();
}

std::size_t BytesOf(const Axis& axis) {
  return sizeof(Axis) + (axis.packed ? axis.packed->size() : 0) + BytesOf(axis.of_cells);
}

}  // namespace

bool Cells::has_lost_runs() const {
  return std::ranges::any_of(runs, &std::weak_ptr<const void>::expired);
}

Cells::Fit Cells::FitTo(const Slice& slice) const {
  const auto is_same = [](const auto& run, const Slice::Part& part) {
    const std::weak_ptr<const void> other = part.identity();
    return !run.owner_before(other) && !other.owner_before(run);
  };
  const auto [run, part] = std::ranges::mismatch(runs, slice.parts(), is_same);
  if (run == runs.end()) return part == slice.parts().end() ? Fit::kSame : Fit::kEarlier;
  return has_lost_runs() ? Fit::kGone : Fit::kOther;
}

std::size_t Cells::memory_bytes() const {
  std::size_t bytes = sizeof(Cells) + BytesOf(first_cells) + BytesOf(cells) + BytesOf(entries) +
                      BytesOf(detail) + BytesOf(details) + BytesOf(bitmaps) + BytesOf(member_of);
  for (const Axis& axis : axes) bytes += BytesOf(axis);
  return bytes;
}

void SetEach(std::span<const Number> entities, Word* bits) {
  // Neighbours often share a word, and would wait for one another.
  constexpr std::size_t kWays = 4;
  const std::size_t part = entities.size() / kWays;
  for (std::size_t i = 0; i < part; ++i) {
#pragma GCC unroll 4
    for (std::size_t way = 0; way < kWays; ++way)
      fragment::SetBit(bits, entities[(way * part) + i]);
  }
  for (const Number entity : entities.subspan(kWays * part)) fragment::SetBit(bits, entity);
}

WorkVector<Number> ListEntities(const Word* bits, std::size_t words) {
  const std::size_t count = fragment::CountBits(bits, words);
  WorkVector<Number> entities(count + fragment::kWriteAhead);
  fragment::Positions(bits, words, count, entities.data());
  entities.resize(count);
  return entities;
}

bool SuitsCells(const Slice& slice) {
  return slice.entities().size() != 0 && slice.entities().size() <= kMostNumbers &&
         std::ranges::none_of(slice.parts(), [](auto& part) {
           return part.run && !part.run->directory().has_entities();
         });
}

}  // namespace shellcube::query::cells
