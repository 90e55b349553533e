#include "node/storage/state_room.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "base/file_digest.h"
#include "cluster/commit/records.h"
#include "cluster/transfer/relayout.h"

namespace shellcube::node {
namespace {

// One withdrawal of this many needs no free space: see docs/guide/erasing.md.
constexpr std::uint64_t kIdsOnFullDisks = 100'000;
// An id takes up to ten bytes in a table's list, and as many in each of two states.
constexpr std::uint64_t kBytesPerId = 30;

bool Names(const google::protobuf::RepeatedPtrField<pb::File>& files, const Digest& digest) {
  return std::ranges::any_of(files, [&](const pb::File& file) { return DigestOf(file) == digest; });
}

}  // namespace

std::uint64_t RoomForMarks(const pb::State& state) {
  std::uint64_t ids = 0;
  for (const pb::Table& table : state.tables()) {
    if (table.schema().has_entity()) ids += std::min(cluster::RowsOf(table), kIdsOnFullDisks);
  }
  return ids * kBytesPerId;
}

StateRoom::StateRoom(net::Network& network, store::Store& store, std::uint32_t node,
                     Published published, std::uint64_t most_bytes)
    : network_(network),
      store_(store),
      node_(node),
      published_(std::move(published)),
      most_bytes_(most_bytes) {}

Status StateRoom::Put(const store::FileName& name, const Bytes& bytes) {
  if (name.shard.kind != pb::SHARD_KIND_STATE) return Write(name, bytes);
  const Result<pb::State> state = cluster::DecodeState(bytes.view);
  if (!state) return Write(name, bytes);  // Only its readers need know its format.
  // Its tag may be low, since a catalog that has gone back gives ids again.
  SC_TRY(store_.Expecting(name, state->version(), [&] { return Write(name, bytes); }));
  // Before the commit, since the disk may be full by its next check.
  store_.ReserveBeside(name.digest, RoomForMarks(*state));
  return {};
}

Status StateRoom::Write(const store::FileName& name, const Bytes& bytes) {
  const auto put = [&] { return store_.Put(name.change, name.shard.Key(), name.digest, bytes); };
  const Status stored = put();
  return !stored && stored.error().Is(code::kDiskFull) && MoveSuperseded() ? put() : stored;
}

Status StateRoom::MoveSuperseded() {
  const std::scoped_lock one_at_a_time(moving_);
  const std::optional<pb::Root> root = published_();
  // A node that lacks files may be from a snapshot, and `recover` may need its older states.
  if (!root || !HasItsFiles(SC_TRY(cluster::ReadState(network_, *root)))) return {};
  for (const std::size_t disk : std::views::iota(0, store_.Describe().disks_size())) {
    for (const store::FileName& name : store_.FilesOn(disk)) {
      if (name.shard.kind == pb::SHARD_KIND_STATE && name.digest != DigestOf(root->state()))
        std::ignore = Move(disk, name, root->version());  // Clean-up may have deleted it.
    }
  }
  return {};
}

// Requires: it isn't the state of the version `published`.
Status StateRoom::Move(std::size_t disk, const store::FileName& name, std::uint64_t published) {
  if (!Fits(name)) return {};
  // A copy, since a mapping would keep the file's room.
  const Bytes bytes = Bytes::Own(std::string(SC_TRY(store_.Read(name.digest)).view));
  const std::uint64_t version = SC_TRY(cluster::DecodeState(bytes.view)).version();
  if (version > published) return {};
  {
    const std::scoped_lock lock(mutex_);
    moved_[name.digest] = {.name = name, .version = version, .bytes = bytes};
  }
  spdlog::info("the disks are full, so the state of version {} leaves them", version);
  return store_.Remove(disk, name);
}

bool StateRoom::HasItsFiles(const pb::State& state) const {
  return std::ranges::all_of(cluster::ShardsOf(state), [&](const pb::Shard& shard) {
    return std::ranges::all_of(shard.files(), [&](const pb::File& file) {
      return !std::ranges::contains(file.holders(), node_) || store_.DiskOf(DigestOf(file));
    });
  });
}

bool StateRoom::Fits(const store::FileName& name) const {
  const std::scoped_lock lock(mutex_);
  std::uint64_t bytes = name.bytes;
  for (const auto& [digest, state] : moved_) bytes += digest == name.digest ? 0 : state.name.bytes;
  return bytes <= most_bytes_;
}

std::optional<Bytes> StateRoom::Read(const Digest& digest) const {
  const std::scoped_lock lock(mutex_);
  const auto found = moved_.find(digest);
  return found == moved_.end() ? std::nullopt : std::optional(found->second.bytes);
}

void StateRoom::List(const pb::InventoryRequest& request, pb::Inventory& inventory) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [digest, state] : moved_) {
    if (request.files().empty() || Names(request.files(), digest))
      *inventory.add_files() = state.name.Listed();
  }
}

// None of these can commit, so no open change holds them back.
bool StateRoom::Clean(const pb::CleanRequest& order) {
  std::vector<Moved> pinned;
  {
    const std::scoped_lock lock(mutex_);
    std::erase_if(moved_, [&](const auto& one) {
      if (!Names(order.keep(), one.first)) return one.second.version <= order.version();
      pinned.push_back(one.second);
      return false;
    });
  }
  return std::ranges::all_of(pinned, [&](const Moved& state) {
    const store::FileName& name = state.name;
    return store_.DiskOf(name.digest) ||
           store_.Put(name.change, name.shard.Key(), name.digest, state.bytes);
  });
}

}  // namespace shellcube::node
