// Makes PostgreSQL's catalogs show the cluster's tables, users, grants, policies and groups.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/snapshot.h"
#include "gateway/postgres/foreign_columns.h"
#include "gateway/postgres/shared_fills.h"
#include "gateway/postgres/sql_transaction.h"
#include "net/rpc.h"
#include "proto/access.pb.h"
#include "proto/state.pb.h"

namespace shellcube::gateway {

// Makes the database with the extension in it, if need be, and connects to it.
Result<PostgresSession> OpenDatabase(std::uint16_t port, const std::string& administrator_password);

// It compares what is there with what is wanted, so it works on a new PostgreSQL too. Roles and
// tables that an administrator made in SQL are left alone. A table or user that can't be made holds
// up no other, and is tried again by the next call. Thread-safety: one thread at a time.
class Mirror {
 public:
  // `wake` is called, on any thread, when ShowUsers should be called again.
  Mirror(std::uint16_t port, std::function<void()> wake) : fills_(port, std::move(wake)) {}

  // Makes tables and sets them aside, and leaves their columns to ChangeWhatIsRead. Views on a
  // dropped table stay, and fail. No reader's transaction holds this up.
  Status ShowTables(PostgresSession& session, const pb::State& state);

  // Changes roles, memberships, grants, policies and what is shared in one transaction, which
  // leaves nobody a right that the state lacks. In it the serial becomes the foreign server's
  // version, for which analysts' statements wait: see postgres/session/rights.h.
  // Large shared tables are filled meanwhile, and later calls take them up.
  // Requires: ShowTables has had the state, and `network` outlives this.
  Status ShowUsers(PostgresSession& session, net::Network& network,
                   const cluster::SnapshotPtr& snapshot);

  // Completes both with what needs exclusive locks, and ends the sessions that hold it up. It comes
  // last, since a statement may hold such a lock while it waits for ShowUsers.
  // Requires: ShowUsers has just succeeded with the snapshot.
  Status ChangeWhatIsRead(PostgresSession& session, net::Network& network,
                          const cluster::SnapshotPtr& snapshot);

  // Notes whether PostgreSQL refuses its files of settings. It then goes on with the earlier ones,
  // and would fail at its next start.
  Result<Obstacles> CheckSettings(PostgresSession& session, bool would_refuse_to_start);

  [[nodiscard]] Obstacles obstacles() const;
  // The subjects that have no obstacle, and only wait for large tables to be filled.
  [[nodiscard]] std::vector<std::string> pending() const;
  // Whether a table is being filled for the first time since it changed.
  [[nodiscard]] bool is_filling() const;
  // Whether a shared table may still have rows from before that serial.
  [[nodiscard]] bool HasRowsBefore(std::uint64_t serial) const;

 private:
  // What was last asked for, and what of it failed.
  struct Progress {
    std::string wanted;
    Obstacles obstacles;
  };

  // What waits for a fill or a lock, and the last serial at which it was in step.
  struct Lag {
    pb::Shared shared;
    bool is_held = false;
    std::uint64_t serial = 0;
  };
  using Lags = std::map<std::string, Lag>;  // By subject.

  Status ShowUsers(PostgresSession& session, net::Network& network,
                   const cluster::SnapshotPtr& snapshot, bool may_end_readers);
  Status ClearAway(PostgresSession& session);
  [[nodiscard]] std::string VersionFor(const pb::Access& access, const Lags& lags) const;

  Progress tables_;
  std::map<std::string, ColumnEdits> edits_;  // That are due, by their tables' names.
  bool any_set_aside_ = false;
  Progress users_;
  Progress shared_;
  std::uint64_t admitted_ = 0;  // The serial in `version_`.
  std::string version_;         // The foreign server's.
  Lags lags_;
  SharedFills fills_;
  Obstacles settings_;
};

// code::kDuplicate if an object that was made in SQL has the subject's name.
Status CheckNameIsFree(PostgresSession& session, const std::string& subject);

}  // namespace shellcube::gateway
