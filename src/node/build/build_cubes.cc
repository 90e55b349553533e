// Merges a cube fragment's staged pieces, or its files, into one file.
#include <ranges>

#include "base/parallel.h"
#include "cluster/transfer/stager.h"
#include "cube/builder.h"
#include "cube/learned.h"
#include "cube/list_merge.h"
#include "node/build/build_job.h"

namespace shellcube::node {
namespace {

// A step of a merge takes about this many times its inputs' footprint.
constexpr std::uint64_t kMergeGrowth = 6;

// The id, cells and bytes of each mini-cube in a file. One that is given up has no cells.
Result<std::vector<pb::LearnedCuboid>> SizesIn(const Bytes& file) {
  std::vector<pb::LearnedCuboid> sizes;
  for (const auto opened = SC_TRY(cube::CubeFile::Open(file));
       const pb::StoredGroup& group : opened->directory().groups()) {
    pb::LearnedCuboid& size = sizes.emplace_back();
    size.set_id(group.group());
    size.set_bytes(group.ByteSizeLong());
    for (const pb::StoredCuboid& part : group.cuboids()) {
      size.set_cells(size.cells() + part.cells());
      size.set_bytes(size.bytes() + part.bytes());
    }
  }
  return sizes;
}

struct Input {
  const pb::File* stored = nullptr;  // It is fetched only when its turn comes.
  Bytes staged;
  std::uint64_t bytes = 0;  // These two are 0 for a list, which is merged where it is.
  std::uint64_t cells = 0;
};

// Whatever takes facts away comes last, since a group then loses fewer minima and maxima.
Result<std::vector<Input>> ListInputs(const BuildJob& job, const pb::BuildTask& task) {
  std::vector<Input> inputs;
  for (const pb::File& file : task.inputs() | std::views::reverse) {
    inputs.push_back({.stored = &file, .bytes = file.bytes(), .cells = file.rows()});
  }
  if (cube::IsLearned(task.targets(0).key())) {
    const CellPool::Lists pooled = SC_TRY(job.Pooled(task));
    for (const Bytes& list : pooled | std::views::values | std::views::join)
      inputs.push_back({.staged = list});
    return inputs;
  }
  for (const Chunk& chunk : SC_TRY(job.Staged(task))) {
    Input input{.staged = chunk.bytes, .bytes = chunk.bytes.view.size()};
    for (const auto& size : SC_TRY(SizesIn(chunk.bytes))) input.cells += size.cells();
    inputs.push_back(std::move(input));
  }
  return inputs;
}

// Folds the inputs into one result, a few at a time, so that their number doesn't affect its
// memory.
class FragmentMerge {
 public:
  FragmentMerge(BuildJob& job, const pb::BuildTask& task)
      : job_(job), is_learned_(cube::IsLearned(task.targets(0).key())) {}

  // Gives nothing if there is no input left.
  Result<std::optional<cube::Piece>> Run(std::span<const Input> inputs) {
    const BuildGate::Pass pass = job_.gate().Enter(BytesFor(inputs));
    std::uint64_t unmerged = 0;
    for (const Input& input : inputs) {
      unmerged += FootprintOf(input);
      if (held_.size() > 1 && unmerged > job_.gate().budget_bytes() / kMergeGrowth) {
        held_ = {Bytes::Own(SC_TRY(Step(false)).bytes)};
        unmerged = FootprintOf(input);
      }
      Result<Bytes> bytes = input.stored != nullptr ? job_.Fetch(*input.stored) : input.staged;
      // The cuboids of a lost file are left out, and can be built again.
      if (bytes || !job_.request().has_whole_facts()) held_.push_back(SC_TRY(std::move(bytes)));
    }
    if (held_.empty()) return std::nullopt;
    return Step(true);
  }

 private:
  [[nodiscard]] std::uint64_t FootprintOf(const Input& input) const {
    constexpr std::uint64_t kKeyBytes = 160;  // A group's keys are all unpacked and hashed at once.
    return is_learned_ ? cube::Footprint(input.bytes, input.cells)
                       : input.bytes + (input.cells * kKeyBytes / kMergeGrowth);
  }

  [[nodiscard]] std::uint64_t BytesFor(std::span<const Input> inputs) const {
    constexpr std::uint64_t kUnpackedShare = 64;  // Over its bytes in a list or a file.
    std::uint64_t packed = 0;
    std::uint64_t unpacked = 0;
    for (const Input& input : inputs) {
      packed += kMergeGrowth * FootprintOf(input);
      if (!is_learned_) continue;
      packed += input.staged.view.size();
      unpacked += kUnpackedShare * (input.bytes + input.staged.view.size());
    }
    return std::min(packed + std::min(unpacked, memory_.unpacked_bytes()), memory_.bytes());
  }

  [[nodiscard]] Result<cube::Piece> Step(bool is_last) const {
    SC_TRY(job_.Continue());
    const pb::BuildRequest& request = job_.request();
    cube::MergeOptions options{.is_last_step = is_last, .memory = memory_};
    if (is_last && request.has_whole_facts()) options.whole_facts = request.whole_facts();
    return is_learned_ ? cube::MergeLearned(request.plan().schema(), request.plan().layout(), held_,
                                            options)
                       : cube::Merge(held_, is_last ? cube::Form::kDelta : cube::Form::kPiece,
                                     options.whole_facts, memory_);
  }

  BuildJob& job_;
  const bool is_learned_;
  const cube::BuildMemory memory_{job_.gate().most_bytes()};
  std::vector<Bytes> held_;
};

Result<pb::BuildResponse> BuildFragment(BuildJob& job, const pb::BuildTask& task) {
  if (task.targets_size() != 1) return Fail(code::kInvalid, "a cube fragment can't be split");
  pb::BuildResponse built;
  pb::Shard& shard = *built.add_shards() = cluster::ShardFor(task.targets(0));
  const std::vector<Input> inputs = SC_TRY(ListInputs(job, task));
  std::optional<cube::Piece> delta = SC_TRY(FragmentMerge(job, task).Run(inputs));
  if (!delta) return built;
  if (job.request().has_whole_facts()) {
    for (const auto& size : SC_TRY(SizesIn({.view = delta->bytes}))) *built.add_cuboids() = size;
    if (built.cuboids().empty() || job.request().whole_facts() == 0) return built;
  }
  pb::File& file = *shard.add_files() =
      SC_TRY(job.Store(task.targets(0), std::move(delta->bytes), delta->cells).get());
  file.mutable_given_up()->Assign(delta->given_up.begin(), delta->given_up.end());
  return built;
}

// A district's part in building learned cuboids. Each goes on to its fragment's builder as one
// list.
Result<pb::BuildResponse> ForwardLists(BuildJob& job) {
  const pb::BuildPlan& plan = job.request().plan();
  const auto& tasks = job.request().tasks();
  const cube::BuildMemory memory(job.gate().most_bytes());
  cluster::Stager stager(job.peers(), plan);
  SC_TRY(ParallelFor(tasks.size(), UsefulThreads(job.threads()), [&](std::size_t index) -> Status {
    const pb::BuildTask& task = tasks[static_cast<int>(index)];
    const auto target = std::ranges::find(plan.cubes(), task.targets(0).key().id(),
                                          [](const auto& cube) { return cube.key().id(); });
    if (target == plan.cubes().end()) return Fail(code::kInvalid, "a fragment has no builder");
    for (CellPool::Lists pooled = SC_TRY(job.Pooled(task));
         std::vector<Bytes>& lists : pooled | std::views::values) {
      SC_TRY(job.Continue());
      if (lists.size() > 1) lists = {Bytes::Own(SC_TRY(cube::MergeLists(lists, memory)).bytes)};
      SC_TRY(stager.Add(target - plan.cubes().begin(), 1, std::exchange(lists, {})[0].view));
    }
    return {};
  }));
  pb::BuildResponse response;
  *response.mutable_cube_feed() = SC_TRY(stager.Finish());
  for (const pb::BuildTask& task : tasks) {
    *response.add_shards() = cluster::ShardFor(task.targets(0));
    job.ForgetPooled(task);
  }
  return response;
}

}  // namespace

Result<pb::BuildResponse> BuildCubeFragments(BuildJob& job) {
  if (job.request().plan().has_pool()) return ForwardLists(job);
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
