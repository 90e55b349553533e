// Makes PostgreSQL's catalogs show the cluster's tables, users, grants, policies and groups.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/error.h"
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
  // Columns stand in the order in which they were added, so that all gateways agree on `SELECT *`.
  // Dropping a table drops the views on it. No reader's transaction holds this up.
  Status ShowTables(PostgresSession& session, const pb::State& state);

  // Changes roles, memberships, grants, policies and what is shared in one transaction, which
  // leaves nobody a right that the state lacks. In it the serial becomes the foreign server's
  // version, for which analysts' statements wait: see postgres/session/rights.h.
  // So large tables are filled afterwards, unless they may have somebody who has been withdrawn.
  // Requires: ShowTables has had `state`.
  Status ShowUsers(PostgresSession& session, net::Network& network, const pb::State& state);

  // Notes whether PostgreSQL refuses its files of settings. It then goes on with the earlier ones,
  // and would fail at its next start.
  Status CheckSettings(PostgresSession& session);

  [[nodiscard]] Obstacles obstacles() const;

 private:
  // What was last asked for, and what of it failed.
  struct Progress {
    std::string wanted;
    Obstacles obstacles;
  };

  Status ClearAway(PostgresSession& session);

  Progress tables_;
  bool any_set_aside_ = false;
  Progress users_;
  Progress shared_;
  std::optional<std::uint64_t> admitted_;
  Obstacles settings_;
};

// code::kDuplicate if an object that was made in SQL has the subject's name.
Status CheckNameIsFree(PostgresSession& session, const std::string& subject);

}  // namespace shellcube::gateway
