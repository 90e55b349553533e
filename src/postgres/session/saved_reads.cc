#include "postgres/session/saved_reads.h"

#include <absl/container/flat_hash_set.h>

#include "cluster/derived/ids.h"
#include "postgres/nodes.h"
#include "postgres/session/coordinator.h"
#include "postgres/session/rights.h"

extern "C" {
#include <storage/lmgr.h>
}

namespace shellcube::postgres {
namespace {

// Long enough to fill a table of some hundred MB.
constexpr std::chrono::seconds kPatience{60};

// What the cluster has.
struct Wanted {
  std::uint64_t stamp = 0;
  std::uint64_t form = 0;
  std::uint64_t withdrawn_version = 0;
};

const pb::SaveReply& AskProgress(const char* token, const char* key, const Snapshot& epoch) {
  auto& request = NewMessage<pb::BackendRequest>(NewArena());
  request.mutable_saved_progress()->set_version(epoch.version());
  request.mutable_saved_progress()->set_token(token);
  request.mutable_saved_progress()->set_key(key);
  const pb::BackendReply& reply = *Call(request).message;
  RaiseAnyFailure(reply);
  return reply.save();
}

Wanted WantedOf(const SavedRecord& record, const Snapshot& epoch) {
  static std::uint64_t serial = 0;
  static absl::flat_hash_map<std::string, Wanted> known;
  if (std::exchange(serial, epoch.saved_serial()) != serial) known.clear();
  if (const auto found = known.find(record.key); found != known.end()) return found->second;
  const pb::SavedProgress& progress = AskProgress(record.token, record.key, epoch).objects(0);
  return known[record.key] = {.stamp = progress.stamp(),
                              .form = progress.form(),
                              .withdrawn_version = progress.withdrawn_version()};
}

// What the cluster has in a user's or a group's schemas.
struct WantedSchema {
  std::uint64_t serial = 0;
  absl::flat_hash_set<std::uint64_t> stamps;
  std::pair<TransactionId, std::uint32_t> exact_under;  // The last snapshot that had them all.
  bool is_given_up = false;
};

WantedSchema& WantedOfSchema(const char* token, const Snapshot& epoch) {
  static std::map<std::string, WantedSchema, std::less<>> known;
  WantedSchema& wanted = known[token];
  if (wanted.serial == epoch.saved_serial()) return wanted;
  const pb::SaveReply& reply = AskProgress(token, "", epoch);
  wanted = {.serial = epoch.saved_serial()};
  for (const pb::SavedProgress& object : reply.objects()) wanted.stamps.insert(object.stamp());
  return wanted;
}

Standing OfDiffering(const SavedRecord& record, const Snapshot& epoch) {
  return record.as_of > epoch.cluster_version() ? Standing::kAhead : Standing::kBehind;
}

char* NameOf(const SavedRecord& record) {
  const char* key = record.was != nullptr ? record.was : record.key;
  return pnstrdup(key, strrchr(key, ' ') - key);
}

[[noreturn]] void RaiseChanged(const SavedRecord& record) {
  Raise(ERRCODE_T_R_SERIALIZATION_FAILURE,
        psprintf("%s has just been changed through another gateway, or by a withdrawal",
                 NameOf(record)),
        "Run the transaction again.");
}

// Whether anybody is waiting to have to themselves a relation that this transaction reads.
bool IsInTheWay() {
  LockData* all = GetLockStatusData();
  const bool is_in_the_way =
      std::any_of(all->locks, all->locks + all->nelements, [](const LockInstanceData& lock) {
        return lock.waitLockMode == AccessExclusiveLock &&
               LockHeldByMe(&lock.locktag, AccessShareLock, /*orstronger=*/true);
      });
  pfree(all->locks);
  pfree(all);
  return is_in_the_way;
}

}  // namespace

Standing StandingOf(const std::optional<SavedRecord>& record, const Snapshot& epoch) {
  if (!record) return Standing::kBehind;
  if (record->was != nullptr) {
    Raise(record->address.classId == RelationRelationId ? ERRCODE_UNDEFINED_TABLE
                                                        : ERRCODE_UNDEFINED_FUNCTION,
          psprintf("%s has been dropped or changed through another gateway", NameOf(*record)),
          "The statement uses it by way of something that only this gateway has. Make that again.");
  }
  const bool is_of_serial =
      record->as_of >= epoch.saved_serial() && record->as_of <= epoch.cluster_version();
  return is_of_serial || record->stamp == WantedOf(*record, epoch).stamp
             ? Standing::kExact
             : OfDiffering(*record, epoch);
}

SavedRecord AwaitCopy(const SavedRecord& known, const Snapshot& epoch) {
  if (StandingOf(known, epoch) != Standing::kBehind) return known;
  AwaitLocalCommits(known.token);
  const auto deadline = Snapshot::Clock::now() + kPatience;
  for (;; PauseForGateway()) {
    const std::optional<SavedRecord> latest = FindSavedRecord(known.address);
    if (StandingOf(latest, epoch) != Standing::kBehind) return *latest;
    // The gateway is waiting for this transaction's lock.
    if (!latest || latest->form != WantedOf(*latest, epoch).form ||
        (known.address.classId == RelationRelationId &&
         CheckRelationOidLockedByMe(known.address.objectId, RowShareLock, /*orstronger=*/true)) ||
        IsInTheWay())
      RaiseChanged(known);
    if (Snapshot::Clock::now() > deadline) {
      Raise(ERRCODE_CONNECTION_FAILURE,
            psprintf("this gateway has not taken up the last change of %s", NameOf(known)),
            "Use another gateway. This one's log says what is in its way.");
    }
  }
}

// What was committed here after the snapshot was taken came after the transaction began.
std::uint64_t LastVersionOf(const std::optional<SavedRecord>& seen, const SavedRecord& known,
                            const Snapshot& epoch) {
  const std::optional<std::uint64_t> next = NextLocalChange(known.address, seen);
  // Any snapshot would see the rows that it had when it stopped being a derived table.
  const bool was_derived = !seen && std::in_range<std::uint32_t>(known.id) &&
                           cluster::IsDerivedId(static_cast<std::uint32_t>(known.id));
  if (!next || was_derived || (seen && seen->as_of < WantedOf(*seen, epoch).withdrawn_version))
    RaiseChanged(known);
  return *next - 1;
}

Standing StandingOfSchema(const char* token, ::Snapshot snapshot, const Snapshot& epoch,
                          int& pauses) {
  WantedSchema& wanted = WantedOfSchema(token, epoch);
  const std::pair key(snapshot->xmax, snapshot->xcnt);
  if (wanted.is_given_up || wanted.exact_under == key) return Standing::kExact;
  const auto standing_under = [&](::Snapshot chosen) {
    Standing all = Standing::kExact;
    for (const SavedRecord& record : SavedRecordsOfSchema(token, chosen)) {
      if (record.address.classId == RelationRelationId && record.was == nullptr &&
          !record.has_problem && !wanted.stamps.contains(record.stamp))
        all = std::max(all, OfDiffering(record, epoch));
    }
    return all;
  };
  const Standing standing = standing_under(snapshot);
  if (standing == Standing::kExact) wanted.exact_under = key;
  if (standing == Standing::kBehind) AwaitLocalCommits(token);
  while (standing != Standing::kExact) {
    wanted.is_given_up = --pauses < 0 || IsInTheWay();
    if (wanted.is_given_up) return Standing::kExact;
    if (standing_under(nullptr) != Standing::kBehind) break;
    PauseForGateway();
  }
  return standing;
}

}  // namespace shellcube::postgres
