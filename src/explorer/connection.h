// A connection to a gateway as one analyst. It is the explorer's only way to the cluster.
#pragma once

#include <libpq-fe.h>

#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace shellcube::explorer {

// The SQLSTATE for a refused sign-in, or one that has ended.
inline constexpr std::string_view kNotSignedIn = "28000";

struct Credentials {
  std::string user;
  std::string password;
};

// Statements that run in one transaction, and so read one epoch.
struct Batch {
  std::vector<std::string> statements;
  std::string release;  // Empty for the latest epoch.
  bool writes = false;
};

// Says whether nobody is waiting for the answer any more.
using IsAbandoned = std::function<bool()>;

// A libpq connection string for each host of the URL, without its user and password. Each
// verifies the gateway: by the URL's `sslrootcert`, or else by SCRAM's channel binding.
Result<std::vector<std::string>> GatewaysOf(const std::string& url);

// Whether another connection or gateway may do better.
bool IsGatewayLost(const Error& error);

// Thread-safety: one thread at a time.
class Connection {
 public:
  // Only the password admits the analyst, whatever else this process could prove.
  static Result<Connection> Open(const std::string& gateway, const Credentials& credentials);

  // Gives JSON, with each value as PostgreSQL's text or as null:
  //   {"epoch": "3", "results": [[["north", "12"], [null, "5"]]], "notices": []}
  // If it is abandoned, the running statement is cancelled.
  Result<std::string> Run(const Batch& batch, const IsAbandoned& is_abandoned);

  // Sets the time zone, unless `zone` is empty, and gives the one in force.
  Result<std::string> UseZone(const std::string& zone);

  [[nodiscard]] bool is_usable() const;

 private:
  using OnRows = std::function<Status(const PGresult*)>;

  explicit Connection(std::string settings)
      : settings_(std::move(settings)), connection_(PQconnectdb(settings_.c_str()), PQfinish) {}

  static Result<Connection> Open(std::string settings);
  // PostgreSQL checks a password only as a connection opens. So this opens another, unless it has
  // lately done so under these same rights.
  Status ConfirmPassword(const std::string& rights);
  // Fails if the gateway is silent on a second connection too.
  [[nodiscard]] Status CheckGateway() const;

  Result<std::string> Transact(const Batch& batch, const IsAbandoned& is_abandoned);
  // For a statement that reads no facts. Gives its first value, or soon takes the gateway for lost.
  Result<std::string> Promptly(const std::string& sql,
                               const std::vector<const char*>& parameters = {});
  Status Execute(const std::string& sql, const std::vector<const char*>& parameters,
                 const IsAbandoned& is_abandoned, const OnRows& on_rows = {},
                 bool may_be_long = true);
  void Cancel() const;

  std::string settings_;
  bool is_new_ = true;
  std::string confirmed_rights_;
  std::chrono::steady_clock::time_point confirmed_;
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_;
  std::unique_ptr<std::vector<std::string>> notices_ = std::make_unique<std::vector<std::string>>();
};

}  // namespace shellcube::explorer
