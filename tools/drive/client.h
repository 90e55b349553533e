// One analyst's connection.
#pragma once

#include <libpq-fe.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"

namespace shellcube::drive {

struct ClearResult {
  void operator()(PGresult* result) const { PQclear(result); }
};
using Rows = std::unique_ptr<PGresult, ClearResult>;

// Thread-safety: one owner at a time.
class Client {
 public:
  // Blocks while it connects and runs `setup`.
  static Result<Client> Connect(const std::string& url, const std::vector<std::string>& setup);

  [[nodiscard]] int Socket() const { return PQsocket(connection_.get()); }
  [[nodiscard]] bool Lost() const { return PQstatus(connection_.get()) != CONNECTION_OK; }

  // With `with_epoch`, the statement shares a REPEATABLE READ transaction with a call of
  // shellcube.epoch(), which costs no further round trip.
  Status Send(const std::string& sql, bool with_epoch);

  struct Reply {
    Rows rows;
    std::int64_t epoch = -1;
    std::string error;
  };
  // Reads what has arrived, without blocking. Gives the reply once it is whole.
  std::optional<Reply> Receive();

 private:
  struct Finish {
    void operator()(PGconn* connection) const { PQfinish(connection); }
  };
  [[nodiscard]] std::string ConnectionError() const;

  std::unique_ptr<PGconn, Finish> connection_;
  Reply reply_;
};

std::uint64_t Digest(const PGresult* rows, bool ordered);
// "types" has the columns' OIDs, and "rows" the cells as text.
nlohmann::json ToJson(const PGresult* rows);

}  // namespace shellcube::drive
