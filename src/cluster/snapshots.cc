#include "cluster/snapshots.h"

#include <algorithm>
#include <utility>

#include "cluster/commit/records.h"
#include "cluster/witness/lineage.h"

namespace shellcube::cluster {

Result<std::vector<pb::PinRecord>> ReadPins(Catalog& catalog, std::vector<Entry> earlier) {
  std::vector<Entry> entries = SC_TRY(catalog.List(kPinsPrefix));
  for (Entry& entry : earlier) {
    if (!std::ranges::contains(entries, entry.key, &Entry::key))
      entries.push_back(std::move(entry));
  }
  std::vector<pb::PinRecord> all;
  for (const Entry& entry : entries) {
    pb::PinRecord record;
    if (!record.ParseFromString(entry.value)) return Fail(code::kCorrupt, "a pin is damaged");
    if (!record.roots().empty()) all.push_back(std::move(record));
  }
  return all;
}

Recorded RecordedUpTo(std::uint64_t version, std::span<const pb::PinRecord> records,
                      std::span<const Member> gateways) {
  const auto is_behind = [&](const pb::PinRecord& record) {
    return !record.gateway().empty() && record.roots().rbegin()->version() < version;
  };
  if (std::ranges::any_of(records, is_behind)) return Recorded::kNotYet;
  const auto has_record = [&](const Member& gateway) {
    return std::ranges::contains(records, gateway.name, &pb::PinRecord::gateway);
  };
  return std::ranges::all_of(gateways, has_record) ? Recorded::kAll : Recorded::kNotByAll;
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
  pb::State state = SC_TRY(ReadState(network_, root));
  return Adopt({.root = root, .state = std::move(state)});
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
  if (!record.roots().empty()) record.set_gateway(gateway_);
  return record.SerializeAsString();
}

Status Snapshots::RecordPins() {
  if (lease_ && lease_->ended()) {
    lease_.reset();
    recorded_.clear();
  }
  // An earlier write may have arrived late, or the catalog may have gone back. The stale record
  // would hold up clean-up until the next version. A revoked one must be back within kPinGrace.
  if (const auto now = std::chrono::steady_clock::now(); lease_ && now >= next_check_) {
    next_check_ = now + kPinGrace / 4;
    recorded_ = SC_TRY(catalog_.Get(KeyUnder(kPinsPrefix, lease_->id()))).value_or(Entry()).value;
  }
  std::string record = PinRecord();
  if (record == recorded_) return {};
  if (!lease_) {
    lease_ = std::make_unique<Lease>(catalog_, SC_TRY(catalog_.Grant(kPinLifetime)), kPinLifetime);
  }
  recorded_ = "unknown";
  const Status put = catalog_.Put(KeyUnder(kPinsPrefix, lease_->id()), record, lease_->id());
  if (!put && put.error().Is(code::kNotFound)) lease_.reset();
  SC_TRY(put);
  recorded_ = std::move(record);
  return {};
}

}  // namespace shellcube::cluster
