// Works out one answer from the nodes: see docs/internals/queries.md.
#pragma once

#include <atomic>
#include <chrono>
#include <cmath>
#include <memory>
#include <vector>

#include "cluster/gather/dispatcher.h"
#include "cube/route.h"
#include "gateway/admission.h"
#include "gateway/exchange_class.h"
#include "gateway/fan_out.h"
#include "gateway/long_lists.h"
#include "gateway/query_log.h"
#include "gateway/shape_keeper.h"
#include "gateway/slow_scans.h"
#include "gateway/view_keeper.h"
#include "proto/gateway.pb.h"
#include "query/plan/solve.h"

namespace shellcube::gateway {

// How long a query waits for data that no node can give.
inline constexpr std::chrono::seconds kPatience{10};

// It blocks the calling thread, which also does the merging. Thread-safety: one thread.
class Execution {
 public:
  // What all of a gateway's executions have in common. Thread-safety: any thread.
  struct Commons {
    const std::size_t threads;
    const bool always_tree;
    const std::string address;  // Where nodes fetch supplied rows.
    const ViewKeeper& views;
    ShapeKeeper& shapes;
    cluster::Dispatcher dispatcher;
    FanOut fan_out{threads};
    SlowScans slow_scans;
    Admission scans{256, std::chrono::seconds(60)};
    // More heavy ones would only share the same part of the nodes' time.
    Admission heavy_exchanges{4, kLongPatience, "exchanges"};
    Admission huge_exchanges{2, kLongPatience, "exchanges"};
    std::atomic<std::size_t> merging = 0;
  };

  // Requires: `table` is of `view`, and the arguments outlive it.
  Execution(Commons& commons, const ViewPtr& view, const TableView& table, Waiter& waiter,
            QueryLog::Entry& entry, pb::RunReply& reply)
      : commons_(commons),
        pinned_(view),
        view_(view),
        table_(&table),
        waiter_(waiter),
        entry_(entry),
        reply_(reply) {}

  // Gives the encoded answer, and describes in the reply how it was found.
  // Requires: the thread is inside a Work, unless the request is `plan_only`.
  Result<Bytes> Run(pb::RunRequest request);

 private:
  Result<query::Answer> Assemble(const query::Lowered& lowered, const query::TableEstimates& table,
                                 const pb::RunRequest& request);
  Status OpenRanges(pb::Cuboid& cuboid) const;
  Result<query::Partial> AskCube(const cube::CubeRoute& route, const pb::Cuboid& cuboid);
  Result<query::Partial> ReadCells(const cube::CellPlan& plan, const pb::Cuboid& cuboid);
  Result<query::Partial> ScanWhatCubesLack(const pb::Cuboid& cuboid);
  Result<std::optional<query::Partial>> FromCells(const pb::Cuboid& cuboid, bool may_scan);
  Result<std::optional<query::Partial>> FromAssembly(const pb::Cuboid& cuboid,
                                                     const cube::Assembly& assembly);
  Result<query::Partial> FromCubesOfThePresent(const pb::Cuboid& cuboid);
  // For the table that a release has the first batches of. Requires: `present_` is set.
  Execution OfThePresent();
  void LogShape(const pb::Cuboid& cuboid, const pb::WorkStats& before);
  Result<query::Partial> Scan(const pb::Cuboid& cuboid);
  Result<query::Partial> ScanPieceOfRows(const pb::Cuboid& cuboid, const LongList& list);
  Result<query::Partial> ScanInCuts(const pb::Cuboid& cuboid, const LongList& list);
  Result<query::Partial> ScanWhole(const pb::Cuboid& cuboid);
  Result<std::vector<query::Answer>> ScanInShares(const pb::Cuboid& request,
                                                  const query::ShareKeys& keys);

  // `plan` gives an errand for the table's present holders, whose pieces have that `exchange`.
  Result<cluster::Gathered> GatherShares(
      ExchangeClass size, absl::FunctionRef<cluster::Errand(std::uint64_t exchange)> plan);

  // exchanged_steps.cc
  Result<query::Partial> ScanExchanged(pb::Cuboid cuboid);
  // Corrects the exchanges' `expected_rows` by a sample. It may fail with kMoreThanPlanned.
  Status CountExchangedRows(pb::Cuboid& cuboid);
  // Of the slices that the cuboid's rows come in.
  void ListStartsFor(const pb::Cuboid& cuboid);

  [[nodiscard]] cluster::Errand ErrandFor(const pb::Cuboid& cuboid) const;
  Result<Admission::Place> Admit(Admission& admission);
  Result<cluster::Gathered> GatherSlices(const pb::Cuboid& cuboid);
  Result<cluster::Gathered> GatherWidely(const pb::Cuboid& cuboid, cluster::Errand errand);
  Result<cluster::Gathered> Gather(const Source& source, cluster::Errand errand);
  Status Account(Result<cluster::Gathered>& gathered);
  Result<query::Partial> Merge(const pb::Cuboid& cuboid, Result<cluster::Gathered> gathered);
  void FollowRepairs();

  Commons& commons_;
  const ViewPtr pinned_;  // Every scan reads its layout.
  ViewPtr view_;          // That one, perhaps with more holders.
  const TableView* table_;
  ViewPtr present_;  // As in TableView, if the request may use its cubes.
  Waiter& waiter_;
  QueryLog::Entry& entry_;
  pb::RunReply& reply_;
  pb::Cuboid confinement_;              // Has only the `slices` that every scan gets, if any.
  std::uint64_t most_merge_bytes_ = 0;  // As in ScanRequest.
  cluster::Duration head_start_{};
  double selected_rows_ =
      HUGE_VAL;  // About how many the filter passes, once a scan has shown that.
};

}  // namespace shellcube::gateway
