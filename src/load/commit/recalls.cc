#include "load/commit/recalls.h"

#include <algorithm>
#include <atomic>
#include <functional>

namespace shellcube::load {

cluster::IsMet Recalls::Pass(std::vector<pb::Recall> recalls) {
  std::map<std::uint64_t, std::vector<pb::Recall>> here;
  std::vector<pb::Recall> elsewhere;
  for (pb::Recall& recall : recalls) {
    (own_.contains(recall.feed()) ? here[recall.feed()] : elsewhere).push_back(std::move(recall));
  }
  const auto open = std::make_shared<std::atomic<std::size_t>>(here.size());
  for (auto& [feed, its_recalls] : here) {
    resending_.emplace_back(
        [&feeder = *own_[feed], some = std::move(its_recalls), open](const std::stop_token& stop) {
          feeder.Resend(some, stop);
          --*open;
        });
  }
  return [open, others = elsewhere.empty() ? nullptr : server_->Recall(std::move(elsewhere))] {
    return (!others || others()) && *open == 0;
  };
}

}  // namespace shellcube::load
