// Encoded answers of the newest epoch, and the queries that are computing them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "gateway/waiter.h"

namespace shellcube::gateway {

// Keys are compared whole, so no collision can give a wrong answer. Thread-safety: any thread.
class ResultCache {
 public:
  explicit ResultCache(std::size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // The answer from an earlier call with the same epoch and key, or from one that is running, or
  // else from `compute`. A failure is never shared: the calls that were waiting each compute.
  Result<Bytes> Get(std::uint64_t epoch, const std::string& key, Waiter& waiter,
                    absl::FunctionRef<Result<Bytes>()> compute);

  [[nodiscard]] std::size_t bytes() const;

 private:
  struct Stored {
    std::string key;
    Bytes answer;

    [[nodiscard]] std::size_t bytes() const { return key.size() + answer.view.size() + 256; }
  };
  // They get an answer with no owner if the computation fails.
  using Followers = std::vector<std::shared_ptr<Waiter::Slot<Bytes>>>;

  void Store(Stored stored);

  const std::size_t capacity_bytes_;
  mutable std::mutex mutex_;
  std::uint64_t epoch_ = 0;
  std::size_t bytes_ = 0;
  std::list<Stored> by_use_;  // The most recent first.
  absl::flat_hash_map<std::string_view, std::list<Stored>::iterator> by_key_;
  absl::flat_hash_map<std::pair<std::uint64_t, std::string_view>, Followers> running_;
};

}  // namespace shellcube::gateway
