#include "node/query/joint_reader.h"

#include <algorithm>

#include "base/file_digest.h"
#include "base/work.h"
#include "cluster/runtime/metrics.h"
#include "cluster/transfer/deltas.h"
#include "cluster/transfer/files.h"

namespace shellcube::node {

using query::relation::SourceName;
using query::relation::Sources;

Result<Sources> JointReader::Open(const JointSlice& joint, std::span<const SourceName> names,
                                  const SuppliedSlices& supplied) {
  const auto open = [&]() -> Result<Sources> {
    const std::vector<SlicePtr> tables = SC_TRY(OpenTables(joint));
    const auto& ids = joint.description.tables();
    Sources sources{.id = SliceId{joint.description.id()}};
    for (const SourceName& name : names) {
      const auto member = name.table == 0 ? ids.begin() : std::ranges::find(ids, name.table);
      const auto rows = supplied.find({name.supplied, sources.id});
      if (name.supplied.empty() ? member == ids.end() : rows == supplied.end()) {
        return Fail(code::kProtocol, "a cuboid reads something that its request doesn't name");
      }
      const SlicePtr slice =
          name.supplied.empty() ? tables[member - ids.begin()] : SC_TRY(rows->second->Open());
      sources.slices.emplace_back(slice ? 1 : 0, slice);
    }
    return sources;
  };
  Result<Sources> sources = open();
  if (!sources) readings_.clear();
  return sources;
}

// Null for a table that has no facts there.
Result<std::vector<JointReader::SlicePtr>> JointReader::OpenTables(const JointSlice& joint) {
  std::vector<SlicePtr> slices(joint.shards.size());
  std::vector<int> lacking;
  Status why;
  for (int member = 0; std::cmp_less(member, slices.size()); ++member) {
    const std::shared_ptr<CachedShard>& shard = joint.shards[member];
    if (!shard) continue;
    if (Result<ShardReading> open = shard->Open()) {
      slices[member] = (*open)->slice;
      readings_.emplace_back(shard, *std::move(open));
    } else {
      lacking.push_back(member);
      why = std::unexpected(open.error());
    }
  }
  if (readings_.empty()) SC_TRY(why);
  for (const int member : lacking) slices[member] = SC_TRY(Borrow(joint, member));
  return slices;
}

Result<JointReader::SlicePtr> JointReader::Borrow(const JointSlice& joint, int member) {
  static auto& borrowed = metrics::Counter("node_borrowed_bytes_total",
                                           "Read from other nodes, to join tables out of line");
  loans_.resize(joint.shards.size());
  Loan& loan = loans_[member];
  if (loan.shard == joint.shards[member]) return loan.slice;
  loan = {};
  const pb::Shard& shard = joint.description.shards(member);
  if (!MakeRoom(cluster::BytesOf(shard))) {
    return Fail(code::kOverloaded, "a node lacks the memory to borrow a slice", "Try again later.");
  }
  cluster::Files lenders(network_, joint.description.lenders());
  const auto codebook = std::make_shared<fragment::Codebook>();
  MarkedRuns lent{.marks = shard.marks()};
  for (const pb::File& file : shard.files()) {
    Result<Bytes> bytes = lenders.Get(file);
    // kUnavailable would say that it is this node that can't be reached.
    if (!bytes) return Fail(code::kNotFound, bytes.error().cause, bytes.error().remedy);
    borrowed.Increment(static_cast<double>(file.bytes()));
    lent.runs.push_back(SC_TRY(fragment::Run::Open(*std::move(bytes), codebook)));
  }
  SC_TRY(query::Slice::Align(lent.runs));
  SC_TRY(lent.FindRemoved());
  auto slice =
      SC_TRY(query::Slice::Open(lent.runs, SliceId{shard.key().id()}, nullptr, lent.removed));
  loan = {.shard = joint.shards[member], .slice = std::move(slice)};
  return loan.slice;
}

Status JointReader::Vouch(Status outcome) {
  for (const auto& [shard, reading] : readings_) {
    outcome = shard->Vouch(*reading, std::move(outcome));
  }
  readings_.clear();
  return outcome;
}

}  // namespace shellcube::node
