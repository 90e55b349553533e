// Shares out a backup's files. Nodes carry them to and from a bucket themselves. What none can
// carry, and all of a folder's, passes through this process.
#pragma once

#include <absl/base/thread_annotations.h>

#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <semaphore>
#include <set>
#include <vector>

#include "backup/backup_folder.h"
#include "cluster/transfer/peers.h"

namespace shellcube::backup {

// Thread-safety: any thread but a network thread.
class Carriers {
 public:
  // Requires: `peers` outlives it.
  explicit Carriers(cluster::Peers& peers) : peers_(peers) {}

  // How many files to work on at once.
  [[nodiscard]] std::size_t Lanes() const;

  template <class Answer>
  struct Carried {
    std::uint32_t node = 0;
    Answer answer;
  };

  // Asks one of the nodes, and another if that is silent or can't reach the store. Such a node
  // isn't asked again. Nothing means that the caller must do the work.
  template <class Answer>
  std::optional<Carried<Answer>> Ask(const google::protobuf::RepeatedField<std::uint32_t>& nodes,
                                     const google::protobuf::Message& request, const pb::File& file,
                                     const Bytes& attachment = {}) {
    for (const std::uint32_t node : InTurn(nodes, file)) {
      if (HasFailed(node)) continue;
      cluster::Replies<Answer> replies(peers_);
      replies.Send(node, request, attachment, TimeoutFor(file));
      auto arrival = replies.Next();
      SC_CHECK(arrival.has_value());
      if (arrival->reply) return Carried<Answer>{node, std::move(arrival->reply->message)};
      if (!NoteFailure(node, arrival->reply.error())) break;
    }
    return std::nullopt;
  }

  // Calls `work` once fewer than kFilesAtOnce others are at theirs. After a failure it only repeats
  // that.
  Status Here(const std::function<Status()>& work);

  // Tells the operator if the store has failed a node, since that costs time.
  void WarnOfDetours() const;

 private:
  static std::vector<std::uint32_t> InTurn(
      const google::protobuf::RepeatedField<std::uint32_t>& nodes, const pb::File& file);
  static std::chrono::milliseconds TimeoutFor(const pb::File& file);
  bool HasFailed(std::uint32_t node) const;
  // Whether the fault is that node's own.
  bool NoteFailure(std::uint32_t node, const Error& error);

  cluster::Peers& peers_;
  std::counting_semaphore<kFilesAtOnce> room_{kFilesAtOnce};
  mutable std::mutex mutex_;
  std::set<std::uint32_t> failed_ ABSL_GUARDED_BY(mutex_);
  Status outcome_ ABSL_GUARDED_BY(mutex_);
  std::optional<Error> detour_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace shellcube::backup
