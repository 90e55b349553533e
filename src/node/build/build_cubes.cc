// Merges a cube fragment's staged pieces, or its files, into one file.
#include "base/parallel.h"
#include "cluster/transfer/stager.h"
#include "cube/builder.h"
#include "node/build/build_job.h"

namespace shellcube::node {
namespace {

// Merging takes about this many times its inputs' bytes.
constexpr std::uint64_t kMergeGrowth = 6;

// Merges as much at a time as memory allows. Cells repeat between pieces, so the total shrinks.
Result<cube::Piece> MergeAll(BuildJob& job, std::vector<Bytes> pieces, std::uint64_t step_bytes) {
  while (true) {
    SC_TRY(job.Continue());
    std::size_t count = 0;
    for (std::uint64_t bytes = 0; count < pieces.size() && (count < 2 || bytes < step_bytes);) {
      bytes += pieces[count++].view.size();
    }
    if (count == pieces.size()) return cube::Merge(pieces, cube::Form::kDelta);
    cube::Piece merged = SC_TRY(cube::Merge(std::span(pieces).first(count), cube::Form::kPiece));
    pieces.erase(pieces.begin(), pieces.begin() + static_cast<std::ptrdiff_t>(count));
    pieces.push_back(Bytes::Own(std::move(merged.bytes)));
  }
}

Result<pb::Shard> BuildFragment(BuildJob& job, const pb::BuildTask& task) {
  if (task.targets_size() != 1) return Fail(code::kInvalid, "a cube fragment can't be split");
  pb::Shard shard = cluster::ShardFor(task.targets(0));
  std::vector<Bytes> pieces;
  std::uint64_t bytes = 0;
  for (Chunk& chunk : SC_TRY(job.Staged(task))) {
    bytes += pieces.emplace_back(std::move(chunk.bytes)).view.size();
  }
  for (const pb::File& file : task.inputs()) bytes += file.bytes();

  const std::uint64_t step_bytes = job.gate().budget_bytes() / kMergeGrowth;
  BuildGate::Pass pass = job.gate().Enter(std::min(bytes, step_bytes) * kMergeGrowth);
  for (const pb::File& file : task.inputs()) pieces.push_back(SC_TRY(job.Fetch(file)));
  if (pieces.empty()) return shard;
  cube::Piece delta = SC_TRY(MergeAll(job, std::move(pieces), step_bytes));
  pass.reset();
  *shard.add_files() =
      SC_TRY(job.Store(task.targets(0), std::move(delta.bytes), delta.cells).get());
  return shard;
}

}  // namespace

Result<pb::BuildResponse> BuildCubeFragments(BuildJob& job) {
  const auto& tasks = job.request().tasks();
  std::vector<pb::Shard> shards(tasks.size());
  SC_TRY(ParallelFor(shards.size(), job.threads(), [&](std::size_t index) -> Status {
    shards[index] = SC_TRY(BuildFragment(job, tasks[static_cast<int>(index)]));
    return {};
  }));
  pb::BuildResponse response;
  response.mutable_shards()->Assign(shards.begin(), shards.end());
  return response;
}

}  // namespace shellcube::node
