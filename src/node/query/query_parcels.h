// The parcels that coordinators have named to this node, with their shards kept open.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <chrono>
#include <list>
#include <memory>
#include <mutex>
#include <semaphore>
#include <tuple>
#include <vector>

#include "base/memory_account.h"
#include "base/paging.h"
#include "cube/file.h"
#include "node/query/removed_rows.h"
#include "proto/query.pb.h"
#include "query/cells/store.h"
#include "query/slice.h"
#include "store/store.h"

namespace shellcube::node {

// What open shards may still take. Each is below 0 while more than those are being read.
struct Room {
  Room(std::int64_t bytes, std::int64_t files, int threads)
      : bytes(bytes), files(files), conversions(threads) {}

  std::atomic<std::int64_t> bytes;
  std::atomic<std::int64_t> files;
  // Converting old runs takes a build's memory and time, and every disk may be opening one.
  std::counting_semaphore<> conversions;
};
using OpenRoom = std::shared_ptr<Room>;

// Each has a descriptor and a mapping. It leaves as many again for connections and builds.
std::uint64_t MostOpenFiles();

// Whether all of a shard's files are known to be in the page cache.
enum class Residence : std::uint8_t { kUnknown, kFilling, kResident };

// It has runs if it is a slice.
struct OpenShard : MarkedRuns {
  std::vector<Digest> digests;  // These and the runs are in the order of the shard's files.
  std::vector<store::OpenFile> files;
  std::vector<std::shared_ptr<const cube::CubeFile>> cubes;  // Of a cube fragment.
  std::list<SparselyRead> sparse;
  std::shared_ptr<const query::Slice> slice;
  std::shared_ptr<void> charge;  // Gives its files back to the room.
  mutable std::atomic<Residence> residence = Residence::kUnknown;
};

// Whichever of a shard's lists of files was opened last. The next takes over the files that they
// have in common, so a load doesn't undo the verifying and indexing of a slice's older runs.
struct LastOpened {
  std::atomic<std::weak_ptr<const OpenShard>> shard;
  const std::shared_ptr<query::cells::Store> cells = std::make_shared<query::cells::Store>();
};

using ShardReading = std::shared_ptr<const OpenShard>;

// One exact list of files and marks, opened on first use. Thread-safety: any thread.
class CachedShard {
 public:
  CachedShard(store::Store& store, pb::Shard shard, std::shared_ptr<LastOpened> last, OpenRoom room,
              std::shared_ptr<fragment::Codebook> codebook);

  // Fails unless every file is here. It waits for the disks, until one is given up. It stays open
  // only if there is room.
  Result<ShardReading> Open();
  // The same if it is open already, and otherwise null.
  Result<ShardReading> IfOpen();

  // Passes on the outcome of reading `open`, unless a file is damaged or has changed. Then the
  // store is told, and the outcome is code::kCorrupt.
  Status Vouch(const OpenShard& open, Status outcome);

  void Close();
  // The same, since one of its files has left the store.
  void OnDrop();
  // Frees what only this list of files needs, until it is next opened.
  void Rest() { open_ = nullptr; }
  // Whether it would stay open.
  [[nodiscard]] bool has_room() const;
  [[nodiscard]] bool is_open() const { return open_.load() != nullptr; }
  [[nodiscard]] std::chrono::steady_clock::time_point used() const { return used_; }
  [[nodiscard]] bool has_dropped_file() const { return has_dropped_file_; }
  // Whether it is open, and the next list of the shard's files would take over from it.
  [[nodiscard]] bool IsLastOpened() const;
  [[nodiscard]] const std::vector<Digest>& files() const { return files_; }
  [[nodiscard]] const pb::ShardKey& key() const { return shard_.key(); }

 private:
  Status MapFiles(OpenShard& open, const OpenShard* last) const;
  Status Read(OpenShard& open, const OpenShard* last) const;

  store::Store& store_;
  const pb::Shard shard_;
  const bool is_cube_;
  const std::vector<Digest> files_;
  const std::shared_ptr<LastOpened> last_;
  const OpenRoom room_;
  const std::shared_ptr<fragment::Codebook> codebook_;
  std::mutex opening_;
  std::atomic<std::shared_ptr<const OpenShard>> open_;
  std::atomic<std::chrono::steady_clock::time_point> used_;
  std::atomic<bool> verifying_ = false;
  std::atomic<bool> has_dropped_file_ = false;  // Since it was last opened.
};

using CachedShards = std::vector<std::shared_ptr<CachedShard>>;

// What several tables have of one slice's entities. The node may lack some of it.
struct JointSlice {
  pb::JointSlice description;
  CachedShards shards;  // Null for a table that has no files there.
};
using JointSlices = std::vector<std::shared_ptr<const JointSlice>>;

// Thread-safety: any thread. Only Warm waits for a disk.
class ParcelCache {
 public:
  using Clock = std::chrono::steady_clock;

  // Slices that stay open take up to `open_bytes`. With more than half of the memory, they would
  // leave none for large queries.
  explicit ParcelCache(store::Store& store, std::uint64_t open_bytes = memory::Limit() / 2,
                       std::uint64_t open_files = MostOpenFiles(), int threads = 1)
      : store_(store),
        spare_files_(static_cast<std::int64_t>(open_files / 8)),
        room_(std::make_shared<Room>(open_bytes, open_files, threads)) {}

  void Prepare(const pb::PrepareRequest& request);

  // Appends the parcel's shards, or its joint slices. False if it is unknown.
  [[nodiscard]] bool Find(const Digest& parcel, CachedShards& shards, JointSlices& joints);

  // Opens a slice with a run that has just arrived, so that the first queries of the version that
  // names it needn't map, verify and index it. It only saves time, and may never be used.
  void Warm(const pb::ShardKey& slice, const Digest& run);

  // Lets go of a file that the store no longer has.
  void OnDrop(const Digest& file);

  // Closes the parcels that later versions replaced, once no query has used them for a while. It
  // forgets them when a file goes, and not before, since a statement may still have their version.
  // It also closes idle shards to make room for the files of others.
  void Sweep(Clock::time_point now = Clock::now());

  // Closes shards, the least recently used first, while `goes` says so of the next.
  void CloseWhile(absl::FunctionRef<bool(const CachedShard&)> goes);

 private:
  using Key = std::tuple<std::uint32_t, int, std::uint32_t>;

  struct Entry {
    CachedShards shards;
    JointSlices joints;
    std::vector<Key> keys;
    std::uint64_t version = 0;
    Clock::time_point used;

    [[nodiscard]] std::vector<const CachedShard*> AllShards() const;  // Its joints' too.
  };

  struct History {
    std::uint64_t newest_version = 0;
    std::shared_ptr<LastOpened> last = std::make_shared<LastOpened>();
    std::shared_ptr<CachedShard> warmed;  // Held until another list has taken over from it.
  };

  void SweepReplaced(Clock::time_point now);

  // These require that the mutex is held.
  std::shared_ptr<CachedShard> ShardOf(const pb::Shard& shard);
  // The largest run of a slice that queries have named: this one if possible, or one of its table.
  std::shared_ptr<const fragment::Run> ModelFor(const pb::ShardKey& slice) const;
  void Add(const pb::Parcel& parcel, std::uint64_t version);
  void AddJoints(const pb::Parcel& parcel, std::uint64_t version);

  store::Store& store_;
  const std::int64_t spare_files_;
  const OpenRoom room_;
  std::mutex mutex_;
  absl::flat_hash_map<Digest, Entry> parcels_;
  // Two shards may have the same files, as a slice has that is the only child of a split.
  using Name = std::tuple<Key, std::vector<Digest>, std::string>;  // With its files and marks.
  absl::flat_hash_map<Name, std::weak_ptr<CachedShard>> shards_;
  absl::flat_hash_map<Key, History> histories_;
  absl::flat_hash_map<std::uint32_t, std::weak_ptr<fragment::Codebook>> codebooks_;  // By table.
};

}  // namespace shellcube::node
