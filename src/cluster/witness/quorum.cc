#include "cluster/witness/quorum.h"

#include <algorithm>
#include <utility>

namespace shellcube::cluster {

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

void WitnessMemory::OnSynced(const pb::Root& root) {
  if (IsNews(root)) root_ = root;
}

pb::WitnessReply WitnessMemory::Answer(const pb::WitnessRequest& request) {
  if (!request.recovering().empty() &&
      std::exchange(boots_[request.recovering()], request.boot()) != request.boot()) {
    ++stamp_;
  }
  pb::WitnessReply reply;
  reply.set_version(root_.version());
  if (root_.version() > request.known_version()) *reply.mutable_root() = root_;
  reply.set_caught_up(caught_up_);
  reply.set_stamp(stamp_);
  return reply;
}

void Hearsay::Learn(const pb::Root& root) {
  if (root.version() > highest->version()) highest = std::make_shared<pb::Root>(root);
}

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
  request_.set_known_version(root_->version());
  request_.clear_root();
  if (!is_recovery() && root_->version() > hearsay_.published->version()) {
    *request_.mutable_root() = *root_;
  }
  stamps_before_ = hearsay_.stamps;
  answers_.clear();
  return Step::kNewRound;
}

std::vector<std::uint32_t> Inquiry::Unanswered() const {
  std::vector<std::uint32_t> nodes = WitnessesOf(*root_);
  std::erase_if(nodes, [&](std::uint32_t node) {
    const auto found = answers_.find(node);
    return found != answers_.end() && (needed_version_ || found->second.caught_up) &&
           found->second.version >= request_.root().version();
  });
  return nodes;
}

Inquiry::Step Inquiry::OnReply(int round, std::uint32_t node, const pb::WitnessReply& reply) {
  hearsay_.Learn(reply.root());
  hearsay_.stamps[node] = reply.stamp();
  if (round == round_) {
    const auto before = stamps_before_.find(node);
    answers_[node] = {
        .version = reply.version(),
        .caught_up = reply.caught_up(),
        .undisturbed = before != stamps_before_.end() && before->second == reply.stamp(),
    };
  }
  return Decide();
}

template <class Predicate>
bool Inquiry::IsQuorum(Predicate counts) const {
  const auto majority = [&](const auto& nodes) {
    return 2 * std::ranges::count_if(nodes,
                                     [&](std::uint32_t node) {
                                       const auto found = answers_.find(node);
                                       return found != answers_.end() && counts(found->second);
                                     }) >
           nodes.size();
  };
  return majority(root_->witnesses()) &&
         (root_->outgoing_witnesses().empty() || majority(root_->outgoing_witnesses()));
}

bool Inquiry::HasReadCaughtUp() const {
  return IsQuorum([](const Answer& answer) { return answer.caught_up; });
}

bool Inquiry::HasReadDisks() const {
  const auto answered = [&](std::uint32_t node) { return answers_.contains(node); };
  // The catalog may have restarted from old disks too, so it stands in for only one witness.
  if (kind_ == Kind::kRecoverWithCatalog) {
    return root_->version() > 0 &&
           std::ranges::count_if(root_->witnesses(), answered) + 1 >= root_->witnesses_size();
  }
  // After all have restarted, only their disks are left, and a minority of those may be old. Every
  // majority that acknowledged a version has a member outside that minority, so all must answer.
  return kind_ == Kind::kRecover && std::ranges::all_of(WitnessesOf(*root_), answered) &&
         IsQuorum([](const Answer& answer) { return answer.version > 0; });
}

Inquiry::Step Inquiry::Decide() {
  const auto holds = [&](const Answer& answer) { return answer.version >= root_->version(); };
  // A witness that acknowledged, lost its disk and recovered from the others before they had the
  // version has disturbed one of them. Such a round proves nothing.
  if (root_->version() > hearsay_.published->version() &&
      IsQuorum([&](const Answer& answer) { return holds(answer) && answer.undisturbed; })) {
    hearsay_.published = root_;
  }

  const bool same_witnesses = SameWitnesses(*root_, *hearsay_.highest);
  if (!needed_version_ && same_witnesses && (HasReadCaughtUp() || HasReadDisks())) {
    rests_on_disks_ = !HasReadCaughtUp();
    needed_version_ = hearsay_.highest->version();
  }
  if (needed_version_) {
    if (is_recovery() || hearsay_.published->version() >= *needed_version_) {
      return Step::kDone;
    }
    if (*needed_version_ > root_->version() || IsQuorum(holds)) return NewRound();
  }
  return same_witnesses ? Step::kWait : NewRound();
}

}  // namespace shellcube::cluster
