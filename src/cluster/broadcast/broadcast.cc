#include "cluster/broadcast/broadcast.h"

#include <algorithm>
#include <format>

#include "base/memory_shares.h"
#include "base/test_point.h"
#include "cluster/broadcast/trees.h"
#include "cluster/runtime/metrics.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;

// Chunks asked of one source at once. A gateway has two askers, so at most 1 MiB is ahead of a
// probe on its link. A node's reply may have a whole tree to climb first.
constexpr std::size_t kGatewayWindow = 4;
constexpr std::size_t kNodeWindow = 16;
// Of one request's chunks. It fills both trees' windows, and lets other requests take turns.
constexpr std::size_t kMostWanted = 2 * kNodeWindow;

// A node that is waiting for a chunk itself says so this often, which tells it from a paused one.
// Otherwise all the nodes below a slow link would give up on each other, and ask the origin.
constexpr auto kLongestHold = 200ms;
constexpr auto kSilence = 1s;
constexpr auto kAvoidSource = 5s;  // Askers leave a silent node out of their trees by then.
constexpr auto kTick = 50ms;
constexpr auto kFetchTimeout = 60s;  // Silence is found much sooner.

Digest DigestOf(const pb::ChunkName& name) { return {.high = name.high(), .low = name.low()}; }

net::Peer PeerOf(const pb::ChunkSource& source) {
  return source.has_node() ? net::NodeAt(source.address(), source.node())
                           : net::Peer(source.address(), net::Role::kGateway);
}

bool IsPossible(const pb::ChunkName& name) {
  return name.bytes() > 0 && name.bytes() <= kMostChunkBytes;
}

}  // namespace

// The broadcast's mutex guards it.
struct Broadcast::Collection {
  Bytes wire;
  pb::Recipe recipe;
  pb::ChunkSources sources;
  const std::atomic<bool>* cancelled = nullptr;
  std::function<void(Result<Payload>)> done;  // Empty once called.
  std::vector<Payload::Part> parts;           // Those that have been begun.
  std::size_t wanted = 0;
  std::atomic<std::uint64_t> fetched_bytes = 0;
  std::optional<Error> error;
  // Its memory will come back by itself.
  std::optional<MemoryShares::LongRequest> passing;
};

Broadcast::Broadcast(net::Network& network, pb::ChunkSource self, std::uint64_t most_kept_bytes)
    : network_(network), self_(std::move(self)), store_(most_kept_bytes) {
  network.Handle<pb::FetchChunkRequest>(
      {net::Role::kNode}, [this](const auto& request, const auto& call) { Serve(request, call); });
}

std::vector<Bytes> Broadcast::Offer(std::initializer_list<const Payload*> payloads) {
  std::vector<Bytes> lent;
  for (const Payload* payload : payloads) {
    for (const Payload::Part& part : payload->parts()) {
      const std::scoped_lock lock(mutex_);
      if (part.name) lent.push_back(store_.Lend(*part.name, part.bytes));
    }
  }
  return lent;
}

void Broadcast::Collect(Bytes recipe, const pb::ChunkSources& sources,
                        const std::atomic<bool>& cancelled,
                        std::function<void(Result<Payload>)> done) {
  const auto collection = std::make_shared<Collection>();
  const auto is_possible = [](const auto& part) {
    return !part.has_chunk() || IsPossible(part.chunk());
  };
  if (!collection->recipe.ParseFromString(recipe.view) ||
      !std::ranges::all_of(collection->recipe.parts(), is_possible)) {
    return done(Fail(code::kProtocol, "the request's recipe is malformed"));
  }
  collection->wire = std::move(recipe);
  collection->sources = sources;
  collection->cancelled = &cancelled;
  collection->done = std::move(done);
  Continue(collection, Lock(mutex_));
}

void Broadcast::Continue(const std::shared_ptr<Collection>& collection, Lock lock) {
  Collection& own = *collection;
  if (!own.done) return;
  while (!own.error && own.wanted < kMostWanted &&
         std::ssize(own.parts) < own.recipe.parts_size()) {
    const std::size_t index = own.parts.size();
    const pb::Recipe::Part& listed = own.recipe.parts(static_cast<int>(index));
    if (!listed.has_chunk()) {
      own.parts.push_back({.bytes = Bytes::Own(listed.text())});
      continue;
    }
    const Digest name = DigestOf(listed.chunk());
    const std::optional<Bytes> found = store_.Find(name, Clock::now());
    own.parts.push_back({.bytes = found.value_or(Bytes()), .name = name});
    if (found) continue;
    ++own.wanted;
    if (!own.passing) own.passing.emplace();
    AddWant(listed.chunk(),
            {.path = PathOf(listed.chunk(), own.sources),
             .is_over = [collection] { return !collection->done || *collection->cancelled; },
             .done = std::bind_front(&Broadcast::Take, this, collection, index)});
  }
  if (own.error || own.wanted == 0) {
    own.passing.reset();
    Result<Payload> outcome = Payload(own.wire, std::exchange(own.parts, {}));
    if (own.error) outcome = std::unexpected(*own.error);
    due_.emplace_back([done = std::exchange(own.done, nullptr), outcome] { done(outcome); });
  }
  Act(std::move(lock));
}

void Broadcast::Take(const std::shared_ptr<Collection>& collection, std::size_t index,
                     Result<std::optional<Bytes>> chunk) {
  if (chunk && !*chunk) chunk = Fail(code::kCancelled, "the query was cancelled");
  if (chunk && !MemoryShares::MayHold(collection->fetched_bytes += (*chunk)->view.size()))
    chunk = std::unexpected(MemoryShares::Crowded());
  Lock lock(mutex_);
  if (!collection->done) return;
  --collection->wanted;
  if (chunk) {
    collection->parts[index].bytes = **std::move(chunk);
  } else {
    collection->error = chunk.error();
  }
  Continue(collection, std::move(lock));
}

void Broadcast::Serve(const pb::FetchChunkRequest& request,
                      const std::shared_ptr<net::Call>& call) {
  const auto answer = [call](Result<std::optional<Bytes>> chunk) {
    static auto& sent = metrics::Counter("request_chunk_bytes_total",
                                         "Bytes of long requests that were sent on to nodes");
    if (!chunk) return call->Fail(chunk.error());
    pb::FetchChunkReply reply;
    reply.set_is_pending(!*chunk);
    if (*chunk) sent.Increment(static_cast<double>((*chunk)->view.size()));
    call->Respond(reply, chunk->value_or(Bytes()));
  };
  HoldPoint("broadcast.serve");
  Lock lock(mutex_);
  const Clock::time_point now = Clock::now();
  const std::optional<Bytes> found = store_.Find(DigestOf(request.name()), now);
  if (found || request.sources().empty() || !IsPossible(request.name())) {
    lock.unlock();
    return found ? answer(found) : answer(Fail(code::kNotFound, "no statement is using it"));
  }
  AddWant(
      request.name(),
      {.path = {request.sources().begin(), request.sources().end()},
       .is_over = [call, now] { return call->cancelled() || Clock::now() > now + kLongestHold; },
       .done = answer});
  Act(std::move(lock));
}

void Broadcast::AddWant(const pb::ChunkName& name, Want want) {
  const auto [place, is_new] = fetches_.try_emplace(DigestOf(name));
  Fetch& fetch = place->second;
  want.requests_before = requests_;
  fetch.last_wanted = Clock::now();
  if (is_new) {
    fetch.name = name;
    fetch.path = want.path;
    // A list of a few thousand ids doesn't wait for a table of millions.
    name.bytes() < kMostChunkBytes ? waiting_.push_front(place->first)
                                   : waiting_.push_back(place->first);
  }
  fetch.wants.push_back(std::move(want));
}

// Asks for what has its turn, and does outside the lock what was decided under it.
void Broadcast::Act(Lock lock) {
  const Clock::time_point now = Clock::now();
  std::erase_if(waiting_, [&](const Digest& name) {
    Fetch& fetch = fetches_.at(name);
    while (fetch.path.size() > 1 && now < sources_[PeerOf(fetch.path.front())].avoided_until)
      fetch.path.erase(fetch.path.begin());
    const pb::ChunkSource& first = fetch.path.front();
    Source& source = sources_[PeerOf(first)];
    if (source.open >= (first.has_node() ? kNodeWindow : kGatewayWindow)) return false;
    if (source.open++ == 0) source.open_since = now;
    fetch.request = ++requests_;
    Ask(fetch);
    return true;
  });
  if (!fetches_.empty() && !std::exchange(is_ticking_, true))
    network_.After(kTick, [this] { Tick(); });
  auto due = std::exchange(due_, {});
  lock.unlock();
  for (auto& task : due) task();
}

// A request that is given up isn't cancelled, since its answer is as good as any other.
void Broadcast::Ask(const Fetch& fetch) {
  pb::FetchChunkRequest request;
  *request.mutable_name() = fetch.name;
  request.mutable_sources()->Assign(fetch.path.begin() + 1, fetch.path.end());
  due_.emplace_back([this, request, peer = PeerOf(fetch.path.front()), number = fetch.request] {
    network_.Send<pb::FetchChunkReply>(
        peer, request, {}, kFetchTimeout,
        std::bind_front(&Broadcast::OnReply, this, DigestOf(request.name()), number));
  });
}

void Broadcast::OnReply(const Digest& name, std::uint64_t request,
                        Result<net::Reply<pb::FetchChunkReply>> reply) {
  Lock lock(mutex_);
  const auto found = fetches_.find(name);
  if (found == fetches_.end()) return;
  Fetch& fetch = found->second;
  const bool has_chunk = reply && !reply->message.is_pending();
  if (has_chunk && reply->attachment.view.size() == fetch.name.bytes()) {
    const Bytes chunk = store_.Keep(name, reply->attachment, Clock::now());
    TellIf(fetch, [](const Want&) { return true; }, chunk);
    Drop(fetch);
  } else if (request == fetch.request) {
    if (has_chunk) reply = Fail(code::kProtocol, "it sent a chunk of another size");
    Requeue(fetch);
    if (!reply) {
      PassOver(fetch, request, reply.error());
    } else if (std::optional<Path> other = fetch.PathToAnotherOrigin()) {
      fetch.path = *std::move(other);  // The nodes above may be waiting for a paused one.
    }
  }
  Act(std::move(lock));
}

void Broadcast::PassOver(Fetch& fetch, std::uint64_t request, const Error& why) {
  const pb::ChunkSource failed = fetch.path.front();
  fetch.path.erase(fetch.path.begin());
  if (!fetch.path.empty()) return;
  // A statement that came after the request may have offered the chunk again.
  const auto was_refused = [&](const Want& want) {
    return want.requests_before < request && want.path.back().address() == failed.address();
  };
  // kUnavailable would say that it is this node that can't be reached.
  TellIf(fetch, was_refused,
         Fail(code::kIo, std::format("a node can't fetch a long request from {}: {}",
                                     failed.address(), why.cause)));
  if (fetch.wants.empty()) return Drop(fetch);
  fetch.path = fetch.wants.front().path;
}

// A silent origin is waited for, unless another has the chunk too.
void Broadcast::PassOverIfSilent(Fetch& fetch, Clock::time_point now) {
  const net::Peer peer = PeerOf(fetch.path.front());
  Source& source = sources_[peer];
  if (source.open == 0 ||
      now < std::max(source.open_since, network_.LastHeardFrom(peer)) + kSilence)
    return;
  const bool is_relay = fetch.path.size() > 1;
  if (is_relay) source.avoided_until = now + kAvoidSource;
  std::optional<Path> other = fetch.PathToAnotherOrigin();
  if (fetch.request != 0 && (is_relay || other)) Requeue(fetch);
  if (other) fetch.path = *std::move(other);
}

std::optional<Broadcast::Path> Broadcast::Fetch::PathToAnotherOrigin() {
  const auto has_other = [&](const Want& want) {
    return want.path.back().address() != path.back().address();
  };
  const auto same = std::ranges::stable_partition(wants, has_other);  // So all get their turn.
  return same.size() == wants.size() ? std::nullopt : std::optional(wants.front().path);
}

void Broadcast::Requeue(Fetch& fetch) {
  --sources_[PeerOf(fetch.path.front())].open;
  fetch.request = 0;
  waiting_.push_back(DigestOf(fetch.name));
}

void Broadcast::Drop(Fetch& fetch) {
  const Digest name = DigestOf(fetch.name);
  if (fetch.request != 0) Requeue(fetch);
  std::erase(waiting_, name);
  fetches_.erase(name);
}

void Broadcast::TellIf(Fetch& fetch, absl::FunctionRef<bool(const Want&)> is_told,
                       const Result<std::optional<Bytes>>& outcome) {
  std::erase_if(fetch.wants, [&](const Want& want) {
    if (!is_told(want)) return false;
    due_.emplace_back([done = want.done, outcome] { done(outcome); });
    return true;
  });
}

void Broadcast::Tick() {
  Lock lock(mutex_);
  is_ticking_ = false;
  const Clock::time_point now = Clock::now();
  std::vector<Digest> unwanted;
  for (auto& [name, fetch] : fetches_) {
    if (!fetch.wants.empty()) fetch.last_wanted = now;
    TellIf(fetch, [](const Want& want) { return want.is_over(); }, std::nullopt);
    // A node that was told to ask again will.
    if (now > fetch.last_wanted + kSilence) unwanted.push_back(name);
    PassOverIfSilent(fetch, now);
  }
  for (const Digest& name : unwanted) Drop(fetches_.at(name));
  Act(std::move(lock));
}

void Broadcast::ForgetUnusedSince(Clock::time_point time) {
  const std::scoped_lock lock(mutex_);
  store_.ForgetUnusedSince(time);
}

std::uint64_t Broadcast::kept_bytes() const {
  const std::scoped_lock lock(mutex_);
  return store_.kept_bytes();
}

}  // namespace shellcube::cluster
