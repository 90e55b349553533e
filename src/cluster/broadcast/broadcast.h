// A process's part in spreading the chunks of long requests: it offers its own, collects those that
// it is asked about, and passes them on. See docs/internals/queries.md#large-requests.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "cluster/broadcast/chunk_store.h"
#include "cluster/broadcast/payload.h"
#include "net/rpc.h"
#include "proto/broadcast.pb.h"

namespace shellcube::cluster {

// Whoever lacks a chunk asks for it, a few at a time, so an origin's link never has more than a few
// in its queue. Thread-safety: any thread. No method blocks.
class Broadcast {
 public:
  using Clock = std::chrono::steady_clock;

  // `self` is where nodes find this process. Requires: `network` isn't listening yet, and stops
  // before this goes.
  Broadcast(net::Network& network, pb::ChunkSource self, std::uint64_t most_kept_bytes);

  [[nodiscard]] const pb::ChunkSource& self() const { return self_; }

  // Nodes can fetch their chunks from here for as long as the result lives.
  [[nodiscard]] std::vector<Bytes> Offer(std::initializer_list<const Payload*> payloads);

  // Calls `done` once, on any thread, and it must not block. code::kIo means that no source gave a
  // chunk. Requires: `cancelled` lives as long as `done`.
  void Collect(Bytes recipe, const pb::ChunkSources& sources, const std::atomic<bool>& cancelled,
               std::function<void(Result<Payload>)> done);

  // Frees the chunks that were last used before `time`, once no request has them.
  void ForgetUnusedSince(Clock::time_point time);
  [[nodiscard]] std::uint64_t kept_bytes() const;

 private:
  using Lock = std::unique_lock<std::mutex>;
  using Path = std::vector<pb::ChunkSource>;
  struct Collection;

  // Someone here, or a node below this one, who waits for a chunk.
  struct Want {
    Path path;
    std::function<bool()> is_over;  // Called under the lock. `done` then gets no chunk.
    std::function<void(Result<std::optional<Bytes>>)> done;
    std::uint64_t requests_before = 0;
  };
  // A chunk is fetched once, for all who want it.
  struct Fetch {
    pb::ChunkName name;
    Path path;  // The first is being asked, or is next.
    std::vector<Want> wants;
    Clock::time_point last_wanted;
    std::uint64_t request = 0;  // 0 while it waits for its turn.

    std::optional<Path> PathToAnotherOrigin();
  };
  struct Source {
    std::size_t open = 0;
    Clock::time_point open_since;
    Clock::time_point avoided_until;
  };

  void Serve(const pb::FetchChunkRequest& request, const std::shared_ptr<net::Call>& call);
  void Take(const std::shared_ptr<Collection>& collection, std::size_t index,
            Result<std::optional<Bytes>> chunk);
  void OnReply(const Digest& name, std::uint64_t request,
               Result<net::Reply<pb::FetchChunkReply>> reply);
  void Tick();

  // These need the lock.
  void Continue(const std::shared_ptr<Collection>& collection, Lock lock);
  void AddWant(const pb::ChunkName& name, Want want);
  void Act(Lock lock);
  void Ask(const Fetch& fetch);
  void PassOver(Fetch& fetch, std::uint64_t request, const Error& why);
  void PassOverIfSilent(Fetch& fetch, Clock::time_point now);
  void Requeue(Fetch& fetch);  // Requires: it is being asked for.
  void Drop(Fetch& fetch);
  void TellIf(Fetch& fetch, absl::FunctionRef<bool(const Want&)> is_told,
              const Result<std::optional<Bytes>>& outcome);

  net::Network& network_;
  const pb::ChunkSource self_;

  mutable std::mutex mutex_;
  ChunkStore store_;
  absl::flat_hash_map<Digest, Fetch> fetches_;
  std::deque<Digest> waiting_;  // For their turn to be asked for.
  absl::flat_hash_map<net::Peer, Source> sources_;
  std::vector<std::move_only_function<void()>> due_;  // To be run outside the lock.
  std::uint64_t requests_ = 0;
  bool is_ticking_ = false;
};

}  // namespace shellcube::cluster
