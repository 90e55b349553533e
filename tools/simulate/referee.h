// Watches the disks, and so knows what is published, what its facts must be, and where its files
// really are. It stops the run as soon as a promise is broken. No method blocks.
#pragma once

#include <array>
#include <functional>
#include <list>
#include <map>
#include <set>

#include "base/bytes.h"
#include "cluster/snapshot.h"
#include "simulate/model.h"
#include "simulate/world.h"

namespace shellcube::simulate {

// What one run of a command may commit.
struct Intent {
  enum class Commits : std::uint8_t {
    kOneVersion,
    kOneEpoch,  // And any new layouts.
    kLayouts,
  };

  std::string name;
  Commits commits = Commits::kOneVersion;
  cluster::Order order = cluster::Order::kAny;  // Among the commands on kTable.
  Edit edit = [](Model&) {};
  // If it succeeds with no commit, this must have held at some time while it ran.
  std::function<bool(const Model&)> is_done = [](const Model&) { return true; };
};

class Referee {
 public:
  struct Version {
    cluster::Snapshot snapshot;
    std::set<Digest> files;
    Model model;
  };

  explicit Referee(World& world);

  // The caller's process begins a run of a command, and ends it unless it is killed.
  void Begin(const Intent& intent);
  void End(const Status& outcome);

  // No statement that begins from now on may read an earlier epoch.
  void NoteSeen(std::uint64_t epoch);
  [[nodiscard]] std::uint64_t seen_epoch() const { return seen_epoch_; }

  // It must have been published.
  [[nodiscard]] const Version& VersionOf(const pb::Root& root) const;
  [[nodiscard]] const Version& latest() const { return versions_.rbegin()->second; }
  // The last root that the node synced.
  [[nodiscard]] const pb::Root& RecordOf(std::uint32_t node) const { return records_[node]; }

  // Its files must stay while `is_owed`, until the returned function is called.
  std::function<void()> Pin(const Version& version, std::function<bool()> is_owed);

  // Makes what a stopped node has under `prefix` as it is in `copy`, and excuses what that loses.
  void PutBack(Machine& node, const Disk::Files& copy, std::string_view prefix);
  // The same for one of the node's stored files, if it has any.
  void DamageFile(Machine& node);

  // How the disks differ from what the latest version says, or nothing.
  [[nodiscard]] std::string Disorder() const;

 private:
  struct Copies {
    std::map<std::uint32_t, std::set<std::string>> names;  // That it has ever had on each node.
    std::set<std::uint32_t> destroyed;                     // By a fault.
    std::set<std::uint32_t> moved;                         // Into memory.
  };
  struct Hold {
    const Version& version;
    std::function<bool()> is_owed;
  };

  struct Run {
    Intent intent;
    std::uint64_t first_version = 0;  // The latest when it began.
    Time began = Now();
    Time queued = kNever;
    bool has_committed = false;
    bool is_over = false;  // It has said whether it committed.
  };

  void Apply(Run& run, Model& model);
  void OnDurable(std::uint32_t node, const std::string& path);
  void OnRecord(std::uint32_t node, pb::Root root);
  void Publish(const pb::Root& root);
  [[nodiscard]] const Disk::Contents* Find(std::uint32_t node, const Digest& file) const;
  [[nodiscard]] pb::State ReadState(const pb::Root& root) const;
  void CheckCopies(const Version& version, const Digest& file, std::string_view event);

  World& world_;
  std::list<Run> runs_;
  std::map<const Process*, Run*> run_of_;
  // Of each root, by version and id, its first sender's run. A member has none.
  std::map<std::pair<std::uint64_t, std::uint32_t>, Run*> authors_;
  std::vector<pb::Root> records_;
  // The nodes that synced an endorsement in its own ballot, by version, id and ballot.
  std::map<std::array<std::uint64_t, 3>, std::set<std::uint32_t>> acceptors_;
  std::map<std::uint64_t, Version> versions_ = {{0, {}}};
  std::map<Digest, Copies> copies_;
  std::list<Hold> holds_;
  std::uint64_t seen_epoch_ = 0;
};

}  // namespace shellcube::simulate
