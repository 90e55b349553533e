// What the commands for tables can countermand without a commit. See cluster/commit/arrivals.h.
#pragma once

#include <format>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "cluster/commit/arrivals.h"

namespace shellcube::load {

// `create` adds to it. `alter` and `drop` override it, even if the name is another table's by then.
inline cluster::Topic SchemaTopic(std::string_view table, cluster::Order order) {
  return {std::format("schema/{}", table), order};
}

// A load or its repeat adds to it, and whatever removes the batch overrides it. With no name, it
// stands for all of the table's batches.
inline cluster::Topic BatchTopic(TableId table, std::string_view batch, cluster::Order order) {
  // It bounds the catalog's notes. Two names that share one can only cause a refusal.
  constexpr std::uint64_t kMostNotes = 10'000;
  const std::uint64_t number = batch.empty() ? kMostNotes : Checksum(batch) % kMostNotes;
  return {std::format("batch/{}/{}", std::to_underlying(table), number), order};
}

using cluster::NameTopic;

// A `recover` that leaves the rights unconfirmed adds to it. An earlier `user confirm` meant
// others.
inline cluster::Topic RecoveryTopic(cluster::Order order) { return {"recovery", order}; }

}  // namespace shellcube::load
