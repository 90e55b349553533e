// What nodes, controllers and gateways have in common as processes.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>

#include "base/error.h"
#include "cluster/runtime/config.h"

namespace shellcube::cluster {

// The longest that a gateway lets transactions go on after SIGTERM. systemd's unit allows 20 s.
inline constexpr std::chrono::seconds kDrainTime{15};

class Daemon {
 public:
  Daemon(Config config, Member self);

  // As it was when the process started.
  [[nodiscard]] const Config& config() const { return config_; }
  [[nodiscard]] const Member& self() const { return self_; }
  [[nodiscard]] net::Credentials credentials() const { return config_.CredentialsFor(self_.role); }

  // The member's limits, or else its share of this machine.
  [[nodiscard]] int threads() const;
  [[nodiscard]] std::uint64_t memory_bytes() const;

  // Call it from the main thread once the member listens. It answers /metrics and /health until
  // SIGTERM, SIGINT or RequestStop. `health` says why the member can't serve yet or any more, and
  // must be quick. `shellcube up` waits for it to succeed.
  [[nodiscard]] Status WaitForStop(const std::function<Status()>& health = {}) const;

  // Ends WaitForStop. Thread-safety: any thread.
  static void RequestStop();

  // Whether it has had only SIGTERM, which lets it finish its clients' work first.
  static bool MayLinger();

 private:
  Config config_;
  Member self_;
};

// A daemon's whole main function. It reads `--cluster DIR --name MEMBER`, makes sure that the
// member runs only once, makes and enters its folder, raises the descriptor limit, sends spdlog's
// lines to standard error as JSON, and calls `serve`. Returns the exit status.
// Requires: no thread has been started.
int RunDaemon(int argc, char** argv, net::Role role, const std::function<Status(Daemon&)>& serve);

}  // namespace shellcube::cluster
