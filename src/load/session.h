// What the commands that change a table share: a cluster, patience, and a user to keep informed.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <thread>

#include "cluster/cluster.h"
#include "cluster/commit/arrivals.h"

namespace shellcube::load {

struct Session {
  using Clock = std::chrono::steady_clock;

  const cluster::Config& config;
  cluster::Cluster& cluster;
  // The longest wait for another writer, for a batch's other parts, or for the cluster to recover.
  std::chrono::seconds timeout;
  std::function<void(const std::string&)> tell;  // Told why the command is waiting.
  std::shared_ptr<cluster::Arrival> arrival = std::make_shared<cluster::Arrival>();
  // How many of its changes' waits have lasted `timeout`.
  std::shared_ptr<std::atomic<int>> timeouts = std::make_shared<std::atomic<int>>();

  // The latest version, and a table in it. These wait only briefly, unless some nodes answer: the
  // cluster may not be running at all.
  [[nodiscard]] Result<cluster::SnapshotPtr> Reach() const;
  [[nodiscard]] Result<pb::Table> FindTable(std::string_view name) const;

  [[nodiscard]] cluster::ChangeOptions Options(std::string purpose, TableId table,
                                               pb::TableLock lock) const;
  // The same, with a place in the table's queue. Make them once, for all of a command's tries.
  [[nodiscard]] cluster::ChangeOptions InTurn(std::string purpose, TableId table,
                                              pb::TableLock lock, cluster::Order order) const;

  // Repeats `attempt` while it fails for a passing reason, for up to `timeout` after the first
  // time, unless it has itself waited that long.
  // Requires: nothing in it can fail after a commit that mustn't be made twice.
  template <class T>
  Result<T> Persist(const std::function<Result<T>()>& attempt) const {
    Patience patience(*this);
    while (true) {
      Result<T> result = attempt();
      if (result || !patience.Outwait(result.error())) return result;
    }
  }

 private:
  class Patience {
   public:
    explicit Patience(const Session& session) : session_(session) {}
    bool Outwait(const Error& error);

   private:
    const Session& session_;
    const int earlier_timeouts_ = *session_.timeouts;
    std::optional<Clock::time_point> first_failure_;
    std::chrono::milliseconds pause_{100};
  };
};

// Whether trying again may work.
bool IsPassing(const Error& error);

// Fails if the table has been dropped.
Result<const pb::Table*> TableIn(const pb::State& state, TableId id);
Result<pb::Table*> TableIn(pb::State& state, TableId id);

// Null if there is none.
const pb::Batch* FindBatch(const pb::Table& table, std::string_view name);

}  // namespace shellcube::load
