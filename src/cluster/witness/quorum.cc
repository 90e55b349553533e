#include "cluster/witness/quorum.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace shellcube::cluster {
namespace {

// Adds the news, and drops what `highest` has settled.
void NoteFork(pb::Fork& fork, const pb::Fork& news, const pb::Root& highest) {
  for (const pb::Head& head : news.heads()) {
    if (Settles(highest, head)) continue;
    AddHead(*fork.mutable_heads(), head);
    if (fork.found_by().empty()) fork.set_found_by(news.found_by());
  }
  erase_if(*fork.mutable_heads(), [&](const pb::Head& head) { return Settles(highest, head); });
  if (fork.heads().empty()) return fork.Clear();
  fork.set_version(std::ranges::max(fork.heads(), {}, &pb::Head::version).version());
}

template <class... Roots>
pb::Fork ForkOf(const Roots&... roots) {
  pb::Fork fork;
  ((*fork.add_heads() = AcceptedHeadOf(roots)), ...);
  return fork;
}

pb::Root AsPublished(pb::Root root) {
  root.set_published(true);
  root.clear_ballot();
  root.clear_endorsed();
  return root;
}

bool IsUnendorsed(const pb::Root& root) { return !root.published() && root.endorsed() == 0; }

// Never of a root without an id, which 0.2.0 published with no endorsement.
bool IsChild(const pb::Root& child, const pb::Root& parent) {
  return IdOf(child) != 0 && parent.version() > 0 && child.version() == parent.version() + 1 &&
         Includes(child, parent);
}

}  // namespace

std::vector<std::uint32_t> WitnessesOf(const pb::Root& root) {
  std::vector<std::uint32_t> all(root.witnesses().begin(), root.witnesses().end());
  for (const std::uint32_t node : root.outgoing_witnesses()) {
    if (!std::ranges::contains(all, node)) all.push_back(node);
  }
  return all;
}

bool SameWitnesses(const pb::Root& a, const pb::Root& b) {
  return std::ranges::equal(a.witnesses(), b.witnesses()) &&
         std::ranges::equal(a.outgoing_witnesses(), b.outgoing_witnesses());
}

bool WitnessMemory::Takes(const pb::WitnessRequest& request) const {
  const pb::Root& root = request.root();
  if (!Replaces(root, root_) || Diverge(root, root_)) return false;
  // An order names the stamp that the plan heard. After a restart it may be far behind the cluster.
  if (request.is_order()) return (request.boot() ^ stamp_) >> 32U == 0;
  return caught_up_ && !IsPending(root) &&
         std::ranges::all_of(fork_.heads(), [&](const auto& head) { return Settles(root, head); });
}

void WitnessMemory::OnRead(pb::Root stored, bool is_whole, bool has_past) {
  if (caught_up_) return;
  if (is_whole != is_whole_ || Outranks(stored, root_) || Outranks(root_, stored)) {
    stamp_ += std::uint64_t{1} << 32U;
  }
  root_ = std::move(stored);
  is_whole_ = is_whole;
  has_past_ |= has_past;
}

void WitnessMemory::OnSynced(const pb::Root& root) {
  if (!Outranks(root, root_)) return;
  if (IsChild(root, root_)) parent_ = AsPublished(root_);
  root_ = root;
}

pb::WitnessReply WitnessMemory::Answer(const pb::WitnessRequest& request) {
  if (!request.recovering().empty() &&
      std::exchange(boots_[request.recovering()], request.boot()) != request.boot()) {
    ++stamp_;
  }
  NoteFork(fork_, request.fork(), root_);
  if (IsPending(root_)) NoteFork(fork_, ForkOf(root_), root_);
  if (!request.is_order() && !IsPending(root_) && Diverge(request.root(), root_)) {
    NoteFork(fork_, ForkOf(request.root(), root_), root_);
  }

  pb::WitnessReply reply;
  reply.set_version(root_.version());
  reply.set_id(IdOf(root_));
  reply.set_published(root_.published());
  reply.set_ballot(root_.ballot());
  reply.set_endorsed(root_.endorsed());
  if (root_.version() >= request.known_version() &&
      !IsVersion(root_, request.known_version(), request.known_id())) {
    *reply.mutable_root() = root_;
  }
  if (IsUnendorsed(root_) && IsChild(root_, parent_)) *reply.mutable_parent() = parent_;
  reply.set_caught_up(caught_up_);
  reply.set_unread(!caught_up_ && !is_whole_);
  reply.set_has_past(has_past_ || root_.version() > 0);
  reply.set_stamp(stamp_);
  if (fork_.version() > 0) *reply.mutable_fork() = fork_;
  return reply;
}

void Hearsay::Learn(const pb::Root& root) {
  if (IsPending(root)) return NoteFork(fork, ForkOf(root), *highest);
  if (Diverge(root, *highest)) return NoteFork(fork, ForkOf(root, *highest), *highest);
  if (root.published() && root.version() > published->version()) {
    published = std::make_shared<pb::Root>(root);
  }
  if (Replaces(*highest, root) || !(Outranks(root, *highest) || Outranks(*highest, root))) return;
  highest = root.published() ? published : std::make_shared<pb::Root>(MergeRoots(*highest, root));
  NoteFork(fork, {}, *highest);
}

void Hearsay::Learn(const pb::Fork& news) { NoteFork(fork, news, *highest); }

void Hearsay::LearnPublished(pb::Root root) { Learn(AsPublished(std::move(root))); }

void Hearsay::Dispute() { NoteFork(fork, ForkOf(*highest), *highest); }

Inquiry::Inquiry(Hearsay& hearsay, Kind kind, std::string recovering, std::uint64_t boot)
    : hearsay_(hearsay), kind_(kind) {
  if (kind == Kind::kPublish) needed_version_ = hearsay.highest->version();
  request_.set_recovering(std::move(recovering));
  request_.set_boot(boot);
  NewRound();
}

Inquiry::Step Inquiry::NewRound() {
  ++round_;
  root_ = hearsay_.highest;
  // A recovery asks for every root, since an earlier one too may be of another history.
  request_.set_known_version(is_recovery() ? 0 : root_->version());
  request_.set_known_id(IdOf(*root_));
  request_.clear_root();
  if (reminds_ || (!is_recovery() && root_->version() > hearsay_.published->version())) {
    *request_.mutable_root() = *root_;
  }
  request_.clear_fork();
  if (hearsay_.fork.version() > 0) {
    if (hearsay_.fork.found_by().empty()) hearsay_.fork.set_found_by(request_.recovering());
    *request_.mutable_fork() = hearsay_.fork;
  }
  stamps_before_ = hearsay_.stamps;
  answers_.clear();
  return Step::kNewRound;
}

std::vector<std::uint32_t> Inquiry::Unanswered() const {
  std::vector<std::uint32_t> nodes = WitnessesOf(*root_);
  // Any witness may yet bring word of a publication, or of `recover`.
  if (needed_version_ || request_.has_fork()) return nodes;
  std::erase_if(nodes, [&](std::uint32_t node) {
    const auto found = answers_.find(node);
    return found != answers_.end() && found->second.caught_up;
  });
  return nodes;
}

Inquiry::Roll Inquiry::CallRoll() const {
  Roll roll{.has_disk_quorum = HasReadDisks(/*at_one_moment=*/false)};
  for (const std::uint32_t node : WitnessesOf(*root_)) {
    const auto found = answers_.find(node);
    if (found == answers_.end()) {
      roll.silent.push_back(node);
    } else if (found->second.unread) {
      roll.unread.push_back(node);
    } else if (!found->second.caught_up) {
      (found->second.version == 0 ? roll.empty : roll.restarted).push_back(node);
    } else if (found->second.cannot_sync) {
      roll.unable.push_back(node);
    }
  }
  return roll;
}

Inquiry::Step Inquiry::OnReply(int round, std::uint32_t node, const pb::WitnessReply& reply) {
  if (reply.has_parent()) hearsay_.Learn(reply.parent());
  if (reply.has_root()) hearsay_.Learn(reply.root());
  const bool has_root = IsVersion(*root_, reply.version(), reply.id());
  if (has_root && reply.version() > hearsay_.published->version()) {
    pb::Root theirs = *root_;
    theirs.set_published(reply.published());
    theirs.set_ballot(reply.ballot());
    theirs.set_endorsed(reply.endorsed());
    hearsay_.Learn(theirs);
  }
  if (reply.has_fork()) hearsay_.Learn(reply.fork());
  hearsay_.stamps[node] = reply.stamp();
  if (round == round_) {
    const auto before = stamps_before_.find(node);
    answers_[node] = {
        .version = reply.version(),
        .in_step = has_root && (reply.published() || (reply.ballot() == root_->ballot() &&
                                                      reply.endorsed() >= root_->endorsed())),
        .caught_up = reply.caught_up(),
        .unread = reply.unread(),
        .cannot_sync = reply.cannot_sync(),
        .undisturbed = before != stamps_before_.end() && before->second == reply.stamp(),
        .same_boot = before != stamps_before_.end() && (before->second ^ reply.stamp()) >> 32U == 0,
    };
  }
  return Decide();
}

template <class Predicate>
bool Inquiry::IsQuorum(const pb::Root& root, int (*size)(int), Predicate counts) const {
  const auto has_quorum = [&](const auto& nodes) {
    return std::ranges::count_if(nodes, [&](std::uint32_t node) {
             const auto found = answers_.find(node);
             return found != answers_.end() && counts(found->second);
           }) >= size(nodes.size());
  };
  return has_quorum(root.witnesses()) &&
         (root.outgoing_witnesses().empty() || has_quorum(root.outgoing_witnesses()));
}

bool Inquiry::HasReadCaughtUp() const {
  return IsQuorum(*root_, ReadQuorum, [](const Answer& answer) { return answer.caught_up; });
}

// An empty disk says nothing of the past, and an unread one may be the only one left with the root.
// So both count as silent: a visible fault is no proof that the other disks aren't old. Disks may
// also be lost one after another, each just before it is heard. Those that haven't restarted since
// the round began were not.
bool Inquiry::HasReadDisks(bool at_one_moment) const {
  const auto is_empty = [&](std::uint32_t node) {
    const auto found = answers_.find(node);
    return found != answers_.end() && found->second.version == 0 && !found->second.unread;
  };
  const auto is_read = [&](const Answer& answer) {
    return !answer.unread && (answer.same_boot || !at_one_moment);
  };
  const auto has_root = [&](const Answer& answer) { return is_read(answer) && answer.version > 0; };
  if (!IsQuorum(*root_, DiskQuorum, is_read)) return false;
  if (kind_ == Kind::kFound && hearsay_.highest->version() == 1) return true;
  return IsQuorum(*root_, RootQuorum, has_root) &&
         std::ranges::count_if(WitnessesOf(*root_), is_empty) <= kMostFaults;
}

// Only after more faults than are allowed does a read quorum lack a root that was published.
bool Inquiry::IsForgotten(std::uint64_t version) const {
  return IsQuorum(*root_, ReadQuorum, [&](const Answer& answer) {
    return answer.caught_up && answer.version < version;
  });
}

bool Inquiry::IsHeld(bool undisturbed) const {
  return IsQuorum(*root_, WriteQuorum, [&](const Answer& answer) {
    return answer.caught_up && answer.in_step && (answer.undisturbed || !undisturbed);
  });
}

// A published version is endorsed on a member of every read quorum, and `highest` has merged all
// that was heard. Requires: such a quorum has answered.
bool Inquiry::MayTakeParent() const {
  return kind_ == Kind::kQuery && IsUnendorsed(*hearsay_.highest) &&
         IsChild(*hearsay_.highest, *hearsay_.published);
}

Inquiry::Step Inquiry::Decide() {
  if ((hearsay_.fork.version() > 0) != request_.has_fork()) return NewRound();
  if (request_.has_fork()) return Step::kWait;

  // A witness that acknowledged, lost its disk and recovered from the others before they had the
  // version has disturbed one of them. Such a round proves nothing.
  if (root_->version() > hearsay_.published->version()) {
    const bool has_child =
        hearsay_.highest->version() > root_->version() && Includes(*hearsay_.highest, *root_);
    const bool is_held = IsHeld(/*undisturbed=*/true);
    if (has_child || (is_held && IsEndorsed(*root_))) {
      hearsay_.LearnPublished(*root_);
    } else if (is_held) {
      pb::Root endorsed = *root_;
      endorsed.set_endorsed(endorsed.ballot() + 1);
      hearsay_.Learn(endorsed);
    }
  }

  const bool same_witnesses = SameWitnesses(*root_, *hearsay_.highest);
  if (!needed_version_) {
    if (!same_witnesses) return NewRound();
    const bool may_use_disks = kind_ == Kind::kRecover || kind_ == Kind::kFound;
    if (!HasReadCaughtUp()) {
      if (!may_use_disks || !HasReadDisks(/*at_one_moment=*/false)) return Step::kWait;
      if (!HasReadDisks(/*at_one_moment=*/true)) return NewRound();
    }
    rests_on_disks_ = !HasReadCaughtUp();
    needed_version_ = (MayTakeParent() ? hearsay_.published : hearsay_.highest)->version();
    const std::uint64_t last = LastPublished(*root_);
    reminds_ = IsForgotten(last);
    // Nothing shows that a root so far ahead of theirs descends from it.
    if (last >= kLineageLength && IsForgotten(last - kLineageLength + 2)) hearsay_.Dispute();
    if (reminds_) return NewRound();
  }
  reminds_ = reminds_ && !IsHeld(/*undisturbed=*/false);
  if (!reminds_ && (hearsay_.published->version() >= *needed_version_ || is_recovery())) {
    return Step::kDone;
  }
  return root_ != hearsay_.highest || IsHeld(/*undisturbed=*/false) ? NewRound() : Step::kWait;
}

}  // namespace shellcube::cluster
