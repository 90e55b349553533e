// Sorts each owner's rows.
#pragma once

#include <span>

#include "query/relation/rows.h"

namespace shellcube::query::relation {

// A row's owner, some of its keys and its position are sorted as one word, so there can be no more.
inline constexpr std::size_t kMostRows = 1 << 28;

struct Key {
  Field field;  // Requires: it went through WithOneZero.
  bool descending = false;
  bool nulls_first = false;
};

// Numbers neighbouring rows that belong together, from 0 and without gaps.
struct Classes {
  // Of the neighbours that are equal, above `shift` bits.
  template <class T>
  static Classes Of(const Array<T>& words, int shift = 0);
  [[nodiscard]] std::size_t count() const { return ranges.size(); }

  Indexes of_row;
  Ranges ranges;
};

struct Sorted {
  // The rows that have these places in the new order.
  [[nodiscard]] Indexes RowsAt(const Indexes& places) const {
    return order ? Take(order, places) : places;
  }

  Indexes order;       // Unset if the rows were in order already.
  Classes partitions;  // In the new order: the rows of one owner with equal partition keys.
  Classes peers;       // And those with all keys equal.
};

// It is stable. The first `partition_keys` of the keys are those of the partitions.
Sorted Sort(const Indexes& owners, std::span<const Key> keys, std::size_t partition_keys);

}  // namespace shellcube::query::relation
