// Runs steps that join or partition by keys other than the entity: see docs/internals/relations.md.
//
// A cuboid that has Exchange steps is run as two. The first lists their rows, from the table's
// slices. Its pieces meet in shares, where the second runs the later steps and aggregates.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "query/merge/partial.h"
#include "query/relation/scope.h"

namespace shellcube::query::relation {

inline constexpr std::uint32_t kMostSliceBits = 20;

bool HasExchange(const pb::Cuboid& cuboid);

// The slice that a listed row goes to, by its first column.
inline std::uint32_t SliceOfListed(std::int64_t address) {
  return static_cast<std::uint32_t>(address >> 40);
}

// A row's hash starts as 1, and takes in each key, with 0 for NULL. Every node must hash alike, so
// this is part of the protocol.
inline std::uint64_t HashWith(std::uint64_t hash, std::int64_t key) {
  return Mix(hash + (static_cast<std::uint64_t>(key) * 0x9e3779b97f4a7c15));
}
inline std::uint64_t SliceOfHash(const pb::Step::Exchange& exchange, std::uint64_t hash) {
  return hash >> 32 >> (32 - exchange.slice_bits());
}

// Where the rows are sent from.
Result<Rows> RunExchange(const StepPlan& step, Scope& scope);

struct ExchangePlan {
  // Requires: `whole` is lowered.
  static Result<ExchangePlan> Of(const pb::Cuboid& whole);

  struct Side {
    std::size_t step = 0;
    std::size_t width = 0;
    std::vector<std::size_t> sent;  // The positions of the columns that are needed.
  };

  // Each row has an address, with `keeps_order` its entity, and then its side's sent columns.
  pb::Cuboid sending;
  pb::Cuboid receiving;  // In it each Exchange is a Values that has entities, but no rows.
  std::vector<Side> sides;
  std::uint32_t slice_bits = 0;
  // Whether ties matter. Rows then come in the order of their first entities, and each one's as
  // they were, however the pieces arrived.
  bool keeps_order = false;
};

// One slice of what a share has received, as a Reader would give it.
class ReceivedRows {
 public:
  [[nodiscard]] SliceId id() const { return id_; }
  [[nodiscard]] const Array<std::int64_t>& ids() const { return ids_; }
  [[nodiscard]] std::size_t CountRows(std::size_t step, std::size_t first, std::size_t count) const;
  [[nodiscard]] Rows RowsOf(std::size_t step, std::size_t first, std::size_t count) const;

 private:
  friend class Share;
  struct Side {
    Indexes starts;  // Of each entity's rows, and their end.
    std::vector<Field> columns;
  };

  SliceId id_{};
  Array<std::int64_t> ids_;
  std::map<std::size_t, Side> sides_;  // By step.
};

// All that it has received. The plan must outlive it.
class Share {
 public:
  static Result<Share> Of(const ExchangePlan& plan, GroupTable listed);

  [[nodiscard]] std::size_t slices() const { return ends_.size(); }
  [[nodiscard]] ReceivedRows Slice(std::size_t index) const;

 private:
  Share(const ExchangePlan& plan, GroupTable listed) : plan_(&plan), listed_(std::move(listed)) {}

  const ExchangePlan* plan_;
  GroupTable listed_;
  Indexes order_;                   // The rows, slice by slice.
  WorkVector<std::uint32_t> ends_;  // Of each slice's, in `order_`.
};

}  // namespace shellcube::query::relation
