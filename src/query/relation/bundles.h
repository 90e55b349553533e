// The rows of an exchange as they travel: packed, and already apart by the slice that they go to.
// So no node holds more than a few thousand of them unpacked, until their slice's turn comes.
//
// A Bundle's bytes are its Exchange's step, and then its columns as a Packer's Values: the hashes,
// the first entities if the order is kept, and the columns that later steps read.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/ids.h"
#include "query/merge/partial.h"
#include "query/relation/exchange.h"

namespace shellcube::query::relation {

// Thread-safety: one thread at a time.
class Bundler {
 public:
  // `plan` is of an ExchangePlan's `sending`, and must outlive it.
  Bundler(const Plan& plan, bool keeps_order);

  // The plan's Exchanges.
  [[nodiscard]] std::span<const std::size_t> steps() const { return steps_; }
  // Takes the rows of each of those. `ids` has their owners' entities.
  void Add(std::span<const Rows> of_steps, const Array<std::int64_t>& ids);

  [[nodiscard]] std::size_t memory_bytes() const { return bytes_; }
  // Whether the coordinator would ask for fewer slices at once, if these didn't fit.
  [[nodiscard]] bool may_narrow() const { return slices_ > LeastSlicesOfPass(slice_bits_); }
  std::vector<Bundle> Finish() &&;

 private:
  void Pack(std::size_t side);

  const Plan& plan_;
  bool keeps_order_;
  std::uint32_t slice_bits_ = 0;
  std::uint32_t first_slice_ = 0;
  std::size_t slices_ = 0;
  std::vector<std::size_t> steps_;
  std::vector<std::vector<Field>> waiting_;  // For each of those, a bundle's columns.
  std::vector<Bundle> bundles_;
  std::size_t bytes_ = 0;
};

// One slice of what a share has received, as a Reader would give it.
class ReceivedRows {
 public:
  // Fails with code::kOutOfMemory if they would take more than `memory_bytes`.
  // Requires: there is a bundle, and all are of one slice.
  static Result<ReceivedRows> Of(const ExchangePlan& plan, std::span<const Bundle> bundles,
                                 std::size_t memory_bytes);

  [[nodiscard]] SliceId id() const { return id_; }
  [[nodiscard]] const Array<std::int64_t>& ids() const { return ids_; }
  [[nodiscard]] std::size_t CountRows(std::size_t step, std::size_t first, std::size_t count) const;
  [[nodiscard]] Rows RowsOf(std::size_t step, std::size_t first, std::size_t count) const;

 private:
  struct Side {
    Indexes starts;  // Of each entity's rows, and their end.
    std::vector<Field> columns;
  };

  SliceId id_{};
  Array<std::int64_t> ids_;
  std::map<std::size_t, Side> sides_;  // By step.
};

}  // namespace shellcube::query::relation
