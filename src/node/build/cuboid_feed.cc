#include "node/build/cuboid_feed.h"

#include <algorithm>
#include <random>
#include <ranges>

#include "base/parallel.h"
#include "base/random_id.h"

namespace shellcube::node {
namespace {

// Held runs may take this fraction of the builds' memory.
constexpr std::uint64_t kHeldShare = 2;
// A piece is in memory until it is sent, and threads share the work a piece at a time.
constexpr std::size_t kCuboidsInAPiece = 8;

}  // namespace

CuboidFeed::CuboidFeed(BuildJob& job, cluster::Stager& stager) : job_(job), stager_(stager) {
  const pb::BuildPlan& plan = job.request().plan();
  absl::flat_hash_map<std::uint32_t, std::size_t> targets;
  for (const pb::BuildTarget& cube : plan.cubes()) targets.emplace(cube.key().id(), targets.size());
  for (const pb::LearnedCuboid& cuboid : plan.layout().learned()) {
    if (cuboid.id() < job.request().first_new_cuboid() || !targets.contains(cuboid.fragment()))
      continue;
    by_target_[targets[cuboid.fragment()]].push_back(&cuboid);
  }
}

Status CuboidFeed::Add(Bytes run) {
  const std::uint64_t bytes = run.view.size();
  auto slice = SC_TRY(query::Slice::Open({SC_TRY(fragment::Run::Open(std::move(run)))}));
  std::unique_lock lock(mutex_);
  held_.push_back(std::move(slice));
  held_bytes_ += bytes;
  if (held_bytes_ < job_.gate().budget_bytes() / kHeldShare) return {};
  // The lock is kept, so that other threads don't pile up more meanwhile.
  return Flush();
}

Status CuboidFeed::Flush() {
  held_bytes_ = 0;
  return held_.empty() ? Status() : Send(std::exchange(held_, {}));
}

Status CuboidFeed::Send(const Slices& slices) {
  std::vector<std::pair<std::size_t, std::span<const pb::LearnedCuboid* const>>> pieces;
  for (const auto& [target, cuboids] : by_target_) {
    for (const auto some : cuboids | std::views::chunk(kCuboidsInAPiece))
      pieces.emplace_back(target, some);
  }
  // Builders start together, and mustn't all turn to the same fragment first.
  std::ranges::shuffle(pieces, std::minstd_rand(RandomId()));
  const cube::Sign sign =
      cluster::DropsRows(job_.request()) ? cube::Sign::kRemove : cube::Sign::kAdd;
  return ParallelFor(pieces.size(), job_.threads(), [&](std::size_t index) -> Status {
    SC_TRY(job_.Continue());
    const auto [target, cuboids] = pieces[index];
    const cube::Piece piece = SC_TRY(
        cube::ScanPiece(job_.request().plan().schema(), cuboids, slices, sign, job_.cancelled()));
    return stager_.Add(target, 1, piece.bytes);
  });
}

}  // namespace shellcube::node
