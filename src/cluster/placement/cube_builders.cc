#include "cluster/placement/cube_builders.h"

#include <algorithm>
#include <ranges>

#include "cluster/placement/builders.h"
#include "cluster/placement/cube_districts.h"
#include "cluster/transfer/files.h"

namespace shellcube::cluster {
namespace {

// Each that finds a broken link takes seconds. Between two whole racks there may be no end to them.
constexpr int kMostChoices = 3;

std::set<std::uint32_t> BuildersOf(const Targets& targets) {
  std::set<std::uint32_t> builders;
  for (const pb::BuildTarget& target : targets)
    builders.insert(target.builders().begin(), target.builders().end());
  return builders;
}

std::vector<Link> LinksOfPieces(const pb::BuildPlan& plan, const CubeDistricts& districts) {
  std::vector<std::set<std::uint32_t>> mergers;
  for (std::size_t district = 0; district < districts.size(); ++district)
    mergers.push_back(BuildersOf(districts.targets(district)));
  std::set<Link> links;
  const auto add = [&](std::uint32_t from, const std::set<std::uint32_t>& builders) {
    for (const std::uint32_t to : builders) {
      if (to != from) links.emplace(from, to);
    }
  };
  for (const pb::Node& node : plan.nodes()) {
    if (!node.is_slow()) add(node.id(), mergers[districts.Of(node.id())]);
  }
  // Only lists of learned cells are sent on. A district's other files are read from any holder.
  if (plan.has_pool() && districts.size() > 1) {
    const std::set<std::uint32_t> last = BuildersOf(plan.cubes());
    for (const std::uint32_t merger : mergers | std::views::join) add(merger, last);
  }
  return {links.begin(), links.end()};
}

}  // namespace

void MarkSlow(const std::set<std::uint32_t>& which, Nodes& nodes) {
  for (pb::Node& node : nodes) {
    if (which.contains(node.id())) node.set_is_slow(true);
  }
}

void ChooseCubeBuilders(pb::BuildPlan& plan, std::size_t count) {
  std::vector<pb::BuildTarget*> cubes;
  for (pb::BuildTarget& cube : *plan.mutable_cubes()) cubes.emplace_back(&cube)->clear_builders();
  ChooseBuilders(plan.nodes(), cubes, count);
}

Nodes ChooseReachableCubeBuilders(pb::BuildPlan& plan, std::size_t count,
                                  std::size_t district_nodes, const FindBroken& find_broken) {
  for (int choices = 1;; ++choices) {
    ChooseCubeBuilders(plan, count);
    std::vector<Link> broken = find_broken(LinksOfPieces(plan, {plan, district_nodes}));
    const auto spare = std::ranges::count(plan.nodes(), false, &pb::Node::is_slow) - kCopies;
    if (broken.empty() || choices == kMostChoices || spare <= 0) {
      Nodes feeders = plan.nodes();
      MarkSlow(broken | std::views::keys | std::ranges::to<std::set>(), feeders);
      return feeders;
    }
    MarkSlow(CutOffNodes(std::move(broken), spare), *plan.mutable_nodes());
  }
}

}  // namespace shellcube::cluster
