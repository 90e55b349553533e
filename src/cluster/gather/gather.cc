#include "cluster/gather/gather.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "base/bytes.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;

// Below this, lateness is the kernel's scheduling, and a hedge would only double the work.
constexpr Duration kSoonestHedge = 20ms;
// The last of so many parts don't count towards how long a query should take. Among hundreds of
// replies, hardly any takes three times as long as the one before, so none would be late.
constexpr std::size_t kPartsForAStraggler = 4;
// A request is left behind once it has waited this much longer than most of its query's replies
// took. Sooner gained no more, and made more requests. See journal/stragglers.md.
constexpr double kLeftBehind = 1.5;
constexpr double kLate = 3;  // Likewise for a hedge, which repeats work.
// So many times later still, a request may be stuck, and any holder is worth asking.
constexpr int kFarTooLate = 4;
// Where scanning is at most one part in so many of the latency, such a request has seldom begun.
constexpr int kLatencyPerScanning = 8;
// Where lateness says little: a branch's replacement asks the same nodes, and a node that is short
// of memory is late for its disk. See journal/stragglers.md.
constexpr Duration kSoonestBlindHedge = 2s;
// Another holder would have to scan the whole parcel again, for this one piece.
constexpr Duration kSoonestHedgeOfPieces = 30s;
// Once every holder has failed, the next round waits from 2 ms, which is about what teaching a node
// a parcel takes, to half a second, at which waiting for a repair costs nothing.
constexpr Duration kFirstPause = 2ms;
constexpr int kMostDoublings = 8;
constexpr Duration kBranchMessages = 3ms;  // A merger's CPU for a dozen requests and replies.

bool IsRing(std::span<const Holders> parts) {
  return std::ranges::find_first_of(parts.front(), parts.back()) != parts.front().end();
}

}  // namespace

Gather::Gather(std::span<const Holders> parts, NodeTracker& tracker, Options options)
    : holders_(parts),
      tracker_(tracker),
      options_(std::move(options)),
      parts_(parts.size()),
      missing_(parts.size()) {
  std::ranges::sort(options_.reported);
}

Gather::Actions Gather::Advance(Time now) {
  due_ = Time::max();
  if (!stopped_ && !complete()) {
    may_have_lost_ |= std::exchange(changes_seen_, tracker_.changes()) != tracker_.changes();
    if (may_have_lost_) ReplaceLost(now);
    while (first_open_ < attempts_.size() && !attempts_[first_open_].open) ++first_open_;
    MoveQueued(now);
    HedgeLate(now);
  }
  return std::exchange(actions_, {});
}

bool Gather::OnAnswer(std::uint32_t attempt, const Report& report, Time now) {
  Attempt& winner = attempts_.at(attempt);
  if (!winner.open) return false;
  Close(attempt);
  winner.pace = report.pace;
  scanning_ += report.scanning;
  ++answers_;
  tracker_.OnAnswer(winner.node, report.backlog, now - winner.sent, now);
  tracker_.OnStandInPrice(report.stand_in_price);
  if (options_.kind == Kind::kBranches) tracker_.OnMerging(winner.node, report.merging, now);
  if (!bulk_latency_ || missing_ > parts_.size() / kPartsForAStraggler) {
    bulk_latency_ = std::max(bulk_latency_.value_or(Duration()), now - winner.sent);
  }
  // No open attempt ever has a part that is done, which is what keeps the replies disjoint.
  for (const std::uint32_t index : winner.parts) {
    Part& part = parts_[index];
    part.done = true;
    --missing_;
    while (!part.attempts.empty()) {
      const std::uint32_t loser = part.attempts.back();
      if (loser < attempt) tracker_.Penalize(attempts_[loser].node, now);
      Cancel(loser);
    }
  }
  if (complete()) ComparePaces(now);
  return true;
}

// Queries differ a thousandfold in cost, so only replies to the same one can be compared.
void Gather::ComparePaces(Time now) {
  double log_sum = 0;
  int count = 0;
  for (const Attempt& attempt : attempts_) {
    if (attempt.pace <= 0) continue;
    log_sum += std::log(attempt.pace);
    ++count;
  }
  if (count < 2) return;
  for (const Attempt& attempt : attempts_) {
    if (attempt.pace <= 0) continue;
    const double others = std::exp((log_sum - std::log(attempt.pace)) / (count - 1));
    tracker_.OnPace(attempt.node, attempt.pace / others, now);
  }
}

void Gather::OnFailure(std::uint32_t attempt, bool unreachable, Time now) {
  const Attempt& failed = attempts_.at(attempt);
  if (!failed.open) return;
  Close(attempt);
  ++retries_;
  may_have_lost_ = true;
  unreachable ? tracker_.OnUnreachable(failed.node, now) : tracker_.Penalize(failed.node, now);
  for (const std::uint32_t index : failed.parts) {
    Part& part = parts_[index];
    part.failed.push_back(failed.node);
    if (!std::ranges::contains(part.ever_failed, failed.node))
      part.ever_failed.push_back(failed.node);
  }
}

void Gather::Stop() {
  stopped_ = true;
  for (std::uint32_t attempt = 0; attempt < attempts_.size(); ++attempt) {
    if (attempts_[attempt].open) Cancel(attempt);
  }
}

void Gather::Close(std::uint32_t attempt) {
  Attempt& closed = attempts_[attempt];
  closed.open = false;
  tracker_.OnEnded(closed.node, closed.parts.size(), closed.sent, options_.kind == Kind::kPieces);
  for (const std::uint32_t part : closed.parts) {
    auto& open = parts_[part].attempts;
    open.erase(std::ranges::find(open, attempt));
  }
}

void Gather::Cancel(std::uint32_t attempt) {
  Close(attempt);
  may_have_lost_ = true;
  actions_.cancels.push_back(attempt);
}

// Asks for each part that no responsive node is working on. This needs no budget, since a silent
// node does no work that the new request would repeat.
void Gather::ReplaceLost(Time now) {
  std::vector<std::uint32_t> lost;
  bool hedging = false;
  for (std::uint32_t index = 0; index < parts_.size(); ++index) {
    Part& part = parts_[index];
    if (part.done || !std::ranges::all_of(part.attempts, [this](std::uint32_t attempt) {
          return tracker_.IsSilent(attempts_[attempt].node);
        })) {
      continue;
    }
    const auto is_given_up = [&](std::uint32_t open) { return Avoids(attempts_[open].node, now); };
    if (now < part.next_round || !std::ranges::all_of(part.attempts, is_given_up)) {
      due_ = now;
      continue;
    }
    if (!options_.reported.empty() && OffersFor(index, now).empty()) part.heeds_reports = false;
    if (OffersFor(index, now).empty()) {
      due_ = now;
      Wait(index, now);
    } else {
      lost.push_back(index);
      hedging |= !part.attempts.empty();
    }
  }
  may_have_lost_ = due_ == now;
  hedges_ += hedging ? 1 : 0;
  if (!lost.empty()) Ask(std::move(lost), now);
}

void Gather::Wait(std::uint32_t index, Time now) {
  Part& part = parts_[index];
  if (!part.stranded_since) part.stranded_since = now;
  // A holder that is heard now and then, as behind a crowded link, will answer in the end.
  for (const NodeId node : holders_[index]) {
    tracker_.Want(node, now, /*is_needed=*/true);
    if (!std::ranges::contains(part.ever_failed, node))
      part.stranded_since = std::max(part.stranded_since, tracker_.LastHeard(node));
  }
  if (now - *part.stranded_since >= options_.patience) stuck_ = index;
  ForgiveLater(part, now);
}

void Gather::ForgiveLater(Part& part, Time now) {
  if (part.failed.empty()) return;
  part.failed.clear();
  part.next_round = now + kFirstPause * (1 << std::min(part.rounds++, kMostDoublings));
}

// One costly scan, or a stall, holds up everything behind it on that node. Those requests keep
// their statements' ages, so another holder serves them at once. Unlike a hedge, a move repeats no
// work. Each is moved at most once, and only hedged after that.
void Gather::MoveQueued(Time now) {
  if (options_.kind != Kind::kParcels || !bulk_latency_ ||
      missing_ > parts_.size() / kPartsForAStraggler || scanning_ == 0s ||
      scanning_ / answers_ * kLatencyPerScanning > *bulk_latency_) {
    return;
  }
  const Duration behind = std::max(UsualLatencyTimes(kLeftBehind), WorthAStandIn());
  const auto has_other_holder = [&](std::uint32_t part) {
    return parts_[part].attempts.size() == 1 && !OffersFor(part, now).empty();
  };
  for (auto i = static_cast<std::uint32_t>(first_open_); i < first_attempts_; ++i) {
    const Attempt& attempt = attempts_[i];
    if (!attempt.open) continue;
    if (now < attempt.sent + behind) {
      due_ = std::min(due_, attempt.sent + behind);
      return;
    }
    if (!tracker_.HasEarlierOpen(attempt.node, attempt.sent) ||
        !std::ranges::all_of(attempt.parts, has_other_holder) || !tracker_.TryMove())
      continue;
    tracker_.Penalize(attempt.node, now);
    Ask({attempt.parts.begin(), attempt.parts.end()}, now);
    Cancel(i);
    ++hedges_;
  }
}

// A late request is hedged again if its hedges fail, since it may never end.
void Gather::HedgeLate(Time now) {
  const Duration late = LateAfter();
  for (std::size_t i = first_open_, count = attempts_.size(); i < count; ++i) {
    const Attempt& attempt = attempts_[i];
    if (!attempt.open) continue;
    due_ = std::min(due_, attempt.sent + late);
    if (now - attempt.sent < late) return;  // The rest were sent no sooner.
    if (tracker_.IsSilent(attempt.node)) continue;
    // Where all of a parcel's holders are behind, every request to them is late. Hedges would then
    // double the work of the very nodes that all statements wait for.
    const auto has_room = [&](const Offer& offer) {
      return !tracker_.IsCrowded(offer.node, now) || now - attempt.sent > kFarTooLate * late;
    };
    std::vector<std::uint32_t> uncovered;
    bool replaceable = true;  // A hedge wastes the request unless others take all its parts.
    for (const std::uint32_t index : attempt.parts) {
      Part& part = parts_[index];
      if (part.attempts.back() != i) continue;
      uncovered.push_back(index);
      if (OffersFor(index, now).empty()) ForgiveLater(part, now);
      replaceable &= now >= part.next_round && std::ranges::any_of(OffersFor(index, now), has_room);
    }
    if (uncovered.empty() || !replaceable || !tracker_.TryHedge(now)) continue;
    ++hedges_;
    Ask(std::move(uncovered), now);
  }
}

// Parts are fair samples of the facts, so the other replies say how long this query should take.
Duration Gather::UsualLatencyTimes(double times) const {
  const Duration usual = std::max(tracker_.typical_latency(), bulk_latency_.value_or(Duration()));
  return std::max(kSoonestHedge, std::chrono::duration_cast<Duration>(times * usual));
}

// The wait at which a stand-in would have been chosen at the start, had it been foreseen.
Duration Gather::WorthAStandIn() const {
  return UsualLatencyTimes(tracker_.stand_in_price() - kRequestInParcels);
}

// A hedge is a last resort in three cases:
//   - Until a reply has come, a slow request is more likely a heavy query than a slow node.
//   - A branch is late when its nodes are busy, and another merger would ask those same nodes.
//   - Pieces are of work that takes seconds, all of which another holder would do again.
Duration Gather::LateAfter() const {
  const Duration late = UsualLatencyTimes(kLate);
  if (options_.kind == Kind::kPieces) return std::max(kSoonestHedgeOfPieces, late);
  const bool is_telling = (bulk_latency_ || parts_.size() == 1) && options_.kind == Kind::kParcels;
  const Duration at_last = std::max(kSoonestBlindHedge, 10 * late);
  return is_telling ? std::clamp(WorthAStandIn(), late, at_last) : at_last;
}

// Pieces fill the links, which delays probes, and a false alarm would add a scan to the load.
bool Gather::Avoids(NodeId node, Time now) const {
  return options_.kind == Kind::kPieces ? tracker_.IsLongSilent(node, now)
                                        : tracker_.IsSilent(node);
}

Offers Gather::OffersFor(std::uint32_t index, Time now) const {
  const Part& part = parts_[index];
  Offers offers;
  for (const NodeId node : holders_[index]) {
    const bool asked = std::ranges::any_of(
        part.attempts, [&](std::uint32_t attempt) { return attempts_[attempt].node == node; });
    if (asked || Avoids(node, now) || std::ranges::contains(part.failed, node)) continue;
    if (part.heeds_reports && std::ranges::binary_search(options_.reported, node)) continue;
    offers.push_back({node, PriceOf(index, node, now)});
  }
  return offers;
}

double Gather::PriceOf(std::uint32_t index, NodeId node, Time now) const {
  const double noise = Noise(options_.seed, node);
  if (options_.kind == Kind::kBranches) {
    return tracker_.FavoursMergers() ? tracker_.MergerPrice(node, now)
                                     : noise * tracker_.Price(node, now);
  }
  const bool is_first = node == holders_[index].front();
  return noise * tracker_.Price(node, now) * (is_first ? 1 : tracker_.stand_in_price());
}

std::vector<NodeId> Gather::Choose(std::span<const std::uint32_t> parts, Time now) const {
  std::vector<Offers> offers;
  offers.reserve(parts.size());
  for (const std::uint32_t part : parts) offers.push_back(OffersFor(part, now));
  if (options_.kind == Kind::kPieces) {
    std::vector<NodeId> firsts;
    for (const Offers& some : offers) firsts.push_back(some.front().node);
    return firsts;
  }
  const bool spread = options_.spread && options_.kind == Kind::kParcels;
  return spread ? ChooseManyNodes(offers) : ChooseFewNodes(offers);
}

void Gather::Ask(std::vector<std::uint32_t> parts, Time now) {
  // The nodes where a ring is cut don't get a fair share, so the cut moves.
  if (parts.size() == parts_.size() && IsRing(holders_)) {
    std::ranges::rotate(parts,
                        parts.begin() + static_cast<int>(Mix(~options_.seed) % parts.size()));
  }
  const std::vector<NodeId> chosen = Choose(parts, now);

  const auto first = static_cast<std::uint32_t>(attempts_.size());
  absl::flat_hash_map<NodeId, std::uint32_t> shared;
  for (std::size_t i = 0; i < parts.size(); ++i) {
    Part& part = parts_[parts[i]];
    auto attempt = static_cast<std::uint32_t>(attempts_.size());
    // A part that every holder has failed goes alone, since another part may have been the cause.
    if (part.rounds == 0 && options_.kind != Kind::kPieces) {
      attempt = shared.try_emplace(chosen[i], attempt).first->second;
    }
    if (attempt == attempts_.size()) attempts_.push_back({.node = chosen[i], .sent = now});
    attempts_[attempt].parts.push_back(parts[i]);
    part.attempts.push_back(attempt);
    if (!tracker_.silent().empty()) NotePassedOver(parts[i], chosen[i], now);
  }
  if (first == 0) first_attempts_ = attempts_.size();
  for (std::uint32_t i = first; i < attempts_.size(); ++i) {
    tracker_.OnSent(attempts_[i].node, attempts_[i].parts.size(), now,
                    options_.kind == Kind::kPieces);
    if (options_.kind == Kind::kBranches)
      tracker_.OnMerging(attempts_[i].node, kBranchMessages, now);
    if (tracker_.IsSilent(attempts_[i].node)) {  // No change will tell when that has lasted long.
      may_have_lost_ = true;
      due_ = now;
    }
    actions_.sends.push_back({i, attempts_[i].node, attempts_[i].parts});
  }
}

// Any holder might have been the cheapest, but a piece goes to the first that answers.
void Gather::NotePassedOver(std::uint32_t part, NodeId chosen, Time now) {
  for (const NodeId node : holders_[part]) {
    if (node == chosen && options_.kind == Kind::kPieces) return;
    tracker_.Want(node, now);
  }
}

}  // namespace shellcube::cluster
