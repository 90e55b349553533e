// A command has no place until it reaches the catalog, and one with nothing to do commits none. So
// the catalog also notes when the last commands on each topic began. Those are their hosts' clocks,
// so this only ever refuses a command, and never puts one in order.
#pragma once

#include <cstdint>
#include <format>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "cluster/commit/change.h"

namespace shellcube::cluster {

// Of one change. etcd takes 128 guards in a transaction.
inline constexpr std::size_t kMostTopics = 100;

// Of a table, or the subject of a user or group. A `drop` or removal adds to it, and a `restore` to
// the one with no name. The name may then mean another than when an earlier command began, so
// looking up a table overrides both.
inline Topic NameTopic(std::string_view name, Order order) {
  return {std::format("name/{}", name), order};
}

// code::kOvertaken if the command has an effect, and must not follow one that began later.
// Otherwise it is noted, and its commit must have the guards. Nothing, if the root or a note has
// changed. On a topic of Order::kAny it yields to all, and leaves no note. Requires: the topics
// differ.
Result<std::optional<std::vector<Transaction::Guard>>> NoteArrival(Catalog& catalog,
                                                                   const ChangeOptions& options,
                                                                   Effect effect,
                                                                   std::uint64_t root_revision);

// The same check, for a command that has yet to act. It notes nothing.
Status CheckArrival(Catalog& catalog, const ChangeOptions& options);

// The noted times that are still to come. They are from clocks that are ahead, and a command that
// outlasts the difference must remember that.
Result<std::vector<std::int64_t>> NotesAhead(Catalog& catalog, std::span<const Topic> topics);

}  // namespace shellcube::cluster
