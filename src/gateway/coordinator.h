// Answers a backend's requests: see docs/queries.md.
#pragma once

#include <chrono>
#include <filesystem>

#include "cluster/cluster.h"
#include "cluster/gather/dispatcher.h"
#include "cube/route.h"
#include "gateway/admission.h"
#include "gateway/fan_out.h"
#include "gateway/query_log.h"
#include "gateway/result_cache.h"
#include "gateway/view_keeper.h"
#include "proto/gateway.pb.h"
#include "query/answer.h"
#include "query/lower.h"

namespace shellcube::gateway {

// Methods block the calling thread, which also does the query's merging. Thread-safety: any thread
// but a network thread.
class Coordinator {
 public:
  struct Options {
    std::filesystem::path dictionary_folder;
    std::size_t threads = 1;
    std::uint64_t memory_bytes = 0;
    std::size_t tree_from_nodes = 100;
    bool always_tree = false;  // From that size, whatever the load.
  };

  // Requires: the cluster's network stops before this goes.
  Coordinator(cluster::Cluster& cluster, const Options& options);

  // Doesn't block. `done` is called once, on any thread, and must not block either.
  void Pin(ViewKeeper::Callback done);

  // Gives the encoded answer, and describes in `reply` how it was found.
  Result<Bytes> Run(const ViewPtr& view, pb::RunRequest request, Waiter& waiter,
                    pb::RunReply& reply);

  Result<pb::DescribeReply> Describe(pb::DescribeRequest::Subject subject, Waiter& waiter);

 private:
  struct Query;

  Result<Bytes> Compute(Query& query, pb::RunRequest& request);
  Result<query::Partial> AskCube(Query& query, const cube::CubeRoute& route,
                                 const pb::Cuboid& cuboid);
  Result<query::Partial> Scan(Query& query, const pb::Cuboid& cuboid);
  Result<query::Partial> ScanWhatCubesLack(Query& query, const pb::Cuboid& cuboid);
  Result<cluster::Gathered> Assemble(Query& query, cluster::Errand errand);
  Result<cluster::Gathered> GatherWidely(Query& query, cluster::Errand errand);
  Result<cluster::Gathered> Gather(Query& query, const Source& source, cluster::Errand errand);
  Result<query::Partial> Merge(Query& query, const pb::Cuboid& cuboid,
                               Result<cluster::Gathered> gathered);
  void FollowRepairs(Query& query);
  void DescribeNodes(const pb::State& state, pb::DescribeReply& reply) const;

  const std::size_t threads_;
  const bool always_tree_;
  FanOut fan_out_;
  std::atomic<std::size_t> merging_ = 0;
  ViewKeeper views_;
  cluster::Dispatcher dispatcher_;
  Admission admission_;
  ResultCache cache_;
  QueryLog log_;
};

}  // namespace shellcube::gateway
