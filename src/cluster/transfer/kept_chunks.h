// A feed's chunks of facts go only to each slice's first builder. The feeder keeps them, and sends
// them to a reserve if that is recalled to build. See journal/night-moves-less.md.
#pragma once

#include <absl/base/thread_annotations.h>

#include <cstdint>
#include <functional>
#include <mutex>
#include <set>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "cluster/transfer/stager.h"
#include "proto/build.pb.h"

namespace shellcube::cluster {

struct Keeping {
  // Chunks beyond these go to two builders at once, and a third can then never have them all.
  std::uint64_t most_bytes = 0;
  // The nodes that would be lost together with this process. Their chunks go to a reserve at once.
  std::set<std::uint32_t> nodes_here;
};

// Thread-safety: any number of threads may Stage at once, and afterwards Resend.
class KeptChunks {
 public:
  // Requires: `peers` and `plan` outlive it.
  KeptChunks(Peers& peers, const pb::BuildPlan& plan, Keeping keeping);

  // As Stager::Add.
  Status Stage(Stager& stager, std::size_t target, std::uint64_t rows, std::string_view bytes);

  // Fills in `doubled`.
  void Describe(pb::FeedReceipt& receipt) const;

  // It does what it can, since a builder checks that it has every row.
  // Requires: they are all for the feed that was staged.
  void Resend(std::span<const pb::Recall> recalls, const std::stop_token& stop) const;

 private:
  struct Kept {
    std::uint64_t number = 0;
    std::uint64_t rows = 0;
    std::string bytes;
  };
  struct Slice {
    std::vector<Kept> chunks;
    bool is_doubled = false;  // Even what is kept.
  };

  bool Keep(const Stager::Chunk& chunk);

  Peers& peers_;
  const pb::BuildPlan& plan_;
  std::mutex mutex_;  // While chunks are staged.
  std::uint64_t room_bytes_ ABSL_GUARDED_BY(mutex_);
  std::vector<Slice> slices_;
};

// What the feeds must send before `builder` can build that one of the plan's slices.
std::vector<pb::Recall> RecallsFor(std::uint32_t builder, int target, const Targets& slices,
                                   std::span<const pb::FeedReceipt> receipts);

// Passes recalls to their feeders, and doesn't wait. The result says whether they have all done
// what they can.
using IsMet = std::function<bool()>;
using Recaller = std::function<IsMet(std::vector<pb::Recall>)>;

}  // namespace shellcube::cluster
