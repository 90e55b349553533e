// Keeps a View of the newest published version, making each on its own thread.
#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "cluster/cluster.h"
#include "gateway/view.h"

namespace shellcube::gateway {

// It also looks for new versions while no statement does, so that dictionaries are fetched ahead
// of need and old versions are unpinned. Thread-safety: any thread.
class ViewKeeper {
 public:
  using Callback = std::function<void(Result<ViewPtr>)>;

  // Requires: the cluster's network isn't listening yet, and stops before this goes.
  ViewKeeper(cluster::Cluster& cluster, const std::filesystem::path& dictionary_folder,
             std::size_t tree_from_nodes, std::chrono::milliseconds patience);

  // A view that a statement starting now may read. `done` is called once, and must not block.
  void Acquire(Callback done);
  // The same, but the witnesses are asked only after `delay`, for all who have come by then.
  void AcquireInCompany(std::chrono::microseconds delay, Callback done);

  // The newest view made so far, or null.
  [[nodiscard]] ViewPtr Current() const;

  // Whether a statement would have got a view, when it last looked.
  [[nodiscard]] Status LastLook() const;

  // Of the views that anything still holds, with their dictionaries. 0 before the first is made.
  [[nodiscard]] std::uint64_t OldestVersion() const;

  [[nodiscard]] const DictionaryImages& images() const { return images_; }

  // `tell` is called as each view with other rights is made, and must not block.
  void OnNewRights(std::function<void()> tell);

 private:
  struct Waiting {
    std::uint64_t version = 0;
    std::chrono::steady_clock::time_point deadline;
    Callback done;
  };
  // Callbacks from the cluster may outlive the keeper.
  struct Shared {
    void OnPublished(Result<cluster::SnapshotPtr> snapshot, Callback done);

    std::chrono::milliseconds patience{};
    std::mutex mutex;
    std::condition_variable_any changed;
    ViewPtr current;
    Status last_look;
    std::vector<std::pair<std::uint64_t, std::weak_ptr<const View>>> made;  // By rising version.
    cluster::SnapshotPtr wanted;  // Newer than `current`, or null.
    std::vector<Waiting> waiting;
    std::vector<Callback> company;
    std::function<void()> on_new_rights = [] {};
    std::optional<pb::Shard> coming_dictionary;
  };

  void Keep(const std::stop_token& stop);
  void Foresee(const View& view, const pb::Shard& dictionary);
  void Settle(const Result<ViewPtr>& made);

  cluster::Cluster& cluster_;
  DictionaryImages images_;
  const std::size_t tree_from_nodes_;
  const std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
  std::jthread thread_;
};

}  // namespace shellcube::gateway
