#include "gateway/postgres/postgres_session.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <format>

#include "cluster/runtime/config.h"

namespace shellcube::gateway {
namespace {

// Time for a transaction that has changed a catalog to commit, if it is going to.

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

Result<PostgresSession> PostgresSession::Connect(std::uint16_t port, std::string_view database,
                                                 std::chrono::seconds limit) {
  // Statements stay out of the log, since some carry verifiers. A site's settings are for its
  // clients, so those that would stop our work or change what our text means are overridden.
  const std::string parameters = std::format(
      "host=/proc/self/cwd/postgres hostaddr='' port={} dbname={} user={} sslmode=disable "
      "connect_timeout=10 client_encoding=UTF8 application_name=shellcube-gateway "
      "options='-c lock_timeout=500ms -c statement_timeout={}s -c idle_session_timeout=0 "
      "-c idle_in_transaction_session_timeout=0 "
      "-c transaction_timeout=0 -c default_transaction_isolation=read\\\\ committed "
      "-c default_transaction_read_only=off -c exit_on_error=off -c array_nulls=on "
      "-c intervalstyle=postgres -c xmloption=content -c quote_all_identifiers=off "
      "-c standard_conforming_strings=on -c transform_null_equals=off "
      "-c search_path=pg_catalog -c client_min_messages=error -c log_min_error_statement=panic "
      "-c log_min_duration_sample=-1 -c log_transaction_sample_rate=0 "
      "-c debug_print_parse=off -c debug_print_rewritten=off -c debug_print_plan=off "
      "-c log_min_duration_statement=-1 -c log_statement=none'",
      port, database, cluster::kAdministrator, limit.count());
  PostgresSession session(PQconnectdb(parameters.c_str()));
  if (!session.broken()) return session;
  return Fail(code::kUnavailable, Complaint(PQerrorMessage(session.connection_.get())));
}

Result<PostgresSession::Rows> PostgresSession::Run(const std::string& sql) {
  return RowsOf(PQexec(connection_.get(), sql.c_str()));
}

Result<PostgresSession::Rows> PostgresSession::Insist(const std::string& sql,
                                                      std::chrono::milliseconds grace) {
  const auto grace_ms = static_cast<int>(grace.count());
  PGconn* connection = connection_.get();
  const std::string patient = std::format("SET LOCAL lock_timeout = {}; {}", 5 * grace_ms, sql);
  Result<Rows> last;
  if (PQsendQuery(connection, patient.c_str()) == 0) return RowsOf(nullptr);
  while (true) {
    pollfd socket{.fd = PQsocket(connection), .events = POLLIN};
    while (PQconsumeInput(connection) == 1 && PQisBusy(connection) == 1) {
      if (poll(&socket, 1, grace_ms) != 0) continue;
      if (const Status ended = EndBlockers(); !ended) spdlog::warn("{}", ended.error().Text());
    }
    PGresult* result = PQgetResult(connection);
    if (result == nullptr) return last;
    last = RowsOf(result);
  }
}

Status PostgresSession::Copy(const std::string& sql, std::string_view text) {
  PGconn* connection = connection_.get();
  SC_TRY(Run(sql));
  PQputCopyData(connection, text.data(), static_cast<int>(text.size()));
  PQputCopyEnd(connection, nullptr);
  Status outcome;
  while (PGresult* result = PQgetResult(connection)) {
    if (const Result<Rows> rows = RowsOf(result); !rows) outcome = std::unexpected(rows.error());
  }
  return outcome;
}

// In such a transaction COMMIT succeeds, and any other statement fails.
Status PostgresSession::Commit() {
  SC_TRY(Run("SELECT; COMMIT"));
  return {};
}

Descriptor PostgresSession::Socket() const {
  return Descriptor(fcntl(PQsocket(connection_.get()), F_DUPFD_CLOEXEC, 0));
}

Status PostgresSession::EndBlockers() const {
  std::uint32_t port = 0;
  SC_CHECK(absl::SimpleAtoi(PQport(connection_.get()), &port));
  PostgresSession other = SC_TRY(Connect(port, PQdb(connection_.get())));
  for (const auto& row : SC_TRY(other.Run(
           std::format("SELECT pid, usename, pg_terminate_backend(pid) FROM pg_stat_activity "
                       "WHERE pid = ANY (pg_blocking_pids({}))",
                       PQbackendPID(connection_.get()))))) {
    spdlog::warn("ended session {} of {}, whose transaction held up a change", row[0], row[1]);
  }
  return {};
}

Result<PostgresSession::Rows> PostgresSession::RowsOf(PGresult* owned) const {
  const std::unique_ptr<PGresult, decltype(&PQclear)> result(owned, PQclear);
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
