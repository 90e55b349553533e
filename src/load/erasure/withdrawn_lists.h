// Why each participant is on a table's list of the withdrawn, and whom a new table must bar.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <vector>

#include "cluster/transfer/files.h"
#include "proto/dictionary.pb.h"

namespace shellcube::load {

// Stored as the id of the list's column that has the key. A key may be in two.
enum class Leaving : std::uint8_t {
  kUnsaid = 0,  // By 0.3.0 or earlier, with or without `--only`. In a later table, without.
  kThisTable = 1,
  kBeforeCreation = 2,  // Copied from the tables that were there when this one was created.
  kEveryTable = 3,
};

// Those who are put on a list together.
struct Leavers {
  std::vector<std::int64_t> keys;
  Leaving leaving = Leaving::kEveryTable;
  // No table has had these, so they may be mistyped. Others than `keys` are ignored.
  absl::flat_hash_set<std::int64_t> unseen;
};

struct WithdrawnList {
  absl::flat_hash_set<std::int64_t> all;
  absl::flat_hash_set<std::int64_t> seen;  // Also all that 0.4.1 or an earlier release listed.
  absl::flat_hash_set<std::int64_t> from_every_table;
  absl::flat_hash_set<std::int64_t> unsaid;
};

// Requires: it is not the column cluster::kUnseenColumn.
Leaving LeavingOf(const pb::Table& table, const pb::ColumnDelta& column);

Result<WithdrawnList> FetchList(cluster::Files& files, const pb::Table& table);

// Gives the table's shard with only the new files.
Result<pb::Shard> StoreWithdrawn(cluster::Files& files, std::uint64_t change,
                                 const pb::Table& table, const Leavers& leavers);

// As WithdrawnList::seen.
absl::flat_hash_set<std::int64_t> SeenIn(const pb::ErasureRecord& record);

struct Departed {
  absl::flat_hash_set<std::int64_t> from_some_table;
  // Withdrawn without `--only`, and on the list of every present table. If an earlier release
  // withdrew them, they must be on that of every table that it left behind.
  absl::flat_hash_set<std::int64_t> from_every_table;
  // From some table whose entity has the same name and the other type.
  absl::flat_hash_set<std::int64_t> of_other_type;
  absl::flat_hash_set<std::int64_t> seen;  // By a table of either type.

  [[nodiscard]] Leavers AsLeavers(const absl::flat_hash_set<std::int64_t>& keys,
                                  Leaving leaving) const;
};

// Of the tables about the same people, dropped ones too.
Result<Departed> DepartedFrom(cluster::Files& files, const pb::State& state,
                              const pb::TableSchema& table);

}  // namespace shellcube::load
