// One transaction of the gateway's own, which knows whether it has changed anything.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <string>

#include "gateway/postgres/postgres_session.h"

namespace shellcube::gateway {

// Why each table, user, group or file of settings is out of step, by its name in a pb::Subjects.
using Obstacles = std::map<std::string, Error>;

inline constexpr std::string_view kHeld = "55P03";

// Thread-safety: that of its session.
class SqlTransaction {
 public:
  // Commits only if `body` succeeds.
  static Status Run(PostgresSession& session, absl::FunctionRef<Status(SqlTransaction&)> body);
  // The same, but it leaves the commit to the caller.
  static Status Prepare(PostgresSession& session, absl::FunctionRef<Status(SqlTransaction&)> body);

  // As PostgresSession::Insist. Empty text is no change.
  Status Change(const std::string& sql);
  // These two are for what needs a lock that readers hold, and later ones queue behind them. The
  // first ends the sessions that outlast a grace of five seconds, as a hot standby does. Requires:
  // the rights' serial has been shown, since a reader may hold its lock while it waits for that.
  Status ChangeEndingReaders(const std::string& sql);
  // It hardly waits, and fails with kHeld.
  Status ChangeUnlessHeld(const std::string& sql);

  // If `part` fails, only that is undone.
  Status Try(absl::FunctionRef<Status()> part);
  Status TryChange(const std::string& sql) {
    return Try([&] { return Change(sql); });
  }

  [[nodiscard]] bool has_changed() const { return has_changed_; }
  [[nodiscard]] PostgresSession& session() const { return session_; }

 private:
  explicit SqlTransaction(PostgresSession& session) : session_(session) {}

  PostgresSession& session_;
  bool has_changed_ = false;
};

// Whether its class says that the connection, other transactions, the machine or an operator caused
// it, and not the statement.
bool MayPass(const Error& error);

// Keeps a failure as the subject's obstacle. Says whether there was none.
bool Note(Obstacles& obstacles, const std::string& subject, const Status& outcome);

// Says so, if the failure is that an object made in SQL has the subject's name.
Status WithClashNamed(const Status& outcome, const std::string& subject);

}  // namespace shellcube::gateway
