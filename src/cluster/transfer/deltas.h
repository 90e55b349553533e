// A table's dictionary and its list of withdrawn entities, on the nodes. Both are kept as
// dictionary deltas: the withdrawn are the `values` of the entity's column.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>

#include <cstdint>
#include <functional>

#include "base/column.h"
#include "base/ids.h"
#include "cluster/transfer/files.h"
#include "schema/delta_cutter.h"
#include "schema/purge.h"

namespace shellcube::cluster {

// How a text entity is listed as withdrawn, so that the id itself needn't be kept. An integer
// entity is listed as itself.
inline Value WithdrawalKey(std::string_view id) { return static_cast<std::int64_t>(Checksum(id)); }

// Tries the id as text and as an integer, since a table that is made again with the other type
// inherits the keys that the first one had.
inline bool IsListed(const absl::flat_hash_set<std::int64_t>& keys, std::string_view id) {
  std::int64_t number = 0;
  return keys.contains(WithdrawalKey(id).value_or(0)) ||
         (absl::SimpleAtoi(id, &number) && keys.contains(number));
}

// The table's one shard of that kind. Requires: it has one.
const pb::Shard& SoleShard(const pb::Table& table, pb::ShardKind kind);

std::uint64_t BytesOf(const pb::Shard& shard);

// All of the shard's, joined.
Result<pb::DictionaryDelta> FetchDeltas(Files& files, const pb::Shard& shard);

// Each of the shard's in turn, with its file. Only a few are in memory at once.
Status ForEachDelta(Files& files, const pb::Shard& shard,
                    const std::function<Status(const pb::File&, pb::DictionaryDelta&)>& use);

// Each label of a text column, in order, with its number.
Status ForEachLabel(Files& files, const pb::Table& table, ColumnId column,
                    const std::function<void(std::int64_t, std::string_view)>& use);

// Stores what `fill` adds, in files that suit the shard's size. Returns the shard with only those
// files, which may be none.
Result<pb::Shard> StoreDeltas(Files& files, std::uint64_t change, const pb::Shard& shard,
                              const std::function<Status(schema::DeltaCutter&)>& fill);
Result<pb::Shard> StoreDeltas(Files& files, std::uint64_t change, const pb::Shard& shard,
                              const pb::DictionaryDelta& delta);

struct Purged {
  pb::Shard dictionary;  // With its whole list of files.
  Status outcome;        // code::kDiskFull if only some of them could be purged.
};

// Only the files that change are written.
Result<Purged> PurgeDictionary(Files& files, std::uint64_t change, const pb::Shard& shard,
                               schema::Purge::IsUsed is_used);

}  // namespace shellcube::cluster
