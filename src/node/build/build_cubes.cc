// Merges a cube fragment's staged pieces, or its files, into one file.
#include "base/parallel.h"
#include "cluster/transfer/stager.h"
#include "cube/builder.h"
#include "cube/learned.h"
#include "node/build/build_job.h"

namespace shellcube::node {
namespace {

// Merging takes about this many times its inputs' bytes.
constexpr std::uint64_t kMergeGrowth = 6;

Result<cube::Piece> MergeStep(const pb::BuildRequest& request, const pb::BuildTask& task,
                              std::span<const Bytes> pieces, bool is_last) {
  cube::MergeOptions options{.is_last_step = is_last};
  if (is_last && request.has_whole_facts()) options.whole_facts = request.whole_facts();
  return cube::IsLearned(task.targets(0).key())
             ? cube::MergeLearned(pieces, request.plan().layout(), options)
             : cube::Merge(pieces, is_last ? cube::Form::kDelta : cube::Form::kPiece,
                           options.whole_facts);
}

Status ListSizes(const Bytes& file, pb::BuildResponse& response) {
  for (const auto opened = SC_TRY(cube::CubeFile::Open(file));
       const pb::StoredGroup& group : opened->directory().groups()) {
    pb::LearnedCuboid& size = *response.add_cuboids();
    size.set_id(group.group());
    size.set_cells(group.cuboids(0).cells());
    size.set_bytes(group.cuboids(0).bytes() + group.ByteSizeLong());
  }
  return {};
}

// Merges as much at a time as memory allows. Cells repeat between pieces, so the total shrinks.
Result<cube::Piece> MergeAll(BuildJob& job, const pb::BuildTask& task, std::vector<Bytes> pieces,
                             std::uint64_t step_bytes) {
  while (true) {
    SC_TRY(job.Continue());
    std::size_t count = 0;
    for (std::uint64_t bytes = 0; count < pieces.size() && (count < 2 || bytes < step_bytes);) {
      bytes += pieces[count++].view.size();
    }
    if (count == pieces.size()) return MergeStep(job.request(), task, pieces, true);
    cube::Piece merged =
        SC_TRY(MergeStep(job.request(), task, std::span(pieces).first(count), false));
    pieces.erase(pieces.begin(), pieces.begin() + static_cast<std::ptrdiff_t>(count));
    pieces.push_back(Bytes::Own(std::move(merged.bytes)));
  }
}

Result<pb::BuildResponse> BuildFragment(BuildJob& job, const pb::BuildTask& task) {
  if (task.targets_size() != 1) return Fail(code::kInvalid, "a cube fragment can't be split");
  pb::BuildResponse built;
  pb::Shard& shard = *built.add_shards() = cluster::ShardFor(task.targets(0));
  std::vector<Bytes> pieces;
  std::uint64_t bytes = 0;
  for (Chunk& chunk : SC_TRY(job.Staged(task))) {
    bytes += pieces.emplace_back(std::move(chunk.bytes)).view.size();
  }
  for (const pb::File& file : task.inputs()) bytes += file.bytes();

  const std::uint64_t step_bytes = job.gate().budget_bytes() / kMergeGrowth;
  BuildGate::Pass pass = job.gate().Enter(std::min(bytes, step_bytes) * kMergeGrowth);
  for (const pb::File& file : task.inputs()) {
    Result<Bytes> input = job.Fetch(file);
    // The cuboids of a lost file are left out, and can be built again.
    if (input || !job.request().has_whole_facts()) pieces.push_back(SC_TRY(std::move(input)));
  }
  if (pieces.empty()) return built;
  cube::Piece delta = SC_TRY(MergeAll(job, task, std::move(pieces), step_bytes));
  pass.reset();
  if (job.request().has_whole_facts() && delta.cells == 0) return built;
  if (job.request().has_whole_facts()) SC_TRY(ListSizes({.view = delta.bytes}, built));
  *shard.add_files() =
      SC_TRY(job.Store(task.targets(0), std::move(delta.bytes), delta.cells).get());
  return built;
}

}  // namespace

Result<pb::BuildResponse> BuildCubeFragments(BuildJob& job) {
  const auto& tasks = job.request().tasks();
  std::vector<pb::BuildResponse> built(tasks.size());
  SC_TRY(ParallelFor(built.size(), job.threads(), [&](std::size_t index) -> Status {
    built[index] = SC_TRY(BuildFragment(job, tasks[static_cast<int>(index)]));
    return {};
  }));
  pb::BuildResponse response;
  for (const pb::BuildResponse& one : built) response.MergeFrom(one);
  return response;
}

}  // namespace shellcube::node
