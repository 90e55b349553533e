// Fills large shared tables, each on a thread and in a transaction of its own, so that no change of
// rights and no other table waits for one.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "gateway/postgres/sql_transaction.h"

namespace shellcube::gateway {

// Tables go by their subjects. Thread-safety: one thread at a time.
class SharedFills {
 public:
  using Work = std::function<Status(SqlTransaction&)>;
  using Labels = std::map<std::string, std::string>;

  // `wake` is called, on any thread, when Settle has something to do.
  SharedFills(std::uint16_t port, std::function<void()> wake);
  SharedFills(const SharedFills&) = delete;
  SharedFills& operator=(const SharedFills&) = delete;
  ~SharedFills();

  // Does nothing if that table's is under way, or too many are. `label` says what it will hold.
  void Start(const std::string& subject, const std::string& label, Work work);

  // Commits those that have finished, and abandons any whose label is no longer wanted. Nothing
  // else commits them, so none outlives its share. Says whether any has ended.
  bool Settle(const Labels& wanted);

  [[nodiscard]] bool is_busy() const { return !running_.empty(); }
  // Of the tables whose last fill failed.
  [[nodiscard]] const Obstacles& failures() const { return failures_; }

 private:
  class Fill;

  std::uint16_t port_;
  std::function<void()> wake_;
  std::map<std::string, std::unique_ptr<Fill>> running_;
  std::vector<std::unique_ptr<Fill>> abandoned_;  // They may still be waiting for a node.
  Obstacles failures_;
};

}  // namespace shellcube::gateway
