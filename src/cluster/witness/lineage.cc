#include "cluster/witness/lineage.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "cluster/witness/state_mark.h"

namespace shellcube::cluster {
namespace {

// 0 if the root doesn't say.
std::uint32_t IdAt(const pb::Root& root, std::uint64_t version) {
  const std::uint64_t back = root.version() - version;
  const bool listed = version <= root.version() && std::cmp_less(back, root.lineage_size());
  return listed ? root.lineage(static_cast<int>(back)) : 0;
}

bool Covers(const pb::Head& a, const pb::Head& b) {
  const bool is_same = a.version() == b.version() && (a.id() == b.id() || a.id() == 0);
  return a.incarnation() == b.incarnation() && (a.version() > b.version() || is_same);
}

auto BallotOf(const pb::Root& root) { return std::pair(root.ballot(), IdOf(root)); }

auto RankOf(const pb::Root& root) {
  const pb::Root& open = root.published() ? pb::Root::default_instance() : root;
  return std::tuple(root.version(), root.published(), open.endorsed(),
                    open.endorsed() > 0 ? IdOf(open) : 0, BallotOf(open));
}

}  // namespace

void SetLineage(pb::Root& root, const pb::Root& parent, std::uint64_t random) {
  root.clear_ballot();
  root.clear_endorsed();
  root.set_parent_epoch_lineage(parent.epoch_lineage());
  root.set_incarnation(parent.incarnation());
  *root.mutable_superseded() = parent.superseded();
  root.clear_lineage();
  if (root.state().hash_low() != parent.state().hash_low()) random = WithMark(random, root.state());
  root.add_lineage(std::max(static_cast<std::uint32_t>(random), 1U));
  for (const std::uint32_t id : parent.lineage() | std::views::take(kLineageLength - 1)) {
    root.add_lineage(id);
  }
}

void SetLineage(pb::State& state, std::uint64_t random) {
  state.add_earlier_lineages(state.lineage());
  state.set_lineage(random);
}

std::uint64_t LastPublished(const pb::Root& root) {
  if (root.published()) return root.version();
  return root.lineage_size() > 1 ? root.version() - 1 : 0;
}

bool Includes(const pb::Root& later, const pb::Root& earlier) {
  if (later.version() < earlier.version()) return false;
  return IdOf(earlier) == 0 || IdOf(later) == 0 || IdAt(later, earlier.version()) == IdOf(earlier);
}

bool Outranks(const pb::Root& a, const pb::Root& b) { return RankOf(a) > RankOf(b); }

bool Replaces(const pb::Root& root, const pb::Root& held) {
  return Outranks(root, held) &&
         (root.version() > held.version() || root.published() || BallotOf(root) >= BallotOf(held));
}

pb::Root MergeRoots(const pb::Root& a, const pb::Root& b) {
  const auto [higher, lower] = Outranks(b, a) ? std::tie(b, a) : std::tie(a, b);
  pb::Root merged = higher;
  if (Outranks(higher, lower) && !Replaces(higher, lower)) {
    merged.set_ballot(lower.ballot() + (IdOf(higher) < IdOf(lower) ? 1 : 0));
  }
  return merged;
}

pb::Head HeadOf(const pb::Root& root) {
  pb::Head head;
  head.set_incarnation(root.incarnation());
  head.set_version(root.version());
  head.set_id(IdOf(root));
  head.set_is_pending(IsPending(root));
  return head;
}

pb::Head AcceptedHeadOf(const pb::Root& root) {
  pb::Head head = HeadOf(root);
  if (!root.published() && root.endorsed() == 0 && root.lineage_size() > 1) {
    head.set_version(root.version() - 1);
    head.set_id(root.lineage(1));
  }
  return head;
}

void AddHead(Heads& heads, const pb::Head& head) {
  const auto covers = [](const pb::Head& a, const pb::Head& b) {
    return Covers(a, b) && (b.is_pending() || !a.is_pending());
  };
  if (std::ranges::any_of(heads, [&](const pb::Head& one) { return covers(one, head); })) return;
  erase_if(heads, [&](const pb::Head& one) { return covers(head, one); });
  *heads.Add() = head;
}

bool Supersedes(const pb::Root& root, const pb::Head& head) {
  return std::ranges::any_of(root.superseded(),
                             [&](const pb::Head& heard) { return Covers(heard, head); });
}

bool Settles(const pb::Root& root, const pb::Head& head) {
  if (IsPending(root)) return false;
  return Supersedes(root, head) || (head.is_pending() && head.incarnation() == root.incarnation() &&
                                    head.version() <= root.version());
}

bool Diverge(const pb::Root& a, const pb::Root& b) {
  if (a.incarnation() != b.incarnation()) {
    return a.version() > 0 && b.version() > 0 && !Supersedes(a, AcceptedHeadOf(b)) &&
           !Supersedes(b, AcceptedHeadOf(a));
  }
  const std::uint64_t version = std::min(LastPublished(a), LastPublished(b));
  const std::uint32_t in_a = IdAt(a, version);
  const std::uint32_t in_b = IdAt(b, version);
  return in_a != 0 && in_b != 0 && in_a != in_b;
}

bool Diverge(const pb::State& later, const pb::Root& root) {
  const std::uint64_t lineage =
      root.published() ? root.epoch_lineage() : root.parent_epoch_lineage();
  const std::uint64_t epoch = lineage == root.epoch_lineage() ? root.epoch() : root.epoch() - 1;
  const auto& earlier = later.earlier_lineages();
  return lineage != 0 && epoch + earlier.size() >= later.epoch() && lineage != later.lineage() &&
         !std::ranges::contains(earlier, lineage);
}

}  // namespace shellcube::cluster
