#include "cluster/commit/records.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <format>
#include <ranges>

#include "base/bytes.h"
#include "cluster/commit/arrivals.h"
#include "cluster/placement/holders.h"
#include "cluster/transfer/scout.h"
#include "cluster/witness/quorum.h"

namespace shellcube::cluster {
namespace {

// A record is its kind, its format's number, a checksum of the message, and the message.
constexpr std::string_view kRootKind = "SCROOT";
constexpr std::string_view kStateKind = "SCSTAT";
constexpr std::string_view kFormat = "06";
// They only lack fields. But their readers would skip those, such as a pending erasure, so they are
// never written: an earlier release can't open what this one has changed.
constexpr std::array<std::string_view, 5> kEarlierFormats = {"01", "02", "03", "04", "05"};
constexpr std::size_t kHeaderBytes = 16;

// One wrong bit makes 03 into 02, so from 03 on the number is covered too.
std::uint64_t ChecksumOf(std::string_view format, std::string_view body) {
  return format >= "03" ? Checksum(body) ^ Checksum(format) : Checksum(body);
}

std::string Encode(std::string_view kind, const google::protobuf::Message& message) {
  const std::string body = message.SerializeAsString();
  const std::uint64_t checksum = ChecksumOf(kFormat, body);
  std::string bytes = std::format("{}{}", kind, kFormat);
  bytes.append(reinterpret_cast<const char*>(&checksum), sizeof checksum);
  return bytes + body;
}

// Whether it is a known format's record, with one wrong byte in the number.
bool IsMisnumbered(std::string_view format, std::string_view body, std::uint64_t checksum) {
  const auto fits = [&](std::string_view known) {
    return (format[0] == known[0] || format[1] == known[1]) && ChecksumOf(known, body) == checksum;
  };
  return fits(kFormat) || std::ranges::any_of(kEarlierFormats, fits);
}

template <class Message>
Result<Message> Decode(std::string_view kind, std::string_view bytes) {
  const std::string_view name = Message::descriptor()->name();
  if (bytes.size() >= kHeaderBytes && bytes.starts_with(kind)) {
    const std::string_view format = bytes.substr(kind.size(), kFormat.size());
    std::uint64_t checksum = 0;
    std::memcpy(&checksum, bytes.substr(kHeaderBytes - sizeof checksum).data(), sizeof checksum);
    const std::string_view body = bytes.substr(kHeaderBytes);
    if (format == kFormat || std::ranges::contains(kEarlierFormats, format)) {
      if (Message message; ChecksumOf(format, body) == checksum && message.ParseFromString(body))
        return message;
    } else if (!IsMisnumbered(format, body, checksum)) {
      return Fail(code::kUnsupported, std::format("the cluster's {} has format {}", name, format),
                  "Use the version of Shellcube that wrote it, or a later one.");
    }
  }
  return Fail(code::kCorrupt, std::format("the cluster's {} record is damaged", name));
}

// The witnesses are in every gateway's reach. But the state must outlast the loss of most of them,
// so the last is another node, unless that would be nearer to the first two.
std::vector<std::uint32_t> HomesOfState(Peers& peers, const pb::State& state,
                                        std::span<const std::uint32_t> preferred) {
  SC_CHECK(state.witnesses_size() >= kCopies);
  std::vector<const pb::Node*> homes;
  while (homes.size() < kCopies) {
    std::vector<Candidate> candidates;
    const auto add = [&](std::uint32_t id, std::uint64_t turn, bool needs_probe) {
      const pb::Node* node = peers.Find(id);
      if (node == nullptr || std::ranges::contains(homes, node)) return;
      candidates.emplace_back(node, DrawbacksOf(*node, {}, homes), turn, needs_probe);
    };
    for (const std::uint32_t node : state.witnesses())
      add(node, 1 + (std::ranges::find(preferred, node) - preferred.begin()), false);
    if (homes.size() + 1 == kCopies) {
      std::vector<std::uint32_t> ring(state.ring().begin(), state.ring().end());
      std::ranges::rotate(ring, std::ranges::find(ring, homes.front()->id()));
      for (const std::uint32_t node : ring) {
        if (!std::ranges::contains(state.witnesses(), node)) add(node, 0, true);
      }
    }
    const pb::Node* next = BestCandidate(peers, std::move(candidates), /*bytes=*/0);
    if (next == nullptr) break;
    homes.push_back(next);
  }
  return homes | std::views::transform(&pb::Node::id) | std::ranges::to<std::vector>();
}

}  // namespace

std::string KeyUnder(std::string_view prefix, LeaseId lease) {
  return std::format("{}{:x}", prefix, std::to_underlying(lease));
}

std::string EncodeRoot(const pb::Root& root) { return Encode(kRootKind, root); }
Result<pb::Root> DecodeRoot(std::string_view bytes) {
  pb::Root root = SC_TRY(Decode<pb::Root>(kRootKind, bytes));
  if (bytes.substr(kRootKind.size()) < "06")
    root.clear_arrivals();  // 0.2.0 had another field there.
  return root;
}
std::string EncodeState(const pb::State& state) { return Encode(kStateKind, state); }
Result<pb::State> DecodeState(std::string_view bytes) {
  return Decode<pb::State>(kStateKind, bytes);
}

pb::Root RootOf(const pb::State& state, const pb::File& file) {
  pb::Root root;
  root.set_version(state.version());
  root.set_epoch(state.epoch());
  root.set_epoch_lineage(state.lineage());
  *root.mutable_state() = file;
  *root.mutable_witnesses() = state.witnesses();
  *root.mutable_outgoing_witnesses() = state.outgoing_witnesses();
  const std::vector<std::uint32_t> witnesses = WitnessesOf(root);
  for (const pb::Node& node : state.nodes()) {
    if (std::ranges::contains(witnesses, node.id()) ||
        std::ranges::contains(file.holders(), node.id())) {
      *root.add_contacts() = node;
    }
  }
  return root;
}

Result<pb::Root> StoreState(net::Network& network, std::uint64_t change, const pb::State& state,
                            std::span<const std::uint32_t> preferred) {
  Files files(network, state.nodes(), RelievedNodes(state));
  const std::vector<std::uint32_t> homes = HomesOfState(files.peers(), state, preferred);
  pb::Shard shard;
  shard.mutable_key()->set_kind(pb::SHARD_KIND_STATE);
  shard.mutable_homes()->Assign(homes.begin(), homes.end());
  return RootOf(state, SC_TRY(files.Put(change, shard, Bytes::Own(EncodeState(state)))));
}

Result<pb::State> ReadState(net::Network& network, const pb::Root& root) {
  const Result<Bytes> bytes = Files(network, root.contacts()).Get(root.state());
  if (!bytes) {
    return Fail(code::kUnavailable, "the cluster's state can't be read: " + bytes.error().cause,
                "Start the nodes that are down.");
  }
  pb::State state = SC_TRY(DecodeState(bytes->view));
  state.set_version(root.version());  // A version that changes nothing has its parent's file.
  return state;
}

Result<StoredRoot> RootIn(const Outcome& outcome) {
  const std::vector<Entry>& entries = outcome.reads[0];
  if (entries.empty() || entries.front().key != kRootKey) return StoredRoot();
  const Entry& entry = entries.front();
  return StoredRoot{.root = SC_TRY(DecodeRoot(entry.value)),
                    .revision = entry.modified,
                    .term = outcome.term,
                    .has_proposal = entries.back().modified > entry.modified,
                    .is_first = entry.created == entry.modified};
}

Result<StoredRoot> ReadRoot(Catalog& catalog) {
  return RootIn(SC_TRY(catalog.Apply({.read_prefixes = {kRootKey}})));
}

std::unexpected<Error> NoFirstVersion() {
  return Fail(code::kUnavailable, "the catalog has no version of the cluster yet",
              "Run `shellcube up`, or see `shellcube status`.");
}

Transaction ReplaceRoot(const pb::Root& root, std::uint64_t revision) {
  return {.guards = {{.key = kRootKey, .revision = revision}},
          .puts = {{.key = kRootKey, .value = EncodeRoot(root)}}};
}

Transaction RestoreRoot(pb::Root root, std::uint64_t revision) {
  root.clear_catalog_term();
  Transaction restore = ReplaceRoot(root, revision);
  restore.deleted_prefixes = {kChangesPrefix};
  RestoreNotes(root, restore);
  return restore;
}

Result<std::vector<OpenChange>> ChangesIn(std::span<const Entry> entries) {
  std::vector<OpenChange> changes;
  for (const Entry& entry : entries) {
    OpenChange& change = changes.emplace_back(entry.created, entry.lease);
    if (!change.record.ParseFromString(entry.value)) {
      return Fail(code::kCorrupt, std::format("the catalog's record {} is damaged", entry.key));
    }
  }
  std::ranges::sort(changes, {}, &OpenChange::revision);
  return changes;
}

}  // namespace shellcube::cluster
