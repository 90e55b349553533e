#include "base/memory_shares.h"

#include <algorithm>
#include <format>
#include <map>
#include <thread>
#include <utility>

#include "base/cache.h"
#include "base/memory_account.h"

namespace shellcube {
namespace {

using namespace std::chrono_literals;

// Large works leave a quarter of the limit, so that small ones and messages needn't wait for them
// to be stopped. Small ones leave what can't be refused.
std::uint64_t CeilingOfLarge() { return memory::Limit() / 4 * 3; }
std::uint64_t CeilingOfSmall() { return memory::Limit() / 16 * 15; }

// What any scan needs. It is granted even where the process is past its limit with no query at all.
constexpr std::uint64_t kTinyBytes = 4 << 20;

// A stopped work frees its memory within tens of milliseconds, unless it is waiting for a thread.
constexpr auto kLongestWait = 500ms;
// For messages that are passing through. A request that is cut ever smaller waits this long each
// time.
constexpr auto kWaitForOthers = 10ms;
constexpr auto kBetweenLooks = 1ms;

constexpr std::string_view kLeftByOthers = "caches, loads and sessions leave it";

bool Fits(std::uint64_t ceiling, std::uint64_t bytes) { return memory::Held() + bytes <= ceiling; }

// What the cache holds is cheap to make again, so it goes before any work does.
bool FitsWithoutCache(std::uint64_t ceiling, std::uint64_t bytes) {
  while (!Fits(ceiling, bytes) && cache::HeldBytes() > 0) cache::Evict(MemoryShares::SmallBytes());
  return Fits(ceiling, bytes);
}

std::unexpected<Error> TooLarge(std::uint64_t most_bytes, std::string_view which) {
  return Fail(code::kOutOfMemory,
              std::format("the statement needs more than the {} MiB that {} on one member",
                          most_bytes >> 20, which),
              "Ask for fewer groups or aggregates, or raise the member's memory_mib.");
}

}  // namespace

Error MemoryShares::Crowded() {
  return Fail(kCrowded, "other statements and loads have the memory that this one needs").error();
}

bool MemoryShares::IsPassing(const Error& error) {
  return error.Is(code::kOutOfMemory) && error.cause == Crowded().cause;
}

bool MemoryShares::MayBePassing(const Error& error) {
  return error.Is(code::kOutOfMemory) && error.cause.contains(kLeftByOthers);
}

MemoryShares& MemoryShares::OfProcess() {
  static auto* const shares = new MemoryShares;
  return *shares;
}

std::uint64_t MemoryShares::MostBytes() { return memory::Limit() / 2; }

// Those of 256 sessions fit the limit twice over, but they don't all peak at once.
std::uint64_t MemoryShares::SmallBytes() { return std::max(memory::Limit() / 128, kTinyBytes); }

// A dozen of them would take all that large works may have.
std::uint64_t MemoryShares::GreedyBytes() { return std::max(memory::Limit() / 16, SmallBytes()); }

bool MemoryShares::MayHold(std::uint64_t bytes) {
  if (bytes <= SmallBytes() || FitsWithoutCache(CeilingOfLarge(), 0)) return true;
  OfProcess().AskCaches(bytes, 0s);  // For the next try.
  return false;
}

bool MemoryShares::IsShort(std::uint64_t bytes) {
  return !FitsWithoutCache(CeilingOfLarge(), bytes);
}

bool MemoryShares::IsTight(const Work& work, std::uint64_t bytes) {
  const std::uint64_t wanted = work.memory_bytes() + bytes;
  if (wanted <= SmallBytes()) return !Fits(CeilingOfSmall(), bytes);
  return !work.is_large_ || wanted > MostBytes() || !Fits(CeilingOfLarge(), bytes);
}

bool MemoryShares::IsOverdrawn(const Work& work) {
  const std::uint64_t held = work.memory_bytes();
  return held > SmallBytes() && (held > MostBytes() / 8 * 9 || !Fits(CeilingOfSmall(), 0));
}

Status MemoryShares::Grant(Work& work, std::uint64_t bytes) {
  const std::uint64_t wanted = work.memory_bytes() + bytes;
  if (wanted > MostBytes()) return TooLarge(MostBytes(), "it may have");
  const bool is_small = wanted <= SmallBytes();
  if (!is_small && !work.is_large_.exchange(true)) {
    const std::scoped_lock lock(mutex_);
    large_.push_back(&work);
  }
  const std::uint64_t ceiling = is_small ? CeilingOfSmall() : CeilingOfLarge();
  const auto began = Work::Clock::now();
  for (bool has_asked_caches = false; !FitsWithoutCache(ceiling, bytes);) {
    const bool is_coming = StopEnoughFor(ceiling, bytes, &work);
    SC_TRY(work.status());
    if (!is_coming && wanted <= kTinyBytes) break;
    // Caches, builds and messages have the rest, or else waste that may be gone by now.
    if (!is_coming && !std::exchange(has_asked_caches, true)) {
      memory::GiveBack();
      if (!Fits(ceiling, bytes)) AskCaches(bytes, kLongestWait);
      continue;
    }
    if (!is_coming && is_small && Fits(memory::Limit(), bytes)) break;
    if (Work::Clock::now() < began + (is_coming ? kLongestWait : kWaitForOthers)) {
      std::this_thread::sleep_for(kBetweenLooks);
      continue;
    }
    if (wanted <= kTinyBytes) break;
    if (!is_small && !is_coming) {
      if (passing_ > 0 || long_requests_ > 1) return Fail(code::kOutOfMemory, Crowded().cause);
      return TooLarge(wanted - bytes, kLeftByOthers);
    }
    work.Stop(Crowded());
    return work.status();
  }
  return {};
}

bool MemoryShares::MakeRoom(std::uint64_t bytes) {
  const auto give_up = Work::Clock::now() + kLongestWait;
  while (!FitsWithoutCache(CeilingOfSmall(), bytes) &&
         StopEnoughFor(CeilingOfSmall(), bytes, nullptr) && Work::Clock::now() < give_up) {
    std::this_thread::sleep_for(kBetweenLooks);
  }
  if (!Fits(CeilingOfSmall(), bytes)) AskCaches(bytes, kLongestWait);
  return Fits(CeilingOfSmall(), bytes);
}

void MemoryShares::SetGiveWay(GiveWay give_way) {
  const std::scoped_lock lock(mutex_);
  give_way_ = std::move(give_way);
}

// A work that grows would otherwise ask at each allocation, so it is given some to spare.
void MemoryShares::AskCaches(std::uint64_t bytes, Work::Clock::duration patience) {
  std::unique_lock lock(mutex_);
  if (!give_way_) return;
  const std::future<void> given = give_way_(bytes + GreedyBytes());
  lock.unlock();
  given.wait_for(patience);
}

// The largest work of the user who has the most goes first.
bool MemoryShares::StopEnoughFor(std::uint64_t ceiling, std::uint64_t bytes, const Work* asker) {
  const std::scoped_lock lock(mutex_);
  std::uint64_t coming = 0;
  std::map<std::uint64_t, std::uint64_t> of_users;
  std::vector<Work*> candidates;
  for (Work* work : large_) {
    const std::uint64_t held = work->memory_bytes();
    if (work->is_stopped()) {
      coming += held;
    } else if (held + (work == asker ? bytes : 0) > SmallBytes()) {
      of_users[work->owner().user] += held;
      candidates.push_back(work);
    }
  }
  const bool is_alone = candidates.size() == 1 && candidates[0] == asker;
  while (!Fits(ceiling + coming, bytes) && !candidates.empty() && !is_alone) {
    const auto chosen = std::ranges::max_element(candidates, {}, [&](const Work* work) {
      return std::pair(of_users[work->owner().user], work->memory_bytes());
    });
    Work& victim = **chosen;
    candidates.erase(chosen);
    const std::uint64_t held = victim.memory_bytes();
    victim.Stop(Crowded());
    if (victim.hooks_.on_stop) victim.hooks_.on_stop();
    if (&victim == asker) break;
    coming += held;
    of_users[victim.owner().user] -= std::min(held, of_users[victim.owner().user]);
  }
  return coming > 0;
}

void MemoryShares::Remove(Work& work) {
  {
    const std::scoped_lock lock(mutex_);
    std::erase(large_, &work);
  }
  // Everyone's freed memory goes with its own, and faulting it in again is most of what the next
  // pass of an exchange would cost. So that is only for a work that was stopped.
  const bool had_much = std::cmp_greater(work.peak_bytes_.load(), MostBytes() / 8);
  if (work.is_stopped() && (had_much || work.is_heavy())) memory::GiveBack();
}

}  // namespace shellcube
