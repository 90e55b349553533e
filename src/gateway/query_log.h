// The queries that are running and the versions that they pin, and the metrics and log lines of
// those that have ended.
#pragma once

#include <atomic>
#include <chrono>
#include <list>
#include <map>
#include <mutex>
#include <string_view>

#include "base/error.h"
#include "proto/gateway.pb.h"
#include "proto/state.pb.h"

namespace shellcube::gateway {

// Thread-safety: any thread.
class QueryLog {
 public:
  using Clock = std::chrono::steady_clock;

  // Prometheus sees no increase in a series that begins at 1.
  QueryLog() { CountFailure(code::kUnavailable, 0); }

  // A running query. Requires: `table` outlives it.
  class Entry {
   public:
    Entry(QueryLog& log, std::uint32_t backend_pid, std::string_view table, std::uint64_t epoch);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    // Returns how many microseconds the last stage took. `stage` must be static.
    std::uint64_t Enter(const char* stage);
    void Record(const pb::RunReply& reply, const Status& outcome) const;

   private:
    friend class QueryLog;
    QueryLog& log_;
    std::list<const Entry*>::iterator position_;
    const std::uint32_t backend_pid_;
    const std::string_view table_;
    const std::uint64_t epoch_;
    const Clock::time_point started_ = Clock::now();
    Clock::time_point stage_started_ = started_;
    std::atomic<const char*> stage_ = "planning";
  };

  // A version that a backend has pinned.
  class Hold {
   public:
    // `socket` is the connection to that backend.
    Hold(QueryLog& log, int socket, const pb::State& state);
    Hold(const Hold&) = delete;
    Hold& operator=(const Hold&) = delete;
    ~Hold();

   private:
    friend class QueryLog;
    QueryLog& log_;
    std::list<const Hold*>::iterator position_;
    const int socket_;
    const std::uint64_t version_;
    const std::uint64_t epoch_;
  };

  struct Held {
    std::uint64_t epoch = 0;
    bool has_erased_facts = false;
  };

  static void CountFailure(std::string_view sqlstate, int count = 1);
  void Describe(pb::DescribeReply& reply) const;
  // The oldest epoch that each backend has pinned, by its process id. `erasure_version` is the last
  // version that removed facts.
  [[nodiscard]] std::map<std::uint32_t, Held> Holds(std::uint64_t erasure_version) const;

 private:
  mutable std::mutex mutex_;
  std::list<const Entry*> running_;
  std::list<const Hold*> holds_;
};

}  // namespace shellcube::gateway
