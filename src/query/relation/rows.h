// The rows that pass between steps: columns of 64-bit values, in the order of their owners.
//
// An owner is an entity or, under a lateral join, one row of that join's first input. Every step
// works on each owner by itself. Thread-safety: as for a shared_ptr.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <vector>

#include "base/column.h"
#include "base/work_vector.h"

namespace shellcube::query::relation {

// Uninitialised elements, which its copies share. Kernels may read, and its maker may write, up to
// kSpare past its end.
template <class T>
class Array {
 public:
  static constexpr std::size_t kSpare = 128;

  Array() = default;
  explicit Array(std::size_t size)
      : data_(MakeWorkArray<T>(size + kSpare)), size_(size), room_(size) {}
  Array(std::size_t size, T value) : Array(size) { std::fill_n(data(), size, value); }

  static Array WithRoom(std::size_t room) {
    Array empty(room);
    empty.size_ = 0;
    return empty;
  }

  explicit operator bool() const { return data_ != nullptr; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] T* data() const { return data_.get(); }
  [[nodiscard]] T* begin() const { return data(); }
  [[nodiscard]] T* end() const { return data() + size_; }
  T& operator[](std::size_t at) const { return data()[at]; }

  // Shares some of the elements. Of an unset array, it is unset.
  [[nodiscard]] Array Part(std::size_t first, std::size_t size) const {
    Array part;
    if (!data_) return part;
    part.data_ = std::shared_ptr<T[]>(data_, data() + first);
    part.size_ = size;
    return part;
  }
  void Shrink(std::size_t size) { size_ = size; }
  // Returns the first of the new elements.
  T* Grow(std::size_t more) {
    if (!data_ || size_ + more > room_) {
      Array larger(std::max(size_ + more, 2 * size_));
      std::copy_n(data(), size_, larger.data());
      data_ = std::move(larger.data_);
      room_ = larger.room_;
    }
    size_ += more;
    return end() - more;
  }
  void Append(const Array& more) { std::ranges::copy(more, Grow(more.size())); }

 private:
  std::shared_ptr<T[]> data_;
  std::size_t size_ = 0;
  std::size_t room_ = 0;
};

using Indexes = Array<std::uint32_t>;
using Flags = Array<std::uint8_t>;

inline constexpr std::uint32_t kNoRow = ~0U;

// One column. It is unset if nothing reads it.
struct Field {
  static Field Nulls(std::size_t rows) { return {{rows, 0}, {rows, 1}}; }

  explicit operator bool() const { return static_cast<bool>(values); }
  [[nodiscard]] std::size_t size() const { return values.size(); }
  [[nodiscard]] bool HasNulls() const {
    return nulls && std::memchr(nulls.data(), 1, size()) != nullptr;
  }
  [[nodiscard]] bool IsNull(std::size_t row) const { return nulls && nulls[row] != 0; }
  [[nodiscard]] Field Part(std::size_t first, std::size_t rows) const {
    return {values.Part(first, rows), nulls.Part(first, rows)};
  }
  void Append(const Field& more);

  Array<std::int64_t> values;  // 0 where NULL.
  Flags nulls;                 // 1 where NULL. It may be unset if none is.
};

struct Rows {
  [[nodiscard]] std::size_t size() const { return owners.size(); }
  [[nodiscard]] Rows Part(std::size_t first, std::size_t rows) const;
  // Requires: it is new, or has the same columns set.
  void Append(const Rows& more);

  Indexes owners;  // Ascending.
  std::vector<Field> columns;
};

// For each of some things, the rows from `begins` to before `ends`.
struct Ranges {
  // Of each owner's rows.
  static Ranges Of(const Indexes& owners, std::size_t count);
  [[nodiscard]] std::size_t size() const { return begins.size(); }
  [[nodiscard]] std::uint64_t TotalRows() const;
  // Each one's number, once for each of its rows. Requires: `total` is TotalRows().
  [[nodiscard]] Indexes Numbers(std::size_t total) const;

  Indexes begins;
  Indexes ends;
};

// Two rows each, such as those that a join matches.
struct Pairs {
  // Each range's number, with each of its rows. Requires: `total` is ranges.TotalRows().
  static Pairs Of(const Ranges& ranges, std::size_t total);
  [[nodiscard]] std::size_t size() const { return left.size(); }

  Indexes left;
  Indexes right;
};

Indexes Iota(std::size_t count);

// The positions below `count` that pass.
template <class Test>
Indexes Where(std::size_t count, Test test) {
  Indexes kept(count);
  std::uint32_t* out = kept.data();
  for (std::uint32_t i = 0; i < count; ++i) {
    *out = i;
    out += test(i) ? 1 : 0;
  }
  kept.Shrink(out - kept.data());
  return kept;
}

// The positions whose flag is 1, or with `are_set` false, 0.
Indexes WhereSet(const Flags& flags, bool are_set = true);

// The elements at `rows`. An unset `rows` takes them all, and an unset array stays so.
template <class T>
Array<T> Take(const Array<T>& from, const Indexes& rows) {
  if (!from || !rows) return from;
  Array<T> taken(rows.size());
  const T* __restrict in = from.data();
  const std::uint32_t* __restrict at = rows.data();
  T* __restrict out = taken.data();
#pragma GCC unroll 8
  for (std::size_t i = 0, count = rows.size(); i < count; ++i) out[i] = in[at[i]];
  return taken;
}
inline Field Take(const Field& from, const Indexes& rows) {
  return {Take(from.values, rows), Take(from.nulls, rows)};
}
inline Ranges Take(const Ranges& from, const Indexes& rows) {
  return {Take(from.begins, rows), Take(from.ends, rows)};
}
// Leaves unset the columns that aren't `needed`, which may list more than there are.
Rows Take(const Rows& from, const Indexes& rows, const std::vector<bool>& needed);
// kNoRow gives NULL.
Field TakeOrNull(const Field& from, const Indexes& rows);

// The order that sorts these numbers, which are below `count`, and keeps equal ones as they are.
Indexes OrderOf(const Indexes& numbers, std::size_t count);

// The same values, with -0 as +0 if they are doubles, so that equal ones have equal bits.
Field WithOneZero(const Field& field, bool is_double);

}  // namespace shellcube::query::relation
