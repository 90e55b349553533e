// A command has no place until it has queued, and one with nothing to do commits none. So the
// catalog also notes the last commands on each topic, by its own revisions, the cluster's versions
// and the witnesses' uptimes. This only ever refuses a command, and never puts one in order.
#pragma once

#include <cstdint>
#include <format>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "base/uptime.h"
#include "cluster/commit/change.h"

namespace shellcube::cluster {

// Of one change. etcd takes 128 guards in a transaction.
inline constexpr std::size_t kMostTopics = 100;

// How far one command has come, for all of its changes and tries. Thread-safety: any thread.
class Arrival {
 public:
  struct Moment {
    std::uint64_t version = 0;   // The cluster's, or 0 if the moment is still to come.
    std::uint64_t revision = 0;  // The catalog's, or 0 if that didn't answer.
    auto operator<=>(const Moment&) const = default;
  };
  struct Progress {
    Moment reached;
    Moment queued;
    bool was_slow_to_reach = false;  // Others may have begun later, and queued before that.
    bool was_held_up = false;        // Before it queued, so its place in the queue says nothing.
  };

  // That is this machine's uptime when the command began.
  explicit Arrival(std::int64_t began_ms = UptimeMs()) : began_ms_(began_ms) {}

  // Reads the cluster's present moment, unless it has. If the catalog doesn't answer, it asks the
  // witnesses, and then gives the catalog's error. It asks them too if that may have gone back.
  // It succeeds only once it has a moment, so it fails on a catalog that has no version.
  Status Reach(Cluster& cluster);
  // Each counts only until the command has first queued.
  void OnQueued(Moment moment);
  void OnHeldUp();

  [[nodiscard]] Progress progress() const;
  [[nodiscard]] std::int64_t began_ms() const { return began_ms_; }
  // Of the machines that it can time others by.
  [[nodiscard]] Leads Uptimes() const;

 private:
  const std::int64_t began_ms_;
  mutable std::mutex mutex_;
  Progress progress_;
  std::weak_ptr<WitnessClient> witnesses_;
};

// Of a table, or the subject of a user or group. A `drop` or removal adds to it, and a `restore` to
// the one with no name. The name may then mean another than when an earlier command began, so
// looking up a table overrides both.
inline Topic NameTopic(std::string_view name, Order order) {
  return {std::format("name/{}", name), order};
}

// code::kOvertaken if the command has an effect, and must not follow one that came later.
// Otherwise it is noted, and its commit must have the guards. Nothing, if the root or a note has
// changed. On a topic of Order::kAny it yields to all, and leaves no note. Requires: the topics
// differ, and if there are any, the options have an arrival that has queued.
Result<std::optional<std::vector<Transaction::Guard>>> NoteArrival(Catalog& catalog,
                                                                   const ChangeOptions& options,
                                                                   Effect effect,
                                                                   std::uint64_t root_revision);

// The catalog may lose its notes, so each root has one for all the commands that have committed.
void NoteInRoot(const pb::Root& parent, const ChangeOptions& options, pb::Root& root);
// For a catalog that is given back a root. Its note then counts on every topic.
void RestoreNotes(const pb::Root& root, Transaction& restore);

// The check of NoteArrival, for a command that has yet to act, and may not have queued. It notes
// nothing.
Status CheckArrival(Catalog& catalog, const ChangeOptions& options);

}  // namespace shellcube::cluster
