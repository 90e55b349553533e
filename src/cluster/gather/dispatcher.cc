#include "cluster/gather/dispatcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <format>
#include <ranges>
#include <set>

#include "base/memory_shares.h"
#include "base/random_id.h"
#include "base/work.h"
#include "proto/node.pb.h"
#include "query/cuboid/answer.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;

// How late a probe or a hedge can be: half of the shortest wait for one.
constexpr auto kTick = 5ms;
// It only ends the request. The tracker calls a node silent much sooner.
constexpr auto kProbeTimeout = 5s;
constexpr auto kScanTimeout = 24h;  // Probes find dead nodes, and users limit their own queries.

// A wide question takes less, and so does any query in a queue that all are waiting in.
constexpr auto kLeastLong = 50ms;
constexpr int kLatenciesOfLong = 16;

// The decoded partials, the merged one, and what is made from it.
constexpr std::uint64_t kCopiesWhileMerging = 3;

// Replies are merged one at a time, so if they have much the same groups, a merger can take any
// number of them. One of this size, decoded, is 50,000 groups of nine keys and a dozen states.
constexpr std::uint64_t kAlikeReplyBytes = 16 << 20;
constexpr std::uint64_t kLeastAlikeReplies = 5;  // That a merger has room for even if they differ.

// Messages wait for company only where they would wait in a queue anyway, and nodes are many. A
// twelfth of that wait each way lets each of 250 clients' gateways put two or three in a packet.
constexpr std::size_t kLeastRunsToLinger = 16;
constexpr std::size_t kLeastNodesToLinger = 12;
constexpr int kLatenciesPerLinger = 12;
constexpr Duration kLongestLinger = 30ms;  // Linux would send a packet just to acknowledge at 40.

// If more mergers than this are stuck, it is the facts that are out of reach.
constexpr std::size_t kMostReplacedMergers = 2;
// Finding that one is stuck takes seconds, and a statement may make several exchanges.
constexpr auto kAvoidStuckMerger = 60s;

constexpr std::string_view kStuck = "a node that merges can't reach some of the facts";
constexpr std::string_view kSeeStatus =
    "Run 'shellcube status' to see which nodes are down, and start them.";

Time Now() { return std::chrono::steady_clock::now(); }

// Whether the cause lies with the node rather than the query.
bool AnotherNodeMayDoBetter(const Error& error) {
  return std::ranges::contains(std::array{code::kUnavailable, code::kNotFound, code::kCorrupt,
                                          code::kIo, code::kOverloaded, code::kDiskFull},
                               error.sqlstate);
}

Gather::Report ReportOf(const pb::ScanReply& reply) {
  // A shorter scan is mostly fixed costs, and says little of its node's pace.
  constexpr std::uint64_t kLeastTellingUs = 200;
  const pb::WorkStats& work = reply.work();
  Gather::Report report{.backlog = reply.backlog(),
                        .stand_in_price = std::max(reply.stand_in_price(), 1U),
                        .merging = std::chrono::microseconds(reply.step_us()),
                        .scanning = std::chrono::microseconds(work.scan_us())};
  // A merger's work is its neighbours'.
  if (work.nodes_asked() == 0 && work.scan_us() >= kLeastTellingUs && work.rows_scanned() > 0) {
    report.pace = static_cast<double>(work.scan_us()) / static_cast<double>(work.rows_scanned());
  }
  return report;
}

std::vector<NodeId> ReportedIn(const pb::ScanRequest& request, const NodeTracker& tracker) {
  std::vector<NodeId> nodes;
  for (const std::uint32_t id : request.silent_nodes()) {
    if (!tracker.Disproves(NodeId{id}, Now())) nodes.push_back(NodeId{id});
  }
  return nodes;
}

}  // namespace

Result<query::Partial> Gathered::Merge(const pb::Cuboid& cuboid, std::size_t threads) const {
  return query::MergeEncoded(cuboid, partials, threads);
}

void AddWork(pb::WorkStats& total, const pb::WorkStats& part) {
  total.set_fragments_read(total.fragments_read() + part.fragments_read());
  total.set_fragments_skipped(total.fragments_skipped() + part.fragments_skipped());
  total.set_rows_scanned(total.rows_scanned() + part.rows_scanned());
  total.set_cells_read(total.cells_read() + part.cells_read());
  total.set_rows_selected(total.rows_selected() + part.rows_selected());
  total.set_bytes_read(total.bytes_read() + part.bytes_read());
  total.set_rows_exchanged(total.rows_exchanged() + part.rows_exchanged());
  total.set_bytes_exchanged(total.bytes_exchanged() + part.bytes_exchanged());
  total.set_scan_us(total.scan_us() + part.scan_us());
  total.set_queue_us(std::max(total.queue_us(), part.queue_us()));
  total.set_nodes_asked(total.nodes_asked() + part.nodes_asked());
  total.set_hedges(total.hedges() + part.hedges());
  total.set_retries(total.retries() + part.retries());
  total.set_slice_prints(total.slice_prints() + part.slice_prints());
}

std::uint64_t DecodedBytes(const query::Partial& partial) {
  std::uint64_t bytes = 0;
  for (const query::Bundle& bundle : partial.bundles) bytes += bundle.memory_bytes();
  for (const query::GroupTable& table : partial.tables) {
    bytes += table.rows * query::kValueBytes * (table.keys.size() + table.aggregates.size());
    for (const query::States& states : table.aggregates) {
      bytes += (states.sums.size() * sizeof(Int128)) + (states.exact.size() * sizeof(ExactSum));
      for (const query::ValueBag& bag : states.bags) bytes += bag.memory_bytes();
    }
  }
  return bytes;
}

Bytes EncodeForReply(const query::Partial& partial, pb::ScanReply& reply) {
  for (const query::GroupTable& table : partial.tables) reply.set_rows(reply.rows() + table.rows);
  reply.set_decoded_bytes(DecodedBytes(partial));
  return Bytes::Own(query::Encode(partial));
}

// `errand` and what follows it are constant once it has started. The dispatcher's mutex guards the
// rest.
struct Dispatcher::Run {
  Run(Errand asked, NodeTracker& tracker, std::uint64_t seed)
      : errand(std::move(asked)),
        gather(errand.routes->holders, tracker,
               {.kind = errand.routes->kind,
                .spread = errand.request.spread(),
                .patience = errand.patience,
                .seed = seed,
                .reported = ReportedIn(errand.request, tracker)}) {}

  [[nodiscard]] std::optional<Result<Gathered>> TakeOutcome();
  void NoteLast(std::uint32_t attempt, NodeId node, const net::Reply<pb::ScanReply>& reply);
  // Whether to give a stuck merger's part to another. A tree's owner asks the holders itself.
  [[nodiscard]] bool MayReplace(NodeId merger) {
    if (errand.routes->kind != Gather::Kind::kPieces) return false;
    stuck_mergers.insert(merger);
    return stuck_mergers.size() <= kMostReplacedMergers;
  }
  [[nodiscard]] pb::ScanRequest RequestFor(const Gather::Send& send, std::size_t sent_at_once,
                                           std::span<const NodeId> silent, Time now) const;

  const Errand errand;
  const Time started = Now();
  Payload common;                   // The routes', if that is long.
  std::optional<ChunkTrees> trees;  // If anything is.

  std::vector<Bytes> offered;  // Until it has ended.
  Gather gather;
  std::function<void(Result<Gathered>)> done;  // Empty once called.
  Gathered gathered;
  std::uint64_t rows = 0;
  std::uint64_t decoded_bytes = 0;
  std::optional<Error> error;
  std::set<NodeId> stuck_mergers;
  std::string last_failure = "no holder answers";

  struct Request {
    std::function<void()> cancel;  // Empty until it has been sent.
    bool cancelled = false;
    Time sent;
  };
  std::vector<Request> requests;
};

std::optional<Result<Gathered>> Dispatcher::Run::TakeOutcome() {
  if (error) return std::unexpected(*error);
  if (gather.complete() || (errand.enough_rows && rows >= *errand.enough_rows)) {
    pb::WorkStats own;
    own.set_nodes_asked(requests.size());
    own.set_hedges(gather.hedges());
    own.set_retries(gather.retries());
    AddWork(gathered.work, own);
    gathered.is_cut_short = !gather.complete();
    return std::move(gathered);
  }
  const auto part = gather.stuck();
  if (!part) return std::nullopt;
  return Fail(code::kUnavailable,
              std::format("{} is unreachable: {}",
                          errand.describe ? errand.describe(*part) : "a part", last_failure),
              std::string(kSeeStatus));
}

void Dispatcher::Run::NoteLast(std::uint32_t attempt, NodeId node,
                               const net::Reply<pb::ScanReply>& reply) {
  pb::Stay& stay = gathered.last_stays.emplace_back(reply.message.stay());
  stay.set_node(std::to_underlying(node));
  stay.set_sent_after_us((requests[attempt].sent - started) / 1us);
  stay.set_waited_us((Now() - requests[attempt].sent) / 1us);
  stay.set_reply_bytes(reply.attachment.view.size());
  std::ranges::copy(reply.message.last_stays(), std::back_inserter(gathered.last_stays));
}

pb::ScanRequest Dispatcher::Run::RequestFor(const Gather::Send& send, std::size_t sent_at_once,
                                            std::span<const NodeId> silent, Time now) const {
  const Routes& routes = *errand.routes;
  pb::ScanRequest request = errand.request;
  if (send.attempt >= sent_at_once) request.clear_linger_us();  // Its query is late already.
  request.set_age_us(request.age_us() + ((now - started) / 1us));
  // Where every part has most of the groups, a reply for one part is as large as any other.
  const std::uint64_t most = request.most_merge_bytes();
  request.set_most_reply_bytes(
      std::max({most * send.parts.size() / routes.holders.size(), most / sent_at_once,
                std::min(kAlikeReplyBytes, most / kLeastAlikeReplies)}));
  request.set_has_recipe(errand.cuboid.is_recipe());
  request.set_common_recipe(common.wire().view);
  if (trees) *request.mutable_sources() = trees->SourcesFor(send.node);
  if (!common.is_recipe()) request.MergeFrom(routes.common);
  for (const std::uint32_t part : send.parts) request.MergeFrom(routes.requests[part]);
  if (routes.kind == Gather::Kind::kParcels) request.clear_silent_nodes();
  for (const NodeId node : silent) request.add_silent_nodes(std::to_underlying(node));
  return request;
}

Dispatcher::Dispatcher(net::Network& network, Broadcast& broadcast,
                       std::uint64_t memory_budget_bytes)
    : network_(network),
      broadcast_(broadcast),
      memory_budget_bytes_(memory_budget_bytes),
      most_merge_bytes_(memory_budget_bytes / kCopiesWhileMerging / 2),
      tracker_(RandomId()),
      seed_(RandomId()) {}

std::function<void()> Dispatcher::Start(Errand errand, std::function<void(Result<Gathered>)> done) {
  if (const Work* work = Work::Current()) {
    errand.request.set_user(work->owner().user);
    errand.request.set_session(work->owner().session);
    errand.request.set_statement(work->owner().statement);
    errand.request.set_is_heavy(errand.request.is_heavy() || work->owner().is_heavy);
    errand.request.set_age_us(
        std::max<std::uint64_t>(errand.request.age_us(), (Now() - work->began()) / 1us));
  }
  const Work::Outside sharing;
  Payload common;
  if (errand.routes->common.ByteSizeLong() > kMostInlineBytes)
    common = Payload::Of(errand.routes->common);
  std::vector<Bytes> offered = broadcast_.Offer({&errand.cuboid, &common});
  Lock lock(mutex_);
  // A gateway's next statement may need any node, and it tells operators which are silent.
  if (!errand.is_relayed) {
    for (const NodeId node : tracker_.silent()) tracker_.Want(node, Now());
  }
  for (const pb::NodeNews& news : errand.request.news()) {
    if (std::isnormal(news.pace()) && news.pace() > 0)
      tracker_.OnNews({NodeId{news.node()}, static_cast<double>(news.backlog()), news.pace()},
                      Now());
  }
  errand.request.clear_news();
  absl::erase_if(last_stuck_,
                 [](const auto& stuck) { return stuck.second + kAvoidStuckMerger < Now(); });
  if (errand.request.has_share() && !last_stuck_.empty())
    errand.routes = WithStuckMergersLast(*errand.routes);
  errand.request.set_most_merge_bytes(
      std::min(errand.request.most_merge_bytes(), most_merge_bytes_));
  if (runs_.size() >= kLeastRunsToLinger && !errand.is_branch && !errand.request.spread() &&
      errand.routes->addresses.size() >= kLeastNodesToLinger) {
    const Duration wait = tracker_.typical_latency() - (errand.request.age_us() * 1us);
    errand.request.set_linger_us(
        std::clamp(wait / kLatenciesPerLinger, Duration(), kLongestLinger) / 1us);
  }
  const auto run = std::make_shared<Run>(std::move(errand), tracker_, Mix(++seed_));
  run->done = std::move(done);
  run->common = std::move(common);
  run->offered = std::move(offered);
  if (!run->offered.empty()) run->trees = TreesOf(run->errand);
  if (!std::exchange(ticking_, true)) TickSoon();
  Advance(run, std::move(lock));
  return [this, weak = std::weak_ptr(run)] {
    const Work::Outside cancelling;
    const RunPtr cancelled = weak.lock();
    if (!cancelled) return;
    Lock held(mutex_);
    cancelled->error = Fail(code::kCancelled, "the query was cancelled").error();
    Advance(cancelled, std::move(held));
  };
}

// Decides under the lock, and acts outside it.
void Dispatcher::Advance(const RunPtr& run, Lock lock) {
  if (!run->done) return;
  std::optional<Result<Gathered>> outcome = run->TakeOutcome();
  std::function<void(Result<Gathered>)> done;
  if (outcome) {
    run->gather.Stop();
    run->gathered = {};
    run->offered.clear();
    done.swap(run->done);
    runs_.erase(run);
  }
  const Time now = Now();
  const Gather::Actions actions = run->gather.Advance(now);
  if (!outcome) {
    runs_[run] = {.asked = run->started - (run->errand.request.age_us() * 1us),
                  .due = run->gather.due()};
  }
  run->requests.resize(run->requests.size() + actions.sends.size(), {.sent = now});
  std::vector<std::function<void()>> cancels;
  for (const std::uint32_t attempt : actions.cancels) {
    run->requests[attempt].cancelled = true;
    if (run->requests[attempt].cancel) cancels.push_back(std::move(run->requests[attempt].cancel));
  }
  for (const Gather::Send& send : actions.sends) {
    const auto address = run->errand.routes->addresses.find(send.node);
    if (address != run->errand.routes->addresses.end()) addresses_[send.node] = address->second;
  }
  const bool tells = !actions.sends.empty() && !run->errand.is_relayed &&
                     run->errand.routes->kind != Gather::Kind::kParcels;
  const std::vector<NodeId> silent = tells ? tracker_.Rumours(now) : std::vector<NodeId>();
  std::vector<pb::ScanRequest> news;
  if (run->errand.routes->kind == Gather::Kind::kBranches) {
    for (const Gather::Send& send : actions.sends)
      news.push_back(NewsOf(run->errand.routes->requests[send.parts.front()].branch(), now));
  }
  lock.unlock();

  for (const auto [index, send] : std::views::enumerate(actions.sends)) {
    pb::ScanRequest request = run->RequestFor(send, actions.sends.size(), silent, now);
    if (!news.empty()) request.MergeFrom(news[index]);
    Send(run, send, request);
  }
  for (const auto& cancel : cancels) cancel();
  if (outcome) done(*std::move(outcome));
}

void Dispatcher::Send(const RunPtr& run, const Gather::Send& send, const pb::ScanRequest& request) {
  const auto& addresses = run->errand.routes->addresses;
  const auto address = addresses.find(send.node);
  const bool is_leaf = run->errand.routes->kind == Gather::Kind::kParcels;
  auto cancel = network_.Send<pb::ScanReply>(
      net::NodeAt(address == addresses.end() ? "" : address->second, std::to_underlying(send.node)),
      request, run->errand.cuboid.wire(), kScanTimeout,
      [this, run, attempt = send.attempt, node = send.node](auto reply) {
        OnReply(run, attempt, node, std::move(reply));
      },
      net::Linger(is_leaf ? request.linger_us() : 0));
  Lock lock(mutex_);
  Run::Request& sent = run->requests[send.attempt];
  if (!sent.cancelled) return sent.cancel.swap(cancel);
  lock.unlock();
  cancel();
}

void Dispatcher::OnReply(const RunPtr& run, std::uint32_t attempt, NodeId node,
                         Result<net::Reply<pb::ScanReply>> reply) {
  if (reply && run->errand.on_unprepared) {
    if (reply->message.outcome() == pb::ScanReply::UNPREPARED) run->errand.on_unprepared(node);
    for (const auto id : reply->message.unprepared_nodes()) run->errand.on_unprepared(NodeId{id});
  }
  Lock lock(mutex_);
  if (run->requests[attempt].cancelled) return;
  const Time now = Now();
  const bool is_stuck = reply && reply->message.outcome() == pb::ScanReply::STUCK;
  const bool is_replaced = is_stuck && run->MayReplace(node);
  if (reply) HearRumours(*run->errand.routes, reply->message.silent_nodes());
  if (!reply && !AnotherNodeMayDoBetter(reply.error())) {
    run->error = reply.error();
  } else if (!reply) {
    run->last_failure = reply.error().cause;
    run->gather.OnFailure(attempt, reply.error().Is(code::kUnavailable), now);
  } else if (is_replaced) {
    last_stuck_[node] = now;
    run->last_failure = kStuck;
    run->gather.OnFailure(attempt, false, now);
  } else if (is_stuck) {
    run->error = Fail(code::kUnavailable, std::string(kStuck), std::string(kSeeStatus)).error();
  } else if (reply->message.outcome() != pb::ScanReply::ANSWERED) {
    run->gather.OnFailure(attempt, false, now);
  } else if (run->gather.OnAnswer(attempt, ReportOf(reply->message), now)) {
    Accept(*run, attempt, node, *std::move(reply));
  }
  Advance(run, std::move(lock));
}

void Dispatcher::Accept(Run& run, std::uint32_t attempt, NodeId node,
                        net::Reply<pb::ScanReply> reply) const {
  run.gathered.bytes += reply.attachment.view.size();
  // Ungrouped rows, and finished shares, are only joined.
  const bool is_merged = !run.errand.enough_rows && !run.errand.request.has_share();
  const std::uint64_t decoded = reply.message.decoded_bytes();
  // If the groups of replies turn out to differ, the merge's own account will stop it.
  run.decoded_bytes = is_merged && decoded <= most_merge_bytes_
                          ? std::max(run.decoded_bytes, decoded)
                          : run.decoded_bytes + decoded;
  if ((is_merged ? kCopiesWhileMerging : 1) * run.decoded_bytes > memory_budget_bytes_) {
    run.error =
        Fail(code::kOutOfMemory,
             std::format("the {} need more than the {} MiB that they can have on one member",
                         run.errand.enough_rows ? "rows" : "groups being merged",
                         memory_budget_bytes_ >> 20),
             "Ask for fewer, or raise the member's memory_mib.")
            .error();
  } else if (!MemoryShares::MayHold(run.gathered.bytes)) {
    run.error = MemoryShares::Crowded();
    if (run.errand.is_branch) run.error->sqlstate = code::kOverloaded;
  }
  run.rows += reply.message.rows();
  AddWork(run.gathered.work, reply.message.work());
  if (run.gather.complete()) run.NoteLast(attempt, node, reply);
  run.gathered.partials.push_back(std::move(reply.attachment));
}

void Dispatcher::HearRumours(const Routes& routes,
                             const google::protobuf::RepeatedField<std::uint32_t>& ids) {
  for (const std::uint32_t id : ids) {
    const auto address = routes.addresses.find(NodeId{id});
    if (address == routes.addresses.end()) continue;
    addresses_[address->first] = address->second;
    tracker_.OnRumour(address->first, Now());
  }
}

pb::ScanRequest Dispatcher::NewsOf(const pb::Branch& branch, Time now) const {
  pb::ScanRequest request;
  for (const pb::Node& node : branch.nodes()) {
    const auto known = tracker_.NewsOf(NodeId{node.id()}, now);
    if (!known) continue;
    pb::NodeNews& news = *request.add_news();
    news.set_node(node.id());
    news.set_backlog(static_cast<std::uint32_t>(known->backlog));
    news.set_pace(static_cast<float>(known->pace));
  }
  return request;
}

std::shared_ptr<const Routes> Dispatcher::WithStuckMergersLast(Routes routes) const {
  for (Holders& mergers : routes.holders) {
    std::ranges::stable_partition(mergers,
                                  [&](NodeId node) { return !last_stuck_.contains(node); });
  }
  return std::make_shared<const Routes>(std::move(routes));
}

// All that may be asked, and not just those that are, so that each node keeps the same neighbours.
ChunkTrees Dispatcher::TreesOf(const Errand& errand) const {
  const Routes& routes = errand.relays ? *errand.relays : *errand.routes;
  std::vector<ChunkTrees::Relay> relays(routes.addresses.begin(), routes.addresses.end());
  std::erase_if(relays, [&](const auto& relay) {
    return tracker_.IsSilent(relay.first) ||
           std::ranges::contains(errand.request.silent_nodes(), std::to_underlying(relay.first));
  });
  return {std::move(relays), broadcast_.self()};
}

void Dispatcher::TickSoon() {
  network_.After(kTick, [this, due = Now() + kTick] { Tick(due); });
}

void Dispatcher::Tick(Time due) {
  Lock lock(mutex_);
  std::vector<std::pair<NodeId, std::string>> probes;
  const Time now = Now();
  for (const NodeId node : tracker_.probed()) {
    tracker_.OnBytes(
        node, network_.LastHeardFrom(net::NodeAt(addresses_[node], std::to_underlying(node))));
  }
  for (const NodeId node : tracker_.Tick(now, now - due))
    probes.emplace_back(node, addresses_[node]);
  const bool changed = std::exchange(changes_seen_, tracker_.changes()) != tracker_.changes();
  if (changed) NoteSilentNodes();
  std::vector<RunPtr> runs;
  const Time long_ago =
      now - std::max<Duration>(kLeastLong, kLatenciesOfLong * tracker_.typical_latency());
  std::size_t long_errands = 0;
  for (const auto& [run, times] : runs_) {
    if (changed || times.due <= now) runs.push_back(run);
    if (times.asked < long_ago) ++long_errands;
  }
  long_errands_ = long_errands;
  ticking_ = !runs_.empty();
  if (ticking_) TickSoon();
  lock.unlock();

  for (const auto& [node, address] : probes) {
    network_.Send<pb::Done>(net::NodeAt(address, std::to_underlying(node)), pb::ProbeRequest(), {},
                            kProbeTimeout, [this, node](const auto& reply) {
                              const std::scoped_lock held(mutex_);
                              tracker_.OnProbe(node, reply.has_value(), Now());
                            });
  }
  for (const RunPtr& run : runs) Advance(run, Lock(mutex_));
}

void Dispatcher::NoteSilentNodes() {
  const auto before = std::exchange(silent_, tracker_.silent());
  for (const NodeId node : silent_) {
    if (before.contains(node)) continue;
    spdlog::info("the node at {} is silent, so queries avoid it", addresses_[node]);
  }
}

std::vector<NodeId> Dispatcher::SilentNodes() const {
  const std::scoped_lock lock(mutex_);
  return {tracker_.silent().begin(), tracker_.silent().end()};
}

std::vector<NodeId> Dispatcher::SlowNodes() const {
  const std::scoped_lock lock(mutex_);
  return tracker_.SlowNodes(Now());
}

std::vector<NodeId> Dispatcher::Rumours() const {
  const std::scoped_lock lock(mutex_);
  return tracker_.Rumours(Now());
}

Duration Dispatcher::typical_latency() const {
  const std::scoped_lock lock(mutex_);
  return tracker_.typical_latency();
}

std::size_t Dispatcher::ParcelsInFlight(NodeId node) const {
  const std::scoped_lock lock(mutex_);
  return tracker_.ParcelsInFlight(node);
}

}  // namespace shellcube::cluster
