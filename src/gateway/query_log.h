// The queries that are running, and the metrics and log lines of those that have ended.
#pragma once

#include <atomic>
#include <chrono>
#include <list>
#include <mutex>
#include <string_view>

#include "base/error.h"
#include "proto/gateway.pb.h"

namespace shellcube::gateway {

// Thread-safety: any thread.
class QueryLog {
 public:
  using Clock = std::chrono::steady_clock;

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

  void Describe(pb::DescribeReply& reply) const;

 private:
  mutable std::mutex mutex_;
  std::list<const Entry*> running_;
};

}  // namespace shellcube::gateway
