#include "node/storage/disk_keeper.h"

#include <algorithm>
#include <random>
#include <utility>

#include "base/random_id.h"
#include "cluster/commit/records.h"
#include "node/storage/state_room.h"

namespace shellcube::node {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kScrubBytesPerTick = 4 << 20;  // For each disk: 180 GB a day.
// So that the scrub doesn't read a nearly empty disk over and over.
constexpr auto kShortestPass = 30s;
// Disks that answer within this take turns on one thread, which keeps an idle node small.
constexpr auto kTurn = 100ms;

}  // namespace

DiskKeeper::DiskKeeper(store::Store& store)
    : store_(store),
      rounds_(store.Describe().disks_size()),
      workers_("disks", rounds_.size() + 1, Priority::kBackground) {}

void DiskKeeper::Tick() {
  store_.WatchDisks();
  for (std::size_t disk = 0; disk < rounds_.size(); ++disk) {
    Rounds& rounds = rounds_[disk];
    if (rounds.current.valid() && rounds.current.wait_for(0s) != std::future_status::ready)
      continue;
    std::packaged_task<void()> round([this, disk, &rounds] {
      store_.CheckDisk(disk);
      Reexamine(disk, rounds);
      Scrub(disk, rounds);
    });
    rounds.current = round.get_future();
    workers_.Post(std::move(round));
    rounds.current.wait_for(kTurn);
  }
  if (evening_.valid() && evening_.wait_for(0s) != std::future_status::ready) return;
  std::packaged_task<void()> evening([this] {
    SizeReserves();
    store_.EvenDisks();
  });
  evening_ = evening.get_future();
  workers_.Post(std::move(evening));
}

// Only the state tells the tables: a node lacks the files of some, and others share theirs.
void DiskKeeper::SizeReserves() {
  std::optional<store::FileName> latest;
  for (std::size_t disk = 0; disk < rounds_.size(); ++disk) {
    for (const store::FileName& file : store_.FilesOn(disk)) {
      if (file.shard.kind == pb::SHARD_KIND_STATE && (!latest || file.change > latest->change))
        latest = file;
    }
  }
  if (!latest || std::exchange(sized_for_, latest->digest) == latest->digest) return;
  const Result<pb::State> state = store_.Read(latest->digest).and_then([](const Bytes& bytes) {
    return cluster::DecodeState(bytes.view);
  });
  if (state) store_.ReserveForMarks(RoomForMarks(*state));
}

// These may be the last copies, so they don't wait for the scrub's credit.
void DiskKeeper::Reexamine(std::size_t disk, Rounds& rounds) {
  if (rounds.to_reexamine.empty() && Clock::now() >= rounds.next_reexamination) {
    rounds.next_reexamination = Clock::now() + kShortestPass;
    rounds.to_reexamine = store_.SetAsideOn(disk);
  }
  const Clock::time_point until = Clock::now() + kTick;
  for (; !rounds.to_reexamine.empty() && Clock::now() < until; rounds.to_reexamine.pop_back()) {
    store_.Reexamine(disk, rounds.to_reexamine.back());
  }
}

void DiskKeeper::Scrub(std::size_t disk, Rounds& rounds) {
  if (rounds.to_scrub.empty() && Clock::now() >= rounds.next_pass) {
    rounds.next_pass = Clock::now() + kShortestPass;
    rounds.to_scrub = store_.FilesOn(disk);
    // Otherwise a node that restarts often would never reach the last files.
    std::ranges::shuffle(rounds.to_scrub, std::minstd_rand(RandomId()));
  }
  // A file is paid for beforehand, or every disk would read a whole run beside the first queries.
  std::uint64_t& credit = rounds.scrub_credit_bytes;
  for (credit += kScrubBytesPerTick; !rounds.to_scrub.empty(); rounds.to_scrub.pop_back()) {
    const store::FileName& file = rounds.to_scrub.back();
    if (file.bytes > credit) return;
    credit -= std::min(credit, store_.Scrub(disk, file.digest));
  }
  credit = 0;
}

}  // namespace shellcube::node
