// The foreign tables that show analysts' derived tables. Each has as options its table's id, and
// the stamp of the definition that it shows. The transaction that changes one does so itself on its
// own gateway, so this is for the others, and for a gateway that lost its own commit.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "cluster/cluster.h"
#include "gateway/derived/unsettled.h"
#include "gateway/postgres/postgres_session.h"

namespace shellcube::gateway {

// It waits for no transaction. A table that it can't show now holds up no other, and is tried again
// by the next call. Thread-safety: one thread at a time.
class DerivedMirror {
 public:
  // `on_change` is called when it has changed any, since saved objects may depend on them.
  explicit DerivedMirror(std::function<void()> on_change) : on_change_(std::move(on_change)) {}

  // For a new session, whose PostgreSQL may be another.
  void Forget() { shown_.clear(); }

  // Requires: the roles have been shown. `seen` tells it only whether there can be any work.
  Status Show(PostgresSession& session, cluster::Cluster& cluster, Unsettled& unsettled,
              const pb::State& seen);

  // The tokens of those who have a table that it could not show.
  [[nodiscard]] const std::set<std::string>& unshown_owners() const { return unshown_owners_; }

 private:
  Status Compare(PostgresSession& session, cluster::Cluster& cluster, Unsettled& unsettled);

  const std::function<void()> on_change_;
  std::string shown_;  // Empty unless all was shown.
  std::string last_complaint_;
  std::set<std::string> unshown_owners_;
  bool any_set_aside_ = true;
};

}  // namespace shellcube::gateway
