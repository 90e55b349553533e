// Simulated time, in which actors take turns on one thread. A seed decides everything.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <functional>
#include <generator>
#include <map>
#include <memory>
#include <random>
#include <ranges>
#include <string>
#include <string_view>
#include <utility>

// GCC 14 inlines only one of std::generator's own `new` and `delete`, and then sees a mismatch.
#pragma GCC diagnostic ignored "-Wmismatched-new-delete"

namespace shellcube::simulation {

using Millis = std::chrono::milliseconds;

// It yields how long to wait before its next step.
using Actor = std::generator<Millis>;

class World {
 public:
  explicit World(std::uint64_t seed) : random_(seed) {}

  [[nodiscard]] Millis now() const { return now_; }
  std::uint64_t Random() { return random_(); }
  std::uint32_t Below(std::size_t limit) { return static_cast<std::uint32_t>(random_() % limit); }
  bool OneIn(std::size_t odds) { return Below(odds) == 0; }
  Millis UpTo(Millis limit) { return Millis(1 + Below(limit.count())); }

  void After(Millis delay, std::function<void()> event) {
    events_.emplace(now_ + delay, std::move(event));
  }

  void Spawn(Actor actor) {
    const auto running = std::make_shared<Running>(std::move(actor));
    Continue(running);
  }

  void RunFor(Millis time) {
    const Millis end = now_ + time;
    while (!events_.empty() && events_.begin()->first <= end && !testing::Test::HasFailure()) {
      const auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    now_ = end;
  }

 private:
  struct Running {
    Actor actor;
    std::ranges::iterator_t<Actor> step = actor.begin();
  };

  void Continue(const std::shared_ptr<Running>& running) {
    if (running->step == running->actor.end()) return;
    After(*running->step, [this, running] {
      ++running->step;
      Continue(running);
    });
  }

  std::mt19937_64 random_;
  Millis now_{};
  std::multimap<Millis, std::function<void()>> events_;
};

// Runs seeds 1 to `count`, or to $SHELLCUBE_SEEDS, or only $SHELLCUBE_SEED, until one fails.
inline void ForEachSeed(std::uint64_t count, const std::function<void(std::uint64_t)>& run) {
  const char* only = std::getenv("SHELLCUBE_SEED");
  const char* last = only != nullptr ? only : std::getenv("SHELLCUBE_SEEDS");
  if (last != nullptr) count = std::stoull(last);
  for (std::uint64_t seed = only != nullptr ? count : 1; seed <= count; ++seed) {
    SCOPED_TRACE("replay with SHELLCUBE_SEED=" + std::to_string(seed));
    run(seed);
    if (testing::Test::HasFailure()) return;
  }
}

// Whether one of seeds 1 to `count` has a failure that says `text`. None of theirs fails the test.
inline bool SomeSeedFailsWith(std::string_view text, std::uint64_t count,
                              const std::function<void(std::uint64_t)>& run) {
  for (std::uint64_t seed = 1; seed <= count; ++seed) {
    testing::TestPartResultArray failures;
    const testing::ScopedFakeTestPartResultReporter reporter(&failures);
    run(seed);
    for (int i = 0; i < failures.size(); ++i) {
      if (std::string_view(failures.GetTestPartResult(i).message()).contains(text)) return true;
    }
  }
  return false;
}

}  // namespace shellcube::simulation
