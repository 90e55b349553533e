// What tells tables and batches apart, in any cluster and whatever their ids there.
#pragma once

#include <cstdint>

#include "proto/state.pb.h"

namespace shellcube::load {

using ErasureRecords = google::protobuf::RepeatedPtrField<pb::ErasureRecord>;

// Whether two batches are one commit's, perhaps carried to another cluster by a restore.
bool IsSameCommit(const pb::Batch& a, const pb::Batch& b);

// Whether they have the same name and files, whichever commits loaded those.
bool IsSameBatch(const pb::Batch& a, const pb::Batch& b);

// A record with only the fields that say which table it is of.
pb::ErasureRecord IdentityOf(const pb::Table& table);

// A table made by 0.3.0 or earlier has no uid, and is known by its first batch.
bool IsSameTable(const pb::ErasureRecord& a, const pb::ErasureRecord& b);

// Whether `later` tells all that `earlier` does.
bool Supersedes(const pb::ErasureRecord& later, const pb::ErasureRecord& earlier);

// Puts the record last, in place of those that it supersedes.
void AddRecord(ErasureRecords& records, const pb::ErasureRecord& record);

// Whether the record has the key, and for every table unless `confined` will do.
bool HasWithdrawn(const pb::ErasureRecord& record, std::int64_t key, bool confined);

// Whether 0.3.0 or an earlier release withdrew the key, so that `--only` may have been given.
// Requires: the record has it, and not as confined.
bool IsUnsaid(const pb::ErasureRecord& record, std::int64_t key);

// Whether the record is whole, and of a table that such a release made and did not drop.
bool SawAllUnsaid(const pb::ErasureRecord& record);

// Whether `later` has every withdrawal, retraction, correction and dropped column of `earlier`.
bool HasRemovals(const pb::ErasureRecord& later, const pb::ErasureRecord& earlier);

}  // namespace shellcube::load
