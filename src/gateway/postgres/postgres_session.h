// The gateway's own connection to its PostgreSQL, as the superuser.
#pragma once

#include <libpq-fe.h>

#include <chrono>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/file.h"

namespace shellcube::gateway {

// Thread-safety: one thread at a time.
class PostgresSession {
 public:
  using Rows = std::vector<std::vector<std::string>>;

  // Limits on each statement: for work on the catalogs, and for work on whole shared tables.
  static constexpr std::chrono::seconds kShortWork = std::chrono::minutes(1);
  static constexpr std::chrono::seconds kLongWork = std::chrono::minutes(30);

  // Requires: the working directory is the gateway's folder.
  static Result<PostgresSession> Connect(std::uint16_t port, std::string_view database,
                                         std::chrono::seconds limit = kShortWork);

  // Several statements run as one transaction, and the last one's rows are returned.
  Result<Rows> Run(const std::string& sql);

  // The same, but it ends any session whose transaction keeps it waiting past the grace.
  // That includes mere readers, if `sql` takes a lock that they hold.
  Result<Rows> Insist(const std::string& sql,
                      std::chrono::milliseconds grace = std::chrono::seconds(1));

  // Runs a COPY FROM STDIN with that text.
  Status Copy(const std::string& sql, std::string_view text);

  // Fails if an earlier error has made it a rollback.
  Status Commit();

  // Another descriptor of its socket, by which any thread can cut it off.
  [[nodiscard]] Descriptor Socket() const;

  [[nodiscard]] bool broken() const { return PQstatus(connection_.get()) != CONNECTION_OK; }

  // Quoted for SQL.
  [[nodiscard]] std::string Name(std::string_view name) const;
  [[nodiscard]] std::string Literal(std::string_view text) const;

  // What PostgreSQL stores in place of the password.
  [[nodiscard]] std::string Verifier(const std::string& password) const;

 private:
  explicit PostgresSession(PGconn* connection) : connection_(connection, PQfinish) {}

  Result<Rows> RowsOf(PGresult* owned) const;
  Status EndBlockers() const;

  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_;
};

}  // namespace shellcube::gateway
