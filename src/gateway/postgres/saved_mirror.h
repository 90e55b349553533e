// Keeps this gateway's copies of analysts' schemas in step: see docs/internals/saved-objects.md.
#pragma once

#include <absl/base/thread_annotations.h>

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "cluster/cluster.h"
#include "gateway/postgres/saved_schema.h"
#include "gateway/postgres/sql_transaction.h"

namespace shellcube::gateway {

// It works on a few threads of its own, so that a schema with a large table or a busy one holds up
// no other. Thread-safety: any thread. Only Stop and AwaitBriefly block.
class SavedMirror {
 public:
  // Requires: `cluster` and `sections` last until Stop.
  SavedMirror(cluster::Cluster& cluster, cluster::Sections& sections, const cluster::Member& self);

  // Cuts off the work that is under way, and waits for its threads.
  void Stop();

  // PostgreSQL has started, with anything in those schemas. Nothing is done before the first call.
  void Begin(const std::vector<std::string>& local_tokens);

  // PostgreSQL is about to be restarted, with nothing lost.
  void CloseSessions();

  // Has it take up what that state has.
  void Follow(const pb::State& state);

  // Has it look at every schema again, since something else has dropped saved objects.
  void LookAgain();

  // Waits a moment for those schemas to be shown as of the version, unless they are stuck.
  void AwaitBriefly(const std::set<std::string>& tokens, std::uint64_t version);

  // Answers once those schemas are shown as of the version, or have failed to be.
  void Await(const pb::AwaitSavedRequest& request, std::shared_ptr<net::Call> call);

  // Whether each schema of the states that it has followed has been tried since Begin, and again
  // if another may have been in its way.
  [[nodiscard]] bool HasTriedAll() const;
  // Whether it has done what it can for those that came from a backup.
  [[nodiscard]] bool ShowsRestored(const pb::State& state) const;
  [[nodiscard]] bool ShowsAllAsOf(std::uint64_t version) const;

  // The schemas that keep failing to be shown, or that have something here which can't be saved.
  [[nodiscard]] Obstacles Troubles() const;

 private:
  using Clock = std::chrono::steady_clock;

  struct Schema {
    std::uint64_t version = 0;  // It is shown as of this, with `section`.
    std::string section;
    std::uint64_t wanted = 0;  // The version that a pass has last been asked for.
    Clock::time_point due = Clock::time_point::max();
    Clock::time_point take_over_due = Clock::time_point::max();
    int retries = 0;
    int take_over_retries = 0;
    bool is_busy = false;
    bool is_tried = false;
    bool has_failed = false;
    std::string complaint;  // What was last logged.
    std::string name;
    Status shown;  // These two fail only once it has been tried several times.
    Status saved;
    std::vector<std::string> unsaved;  // As of the last attempt to take it over.

    // What couldn't be made may only have been waiting for another schema's pass.
    [[nodiscard]] bool MayYetSettle() const {
      return !has_failed && (retries == 1 || (retries > 1 && (is_busy || due <= Clock::now())));
    }
  };
  struct Waiter {
    pb::AwaitSavedRequest request;
    std::shared_ptr<net::Call> call;
  };

  void Work(const std::stop_token& stop);
  void Want(Schema& schema, std::uint64_t version) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Conclude(const std::string& token, const std::optional<Status>& attempt,
                const Result<ShownSchema>& shown) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void AnswerWaiters() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  cluster::Cluster& cluster_;
  cluster::Sections& sections_;
  const std::uint16_t port_;
  const std::string suffix_;

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::condition_variable concluded_;
  std::map<std::string, Schema> schemas_ ABSL_GUARDED_BY(mutex_);  // By token.
  std::uint64_t followed_ ABSL_GUARDED_BY(mutex_) = 0;
  std::string rights_ ABSL_GUARDED_BY(mutex_);  // The tables and users that were last followed.
  std::uint64_t starts_ ABSL_GUARDED_BY(mutex_) = 0;
  // Sessions that no thread is using. The last was used last, so it has the warmest caches.
  std::vector<PostgresSession> idle_ ABSL_GUARDED_BY(mutex_);
  std::vector<Waiter> waiters_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::jthread> workers_;
};

}  // namespace shellcube::gateway
