// The slices of several tables, and supplied rows, that one step of a scan reads together.
#pragma once

#include <list>
#include <memory>
#include <span>
#include <vector>

#include "net/rpc.h"
#include "node/query/query_parcels.h"
#include "node/query/supplied_shelf.h"
#include "query/relation/sources.h"

namespace shellcube::node {

// Opens joint slices one after another. A table's slice that this node lacks is borrowed: read from
// the nodes that have it, verified, and kept only until the next slice.
// Thread-safety: one thread at a time.
class JointReader {
 public:
  explicit JointReader(net::Network& network) : network_(network) {}

  // Fails if the node has none of the tables' slices, since another would have less to borrow.
  // It may wait for disks and for other nodes. Unless it fails, call Vouch next.
  Result<query::relation::Sources> Open(const JointSlice& joint,
                                        std::span<const query::relation::SourceName> names,
                                        const SuppliedSlices& supplied);

  // As CachedShard::Vouch, for all that was opened.
  Status Vouch(Status outcome);

  // The first of them that this node holds, or null. Valid until Vouch.
  [[nodiscard]] const OpenShard* first_held() const {
    return readings_.empty() ? nullptr : &*readings_.front().second;
  }

 private:
  using SlicePtr = std::shared_ptr<const query::Slice>;
  struct Loan {
    std::shared_ptr<const CachedShard> shard;
    SlicePtr slice;
  };

  Result<std::vector<SlicePtr>> OpenTables(const JointSlice& joint);
  Result<SlicePtr> Borrow(const JointSlice& joint, int member);

  net::Network& network_;
  std::list<std::pair<std::shared_ptr<CachedShard>, ShardReading>> readings_;
  std::vector<Loan> loans_;  // By member. Neighbouring joint slices may share a coarser one.
};

}  // namespace shellcube::node
