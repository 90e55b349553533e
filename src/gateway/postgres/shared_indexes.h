// Rebuilds the indexes of shared tables, and of saved ones with ids, which keep deleted rows'
// values even after a VACUUM.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "gateway/postgres/postgres_session.h"

namespace shellcube::gateway {

// The transactions that hold a shared table with an index, once for each such index.
inline constexpr std::string_view kHoldersOfSharedIndexes = R"(
  SELECT pid, virtualtransaction, indexrelid FROM pg_locks
    JOIN pg_index ON relation = indrelid JOIN pg_class ON pg_class.oid = indrelid
  WHERE granted AND relkind IN ('r', 'm') AND (relowner = '"shellcube keeper"'::regrole
      OR indrelid IN (SELECT object FROM "shellcube private".saved WHERE has_ids))
    AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))";

// A rebuild needs its index to itself, and later readers queue behind it. So a try is short, and
// is not repeated while those who held it up remain. If others have always taken their place, the
// tries grow until one outlasts them.
// Thread-safety: one thread at a time.
class SharedIndexes {
 public:
  // Call it until it succeeds. An index that can't be built is dropped.
  // Requires: no snapshot has the rows that `erasure` deleted.
  Status Rebuild(PostgresSession& session, std::uint64_t erasure);

 private:
  struct Progress {
    bool is_rebuilt = false;
    std::chrono::milliseconds patience{100};
    std::set<std::string> holders;  // When the last try began.
  };

  std::uint64_t erasure_ = 0;
  std::map<std::string, Progress> indexes_;  // By oid.
};

}  // namespace shellcube::gateway
