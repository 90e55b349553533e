#include "cluster/witness/rival_states.h"

#include <algorithm>
#include <format>
#include <map>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/file_digest.h"
#include "cluster/commit/commit_rules.h"
#include "cluster/commit/records.h"
#include "cluster/placement/pinned_files.h"
#include "cluster/transfer/ask_all.h"
#include "cluster/transfer/files.h"
#include "cluster/transfer/relayout.h"
#include "cluster/witness/lineage.h"
#include "cluster/witness/state_mark.h"
#include "store/recovery_tag.h"

namespace shellcube::cluster {
namespace {

constexpr std::chrono::seconds kListTimeout{30};

// Early releases listed no commands, and only their epochs tell.
bool Follows(const pb::State& later, const pb::State& state) {
  if (!state.commands().empty()) {
    return later.commands_size() > state.commands_size() && HasCommandsOf(later, state);
  }
  pb::Root root = RootOf(state, {});
  root.set_published(true);
  return (!later.commands().empty() || later.epoch() > state.epoch()) && !Diverge(later, root);
}

bool HasFacts(const pb::State& state) {
  return std::ranges::any_of(LiveTables(state), [](const auto& one) { return RowsOf(one) > 0; });
}

// They differ only in where their files are.
Rival OneOf(const std::vector<Rival>& alike) {
  Rival best = std::ranges::max(alike, {}, [](const Rival& one) {
    return std::tuple(one.is_whole, !one.is_leftover, one.is_named, one.snapshot.root.version());
  });
  const bool is_leftover = best.is_leftover;
  for (const Rival& one : alike) {
    // No version is made before its parent is published.
    const bool has_child = !is_leftover && !one.is_leftover &&
                           one.snapshot.root.version() != best.snapshot.root.version();
    best.is_named |= one.is_named;
    best.is_published |= one.is_published || has_child;
  }
  return best;
}

// Whether `root` has another state at that version. A missing mark shows so only after one that is
// there, since a history may have begun under a release that made none.
bool PassesOver(const pb::Root& root, const pb::Root& rival, std::span<const Rival> stored) {
  const auto is_listed_before = [&](const Rival& one) {
    const pb::Root& earlier = one.snapshot.root;
    return earlier.version() < rival.version() &&
           ListsState(root, earlier.version(), earlier.state());
  };
  return rival.version() <= LastPublished(root) && std::ranges::any_of(stored, is_listed_before) &&
         !ListsState(root, rival.version(), rival.state());
}

std::vector<Rival> ReadNamed(net::Network& network, std::span<const pb::Root> roots,
                             bool has_histories) {
  std::vector<Rival> named;
  for (const pb::Root& root : roots) {
    const auto has_passed = [&](const Rival& one) {
      const pb::Root& later = one.snapshot.root;
      if (later.incarnation() != root.incarnation()) {
        return !IsPending(later) && !Diverge(later, root);
      }
      return Includes(later, root) || (!has_histories && LastPublished(later) >= root.version());
    };
    if (root.version() == 0 || std::ranges::any_of(named, has_passed)) continue;
    auto state = ReadState(network, root);
    if (!state) continue;
    const auto shows_published = [&](const pb::Root& later) {
      return LastPublished(later) >= root.version() && Includes(later, root);
    };
    named.push_back({.snapshot = {root, *std::move(state)},
                     .is_named = true,
                     .is_published = std::ranges::any_of(roots, shows_published),
                     .is_leftover = IsPending(root)});
  }
  return named;
}

// Nodes that were put back from a snapshot take a later root from whoever knows one, and then no
// root names the state that they have. Changes that lost a race have left states too.
std::vector<Rival> ReadStored(net::Network& network, const std::vector<pb::Node>& nodes,
                              std::span<const pb::Root> roots, bool has_histories) {
  const auto lists = AskAll<pb::Inventory>(network, nodes, kListTimeout,
                                           [](const pb::Node&) { return pb::InventoryRequest(); });
  std::map<Digest, pb::StoredFile> states;
  for (const auto& [node, list] : std::views::zip(nodes, lists)) {
    if (!list) continue;
    for (const pb::StoredFile& one : list->files()) {
      if (one.shard().kind() != pb::SHARD_KIND_STATE) continue;
      pb::StoredFile& known = states.try_emplace(DigestOf(one.file()), one).first->second;
      known.mutable_file()->add_holders(node.id());
    }
  }
  const Nodes sources(nodes.begin(), nodes.end());
  Files files(network, sources);
  std::vector<Rival> stored;
  for (const pb::StoredFile& one : std::views::values(states)) {
    auto state =
        files.Get(one.file()).and_then([](const Bytes& bytes) { return DecodeState(bytes.view); });
    if (!state || state->version() == 0) continue;
    Rival rival;
    for (const pb::Root& root : roots) {
      if (!ListsState(root, state->version(), one.file())) continue;
      rival.is_named = true;
      rival.is_published |= LastPublished(root) >= state->version();
    }
    rival.is_leftover = !rival.is_published && store::IsRecoveryTag(one.change());
    rival.snapshot = {RootOf(*state, one.file()), *std::move(state)};
    stored.push_back(std::move(rival));
  }
  const auto may_have_won = [&](const Rival& one) {
    return one.is_named || has_histories || std::ranges::none_of(roots, [&](const pb::Root& root) {
             return PassesOver(root, one.snapshot.root, stored);
           });
  };
  return stored | std::views::filter(may_have_won) | std::ranges::to<std::vector>();
}

}  // namespace

std::string NameOf(const pb::State& state) {
  const auto& commands = state.commands();
  const auto epoch = static_cast<std::uint32_t>(state.lineage() + state.epoch());
  return std::format("{:08x}", commands.empty() ? epoch : *commands.rbegin());
}

std::vector<Rival> NarrowDown(std::vector<Rival> found, bool has_histories) {
  std::map<std::string, std::vector<Rival>> by_name;
  for (Rival& one : found) by_name[NameOf(one.snapshot.state)].push_back(std::move(one));
  auto all =
      by_name | std::views::values | std::views::transform(OneOf) | std::ranges::to<std::vector>();
  for (Rival& one : all) {
    one.is_published |= std::ranges::any_of(
        all, [&](const Rival& later) { return Follows(later.snapshot.state, one.snapshot.state); });
  }
  const auto is_left = [&](const Rival& one) {
    if (has_histories && IdOf(one.snapshot.root) != 0) return true;
    const bool is_fallback = one.is_whole && HasFacts(one.snapshot.state);
    return std::ranges::none_of(all, [&](const Rival& later) {
      return (later.is_named || later.is_published) && (later.is_whole || !is_fallback) &&
             Follows(later.snapshot.state, one.snapshot.state);
    });
  };
  return all | std::views::filter(is_left) | std::ranges::to<std::vector>();
}

std::vector<Rival> FindRivals(net::Network& network, const std::vector<pb::Node>& nodes,
                              std::vector<pb::Root> roots, bool has_histories) {
  std::ranges::sort(roots, Outranks);
  roots.erase(std::ranges::unique(roots, SameVersion).begin(), roots.end());
  std::vector<Rival> found = ReadNamed(network, roots, has_histories);
  // A controller stores the latest state again from its memory, even if the files are gone.
  const Whereabouts files = Whereabouts::Ask(network, nodes);
  const auto locate = [&](Rival& rival) {
    const pb::State& state = rival.snapshot.state;
    rival.is_whole = std::ranges::none_of(ShardsOf(state), [&](const pb::Shard& shard) {
      return std::ranges::any_of(shard.files(),
                                 [&](const pb::File& file) { return files.IsGone(state, file); });
    });
    pb::File file = rival.snapshot.root.state();
    files.AddCopies(file);
    for (const pb::Node& node : nodes) {
      if (std::ranges::contains(file.holders(), node.id())) rival.holders.insert(node.name());
    }
  };
  std::ranges::for_each(found, locate);
  if (found.empty() || !std::ranges::all_of(found, &Rival::is_whole)) {
    std::vector<Rival> stored = ReadStored(network, nodes, roots, has_histories);
    std::ranges::for_each(stored, locate);
    std::ranges::move(stored, std::back_inserter(found));
  }
  return NarrowDown(std::move(found), has_histories);
}

}  // namespace shellcube::cluster
