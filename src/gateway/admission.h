// Limits how many of a gateway's queries do something at once. A place that comes free goes to the
// user who has fewest, and among her queries to the first that came.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <list>
#include <memory>
#include <mutex>

#include "gateway/waiter.h"

namespace shellcube::gateway {

// For what costly statements hold. It is half of the default statement_timeout, so that one which
// never gets its turn is told why.
inline constexpr std::chrono::minutes kLongPatience{5};

// Thread-safety: any thread.
class Admission {
 public:
  struct Release {
    void operator()(Admission* admission) const { admission->Leave(user); }
    std::uint64_t user;
  };
  using Place = std::unique_ptr<Admission, Release>;

  // `holders` is a literal, and names those that have the places.
  Admission(std::size_t places, std::chrono::milliseconds patience, const char* holders = "scans")
      : places_(places), patience_(patience), holders_(holders) {}

  // For the user of the thread's Work. code::kOverloaded if no place comes free within the
  // patience.
  Result<Place> Enter(Waiter& waiter);

  [[nodiscard]] std::size_t running() const { return running_; }
  [[nodiscard]] std::size_t waiting() const;

 private:
  struct Waiting {
    std::uint64_t user = 0;
    Waiter::Slot<void>* turn = nullptr;
    bool operator==(const Waiting&) const = default;
  };

  void Leave(std::uint64_t user);

  const std::size_t places_;
  const std::chrono::milliseconds patience_;
  const char* const holders_;
  mutable std::mutex mutex_;
  std::atomic<std::size_t> running_ = 0;
  absl::flat_hash_map<std::uint64_t, std::size_t> places_of_users_;
  std::list<Waiting> queue_;
};

}  // namespace shellcube::gateway
