// This gateway's record of how far its copy of each saved object has come. It changes in the same
// transaction as the object: see docs/internals/saved-objects.md.
#pragma once

#include "postgres/server.h"

extern "C" {
#include <catalog/objectaddress.h>
}

namespace shellcube::postgres {

// In the current memory context.
struct SavedRecord {
  ObjectAddress address{};
  const char* key = nullptr;
  const char* token = nullptr;
  std::uint64_t stamp = 0;
  std::uint64_t form = 0;
  std::uint64_t as_of = 0;  // A version at which the cluster had that stamp.
  bool is_copy = false;     // Its last change came from the cluster.
  const char* shape = "";   // The ShapeOf a table.
  bool has_problem = false;
  bool has_ids = false;
  std::uint64_t id = 0;       // As in pb::SavedNames.
  const char* was = nullptr;  // Only of a former: its last key. See postgres/saved/replacing.h.
};

// InvalidOid in a database that has none.
Oid SavedRecordsTable();

// A plan knows the functions that it depends on only by this.
std::uint32_t HashOfObject(Oid object);

// Those with that hash. Without a snapshot, the latest.
Vector<SavedRecord> FindSavedRecords(Oid catalog, std::uint32_t hash, ::Snapshot snapshot);
std::optional<SavedRecord> FindSavedRecord(const ObjectAddress& address,
                                           ::Snapshot snapshot = nullptr);

// All that belong to the schemas of a user or a group.
Vector<SavedRecord> SavedRecordsOfSchema(const char* token, ::Snapshot snapshot);

// The key of a partition or child that this gateway has been unable to give any of those tables,
// and that table's. Nothing if they are all whole.
std::optional<std::pair<const char*, const char*>> FindMissingChild(
    std::span<const char* const> keys, ::Snapshot snapshot);

// The version of the object's first change after `seen`, if all since were made on this gateway.
// Requires: a snapshot that has `seen` is still in use.
std::optional<std::uint64_t> NextLocalChange(const ObjectAddress& address,
                                             const std::optional<SavedRecord>& seen);

// Held from before a change of the schema is sent to the cluster until it has committed here.
void LockSavedSchema(std::string_view token, LOCKMODE mode);
// Returns once no such commit that has begun is still under way.
void AwaitLocalCommits(std::string_view token);

}  // namespace shellcube::postgres
