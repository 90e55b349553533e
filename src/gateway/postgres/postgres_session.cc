#include "gateway/postgres/postgres_session.h"

#include <absl/strings/ascii.h>

#include <format>

#include "cluster/runtime/config.h"

namespace shellcube::gateway {
namespace {

std::string Take(char* text) {
  SC_CHECK(text != nullptr);
  std::string copy(text);
  PQfreemem(text);
  return copy;
}

std::string Complaint(const char* message) {
  return std::format("PostgreSQL says: {}", absl::StripTrailingAsciiWhitespace(message));
}

}  // namespace

Result<PostgresSession> PostgresSession::Connect(std::uint16_t port, std::string_view database) {
  // A change that waits for an analyst's transaction holds up every query behind it, so it gives
  // up soon and is tried again. Statements stay out of the log, since some carry verifiers.
  const std::string parameters = std::format(
      "host=/proc/self/cwd/postgres hostaddr='' port={} dbname={} user={} sslmode=disable "
      "connect_timeout=10 client_encoding=UTF8 application_name=shellcube-gateway "
      "options='-c lock_timeout=500ms -c statement_timeout=0 -c idle_session_timeout=0 "
      "-c search_path=pg_catalog -c client_min_messages=error -c log_min_error_statement=panic "
      "-c log_min_duration_statement=-1 -c log_statement=none'",
      port, database, cluster::kAdministrator);
  PostgresSession session(PQconnectdb(parameters.c_str()));
  if (!session.broken()) return session;
  return Fail(code::kUnavailable, Complaint(PQerrorMessage(session.connection_.get())));
}

Result<PostgresSession::Rows> PostgresSession::Run(const std::string& sql) {
  const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQexec(connection_.get(), sql.c_str()),
                                                             PQclear);
  if (const char* state = PQresultErrorField(result.get(), PG_DIAG_SQLSTATE)) {
    return Fail(state, Complaint(PQresultErrorField(result.get(), PG_DIAG_MESSAGE_PRIMARY)));
  }
  if (PQresultStatus(result.get()) == PGRES_FATAL_ERROR) {
    return Fail(code::kUnavailable, Complaint(PQerrorMessage(connection_.get())));
  }
  Rows rows(PQntuples(result.get()));
  for (int row = 0; row < std::ssize(rows); ++row) {
    for (int field = 0; field < PQnfields(result.get()); ++field) {
      rows[row].emplace_back(PQgetvalue(result.get(), row, field));
    }
  }
  return rows;
}

std::string PostgresSession::Name(std::string_view name) const {
  return Take(PQescapeIdentifier(connection_.get(), name.data(), name.size()));
}

std::string PostgresSession::Literal(std::string_view text) const {
  return Take(PQescapeLiteral(connection_.get(), text.data(), text.size()));
}

std::string PostgresSession::Verifier(const std::string& password) const {
  return Take(PQencryptPasswordConn(connection_.get(), password.c_str(), "", "scram-sha-256"));
}

}  // namespace shellcube::gateway
