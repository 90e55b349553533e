#include "controller/purge_laggards.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace shellcube::controller {
namespace {

// A transaction has at most 128 operations.
constexpr std::size_t kAtOnce = 100;

}  // namespace

Status PurgeLaggards::Record(const View& view, const Liveness& liveness) {
  const pb::State& state = view.snapshot->state;
  const std::uint64_t purged = std::min(view.purged_version, state.erasure_version());
  const std::scoped_lock lock(mutex_);
  std::map<std::string, bool> answers;
  for (const pb::Node& node : state.nodes()) {
    if (const Sighting& seen = liveness[node.id()]; seen.alive)
      answers[node.name()] = !seen.HasPurged(purged);
  }
  for (const auto& [name, version] : gateways_.TakeAnswers()) answers[name] = version < purged;
  for (const auto& [name, lags] : answers) {
    // The view may be older than this controller's last write. And only the leader, which has the
    // members cleaned, takes back what another has seen.
    const bool has_changed = std::exchange(heard_[name], lags) != lags;
    if (has_changed || (view.laggards.contains(name) != lags && (lags || view.term)))
      unstored_[name] = lags;
  }
  while (view.catalog_up && !unstored_.empty()) {
    cluster::Transaction write;
    for (const auto& [name, lags] : unstored_ | std::views::take(kAtOnce)) {
      const std::string key = kLaggardsPrefix + name;
      lags ? write.puts.push_back({.key = key}) : write.deleted_keys.push_back(key);
    }
    SC_TRY(catalog_.Apply(write));
    unstored_.erase(unstored_.begin(),
                    std::ranges::next(unstored_.begin(), kAtOnce, unstored_.end()));
  }
  return {};
}

}  // namespace shellcube::controller
