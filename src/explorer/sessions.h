// Who is signed in. A session holds its analyst's password and connections, in memory only, and
// nothing is shared between sessions.
#pragma once

#include <absl/base/thread_annotations.h>

#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "explorer/connection.h"

namespace shellcube::explorer {

using Clock = std::chrono::steady_clock;

inline constexpr std::chrono::seconds kSessionLife = std::chrono::hours(12);  // A working day.

// Thread-safety: any number of threads may call it at once.
class Session {
 public:
  // Requires: `gateways` outlives it.
  Session(std::span<const std::string> gateways, Credentials credentials)
      : gateways_(gateways), credentials_(std::move(credentials)) {}

  // As Connection::Run. What an analyst saves stays on one gateway, so only the first writes or
  // reads that. If another batch's gateway is lost, it is run again from its start on each other in
  // turn.
  Result<std::string> Run(const Batch& batch, const IsAbandoned& is_abandoned);

  void CloseIfIdle(Clock::time_point now);

  [[nodiscard]] const std::string& user() const { return credentials_.user; }
  [[nodiscard]] Clock::time_point began() const { return began_; }

 private:
  Result<Connection> Open(std::size_t gateway);
  Result<std::string> RunOn(Connection connection, std::size_t gateway, const Batch& batch,
                            const IsAbandoned& is_abandoned);

  const std::span<const std::string> gateways_;
  const Credentials credentials_;
  const Clock::time_point began_ = Clock::now();

  std::mutex mutex_;
  std::size_t gateway_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<Connection> idle_ ABSL_GUARDED_BY(mutex_);  // All are to `gateway_`.
  Clock::time_point moved_ ABSL_GUARDED_BY(mutex_);       // When `gateway_` last changed.
  std::string zone_ ABSL_GUARDED_BY(mutex_);
  Clock::time_point used_ ABSL_GUARDED_BY(mutex_);
};

// Thread-safety: any number of threads may call it at once.
class Sessions {
 public:
  explicit Sessions(std::vector<std::string> gateways) : gateways_(std::move(gateways)) {}

  // Gives the secret that names the new session, once a gateway has accepted the credentials.
  Result<std::string> SignIn(Credentials credentials, const IsAbandoned& is_abandoned);
  Result<std::shared_ptr<Session>> Find(const std::string& token);
  void SignOut(const std::string& token);

  // Ends old sessions, and gives gateways back the connections of idle ones.
  void Sweep(Clock::time_point now);

 private:
  const std::vector<std::string> gateways_;

  std::mutex mutex_;
  // By the token's digest, so that the time of a look-up tells nothing of any token.
  std::map<std::string, std::shared_ptr<Session>> sessions_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace shellcube::explorer
