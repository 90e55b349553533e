#include "node/build/cuboid_feed.h"

#include <algorithm>
#include <ranges>

#include "base/pace.h"
#include "base/parallel.h"

namespace shellcube::node {

std::uint64_t MostHeldBytes(const BuildGate& gate) {
  return gate.budget_bytes() / (BackgroundShare() < 1 ? 4 : 2);
}

std::vector<WantedCuboid> WantedCuboids(const pb::BuildRequest& request) {
  const pb::BuildPlan& plan = request.plan();
  absl::flat_hash_map<std::uint32_t, std::size_t> targets;
  for (const pb::BuildTarget& cube : plan.cubes()) targets.emplace(cube.key().id(), targets.size());
  std::vector<WantedCuboid> wanted;
  for (const pb::LearnedCuboid& cuboid : plan.layout().learned()) {
    if (cuboid.id() < request.first_new_cuboid() || !targets.contains(cuboid.fragment())) continue;
    wanted.push_back({.cuboid = &cuboid, .target = targets[cuboid.fragment()]});
  }
  // All feeders have one order, so that a cuboid's lists arrive together. It mixes large and small.
  std::ranges::sort(wanted, {}, [](const WantedCuboid& one) { return Mix(one.cuboid->id()); });
  return wanted;
}

CuboidFeed::CuboidFeed(BuildJob& job, cluster::Stager& stager)
    : job_(job), stager_(stager), wanted_(WantedCuboids(job.request())) {}

Status CuboidFeed::Add(Bytes run) {
  const std::uint64_t bytes = run.view.size();
  auto slice = SC_TRY(query::Slice::Open({SC_TRY(fragment::Run::Open(std::move(run), codebook_))}));
  const std::scoped_lock lock(mutex_);
  held_bytes_ += bytes + slice->memory_bytes();
  held_.push_back(std::move(slice));
  return {};
}

Status CuboidFeed::FlushIfFull() { return FlushFrom(MostHeldBytes(job_.gate())); }

Status CuboidFeed::Flush() { return FlushFrom(0); }

Status CuboidFeed::FlushFrom(std::uint64_t least_bytes) {
  const std::scoped_lock flushing(flushing_);
  std::vector<std::shared_ptr<const query::Slice>> slices;
  {
    const std::scoped_lock lock(mutex_);
    if (held_bytes_ < least_bytes) return {};
    held_bytes_ = 0;
    slices.swap(held_);
  }
  const std::span wanted = wanted_;
  return ParallelFor(wanted.size(), UsefulThreads(job_.threads()),
                     [&](std::size_t index) { return Send(wanted[index], slices); });
}

// It enters the gate for each piece, so other builds wait for no more than one.
Status CuboidFeed::Send(WantedCuboid& wanted, cube::Slices slices) {
  BuildGate& gate = job_.gate();
  cube::ScanOptions options{
      .sign = cluster::DropsRows(job_.request()) ? cube::Sign::kRemove : cube::Sign::kAdd,
      .memory = cube::BuildMemory(gate.most_bytes())};
  const std::uint64_t share_bytes = gate.budget_bytes() / std::max<std::size_t>(job_.threads(), 2);
  while (!slices.empty() && !wanted.is_given_up) {
    SC_TRY(job_.Continue());
    options.reserved_bytes =
        std::min(cube::ScanBytes(*wanted.cuboid, slices, share_bytes), gate.most_bytes());
    BuildGate::Pass pass = gate.Enter(options.reserved_bytes);
    const cube::Piece piece = SC_TRY(cube::ScanPiece(job_.request().plan().schema(), *wanted.cuboid,
                                                     slices, options, job_.cancelled()));
    pass.reset();
    wanted.is_given_up = !piece.given_up.empty();
    SC_TRY(stager_.Add(wanted.target, 1, piece.bytes));
  }
  return {};
}

}  // namespace shellcube::node
