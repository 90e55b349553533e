// Has the nodes build a table's files. Nothing here commits: each result is a list of shards whose
// new files are synced on three nodes, tagged with the change, for the caller to put in a State.
//
// A load is PlanBuild, a Feeder on each machine that has facts, and then one Build. Feeders stage
// each slice's rows on its builders. Those make the runs, and stage their pieces of each cube
// fragment on that fragment's builders or their district's, so no process sees every row or every
// cell.
//
// Every call blocks. After code::kUnavailable, make a new plan and feed again.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <stop_token>
#include <vector>

#include "base/error.h"
#include "cluster/placement/cube_districts.h"
#include "cluster/transfer/dropped_builders.h"
#include "cluster/transfer/files.h"
#include "cluster/transfer/kept_chunks.h"
#include "fragment/facts.h"
#include "fragment/used_values.h"
#include "net/rpc.h"
#include "proto/build.pb.h"

namespace shellcube::cluster {

// Chooses builders among the nodes that answer. With more than one part, each slice has two
// reserves, so that losing nodes doesn't make every machine feed again. Ask for that after a failed
// try too: a builder that answers here may yet be cut off from the other nodes, or have full disks.
// Requires: `table` has a shard with homes for each slice and each cube fragment.
Result<pb::BuildPlan> PlanBuild(net::Network& network, std::uint64_t change, const Nodes& nodes,
                                const pb::Table& table, std::size_t parts = 1);

// Gives the plan `table`'s layout and its groups' fragments. Feeders need neither, so a table's
// first load may choose them while it feeds.
void SetLayout(pb::BuildPlan& plan, const pb::Table& table);

// Fails unless the plan has each of its groups' fragments once. A cube that missed a batch would
// give wrong answers.
Status CheckCubes(const pb::BuildPlan& plan);

// Sends facts to their slices' builders, in bounded memory. To feed a part again, use a new
// Feeder: only feeds whose receipts are given to Build count.
class Feeder {
 public:
  // A batch's only feeder needs no `drop`.
  Feeder(net::Network& network, pb::BuildPlan plan, DropBuilder drop = {}, Keeping keeping = {});
  ~Feeder();

  // Partitions and encodes on the caller's thread, and waits while too much is in flight. Any
  // size works, and tens of thousands of rows are best. Thread-safety: any number of threads.
  // Requires: the facts have kBatchColumn.
  Status Add(fragment::Facts facts);

  // All that was added, encoded, if none of it has been sent and it is within `most_bytes`. This
  // feed then lacks it, and another should Adopt it. Requires: every Add has returned.
  std::vector<std::string> HandOver(std::uint64_t most_bytes);
  // It is sent by Finish.
  void Adopt(std::string encoded);

  // Requires: every Add has returned.
  Result<pb::FeedReceipt> Finish();

  // As KeptChunks::Resend. Requires: Finish has succeeded.
  void Resend(std::span<const pb::Recall> recalls, const std::stop_token& stop = {}) const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

// Builds exactly the rows that the receipts count, or fails. Returns the slices and cube fragments
// that gained files, with only the new files. Frees what was staged, if it succeeds. `table` has
// the runs that the new ones will join. Only feeders that have kept nothing need no `recall`.
Result<std::vector<pb::Shard>> Build(net::Network& network, const pb::BuildPlan& plan,
                                     const pb::Table& table,
                                     std::span<const pb::FeedReceipt> receipts,
                                     const Recaller& recall = {},
                                     std::size_t district_nodes = kDistrictNodes);

// Frees what was staged for a build that is given up. Clean-up does so too, later.
void Unstage(net::Network& network, const pb::BuildPlan& plan);

// Replaces `input`'s files, which may be some of a shard's, with as few as possible.
struct Merge {
  pb::Shard input;
  // Keys and homes. Empty means the input's own. Otherwise, the slices into which it splits,
  // with the runs that they have already.
  std::vector<pb::Shard> outputs;
};

// Compacts slices or cube fragments, and splits slices. Returns one shard for each output, in
// order, with only the new files. Uses the table's schema and layout.
Result<std::vector<pb::Shard>> MergeFiles(net::Network& network, std::uint64_t change,
                                          const Nodes& nodes, const pb::Table& table,
                                          std::span<const Merge> merges);

// Returns each of `slices` with its whole list of files, less the dropped rows. Cubes are left out.
// Each run that loses rows becomes about `pieces` runs.
Result<std::vector<pb::Shard>> DropRows(net::Network& network, std::uint64_t change,
                                        const Nodes& nodes, const pb::Table& table,
                                        std::span<const pb::Shard> slices, const pb::RowDrop& drop,
                                        std::uint32_t pieces = 1);

// How many of the slices' rows are among `rows` and not marked, and the batches and slices that
// have those. It writes nothing.
Result<pb::Mark> CountFacts(net::Network& network, std::uint64_t change, const Nodes& nodes,
                            const pb::Table& table, std::span<const pb::Shard> slices,
                            const pb::RowDrop& rows);

// Each value that the column has among `rows`, whether they are marked or not. Text is numbered.
Result<std::vector<std::int64_t>> FindValues(net::Network& network, std::uint64_t change,
                                             const Nodes& nodes, const pb::Table& table,
                                             std::span<const pb::Shard> slices,
                                             const pb::RowDrop& rows, ColumnId column);

struct Replaced {
  pb::Mark tally;                   // As from CountFacts.
  std::vector<pb::Shard> key_runs;  // The slices that have such facts, with only their new runs.
};

// The earlier facts that have the key of a row of the batch that `keys` names.
// Requires: the table has that batch as its last, in `batch_runs`.
Result<Replaced> FindReplaced(net::Network& network, std::uint64_t change, const Nodes& nodes,
                              const pb::Table& table, std::span<const pb::Shard> batch_runs,
                              const pb::Mark::Keys& keys);

// The values that the table's runs use, marked rows included. It reads only their lists of members.
Result<fragment::UsedValues> FindUsedValues(net::Network& network, std::uint64_t change,
                                            const Nodes& nodes, const pb::Table& table);

// Builds every fragment of groups anew for the table's layout, from the rows that aren't marked.
// With `rewrite_all`, which a change of fragment_by needs, it builds every slice from them too.
// Returns those shards, each with its whole list of files.
// Requires: as PlanBuild. The cube fragments' files are ignored, and so are learned cuboids.
Result<std::vector<pb::Shard>> Rebuild(net::Network& network, std::uint64_t change,
                                       const Nodes& nodes, const pb::Table& table,
                                       bool rewrite_all = false);

struct CuboidWork {
  // Each is written anew. They are of one kind of learned cuboid, or with a drop they may be all
  // the groups'.
  std::set<std::uint32_t> fragments;
  std::vector<pb::Shard> slices;  // Their runs are scanned, for the cuboids from this id on.
  std::uint32_t first_cuboid = 0;
  pb::RowDrop gained;  // Unless it is empty, only these rows are added.
  pb::RowDrop drop;    // Unless it is empty, only these rows are read, and they are taken away.
  std::uint64_t facts = 0;  // That the new files count.
  std::size_t district_nodes = kDistrictNodes;
  // A scan that is far from its end by then is code::kCancelled, as in RunTasks.
  std::chrono::steady_clock::time_point deadline = std::chrono::steady_clock::time_point::max();
  // Asked before it starts again without a node that has failed. An error ends the work.
  std::function<Status()> may_retry = [] { return Status(); };
};

struct BuiltCuboids {
  std::vector<pb::Shard> shards;  // The fragments, each with its whole list of files.
  // The id, cells and bytes of each cuboid in them. One whose earlier files are lost is left out.
  std::map<std::uint32_t, pb::LearnedCuboid> sizes;
  std::set<std::uint32_t> varying;  // The levels for which cuboids of people were given up.
};

// Adds to the fragments' files, or takes from them, passing over marked rows. It keeps only the
// cuboids of the table's layout. It is cube::kLacking if groups can't lose the rows, and must be
// built again.
Result<BuiltCuboids> BuildCuboids(net::Network& network, std::uint64_t change, const Nodes& nodes,
                                  const pb::Table& table, const CuboidWork& work);

}  // namespace shellcube::cluster
