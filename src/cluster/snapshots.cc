#include "cluster/snapshots.h"

#include <utility>

#include "cluster/catalog/records.h"
#include "cluster/witness/lineage.h"

namespace shellcube::cluster {
namespace {

// Longer keeps a dead process's files from clean-up. Shorter loses the pins of one that is paused.
constexpr std::chrono::seconds kPinLifetime{20};
constexpr const char* kGatewaySuffix = "/gateway";

}  // namespace

Result<std::vector<Pins>> ReadPins(Catalog& catalog) {
  std::vector<Pins> all;
  for (const Entry& entry : SC_TRY(catalog.List(kPinsPrefix))) {
    pb::PinRecord record;
    if (!record.ParseFromString(entry.value)) return Fail(code::kCorrupt, "a pin is damaged");
    if (record.roots().empty()) continue;
    all.push_back({.roots = {record.roots().begin(), record.roots().end()},
                   .is_gateway = entry.key.ends_with(kGatewaySuffix)});
  }
  return all;
}

SnapshotPtr Snapshots::Pin(Held& held) {
  SnapshotPtr pin = held.pin.lock();
  if (!pin) held.pin = pin = SnapshotPtr(held.snapshot.get(), [keep = held.snapshot](auto) {});
  return pin;
}

SnapshotPtr Snapshots::Find(const pb::Root& root) {
  const std::lock_guard lock(mutex_);
  const auto found = held_.find({root.version(), IdOf(root)});
  return found == held_.end() ? nullptr : Pin(found->second);
}

Result<SnapshotPtr> Snapshots::Open(const pb::Root& root) {
  if (SnapshotPtr found = Find(root)) return found;
  return Adopt({.root = root, .state = SC_TRY(ReadState(network_, root))});
}

SnapshotPtr Snapshots::Adopt(Snapshot snapshot) {
  const std::lock_guard lock(mutex_);
  Held& held = held_[{snapshot.root.version(), IdOf(snapshot.root)}];
  if (!held.snapshot) held.snapshot = std::make_shared<const Snapshot>(std::move(snapshot));
  SnapshotPtr pin = Pin(held);
  const std::uint64_t newest = held_.rbegin()->first.first;
  std::erase_if(held_, [&](const auto& one) {
    return one.first.first + 1 < newest && one.second.pin.expired();
  });
  return pin;
}

std::string Snapshots::PinRecord() {
  pb::PinRecord record;
  const std::lock_guard lock(mutex_);
  for (const auto& [version, held] : held_) {
    if (held.pin.expired()) continue;
    pb::Root& root = *record.add_roots() = held.snapshot->root;
    if (root.lineage_size() > 1)
      root.mutable_lineage()->Truncate(1);  // The record must stay small.
  }
  return record.SerializeAsString();
}

Status Snapshots::RecordPins() {
  if (lease_ && lease_->ended()) {
    lease_.reset();
    recorded_.clear();
  }
  std::string record = PinRecord();
  if (record == recorded_) return {};
  if (!lease_) {
    lease_ = std::make_unique<Lease>(catalog_, SC_TRY(catalog_.Grant(kPinLifetime)), kPinLifetime);
  }
  recorded_ = "unknown";
  const char* suffix = is_gateway_ ? kGatewaySuffix : "";
  SC_TRY(catalog_.Put(KeyUnder(kPinsPrefix, lease_->id()) + suffix, record, lease_->id()));
  recorded_ = std::move(record);
  return {};
}

}  // namespace shellcube::cluster
