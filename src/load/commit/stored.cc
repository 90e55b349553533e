#include "load/commit/stored.h"

#include <algorithm>

#include "base/pace.h"
#include "base/parallel.h"
#include "schema/dictionary.h"

namespace shellcube::load {
namespace {

// Copies that are sent together, while no query wants the network.
constexpr std::size_t kAtOnce = 8;
// What one node is asked to send. It takes a core about half a second.
constexpr std::uint64_t kBytesEachHolder = 64 << 20;
// Beside queries the readers take turns, so each holder can serve this many times more of them.
constexpr std::size_t kGainFromTurns = 4;

}  // namespace

Result<absl::flat_hash_set<std::int64_t>> FetchWithdrawn(cluster::Files& files,
                                                         const pb::Shard& shard) {
  const pb::DictionaryDelta delta = SC_TRY(FetchDeltas(files, shard));
  absl::flat_hash_set<std::int64_t> entities;
  for (const pb::ColumnDelta& column : delta.columns()) {
    entities.insert(column.values().begin(), column.values().end());
  }
  return entities;
}

pb::Shard CopiedForReaders(cluster::Files& files, std::uint64_t change, const pb::Shard& shard,
                           const cluster::Nodes& nodes, std::size_t readers) {
  // At most every other node, since a query can do without any node but not three neighbours.
  std::size_t sets =
      std::min<std::size_t>(BytesOf(shard) * readers / kBytesEachHolder, nodes.size() / 2) /
      cluster::kCopies;
  if (sets < 2 || BytesOf(shard) > kMostFetchedBytes) return shard;
  const bool has_queries = BackgroundShare() < 0.5;
  if (has_queries) sets = std::max<std::size_t>(sets / kGainFromTurns, 2);
  const Result<pb::DictionaryDelta> joined = FetchDeltas(files, shard);
  if (!joined) return shard;
  const Bytes bytes = Bytes::Own(schema::EncodeDelta(*joined));
  std::vector<pb::File> copies(sets);
  const Status copied =
      ParallelFor(sets, has_queries ? 1 : kAtOnce, [&](std::size_t set) -> Status {
        pb::Shard where;
        *where.mutable_key() = shard.key();
        for (std::size_t copy = 0; copy < cluster::kCopies; ++copy) {
          const std::size_t place =
              ((copy * sets) + set) * nodes.size() / (sets * cluster::kCopies);
          where.add_homes(nodes[static_cast<int>(place)].id());
        }
        RestAfterMoving(cluster::kCopies * bytes.view.size());
        copies[set] = SC_TRY(files.Put(change, where, bytes));
        return {};
      });
  if (!copied) return shard;
  pb::Shard spread = shard;
  spread.clear_files();
  pb::File& file = *spread.add_files();
  for (const pb::File& copy : copies) file.MergeFrom(copy);  // They differ only in their holders.
  return spread;
}

}  // namespace shellcube::load
