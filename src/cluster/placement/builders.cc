#include "cluster/placement/builders.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>
#include <vector>

#include "cluster/placement/chooser.h"

namespace shellcube::cluster {
namespace {

// A node that seems slower still was more likely paused, or is the controller's to find slow.
constexpr double kSlowestPace = 4;
constexpr double kQuickestPace = 0.5;

// The builders of one rank.
class Rank {
 public:
  explicit Rank(const Nodes& nodes) {
    const bool are_all_slow = std::ranges::all_of(nodes, &pb::Node::is_slow);
    for (const pb::Node& node : nodes) {
      if (are_all_slow || !node.is_slow()) builders_[node.id()] = {&node, PaceOf(node)};
    }
  }

  [[nodiscard]] std::size_t nodes() const { return builders_.size(); }

  std::vector<std::uint32_t> Choose(std::span<pb::BuildTarget* const> targets) {
    std::vector<std::uint32_t> chosen;
    for (const pb::BuildTarget* target : targets)
      ++builders_[chosen.emplace_back(Soonest(*target))].tasks;
    // Work then passes along the ring, away from a stretch of slow or lost nodes.
    for (bool has_moved = true; std::exchange(has_moved, false);) {
      for (auto [target, node] : std::views::zip(targets, chosen)) {
        --builders_[node].tasks;
        const std::uint32_t other = Soonest(*target);
        if (builders_[other].EndOfNext() < builders_[node].EndOfNext()) {
          node = other;
          has_moved = true;
        }
        ++builders_[node].tasks;
      }
    }
    return chosen;
  }

 private:
  struct Builder {
    const pb::Node* node = nullptr;
    double pace = 1;
    int tasks = 0;

    [[nodiscard]] double EndOfNext() const { return pace * (tasks + 1); }
  };

  [[nodiscard]] std::uint32_t Soonest(const pb::BuildTarget& target) const {
    const auto is_free = [&](std::uint32_t node) {
      return builders_.contains(node) && !std::ranges::contains(target.builders(), node);
    };
    std::vector<std::uint32_t> free;
    std::ranges::copy_if(target.homes(), std::back_inserter(free), is_free);
    if (free.empty())
      std::ranges::copy_if(std::views::keys(builders_), std::back_inserter(free), is_free);
    std::vector<const pb::Node*> earlier;
    for (const std::uint32_t node : target.builders()) earlier.push_back(builders_.at(node).node);
    std::vector<std::pair<Drawbacks, double>> ranks;
    for (const std::uint32_t node : free) {
      const Builder& builder = builders_.at(node);
      ranks.emplace_back(DrawbacksOf(*builder.node, target.homes(), earlier), builder.EndOfNext());
    }
    return free[std::ranges::min_element(ranks) - ranks.begin()];
  }

  std::map<std::uint32_t, Builder> builders_;
};

}  // namespace

double PaceOf(const pb::Node& node) { return node.build_pace() > 0 ? node.build_pace() : 1; }

void ChooseBuilders(const Nodes& nodes, std::span<pb::BuildTarget* const> targets,
                    std::size_t count) {
  const Rank idle(nodes);
  for (std::size_t rank = 0; rank < std::min(count, idle.nodes()); ++rank) {
    const std::vector<std::uint32_t> chosen = Rank(idle).Choose(targets);
    for (const auto [target, node] : std::views::zip(targets, chosen)) target->add_builders(node);
  }
}

std::map<std::uint32_t, double> PacesAfter(const Nodes& nodes,
                                           const std::map<std::uint32_t, double>& seconds) {
  auto sorted = std::views::values(seconds) | std::ranges::to<std::vector>();
  std::ranges::sort(sorted);
  std::map<std::uint32_t, double> paces;
  for (const pb::Node& node : nodes) {
    const auto timed = seconds.find(node.id());
    const double seen = timed == seconds.end() ? 1 : timed->second / sorted[sorted.size() / 2];
    const double pace = std::clamp(seen, kQuickestPace, kSlowestPace);
    paces[node.id()] = node.build_pace() > 0 ? std::sqrt(node.build_pace() * pace) : pace;
  }
  return paces;
}

}  // namespace shellcube::cluster
