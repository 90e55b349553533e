// Decides which builders a feed may go on without.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <mutex>
#include <ranges>
#include <set>

#include "proto/build.pb.h"

namespace shellcube::cluster {

// As DroppedBuilders::Drop. It may block.
using DropBuilder = std::function<bool(std::uint32_t node, bool is_only_slow)>;

// A builder must have all of a target's chunks, so the feeds of one batch share one of these. Left
// to themselves, each might drop another of two slow builders. Thread-safety: any thread.
class DroppedBuilders {
 public:
  // False for one that is only slow, and is the last of a target's first two. It is then to be
  // waited for, since feeds may not have kept all that a third would need. A plan with no reserves
  // is cheap to feed again.
  bool Drop(const google::protobuf::RepeatedPtrField<pb::BuildTarget>& targets, std::uint32_t node,
            bool is_only_slow) {
    const std::scoped_lock lock(mutex_);
    const auto needs_it = [&](const pb::BuildTarget& target) {
      return target.builders_size() > 1 &&
             std::ranges::all_of(target.builders() | std::views::take(2),
                                 [&](std::uint32_t builder) {
                                   return builder == node || dropped_.contains(builder);
                                 });
    };
    if (is_only_slow && std::ranges::any_of(targets, needs_it)) return false;
    dropped_.insert(node);
    return true;
  }

 private:
  std::mutex mutex_;
  std::set<std::uint32_t> dropped_;
};

}  // namespace shellcube::cluster
