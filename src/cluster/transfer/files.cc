#include "cluster/transfer/files.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <format>
#include <map>
#include <random>
#include <ranges>
#include <set>
#include <thread>
#include <tuple>

#include "base/file_digest.h"
#include "base/parallel.h"
#include "base/random_id.h"
#include "cluster/transfer/laggards.h"
#include "cluster/transfer/relay.h"
#include "cluster/transfer/scout.h"
#include "fragment/run_format.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// Substitutes are probed first. So with this many failures the fault is the writer's or the file's,
// and more tries only take time.
constexpr std::size_t kMaxFailures = 12;
constexpr int kConfirmRounds = 4;
constexpr std::size_t kMendThreads = 16;
constexpr auto kListTimeout = 60s;
// A few rounds of clean-up, each of which waits four seconds for pins.
constexpr auto kCleanUpPatience = 30s;
constexpr auto kProbeTimeout = 1s;
constexpr std::size_t kPartBytes = 1 << 20;
constexpr auto kPartTimeout = 2s;
constexpr std::chrono::microseconds kLongestRest = 1s;

// For a node that answers probes but has a very slow disk or link.
std::chrono::milliseconds TimeoutFor(const pb::File& file) {
  return 60s + 1s * (file.bytes() >> 20);
}

// How long a holder has before the next is asked as well.
std::chrono::milliseconds HedgeFor(const pb::File& file) {
  return 100ms + 100ms * (file.bytes() >> 20);
}

// How long a copy may take before a substitute is tried as well, if another has taken `usual`.
std::chrono::milliseconds PatienceFor(const pb::File& file, Clock::duration usual) {
  return std::max<std::chrono::milliseconds>(
      1500ms + 1s * (file.bytes() >> 20), std::chrono::ceil<std::chrono::milliseconds>(4 * usual));
}

template <class Response>
Status Ask(Peers& peers, std::uint32_t node, const google::protobuf::Message& request,
           Bytes attachment, std::chrono::milliseconds timeout) {
  Replies<Response> replies(peers);
  replies.Send(node, request, std::move(attachment), timeout);
  const auto arrival = replies.Next();
  SC_CHECK(arrival.has_value());
  SC_TRY(arrival->reply);
  return {};
}

// The best node that isn't in `tried`, to hold a file beside `others`. A shard always prefers the
// same substitutes, so that its files stay together.
const pb::Node* NextHolder(Peers& peers, const pb::Shard& shard, const pb::File& file,
                           std::span<const std::uint32_t> others,
                           const absl::flat_hash_set<std::uint32_t>& tried,
                           const std::set<std::uint32_t>& slow,
                           const std::set<std::uint32_t>& relieved) {
  if (tried.size() >= others.size() + kMaxFailures) return nullptr;
  const std::uint64_t salt =
      Mix(Mix(Mix(shard.key().table()) + shard.key().kind()) + shard.key().id());
  std::vector<const pb::Node*> beside;
  for (const std::uint32_t id : others) {
    if (const pb::Node* other = peers.Find(id)) beside.push_back(other);
  }
  std::vector<Candidate> candidates;
  for (const pb::Node& node : peers.nodes()) {
    if (tried.contains(node.id()) || relieved.contains(node.id())) continue;
    Drawbacks drawbacks = DrawbacksOf(node, shard.homes(), beside);
    drawbacks.is_slow |= slow.contains(node.id());
    candidates.push_back({.node = &node,
                          .drawbacks = drawbacks,
                          .turn = Mix(salt + node.id()),
                          .needs_probe = drawbacks.is_no_home});
  }
  return BestCandidate(peers, std::move(candidates), file.bytes());
}

}  // namespace

// Adds holders until `file` has three. Once some node has shown how long a copy takes, one that
// takes far longer races a substitute. `own` is the write of a holder that is listed in advance.
Status Files::Spread(const pb::Shard& shard, pb::File& file, const Sender& send,
                     const std::future<Status>* own) {
  std::vector<std::uint32_t> chosen(file.holders().begin(), file.holders().end());
  absl::flat_hash_set<std::uint32_t> tried(chosen.begin(), chosen.end());
  std::vector<std::uint32_t> late;
  Replies<pb::Done> replies(peers_);
  Error last = Fail(code::kUnavailable, "too few nodes are up").error();
  const Clock::time_point began = Clock::now();
  Clock::duration usual = 0s;
  while (file.holders_size() < kCopies) {
    while (chosen.size() < kCopies) {
      const pb::Node* node = NextHolder(peers_, shard, file, chosen, tried, Slow(), relieved_);
      if (node == nullptr) break;
      chosen.push_back(node->id());
      tried.insert(node->id());
      send(replies, node->id());
    }
    if (chosen.size() + late.size() < kCopies) {
      return Fail(last.Is(code::kDiskFull) ? code::kDiskFull : code::kUnavailable,
                  std::format("can't store a file on three nodes ({})", last.cause),
                  last.remedy.empty() ? "See 'shellcube status'." : last.remedy);
    }
    const auto arrival = replies.Next(PatienceFor(file, usual));
    if (!arrival) {
      const bool is_writing = own != nullptr && own->wait_for(0s) != std::future_status::ready;
      // If none has finished, or substitutes are late too, more copies would only add to the load.
      if (file.holders_size() == (is_writing ? 1 : 0) || !late.empty()) continue;
      std::ranges::copy_if(chosen, std::back_inserter(late), [&](std::uint32_t node) {
        return !std::ranges::contains(file.holders(), node);
      });
      chosen.assign(file.holders().begin(), file.holders().end());
      continue;
    }
    std::erase(late, arrival->node);
    std::erase(chosen, arrival->node);
    if (arrival->reply) {
      file.add_holders(arrival->node);
      chosen.push_back(arrival->node);
      if (usual == 0s) usual = Clock::now() - began;
    } else if (!last.Is(code::kDiskFull)) {
      last = arrival->reply.error();
    }
  }
  for (const std::uint32_t node : late) NoteSlow(node);
  std::ranges::sort(*file.mutable_holders());
  return {};
}

std::set<std::uint32_t> Files::Slow() {
  const std::scoped_lock lock(mutex_);
  return slow_;
}

void Files::NoteSlow(std::uint32_t node) {
  const std::scoped_lock lock(mutex_);
  slow_.insert(node);
}

Result<pb::File> Files::Put(std::uint64_t change, const pb::Shard& shard, const Bytes& bytes,
                            std::uint64_t rows) {
  if (bytes.view.size() > net::kMaxAttachmentBytes) {
    return Fail(code::kLimit, std::format("a file of {} bytes is over the limit of {}",
                                          bytes.view.size(), net::kMaxAttachmentBytes));
  }
  pb::File file = FileNamed(DigestOf(bytes.view), bytes.view.size());
  file.set_rows(rows);
  file.set_is_tiled(bytes.view.starts_with(fragment::kRunMagic));
  file.set_seal(SealOf(bytes.view));
  pb::PutFileRequest request;
  request.set_change(change);
  *request.mutable_shard() = shard.key();
  *request.mutable_file() = file;
  // A request that is given up may still be on its way out when this returns.
  const Bytes owned = bytes.owner ? bytes : Bytes::Own(std::string(bytes.view));
  const Sender send = [&](Replies<pb::Done>& replies, std::uint32_t node) {
    replies.Send(node, request, owned, TimeoutFor(file));
  };
  if (local_ && std::ranges::contains(shard.homes(), local_->first) &&
      !Slow().contains(local_->first) && !peers_.IsSlow(local_->first)) {
    const Clock::time_point began = Clock::now();
    std::future<Status> written = local_->second(request, owned);
    file.add_holders(local_->first);
    SC_TRY(Spread(shard, file, send, &written));
    const bool has_substitute = peers_.nodes().size() > kCopies;
    const auto patience =
        has_substitute ? PatienceFor(file, Clock::now() - began) : TimeoutFor(file);
    if (written.wait_for(patience) != std::future_status::ready) {
      NoteSlow(local_->first);
    } else if (written.get()) {
      return file;
    }
    file.mutable_holders()->erase(std::ranges::find(file.holders(), local_->first));
  }
  Status spread = Spread(shard, file, send);
  // Earlier states may have used up the disks' reserves, until the next clean-up.
  const pb::ShardKind kind = shard.key().kind();
  const bool has_reserve = kind == pb::SHARD_KIND_STATE || kind == pb::SHARD_KIND_WITHDRAWN;
  const Clock::time_point deadline = Clock::now() + kCleanUpPatience;
  while (has_reserve && !spread && spread.error().Is(code::kDiskFull) && Clock::now() < deadline) {
    std::this_thread::sleep_for(1s);
    spread = Spread(shard, file, send);
  }
  SC_TRY(spread);
  return file;
}

Result<Bytes> Files::Get(const pb::File& file) {
  if (auto relayed = RelayedReads::Get(file, peers_.nodes())) return *std::move(relayed);
  std::vector<std::uint32_t> holders(file.holders().begin(), file.holders().end());
  std::ranges::shuffle(holders, std::minstd_rand(RandomId()));
  Laggards& laggards = Laggards::OfProcess();
  std::ranges::stable_partition(
      holders, [&](std::uint32_t node) { return laggards.Has(node) || peers_.IsSlow(node); });
  std::ranges::stable_partition(holders, [&](std::uint32_t node) { return peers_.Suspect(node); });
  std::set<std::uint32_t> awaited;
  pb::GetFileRequest request;
  *request.mutable_file() = file;
  Replies<pb::Done> replies(peers_);
  std::string why = "it has no holder";
  while (!holders.empty() || replies.open() > 0) {
    if (!holders.empty()) {
      replies.Send(holders.back(), request, {}, TimeoutFor(file));
      awaited.insert(holders.back());
      holders.pop_back();
    }
    const auto arrival = replies.Next(HedgeFor(file));
    if (!arrival) {
      for (const std::uint32_t node : awaited) laggards.Note(node);
      continue;
    }
    awaited.erase(arrival->node);
    if (arrival->reply) laggards.Forgive(arrival->node);
    if (peers_.Suspect(arrival->node)) laggards.Note(arrival->node);  // Given up before the hedge.
    if (arrival->reply && DigestOf(arrival->reply->attachment.view) == DigestOf(file)) {
      return arrival->reply->attachment;
    }
    why = arrival->reply ? "a copy arrived damaged" : arrival->reply.error().cause;
  }
  return Fail(code::kUnavailable, std::format("can't read file {} ({})", DigestOf(file).Hex(), why),
              "See 'shellcube status'.");
}

// Unverified, and cut short if every holder fails.
std::string Files::GetParts(const pb::File& file, const RestAfter& rest_after, bool is_rescue) {
  struct Source {
    std::uint32_t node = 0;
    Clock::time_point rested;
  };
  std::vector<Source> sources;
  for (const std::uint32_t node : file.holders()) sources.push_back({.node = node});
  Clock::time_point rested;
  const auto after = [](std::chrono::microseconds rest) {
    return Clock::now() + std::min(rest, kLongestRest);
  };
  pb::GetPartRequest request;
  *request.mutable_file() = file;
  request.set_bytes(kPartBytes);
  request.set_is_rescue(is_rescue);
  std::string bytes;
  bytes.reserve(std::min(file.bytes(), net::kMaxAttachmentBytes));
  Replies<pb::FilePart> replies(peers_);
  while (bytes.size() < file.bytes() && !sources.empty()) {
    // The first that has rested, so one that is busy, or supplies many, leaves more to the others.
    rested = std::max(rested, Clock::now());
    const auto source = std::ranges::min_element(
        sources, {}, [&](const Source& one) { return std::max(one.rested, rested); });
    std::this_thread::sleep_until(std::max(source->rested, rested));
    request.set_offset(bytes.size());
    replies.Send(source->node, request, {}, kPartTimeout);
    const auto arrival = replies.Next();
    SC_CHECK(arrival.has_value());
    const auto& part = arrival->reply;
    if (!part || part->attachment.view.empty()) {
      sources.erase(source);
      continue;
    }
    bytes += part->attachment.view;
    source->rested = after(std::chrono::microseconds(part->message.rest_us()));
    rested = after(rest_after(part->attachment.view.size()));
  }
  return bytes;
}

Result<Bytes> Files::GetGently(const pb::File& file, const RestAfter& rest_after, bool is_rescue) {
  if (file.bytes() <= kPartBytes) {
    std::this_thread::sleep_for(std::min(rest_after(file.bytes()), kLongestRest));
    return Get(file);
  }
  std::string bytes = GetParts(file, rest_after, is_rescue);
  if (DigestOf(bytes) == DigestOf(file)) return Bytes::Own(std::move(bytes));
  if (bytes.size() == file.bytes()) {
    // A holder verifies a file that it is asked for whole, so the damaged copy is set aside.
    pb::GetFileRequest request;
    *request.mutable_file() = file;
    for (const std::uint32_t holder : file.holders())
      std::ignore = Ask<pb::Done>(peers_, holder, request, {}, TimeoutFor(file));
  }
  return Get(file);
}

pb::CopyFileRequest Files::CopyRequest(std::uint64_t change, const pb::ShardKey& shard,
                                       const pb::File& file) const {
  pb::CopyFileRequest request;
  request.set_change(change);
  *request.mutable_shard() = shard;
  *request.mutable_file() = file;
  for (const std::uint32_t holder : file.holders()) {
    if (const pb::Node* node = peers_.Find(holder)) *request.add_sources() = *node;
  }
  return request;
}

Status Files::Copy(std::uint64_t change, const pb::ShardKey& shard, const pb::File& file,
                   NodeId to) {
  return Transfer(CopyRequest(change, shard, file), std::to_underlying(to));
}

Status Files::Rescue(std::uint64_t change, const pb::ShardKey& shard, const pb::File& file,
                     NodeId to) {
  pb::CopyFileRequest request = CopyRequest(change, shard, file);
  request.set_is_rescue(true);
  return Transfer(request, std::to_underlying(to));
}

Status Files::Transfer(const pb::CopyFileRequest& copy, std::uint32_t node) {
  const pb::File& file = copy.file();
  if (!IsRelayed(node)) {
    const Status fetched = Ask<pb::Done>(peers_, node, copy, {}, 2 * TimeoutFor(file));
    if (fetched || !fetched.error().Is(code::kUnavailable) ||
        !Ask<pb::NodeStatus>(peers_, node, pb::NodeStatusRequest(), {}, kProbeTimeout)) {
      return fetched;
    }
  }
  pb::PutFileRequest request;
  request.set_change(copy.change());
  *request.mutable_shard() = copy.shard();
  *request.mutable_file() = file;
  SC_TRY(Ask<pb::Done>(peers_, node, request, SC_TRY(Get(file)), TimeoutFor(file)));
  const std::scoped_lock lock(mutex_);
  relayed_.insert(node);
  return {};
}

Status Files::CopyQuickly(std::uint64_t change, const pb::ShardKey& shard, const pb::File& file,
                          NodeId to) {
  return Ask<pb::Done>(peers_, std::to_underlying(to), CopyRequest(change, shard, file), {},
                       PatienceFor(file, 0s));
}

bool Files::IsRelayed(std::uint32_t node) {
  const std::scoped_lock lock(mutex_);
  return relayed_.contains(node);
}

struct Files::Holdings {
  // The change that each node's copy of each file is tagged with.
  absl::flat_hash_map<std::pair<std::uint32_t, Digest>, std::uint64_t> tags;
  absl::flat_hash_set<std::uint32_t> awaited;  // In service, but silent.
};

Files::Holdings Files::AskHolders(std::span<const pb::Shard> shards) {
  std::map<std::uint32_t, pb::InventoryRequest> requests;
  for (const pb::Shard& shard : shards) {
    for (const pb::File& file : shard.files()) {
      for (const std::uint32_t node : file.holders()) {
        if (peers_.Find(node) != nullptr)
          *requests[node].add_files() = FileNamed(DigestOf(file), 0);
      }
    }
  }
  Replies<pb::Inventory> replies(peers_);
  for (const auto& [node, request] : requests) replies.Send(node, request, {}, kListTimeout);
  Holdings holdings;
  while (const auto arrival = replies.Next()) {
    if (!arrival->reply) {
      if (!relieved_.contains(arrival->node)) holdings.awaited.insert(arrival->node);
      continue;
    }
    for (const pb::StoredFile& stored : arrival->reply->message.files()) {
      holdings.tags[{arrival->node, DigestOf(stored.file())}] = stored.change();
    }
  }
  return holdings;
}

// Leaves `file` only the holders that have it. If none has, it keeps all for a later call.
Status Files::KeepConfirmed(std::uint64_t change, const Holdings& holdings,
                            const pb::ShardKey& shard, pb::File& file) {
  std::set<std::uint32_t> confirmed;
  bool may_return = false;
  for (const std::uint32_t node : file.holders()) {
    const auto held = holdings.tags.find({node, DigestOf(file)});
    const bool has_it = held != holdings.tags.end();
    may_return |= has_it || holdings.awaited.contains(node);
    // Clean-up may be about to delete an older change's file, unless it is tagged again.
    if (has_it && (held->second >= change || Copy(change, shard, file, NodeId{node})))
      confirmed.insert(node);
  }
  if (!confirmed.empty()) {
    file.mutable_holders()->Assign(confirmed.begin(), confirmed.end());
    return {};
  }
  if (may_return) {
    return Fail(code::kUnavailable,
                std::format("no node has the new file {}", DigestOf(file).Hex()),
                "See 'shellcube status', and run the command again.");
  }
  return Fail(code::kConflict, "the nodes that were given a new file have left, or have lost it",
              "Run the same command again.");
}

Status Files::Confirm(std::uint64_t change, std::span<pb::Shard> shards) {
  for (int round = 0; round < kConfirmRounds; ++round) {
    const Holdings holdings = AskHolders(shards);
    struct Short {
      const pb::Shard* shard;
      pb::File* file;
      pb::CopyFileRequest request;
    };
    std::vector<Short> short_files;
    for (pb::Shard& shard : shards) {
      for (pb::File& file : *shard.mutable_files()) {
        SC_TRY(KeepConfirmed(change, holdings, shard.key(), file));
        const auto counts = [this](std::uint32_t node) { return !relieved_.contains(node); };
        if (std::ranges::count_if(file.holders(), counts) < kCopies)
          short_files.push_back({&shard, &file, CopyRequest(change, shard.key(), file)});
        erase_if(*file.mutable_holders(), std::not_fn(counts));
      }
    }
    if (short_files.empty()) return {};
    SC_TRY(ParallelFor(short_files.size(), kMendThreads, [&](std::size_t index) {
      const Short& mend = short_files[index];
      return Spread(*mend.shard, *mend.file, [&](Replies<pb::Done>& replies, std::uint32_t node) {
        replies.Send(node, mend.request, {}, 2 * TimeoutFor(*mend.file));
      });
    }));
  }
  return Fail(code::kUnavailable, "nodes keep losing the new files", "See 'shellcube status'.");
}

}  // namespace shellcube::cluster
