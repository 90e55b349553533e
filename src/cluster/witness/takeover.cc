#include "cluster/witness/takeover.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <format>
#include <functional>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <tuple>

#include "base/file_digest.h"
#include "base/random_id.h"
#include "cluster/commit/bootstrap.h"
#include "cluster/commit/change.h"
#include "cluster/commit/commit_rules.h"
#include "cluster/commit/records.h"
#include "cluster/placement/membership.h"
#include "cluster/placement/pinned_files.h"
#include "cluster/placement/placement.h"
#include "cluster/placement/twins.h"
#include "cluster/rights/spare_access.h"
#include "cluster/transfer/ask_all.h"
#include "cluster/transfer/files.h"
#include "cluster/transfer/relayout.h"
#include "cluster/witness/bystanders.h"
#include "cluster/witness/promises.h"
#include "cluster/witness/state_mark.h"
#include "cluster/witness/witness_client.h"

namespace shellcube::cluster {
namespace {

// Long enough for a witness that has just started to catch up, if it can.
constexpr std::chrono::seconds kPatience{3};
constexpr std::chrono::seconds kListTimeout{30};
// Long enough for a slow disk's sync.
constexpr std::chrono::seconds kVoteTimeout{10};

using Census = std::map<std::string, pb::WitnessReply>;  // By the node's name.

Status CheckOneHistory(const Census& replies) {
  std::map<std::pair<std::uint64_t, std::uint32_t>, std::vector<std::string>> holders;
  for (const auto& [name, reply] : replies) holders[{reply.version(), reply.id()}].push_back(name);
  for (const std::vector<std::string>& some : std::views::values(holders)) {
    for (const std::vector<std::string>& others : std::views::values(holders)) {
      const pb::Root& a = replies.at(some.front()).root();
      const pb::Root& b = replies.at(others.front()).root();
      if (!Diverge(a, b)) continue;
      return Fail(
          code::kConflict,
          std::format("there are two histories: one up to epoch {} on {}, and another up "
                      "to epoch {} on {}",
                      a.epoch(), absl::StrJoin(some, ", "), b.epoch(), absl::StrJoin(others, ", ")),
          "Choose one with 'shellcube recover --keep NODE'.");
    }
  }
  return {};
}

std::optional<Snapshot> LatestReadable(net::Network& network, std::vector<pb::Root> roots) {
  std::ranges::sort(roots, Outranks);
  roots.erase(std::ranges::unique(roots, SameVersion).begin(), roots.end());
  for (pb::Root& root : roots) {
    if (root.version() == 0) break;
    if (auto state = ReadState(network, root)) return Snapshot{std::move(root), *std::move(state)};
  }
  return std::nullopt;
}

bool HasLostFiles(const pb::State& state, auto&& shards, const Whereabouts& found) {
  return std::ranges::any_of(shards, [&](const pb::Shard& shard) {
    return std::ranges::any_of(shard.files(),
                               [&](const pb::File& file) { return found.IsGone(state, file); });
  });
}

// Whether going back from `latest` would give up a batch of a table that has all its files,
// or empty one that still has some of its runs.
bool LacksIntactBatch(const pb::State& earlier, const pb::State& latest, const Whereabouts& found) {
  return std::ranges::any_of(LiveTables(latest), [&](const pb::Table& table) {
    const auto then = std::ranges::find(earlier.tables(), table.id(), &pb::Table::id);
    const auto is_lacking = [&](const pb::Batch& batch) {
      return batch.rows() > 0 && batch.retracted_epoch() == 0 &&
             (then == earlier.tables().end() || batch.number() > then->batches());
    };
    const bool was_empty = then == earlier.tables().end() || RowsOf(*then) == 0;
    const auto has_run_left = [&](const pb::Shard& shard) {
      return shard.key().kind() == pb::SHARD_KIND_SLICE &&
             std::ranges::any_of(shard.files(), [&](const pb::File& file) {
               return found.copies.contains(DigestOf(file));
             });
    };
    return std::ranges::any_of(table.batch_log(), is_lacking) && RowsOf(table) > 0 &&
           (!HasLostFiles(latest, table.shards(), found) ||
            (was_empty && std::ranges::any_of(table.shards(), has_run_left)));
  });
}

// Whether it removes facts, and its parent hadn't been cleaned up, so it may never have committed.
bool MayBeAbandonedErasure(const pb::State& state, std::span<const Snapshot> stored) {
  return state.erasure_version() == state.version() &&
         std::ranges::any_of(stored, [&](const Snapshot& other) {
           return other.state.commands_size() + 1 == state.commands_size();
         });
}

// Whether `root` has another state at that version. A missing mark shows so only after one that is
// there, since a history may have begun under a release that made none.
bool PassesOver(const pb::Root& root, const pb::Root& rival, std::span<const Snapshot> stored) {
  return rival.version() <= root.version() &&
         std::ranges::any_of(stored,
                             [&](const Snapshot& earlier) {
                               return earlier.root.version() < rival.version() &&
                                      ListsState(root, earlier.root.version(),
                                                 earlier.root.state());
                             }) &&
         !ListsState(root, rival.version(), rival.state());
}

struct Stored {
  Snapshot snapshot;
  std::vector<pb::State> rivals;  // See TakeoverPlan.
};

// Nodes that were put back from a snapshot take a later root from whoever knows one, and then no
// root names the state that they have. Changes that lost a race leave states of the same number.
// The ancestors that `roots` list tell which won. Failing that, the one that holds more is taken,
// or else the later, since a writer that loses to an earlier one tries again. Only one that `suits`
// is taken.
std::optional<Stored> LatestStored(net::Network& network, const std::vector<pb::Node>& nodes,
                                   std::span<const pb::Root> roots,
                                   const std::function<bool(const pb::State&)>& suits) {
  const auto lists = AskAll<pb::Inventory>(network, nodes, kListTimeout,
                                           [](const pb::Node&) { return pb::InventoryRequest(); });
  std::map<Digest, pb::File> states;
  std::set<Digest> of_takeovers;
  std::map<Digest, std::uint64_t> tags;
  for (const auto& [node, list] : std::views::zip(nodes, lists)) {
    if (!list) continue;
    for (const pb::StoredFile& stored : list->files()) {
      if (stored.shard().kind() != pb::SHARD_KIND_STATE) continue;
      if (store::IsTakeoverTag(stored.change())) of_takeovers.insert(DigestOf(stored.file()));
      tags.try_emplace(DigestOf(stored.file()), stored.change());
      states.try_emplace(DigestOf(stored.file()), stored.file())
          .first->second.add_holders(node.id());
    }
  }
  const Nodes sources(nodes.begin(), nodes.end());
  Files files(network, sources);
  std::vector<Snapshot> candidates;
  for (const pb::File& file : std::views::values(states)) {
    auto state =
        files.Get(file).and_then([](const Bytes& bytes) { return DecodeState(bytes.view); });
    if (!state || state->version() == 0 || !suits(*state)) continue;
    candidates.push_back({RootOf(*state, file), *std::move(state)});
  }
  if (candidates.empty()) return std::nullopt;
  const auto evidence = [&](const Snapshot& candidate) {
    const pb::State& state = candidate.state;
    const pb::File& file = candidate.root.state();
    const bool is_listed = std::ranges::any_of(
        roots, [&](const pb::Root& root) { return ListsState(root, state.version(), file); });
    const auto passes_over = [&](const pb::Root& root) {
      return PassesOver(root, candidate.root, candidates);
    };
    const bool may_have_won = is_listed || (std::ranges::none_of(roots, passes_over) &&
                                            !MayBeAbandonedErasure(state, candidates));
    // A takeover may have failed, and has no facts beyond the last version that it heard of.
    const bool is_doubtful = !is_listed && of_takeovers.contains(DigestOf(file));
    return std::tuple(may_have_won, state.version() - (is_doubtful ? kTakeoverLeap : 0), is_listed);
  };
  const auto rank = [&](const Snapshot& candidate) {
    const pb::State& state = candidate.state;
    return std::tuple(evidence(candidate), state.epoch(), state.commands_size(), state.last_stamp(),
                      tags.at(DigestOf(candidate.root.state())));
  };
  const Snapshot& best = *std::ranges::max_element(candidates, {}, rank);
  Stored stored{.snapshot = best};
  for (const Snapshot& other : candidates) {
    auto own = evidence(other);
    // That an erasure was abandoned is only a guess.
    if (MayBeAbandonedErasure(other.state, candidates))
      std::get<0>(own) = std::get<0>(evidence(best));
    if (own == evidence(best) && !HasCommandsOf(best.state, other.state))
      stored.rivals.push_back(other.state);
  }
  return stored;
}

void CallRoll(const Census& replies, TakeoverPlan& plan) {
  const pb::Root& root = plan.base.root;
  for (const pb::Node& node : root.contacts()) {
    if (!std::ranges::contains(WitnessesOf(root), node.id())) continue;
    const auto found = replies.find(node.name());
    if (found == replies.end()) {
      plan.silent.push_back(node.name());
    } else if (found->second.unread()) {
      plan.unread.push_back(node.name());
    } else if (found->second.version() == 0) {
      plan.empty.push_back(node.name());
    }
  }
  const auto votes = [&](std::uint32_t id) {
    const auto node = std::ranges::find(plan.answering, id, &pb::Node::id);
    return node != plan.answering.end() && replies.at(node->name()).caught_up();
  };
  plan.is_needed = !plan.is_confirmed || plan.promised_epoch > 0 || !HasWriteQuorum(root, votes);
}

void NoteStrangers(std::span<const pb::Node> nodes, TakeoverPlan& plan) {
  for (const pb::Node& node : nodes) {
    const auto clashes = [&](const pb::Node& other) {
      return other.id() == node.id() || other.name() == node.name();
    };
    if (std::ranges::none_of(plan.base.state.nodes(), clashes) &&
        std::ranges::none_of(plan.strangers, clashes)) {
      plan.strangers.push_back(node);
    }
  }
}

// The configuration may be older than the cluster, so every node that is heard of is asked too.
class Poll {
 public:
  explicit Poll(net::Network& network) : network_(network) {}

  // Returns whether any of them had yet to be asked.
  template <class Nodes>
  bool Ask(const Nodes& nodes) {
    std::vector<pb::Node> fresh;
    for (const pb::Node& node : nodes) {
      if (!replies.contains(node.name()) && asked_.emplace(node.name(), node.address()).second) {
        fresh.push_back(node);
      }
    }
    if (fresh.empty()) return false;
    std::vector<pb::Node> named;
    for (const auto& [node, reply] : std::views::zip(fresh, AskForRoots(network_, fresh))) {
      if (!reply || !replies.emplace(node.name(), *reply).second) continue;
      answering.push_back(node);
      std::ranges::copy(reply->root().contacts(), std::back_inserter(named));
    }
    Ask(named);
    return true;
  }

  Census replies;
  std::vector<pb::Node> answering;

 private:
  net::Network& network_;
  std::set<std::pair<std::string, std::string>> asked_;  // Names and addresses.
};

void NoteJury(const pb::Root& root, TakeoverPlan& plan) {
  std::vector<std::uint32_t> jury;
  std::ranges::copy_if(root.witnesses(), std::back_inserter(jury),
                       [&](std::uint32_t node) { return plan.stamps.contains(node); });
  if (!root.witnesses().empty()) plan.juries.insert(std::move(jury));
}

void NoteHistory(const pb::Root& root, TakeoverPlan& plan) {
  plan.last_version = std::max(plan.last_version, root.version());
  plan.last_epoch = std::max(plan.last_epoch, root.epoch());
  plan.heard.insert(root.lineage().begin(), root.lineage().end());
  NoteJury(root, plan);
}

// `roots` are those from elsewhere than the poll.
Result<TakeoverPlan> ChooseBase(net::Network& network, const Poll& poll,
                                std::vector<pb::Root> roots, const std::string& keep) {
  const Census& replies = poll.replies;
  TakeoverPlan plan{.answering = poll.answering};
  for (const pb::WitnessReply& reply : std::views::values(replies)) {
    roots.push_back(reply.root());
    plan.last_version = std::max(plan.last_version, reply.fork().version());
  }
  for (const pb::Node& node : plan.answering)
    plan.stamps[node.id()] = replies.at(node.name()).stamp();
  for (const pb::Root& root : roots) NoteHistory(root, plan);
  plan.committed_epoch = plan.last_epoch;
  if (keep.empty()) {
    SC_TRY(CheckOneHistory(replies));
    // The catalog's root may be of a history that no node has any longer.
    std::erase_if(roots, [&](const pb::Root& root) {
      return std::ranges::any_of(std::views::values(replies),
                                 [&](const auto& reply) { return Diverge(root, reply.root()); });
    });
  } else if (replies.contains(keep)) {
    roots = {replies.at(keep).root()};
  } else {
    return Fail(code::kUnavailable, std::format("no node named {} answers", keep), "Start it.");
  }
  std::optional<Snapshot> base = LatestReadable(network, roots);
  // The witnesses would go on to a later root, though nobody can read it.
  plan.is_confirmed = base && std::ranges::none_of(roots, [&](const pb::Root& root) {
                        return root.version() > base->root.version();
                      });
  if (keep.empty()) {
    // A controller stores the latest state again from its memory, even if the files are gone.
    const Whereabouts found = Whereabouts::Ask(network, poll.answering);
    const auto is_whole = [&](const pb::State& state) {
      return !HasLostFiles(state, ShardsOf(state), found);
    };
    // A later one means that the cluster has gone on, and cleaned up, unless a takeover left it.
    const auto suits = [&](const pb::State& state) {
      return is_whole(state) && !(base && store::HasLeapt(base->root.version(), state.version()));
    };
    const auto take = [&](Stored stored) {
      base = std::move(stored.snapshot);
      plan.rivals = std::move(stored.rivals);
    };
    if (!base || !is_whole(base->state)) {
      auto whole = LatestStored(network, poll.answering, roots, suits);
      if (whole && (!base || (whole->snapshot.root.version() < base->root.version() &&
                              !LacksIntactBatch(whole->snapshot.state, base->state, found)))) {
        take(*std::move(whole));
        plan.is_confirmed = false;
      }
    }
    if (!base) {
      auto any =
          LatestStored(network, poll.answering, roots, [](const pb::State&) { return true; });
      if (any) take(*std::move(any));
    }
  }
  if (!base) {
    return Fail(code::kUnavailable, "no version is left whose state can be read",
                "Start the nodes that are down, or restore a backup into a new cluster.");
  }
  plan.base = *std::move(base);
  NoteHistory(plan.base.root, plan);
  for (const pb::Root& root : roots) {
    if (root.version() <= plan.base.root.version()) continue;
    for (const pb::Node& node : root.contacts()) {
      if (std::ranges::contains(root.state().holders(), node.id()) &&
          !replies.contains(node.name())) {
        plan.silent_holders.insert(node.name());
      }
    }
  }
  return plan;
}

// It hears the nodes that have no vote too, and stops no commit if it fails.
Status CheckStill(net::Network& network, const TakeoverPlan& plan) {
  for (const auto& reply : AskForRoots(network, plan.answering)) {
    if (!reply || reply->version() <= plan.last_version) continue;
    return Fail(code::kConflict, "the cluster has committed meanwhile, so nothing was changed",
                "Make sure that the nodes that don't answer are stopped, and run this again.");
  }
  return {};
}

Status CheckCanStopOthers(Catalog& catalog, const TakeoverPlan& plan) {
  if (std::ranges::none_of(plan.juries, NeedsCatalog, std::ranges::ssize) || ReadRoot(catalog))
    return {};
  return Fail(code::kUnavailable,
              "fewer than three witnesses answer, and the catalog doesn't, so nothing could keep "
              "the others from committing if they return",
              "Start more witnesses, or the catalog. If that has lost its data, run "
              "'shellcube reset-catalog' first.");
}

Status Propose(Cluster& cluster, const TakeoverPlan& plan, const pb::Root& root) {
  net::Network& network = cluster.network();
  pb::TakeoverProposal proposal;
  proposal.mutable_heard()->Assign(plan.heard.begin(), plan.heard.end());
  pb::Takeover& takeover = *proposal.mutable_takeover();
  *takeover.mutable_root() = root;
  takeover.mutable_nodes()->Assign(plan.answering.begin(), plan.answering.end());
  *takeover.add_juries()->mutable_nodes() = root.witnesses();
  for (const std::vector<std::uint32_t>& jury : plan.juries) {
    takeover.add_juries()->mutable_nodes()->Assign(jury.begin(), jury.end());
  }
  const auto votes =
      AskAll<pb::TakeoverVote>(network, plan.answering, kVoteTimeout, [&](const pb::Node& node) {
        proposal.set_stamp(plan.stamps.at(node.id()));
        return proposal;
      });
  Status entered;
  const Verdict verdict = Conclude(network, takeover, votes, [&](const pb::Takeover&) {
    entered = EnterTakeover(cluster.catalog(), proposal);
    return entered.has_value();
  });
  if (verdict == Verdict::kAgreed) return {};
  const auto failed = std::ranges::find(votes, false, &Result<pb::TakeoverVote>::has_value);
  if (verdict == Verdict::kRefused || (entered && failed == votes.end())) {
    return Fail(code::kConflict,
                "nodes have committed or restarted meanwhile, so nothing was changed",
                "Run this again.");
  }
  return Fail(code::kUnavailable,
              "the recovery may or may not take effect, since " +
                  (entered ? failed->error() : entered.error()).cause,
              "Run this again.");
}

}  // namespace

Result<TakeoverPlan> PlanTakeover(Cluster& cluster, const Config& config, const std::string& keep) {
  std::vector<pb::Root> roots;
  if (const auto stored = ReadRoot(cluster.catalog())) roots.push_back(stored->root);
  Result<RootPtr> confirmed = cluster.witnesses().Run(Inquiry::Kind::kRead, kPatience);

  Poll poll(cluster.network());
  poll.Ask(NodesOf(config));
  for (const pb::Root& root : roots) poll.Ask(root.contacts());
  poll.Ask(cluster.witnesses().Highest()->contacts());
  while (true) {
    // Each silent node has been waited for, and commits may have gone on meanwhile.
    if (confirmed) confirmed = cluster.witnesses().Run(Inquiry::Kind::kRead, kPatience);
    if (confirmed) roots.push_back(**confirmed);
    TakeoverPlan plan = SC_TRY(ChooseBase(cluster.network(), poll, roots, keep));
    if (poll.Ask(plan.base.state.nodes())) continue;
    SC_TRY(CheckNoTwin(config, cluster.network(), plan.base.state));
    plan.is_confirmed &= confirmed && Includes(plan.base.root, **confirmed);
    // An earlier takeover may yet take effect, so this one must outrank it.
    for (const pb::Root& promised : AskForPromises(cluster.network(), plan.answering)) {
      plan.heard.insert(IdOf(promised));
      NoteJury(promised, plan);
      plan.last_version = std::max(plan.last_version, promised.version());
      plan.promised_epoch = std::max(plan.promised_epoch, promised.epoch());
    }
    CallRoll(poll.replies, plan);
    if (!plan.is_confirmed) {
      NoteStrangers(poll.answering, plan);
      NoteStrangers(NodesOf(config), plan);
    }
    return plan;
  }
}

Result<pb::Root> TakeOver(Cluster& cluster, const TakeoverPlan& plan,
                          std::span<const std::string> lost) {
  SC_TRY(CheckCanStopOthers(cluster.catalog(), plan));
  pb::State state = plan.base.state;
  for (const pb::Node& node : plan.strangers) (*state.add_nodes() = node).set_draining(true);
  SC_TRY(MarkDraining(state, lost));
  std::vector<std::uint32_t> members;
  for (const pb::Node& node : plan.answering) {
    const pb::Node* known = FindNode(state, NodeId{node.id()});
    if (known != nullptr && !known->draining()) members.push_back(node.id());
  }
  if (members.size() < kCopies) {
    return Fail(code::kInvalid, "fewer than three nodes in service answer",
                "Start them first. An empty disk will do.");
  }
  ArrangeRing(state, members);
  AssignHomes(state);
  const std::vector<std::uint32_t> witnesses = ChooseWitnesses(state);
  state.mutable_witnesses()->Assign(witnesses.begin(), witnesses.end());
  state.clear_outgoing_witnesses();
  state.set_version(plan.last_version + kTakeoverLeap);
  state.set_epoch(std::max(plan.last_epoch, plan.promised_epoch) + kTakeoverLeap);
  // A gateway that was away would take a new table for the lost one that had its name and id.
  state.set_last_table_id(
      std::max(state.last_table_id(), static_cast<std::uint32_t>(state.version())));
  state.set_lineage(RandomId());
  state.clear_earlier_lineages();
  if (!plan.is_confirmed) Unsettle(state);

  pb::Root root = SC_TRY(StoreState(cluster.network(), IdBaseAt(state.version()), state, members));
  root.set_id_base(IdBaseAt(state.version()));
  SetLineage(root, {}, RandomId());
  SC_TRY(CheckStill(cluster.network(), plan));
  SC_TRY(Propose(cluster, plan, root));
  SC_TRY(cluster.Publish(root));
  // If the catalog is down, the controller does this once it is back.
  if (const auto stored = ReadRoot(cluster.catalog())) {
    std::ignore = Reconcile(cluster, *stored, kPatience);
  }
  return root;
}

Status EnterTakeover(Catalog& catalog, const pb::TakeoverProposal& agreed) {
  const pb::Root& root = agreed.takeover().root();
  while (true) {
    const StoredRoot stored = SC_TRY(ReadRoot(catalog));
    if (std::ranges::contains(stored.root.lineage(), IdOf(root))) return {};
    if (IdOf(stored.root) != 0 && !std::ranges::contains(agreed.heard(), IdOf(stored.root)))
      return Fail(code::kConflict, "the cluster has committed meanwhile");
    SC_TRY(catalog.Apply(RestoreRoot(root, stored.revision)));
  }
}

}  // namespace shellcube::cluster
