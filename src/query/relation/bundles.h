// The rows of an exchange as they travel: packed, and already apart by the slice that they go to.
// So no node holds more than a few thousand of them unpacked, until their slice's turn comes.
//
// A Bundle's bytes are its Exchange's step, and then its columns as a Packer's Values: the new
// entities unless it has SentKeys, the earlier ones if the order is kept, and the columns that
// later steps read.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "query/merge/partial.h"
#include "query/relation/combiner.h"
#include "query/relation/exchange.h"
#include "query/relation/stages.h"

namespace shellcube::query::relation {

// Thread-safety: one thread at a time.
class Bundler {
 public:
  // `plan` is of a StagePlan's sender, and must outlive it.
  Bundler(const Plan& plan, bool keeps_order, std::size_t memory_limit_bytes);

  // The plan's Exchanges.
  [[nodiscard]] std::span<const std::size_t> steps() const { return steps_; }
  // Takes the rows of each of those. `ids` has their owners' entities.
  void Add(std::span<const Rows> of_steps, const Array<std::int64_t>& ids);

  [[nodiscard]] std::size_t memory_bytes() const { return bytes_; }
  // Whether the coordinator would ask for fewer slices at once, if these didn't fit.
  [[nodiscard]] bool may_narrow() const { return slices_ > LeastSlicesOfPass(slice_bits_); }
  std::vector<Bundle> Finish() &&;

 private:
  struct Side {
    std::vector<Field> waiting;  // The new entities, and then a bundle's other columns.
    std::size_t enough_rows = 0;
    bool sends_entities = true;
    std::optional<Combiner> combiner;
  };

  void Pack(std::size_t index);

  const Plan& plan_;
  bool keeps_order_;
  bool to_entities_ = false;
  std::uint32_t slice_bits_ = 0;
  std::uint32_t first_slice_ = 0;
  std::size_t slices_ = 0;
  std::vector<std::size_t> steps_;
  std::vector<Side> sides_;  // For each of those.
  std::vector<Bundle> bundles_;
  std::size_t bytes_ = 0;
};

// One slice of what a share has received, as a Reader would give it.
class ReceivedRows {
 public:
  // Fails with code::kOutOfMemory if they would take more than `memory_bytes`.
  // Requires: there is a bundle, and all are of one slice.
  static Result<ReceivedRows> Of(const StagePlan& plan, std::span<const Bundle> bundles,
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

// What has been sent to the entities of one of the table's slices.
struct ReturnedRows {
  // Fails as ReceivedRows does. Requires: `bundles` are in the order of their slices.
  static Result<ReturnedRows> Of(const StagePlan& plan, std::span<const Bundle> bundles, SliceId id,
                                 std::size_t memory_bytes);

  struct Side {
    Array<std::int64_t> ids;  // Each row's entity. They ascend.
    std::vector<Field> columns;
  };
  std::map<std::size_t, Side> sides;  // By step.
};

}  // namespace shellcube::query::relation
