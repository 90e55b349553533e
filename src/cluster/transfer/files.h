// Writes and reads the files that nodes store.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/ids.h"
#include "cluster/transfer/peers.h"
#include "net/rpc.h"
#include "proto/node.pb.h"

namespace shellcube::cluster {

inline constexpr int kCopies = 3;

// Every call blocks, so none may be made on a network thread. A node that is dead, paused, cut
// off or very slow to write costs one call a few seconds, and later calls try it last.
// Thread-safety: any thread.
class Files {
 public:
  // The `relieved` nodes are read, but Put and Confirm never count them as holders.
  Files(net::Network& network, const Nodes& nodes, std::set<std::uint32_t> relieved = {})
      : peers_(network, nodes), relieved_(std::move(relieved)) {}

  // For a node's own use: Put then calls `write` for that node's copy, and doesn't send it.
  // Requires: no other thread uses this yet.
  using LocalWrite = std::function<std::future<Status>(pb::PutFileRequest, Bytes)>;
  void WriteLocally(std::uint32_t node, LocalWrite write) { local_ = {node, std::move(write)}; }

  // Syncs the bytes on three distinct nodes, which become the result's holders: the shard's homes
  // and, for each that fails, is very slow or that the shard lacks, a substitute. Uses the shard's
  // key and homes. code::kUnavailable or code::kDiskFull if fewer than three nodes can take it.
  Result<pb::File> Put(std::uint64_t change, const pb::Shard& shard, const Bytes& bytes,
                       std::uint64_t rows = 0);

  // The verified bytes, from any holder. code::kUnavailable if none can give them.
  Result<Bytes> Get(const pb::File& file);

  // As Get, for a node's own use, but a megabyte at a time. After each part it rests as
  // `rest_after` says for that many bytes, and then asks the first holder that has had the rest
  // that it asked for.
  using RestAfter = std::function<std::chrono::microseconds(std::size_t bytes)>;
  Result<Bytes> GetGently(const pb::File& file, const RestAfter& rest_after,
                          bool is_rescue = false);

  // Has `to` fetch the file from its holders and sync it, tagged with `change`. If it answers but
  // can't reach them, this file and its later ones pass through this process instead.
  Status Copy(std::uint64_t change, const pb::ShardKey& shard, const pb::File& file, NodeId to);

  // As Copy, for a shard that has a last copy. Both ends give it more of their time.
  Status Rescue(std::uint64_t change, const pb::ShardKey& shard, const pb::File& file, NodeId to);

  // As Copy, but it gives up on a node that is very slow, or can't reach the holders.
  Status CopyQuickly(std::uint64_t change, const pb::ShardKey& shard, const pb::File& file,
                     NodeId to);

  // The last step before a commit. Asks the holders of the shards' files whether they still have
  // them, replaces those that don't or are silent, and updates `holders`. Give it only the files
  // that the change wrote. code::kConflict if a file is gone, with no holder left to wait for.
  Status Confirm(std::uint64_t change, std::span<pb::Shard> shards);

  Peers& peers() { return peers_; }

 private:
  using Sender = std::function<void(Replies<pb::Done>&, std::uint32_t node)>;
  std::string GetParts(const pb::File& file, const RestAfter& rest_after, bool is_rescue);
  Status Transfer(const pb::CopyFileRequest& copy, std::uint32_t node);
  Status Spread(const pb::Shard& shard, pb::File& file, const Sender& send,
                const std::future<Status>* own = nullptr);
  [[nodiscard]] pb::CopyFileRequest CopyRequest(std::uint64_t change, const pb::ShardKey& shard,
                                                const pb::File& file) const;

  struct Holdings;
  Holdings AskHolders(std::span<const pb::Shard> shards);
  Status KeepConfirmed(std::uint64_t change, const Holdings& holdings, const pb::ShardKey& shard,
                       pb::File& file);

  bool IsRelayed(std::uint32_t node);
  std::set<std::uint32_t> Slow();
  void NoteSlow(std::uint32_t node);

  Peers peers_;
  const std::set<std::uint32_t> relieved_;
  std::mutex mutex_;
  std::set<std::uint32_t> relayed_;
  std::set<std::uint32_t> slow_;  // A substitute has overtaken each.
  std::optional<std::pair<std::uint32_t, LocalWrite>> local_;
};

}  // namespace shellcube::cluster
