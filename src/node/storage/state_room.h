// Sees to it that full disks have room for the next commit, without waiting for a controller.
#pragma once

#include <absl/base/thread_annotations.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "net/rpc.h"
#include "store/store.h"

namespace shellcube::node {

// What a disk must keep for one long withdrawal from the tables of `state`.
std::uint64_t RoomForMarks(const pb::State& state);

// Each commit stores a whole state, so a few can use up any reserve. Once a later version is
// published, a state's only use is to tell the controller which files a pin needs. A node can't see
// pins, so it moves such states from its disks into memory, and serves them until clean-up.
// Thread-safety: any thread. Only Put and Clean wait for a disk.
class StateRoom {
 public:
  // A version that is known to be published, in the history that the node follows.
  using Published = std::function<std::optional<pb::Root>()>;

  // Requires: `network` and `store` outlive it.
  StateRoom(net::Network& network, store::Store& store, std::uint32_t node, Published published,
            std::uint64_t most_bytes);

  // Store::Put, for the files that may use the reserve. That then suits a state that was stored.
  Status Put(const store::FileName& name, const Bytes& bytes);

  // These are for the states in memory. Ask the store first, or one that moves may be missed.
  [[nodiscard]] std::optional<Bytes> Read(const Digest& digest) const;
  void List(const pb::InventoryRequest& request, pb::Inventory& inventory) const;
  // Those that the order keeps are pinned, and go back on a disk, to outlast a restart. False if
  // one doesn't fit, so that the order is repeated.
  bool Clean(const pb::CleanRequest& order);

 private:
  struct Moved {
    store::FileName name;
    std::uint64_t version = 0;
    Bytes bytes;
  };

  Status Write(const store::FileName& name, const Bytes& bytes);
  Status MoveSuperseded();
  Status Move(std::size_t disk, const store::FileName& name, std::uint64_t published);
  [[nodiscard]] bool HasItsFiles(const pb::State& state) const;
  [[nodiscard]] bool Fits(const store::FileName& name) const;

  net::Network& network_;
  store::Store& store_;
  const std::uint32_t node_;
  const Published published_;
  const std::uint64_t most_bytes_;

  std::mutex moving_;  // Taken first.
  mutable std::mutex mutex_;
  std::map<Digest, Moved> moved_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace shellcube::node
