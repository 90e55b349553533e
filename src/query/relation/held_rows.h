// The rows that a source step has for many entities, kept as they were read until a batch wants
// them.
#pragma once

#include <vector>

#include "query/expression/formula.h"
#include "query/relation/rows.h"

namespace shellcube::query::relation {

// Most columns fit 32 bits. A slice's don't fit the cache, so that halves the time they take.
class HeldColumn {
 public:
  HeldColumn() = default;
  explicit HeldColumn(Field field) : wide_(std::move(field)) {}
  // For about so many rows.
  explicit HeldColumn(std::size_t room)
      : narrow_(Array<std::int32_t>::WithRoom(room)), room_(room) {}

  explicit operator bool() const { return narrow_ || wide_; }
  // Requires: `vector` is in scratch memory, and has a bitmap that ends at the last row.
  void Append(Vector vector, std::size_t rows);
  [[nodiscard]] Field Take(const Indexes& rows) const;

 private:
  Array<std::int32_t> narrow_;  // It has this or the next.
  Field wide_;
  bool has_nulls_ = false;
  std::size_t room_ = 0;
};

struct HeldRows {
  // Sets `starts` and, if there are columns, `order`. Each row's entity is below `entities`.
  void Arrange(const Indexes& owners, std::size_t entities);

  std::vector<HeldColumn> columns;
  Indexes order;   // The rows by entity, each one's as they came.
  Indexes starts;  // Each entity's first place in that, and then their number.
};

}  // namespace shellcube::query::relation
