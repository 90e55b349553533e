// Chunks that feeders have sent, waiting to be built into files.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "node/build/cell_pool.h"
#include "proto/build.pb.h"
#include "store/file_name.h"
#include "store/store.h"

namespace shellcube::node {

struct Chunk {
  Bytes bytes;  // 8-byte aligned.
  std::uint64_t rows = 0;
  bool is_spilled = false;  // Then its bytes are mapped, so check and read only a copy.
};

// Nothing here is durable: a build that finds a chunk missing fails. What exceeds `memory_bytes`
// moves to disk. Thread-safety: any thread.
class Staging {
 public:
  // Lists of cells have as much memory again, and are merged with those resources.
  Staging(store::Store& store, std::uint64_t memory_bytes, cube::BuildMemory merge_memory = {},
          std::size_t threads = 1);

  // May write to disk. A chunk whose feed and number have come before is ignored.
  Status Add(const pb::StageChunksRequest& request, const Bytes& attachment);

  // The shard's chunks from `feeds`. code::kUnavailable unless they have exactly `rows` rows.
  [[nodiscard]] Result<std::vector<Chunk>> Get(std::uint64_t change, const pb::ShardKey& shard,
                                               const absl::flat_hash_set<std::uint64_t>& feeds,
                                               std::uint64_t rows) const;

  // It has the chunks that named a pool.
  CellPool& pool() { return pool_; }

  void Drop(std::uint64_t change);

  // Forgets the changes below the order's horizon. It spares those that have staged anything since
  // the order was begun, and then returns false.
  bool Clean(const pb::CleanRequest& order);

  [[nodiscard]] std::uint64_t bytes() const;

 private:
  struct Message {
    Bytes bytes;
    bool in_memory = true;
  };
  struct Piece {
    std::shared_ptr<Message> message;
    std::uint64_t feed = 0;
    std::uint64_t offset = 0;
    std::uint64_t bytes = 0;
    std::uint64_t rows = 0;
  };
  struct Staged {
    std::vector<std::shared_ptr<Message>> messages;
    absl::flat_hash_set<std::pair<std::uint64_t, std::uint64_t>> numbers;  // With their feeds.
    std::map<store::ShardName, std::vector<Piece>> shards;
    std::uint64_t bytes = 0;
    std::uint64_t written = 0;  // See Store::CountWrite.
  };

  Status AddToPool(const pb::StageChunksRequest& request, std::string_view attached);
  Status MakeRoom();
  void DropIf(absl::FunctionRef<bool(std::uint64_t change, const Staged&)> goes);

  store::Store& store_;
  const std::uint64_t memory_bytes_;
  CellPool pool_;

  std::mutex spill_mutex_;  // Taken first.
  mutable std::mutex mutex_;
  std::map<std::uint64_t, Staged> changes_;
  std::vector<std::shared_ptr<Message>> in_memory_;
  std::uint64_t bytes_in_memory_ = 0;
};

}  // namespace shellcube::node
