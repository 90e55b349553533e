#include "node/build/cube_feed.h"

#include "base/parallel.h"
#include "base/random_id.h"
#include "cube/builder.h"

namespace shellcube::node {
namespace {

// Held pieces may take this fraction of the builds' memory, on top of it.
constexpr std::uint64_t kHeldShare = 4;
// A piece has a cost for each column of each group, which outweighs that of fewer rows than this.
constexpr std::size_t kWantedPieceRows = 1 << 14;

}  // namespace

CubeFeed::CubeFeed(BuildJob& job, cube::Sign sign)
    : job_(job),
      plan_(job.request().plan()),
      sign_(sign),
      stager_(job.peers(), plan_.change(), plan_.cubes()),
      gatherer_(plan_.schema(), kWantedPieceRows),
      held_(plan_.cubes_size()) {}

Status CubeFeed::Add(fragment::Facts facts, std::size_t threads) {
  return gatherer_.Add(std::move(facts), std::bind_front(&CubeFeed::Aggregate, this, threads));
}

Status CubeFeed::Aggregate(std::size_t threads, const fragment::Facts& facts) {
  std::vector<cube::Piece> pieces = cube::BuildPieces(plan_.layout(), facts, threads, sign_);
  const std::uint64_t limit =
      job_.gate().budget_bytes() / kHeldShare / std::max<std::size_t>(pieces.size(), 1);
  for (std::size_t target = 0; target < held_.size(); ++target) {
    const std::uint32_t fragment = plan_.cubes(static_cast<int>(target)).key().id();
    if (fragment >= pieces.size()) continue;
    cube::Piece& piece = pieces[fragment];
    std::unique_lock lock(mutex_);
    Held& held = held_[target];
    held.bytes += held.pieces.emplace_back(Bytes::Own(std::move(piece.bytes))).view.size();
    if (held.bytes < limit) continue;
    const Held full = std::exchange(held, {});
    lock.unlock();
    SC_TRY(Send(target, full));
  }
  return {};
}

Status CubeFeed::Send(std::size_t target, const Held& held) {
  SC_TRY(job_.Continue());
  if (held.pieces.empty()) return {};
  if (held.pieces.size() == 1) return stager_.Add(target, 1, held.pieces.front().view);
  const cube::BuildMemory memory(job_.gate().most_bytes());
  return stager_.Add(target, 1,
                     SC_TRY(cube::Merge(held.pieces, cube::Form::kPiece, {}, memory)).bytes);
}

Result<pb::FeedReceipt> CubeFeed::Finish() {
  SC_TRY(gatherer_.Flush(std::bind_front(&CubeFeed::Aggregate, this, job_.threads())));
  // Builders finish together, and mustn't all turn to the same fragment first.
  const std::size_t first = RandomId() % held_.size();
  SC_TRY(ParallelFor(held_.size(), job_.threads(), [&](std::size_t turn) {
    const std::size_t target = (first + turn) % held_.size();
    return Send(target, std::exchange(held_[target], {}));
  }));
  return stager_.Finish();
}

}  // namespace shellcube::node
