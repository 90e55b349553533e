// The one way to alter a cluster: write files inside a change, then commit a state that names them.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "cluster/cluster.h"

namespace shellcube::code {
// A commit was sent, and may or may not have happened. Never try its change again.
inline constexpr std::string_view kOutcomeUnknown = "40003";
// A later command has committed first, and this one must not follow it unasked.
inline constexpr std::string_view kOvertaken = "40000";
}  // namespace shellcube::code

namespace shellcube::cluster {

class Arrival;
struct Place;

// Which later commands of its table may commit before a command that has lost its place.
enum class Order : std::uint8_t {
  kAny,        // All may, and it may pass all.
  kAdds,       // Those that only add facts, as it does.
  kOverrides,  // Only those of kAny. It would undo what the others did.
};

// Something that a command changes, or finds as it wants it. See arrivals.h.
struct Topic {
  std::string name;  // Such as "table/3".
  Order order = Order::kOverrides;
};

struct ChangeOptions {
  std::string purpose;  // For `status`, such as "load of batch 2027-01-04".
  TableId table{};
  pb::TableLock lock = pb::TABLE_LOCK_NONE;  // Granted in order of arrival.
  // Shared by a command's tries, which then get the lock before any command that came later. The
  // lock stays taken between them, and until the last copy of this is gone.
  std::shared_ptr<Place> place;
  Order order = Order::kAny;
  std::vector<Topic> topics;
  std::shared_ptr<Arrival> arrival;  // Its command's. It must have one if it has topics.
  // How long the change outlives the last process that holds it. Its lease is doubled for each of
  // this process's last changes that reached the catalog but could not renew one: see pulse.h.
  std::chrono::seconds lifetime{10};
  // How long Begin waits for the lock, and each step for the catalog and the witnesses.
  std::chrono::milliseconds lock_patience = std::chrono::hours(24);
  std::chrono::milliseconds patience = std::chrono::minutes(10);
  std::function<void(const std::string& reason)> on_wait;  // Told when a wait starts.
  std::function<void()> on_timeout;         // Told when one has used up its patience.
  std::optional<Transaction::Guard> fence;  // A further condition of each commit.
  std::stop_token stop;                     // Ends the wait for the lock.
  // Otherwise, files that the parent has keep their holders. Nothing checks the new holders, so
  // such a change ends at any election in the catalog.
  bool moves_files = false;
  // Analysts may commit without a pause, so theirs give way to any command that has lost a race.
  bool is_minor = false;
  // A standby refuses any other change, unless it has a fence. See standby.h.
  bool suits_standby = false;
};

enum class Effect : std::uint8_t {
  kNone,       // Nothing to commit. Commit publishes the latest version and returns it.
  kNewLayout,  // The same facts.
  kNewEpoch,
  kErasure,  // A new epoch without some facts, whose purge from the disks is then tracked.
};

// Edits a copy of the latest state, in which `version` and `epoch` are still the parent's. It runs
// again whenever another commit gets in first. Compaction and repair may have altered files and
// holders since the change began, so edit what is there, and never put back an earlier copy.
using Mutation = std::function<Result<Effect>(pb::State&)>;

// No other change ever has its id. Files tagged with that are safe from clean-up while the change
// lasts. It ends when this object is destroyed, or `lifetime` after its process dies or pauses, and
// then it can never commit. Thread-safety: one thread at a time, never a network thread.
class Change {
 public:
  // code::kConflict if the lock isn't free within `lock_patience`.
  static Result<std::unique_ptr<Change>> Begin(Cluster& cluster, ChangeOptions options);

  // Takes `options.place` without waiting for the lock, for a command that has work to do first.
  static Status Queue(Cluster& cluster, ChangeOptions options);

  // Holds a change that another process began, to add files to it or to commit it. It starts out
  // shared. Uses only the options' patience and on_wait. code::kConflict if the change has ended.
  static Result<std::unique_ptr<Change>> Join(Cluster& cluster, std::uint64_t id,
                                              ChangeOptions options = {});
  ~Change();

  [[nodiscard]] std::uint64_t id() const;
  [[nodiscard]] LeaseId lease() const;  // Catalog keys put with it go when the change ends.
  [[nodiscard]] const SnapshotPtr& base() const;  // The latest version once the lock was held.

  // A shared change outlives this object, by `lifetime` unless another process holds it.
  void SetShared(bool shared);

  // It can then commit only while `other` lasts, and so under that one's lock too.
  void Require(const Change& other);

  // Checks that each file that `mutation` adds is on three nodes that are still in service, and
  // mends any that isn't. code::kConflict if one can only be made again.
  // Then stores the state, commits it, and publishes it. Success is the acknowledgement.
  // It gives the version that the last run of `mutation` made, whatever has been committed since.
  // After any failure but code::kOutcomeUnknown it has not committed and never will, so the caller
  // may try again in a new change. code::kConflict if this one has ended.
  Result<SnapshotPtr> Commit(const Mutation& mutation);
  // The same, under a further lock on its table, which it holds for only that long.
  Result<SnapshotPtr> CommitLocked(pb::TableLock lock, const Mutation& mutation);

 private:
  class Impl;
  explicit Change(std::unique_ptr<Impl> impl);
  std::unique_ptr<Impl> impl_;
};

// A whole change that writes no file of its own.
Result<SnapshotPtr> CommitChange(Cluster& cluster, ChangeOptions options, const Mutation& mutation);

struct StoredRoot;

// Publishes the catalog's root, and says whether it is the witnesses' latest. If they have
// published one that the catalog has lost, it is put back there.
Result<bool> Reconcile(Cluster& cluster, const StoredRoot& stored,
                       std::chrono::milliseconds patience);

// Commits an EmptyChild of the catalog's root, unless there turns out to be a later version.
Status RuleOutLostChild(Cluster& cluster, const StoredRoot& stored,
                        std::chrono::milliseconds patience);

}  // namespace shellcube::cluster
