// Answers a backend's requests: see docs/internals/queries.md.
#pragma once

#include <filesystem>

#include "base/random_id.h"
#include "cluster/cluster.h"
#include "gateway/derived/unsettled.h"
#include "gateway/execution.h"
#include "gateway/large_statements.h"
#include "gateway/query_log.h"
#include "gateway/result_cache.h"
#include "gateway/row_policies.h"
#include "gateway/saved_desk.h"
#include "gateway/supplies.h"
#include "gateway/view_keeper.h"
#include "proto/gateway.pb.h"

namespace shellcube::gateway {

// Methods block the calling thread. Thread-safety: any thread but a network thread.
class Coordinator {
 public:
  struct Options {
    std::filesystem::path dictionary_folder;
    std::filesystem::path shapes_file;
    std::filesystem::path supply_folder = ".";
    std::string address;  // The gateway's own.
    std::size_t threads = 1;
    std::uint64_t memory_bytes = 0;
    std::size_t tree_from_nodes = 100;
    bool always_tree = false;  // From that size, whatever the load.
  };

  // Requires: the cluster's network stops before this goes.
  Coordinator(cluster::Cluster& cluster, const Options& options);

  // Doesn't block. `done` is called once, on any thread, and must not block either.
  void Pin(ViewKeeper::Callback done);
  Result<ViewPtr> Pin(Waiter& waiter);

  // Gives the encoded answer, and describes in `reply` how it was found.
  Result<Bytes> Run(const ViewPtr& view, pb::RunRequest request, Waiter& waiter,
                    pb::RunReply& reply);

  Result<std::uint64_t> CountFacts(const ViewPtr& view, std::uint32_t table, Waiter& waiter);
  Result<pb::DescribeReply> Describe(pb::DescribeRequest::Subject subject, Waiter& waiter);

  [[nodiscard]] const Options& options() const { return options_; }
  Unsettled& unsettled() { return unsettled_; }
  QueryLog& log() { return log_; }
  ViewKeeper& views() { return views_; }
  Supplies& supplies() { return supplies_; }
  RowPolicies& policies() { return policies_; }
  SavedDesk& saved() { return saved_; }
  cluster::Cluster& cluster() { return cluster_; }

 private:
  void DescribeNodes(const pb::State& state, pb::DescribeReply& reply) const;
  void DescribeCuboids(const pb::State& state, pb::DescribeReply& reply);

  cluster::Cluster& cluster_;
  SavedDesk saved_;
  const Options options_;
  Unsettled unsettled_;
  RowPolicies policies_;
  ViewKeeper views_;
  ShapeKeeper shapes_;
  Supplies supplies_;
  cluster::Broadcast broadcast_;
  Execution::Commons commons_;
  LargeStatements large_;
  const std::uint64_t session_seed_ = RandomId();  // Other gateways have the same process ids.
  ResultCache cache_;
  QueryLog log_;
};

}  // namespace shellcube::gateway
