#include "load/commit/stored.h"

namespace shellcube::load {

Result<absl::flat_hash_set<std::int64_t>> FetchWithdrawn(cluster::Files& files,
                                                         const pb::Shard& shard) {
  const pb::DictionaryDelta delta = SC_TRY(FetchDeltas(files, shard));
  absl::flat_hash_set<std::int64_t> entities;
  for (const pb::ColumnDelta& column : delta.columns()) {
    entities.insert(column.values().begin(), column.values().end());
  }
  return entities;
}

}  // namespace shellcube::load
