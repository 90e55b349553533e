#include "gateway/postgres/sql_transaction.h"

#include <algorithm>
#include <array>
#include <format>

namespace shellcube::gateway {

Status SqlTransaction::Run(PostgresSession& session,
                           absl::FunctionRef<Status(SqlTransaction&)> body) {
  const Status outcome = Prepare(session, body).and_then([&] { return session.Commit(); });
  if (!outcome) SC_TRY(session.Run("ROLLBACK"));
  return outcome;
}

Status SqlTransaction::Prepare(PostgresSession& session,
                               absl::FunctionRef<Status(SqlTransaction&)> body) {
  SC_TRY(session.Run("BEGIN"));
  SqlTransaction transaction(session);
  return body(transaction);
}

Status SqlTransaction::Change(const std::string& sql) {
  if (sql.empty()) return {};
  has_changed_ = true;
  SC_TRY(session_.Insist(sql));
  return {};
}

Status SqlTransaction::ChangeEndingReaders(const std::string& sql) {
  constexpr std::chrono::seconds kGrace{5};
  has_changed_ = true;
  SC_TRY(session_.Insist(sql, kGrace));
  return {};
}

Status SqlTransaction::ChangeUnlessHeld(const std::string& sql) {
  has_changed_ = true;
  SC_TRY(session_.Run("SET LOCAL lock_timeout = 10;" + sql + "; SET LOCAL lock_timeout = DEFAULT"));
  return {};
}

Status SqlTransaction::Try(absl::FunctionRef<Status()> part) {
  const bool had_changed = has_changed_;
  SC_TRY(session_.Run("SAVEPOINT part"));
  const Status outcome = part();
  SC_TRY(session_.Run(outcome ? "RELEASE part" : "ROLLBACK TO part; RELEASE part"));
  if (!outcome) has_changed_ = had_changed;
  return outcome;
}

bool MayPass(const Error& error) {
  constexpr std::array kClasses{"08", "40", "53", "55006", "55P03", "57", "58"};
  return std::ranges::any_of(kClasses,
                             [&](const char* start) { return error.sqlstate.starts_with(start); });
}

bool Note(Obstacles& obstacles, const std::string& subject, const Status& outcome) {
  if (!outcome) obstacles.emplace(subject, outcome.error());
  return outcome.has_value();
}

Status WithClashNamed(const Status& outcome, const std::string& subject) {
  // PostgreSQL's codes for a duplicate table, schema, and type or role.
  if (outcome || !(outcome.error().Is("42P07") || outcome.error().Is("42P06") ||
                   outcome.error().Is(code::kDuplicate))) {
    return outcome;
  }
  return Fail(
      code::kDuplicate,
      std::format("an object made in SQL has the name of {} ({})", subject, outcome.error().cause),
      "Drop or rename that object.");
}

}  // namespace shellcube::gateway
