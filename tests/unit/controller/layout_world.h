// A simulated cluster for the controller's and the writers' real decisions: a catalog, nodes with
// disks, and a network that loses, repeats and delays. A file is just a list of rows' hashes.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "cluster/commit/commit_rules.h"
#include "cluster/simulation.h"
#include "controller/liveness.h"

namespace shellcube::controller {

using simulation::Actor;
using Rows = std::vector<std::uint64_t>;

class LayoutWorld : public simulation::World {
 public:
  // A catalog that goes back revives changes that have ended, but loses no commit.
  enum class Catalog : std::uint8_t { kSound, kGoesBack, kGoesBackUnnoticed };

  LayoutWorld(std::uint64_t seed, std::uint32_t nodes, Catalog catalog = Catalog::kSound);

  // Checks the promises throughout, and that the cluster ends up whole, at home and clean.
  void Run(Millis stormy_time);

 private:
  struct Node {
    bool up = true;
    std::uint64_t incarnation = 1;
    Millis full_until{};
    std::map<Digest, std::uint64_t> tags;          // Its synced files.
    std::map<Digest, Millis> written;              // When each was last stored.
    std::map<Digest, std::uint64_t> highest_tags;  // That each has ever had.
    std::set<Digest> destroyed;                    // By a fault, which excuses their absence.
  };

  struct Session {
    cluster::OpenChange change;
    cluster::SnapshotPtr base;
    std::uint64_t first_term = 0;
    bool stored = false;  // Its last Spread succeeded.
    bool acknowledged = false;
  };

  using Write = std::pair<std::uint32_t, Digest>;

  // layout_world.cc: the machinery, and the checks.
  Millis Step();
  void Send(std::uint32_t node, const std::function<void(Node&)>& arrive);
  void Apply(const cluster::Transaction& transaction);
  void Expire(const std::string& key);
  cluster::StoredRoot ReadRoot();
  std::vector<cluster::OpenChange> Changes();
  pb::File NewFile(Rows rows);
  int RealCopies(const pb::File& file);
  Actor Store(const Session& session, std::vector<Write> writes, std::set<Write>& synced);
  Actor Spread(Session& session, const pb::State& state, std::vector<pb::Shard>& shards);
  Actor Begin(Session& session, pb::TableLock lock);
  Actor CommitAndEnd(Session& session, cluster::Mutation mutation, bool moves_files = false);
  void CheckFiles(const cluster::Snapshot& snapshot);
  void CheckRows(const pb::State& state);
  bool IsSettled();

  // layout_actors.cc: who does what.
  Actor Load();
  Actor Query();
  Actor Survey(Liveness& liveness);
  Actor Steward(const Liveness& liveness);
  Actor Move(Liveness& liveness);
  Actor Compact(const Liveness& liveness);
  Actor Clean();
  Actor Operate();
  Actor Disturb();

  const Catalog mode_;
  bool calm_ = false;
  std::vector<Node> nodes_;
  std::set<std::uint32_t> wiped_;  // Since every file last had its copies.
  std::map<Digest, Rows> contents_;

  std::map<std::string, cluster::Entry> catalog_;
  std::uint64_t revision_ = 1;
  std::uint64_t term_ = 0;
  std::map<Digest, cluster::SnapshotPtr> proposed_;  // By the name of the state's file.
  cluster::SnapshotPtr latest_;
  cluster::SnapshotPtr published_;
  cluster::SnapshotPtr pinned_;

  std::uint64_t rows_per_batch_ = 0;
  std::uint32_t acknowledged_batches_ = 0;
  std::map<int, Liveness> controllers_;
};

}  // namespace shellcube::controller
