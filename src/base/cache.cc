#include "base/cache.h"

#include <absl/base/thread_annotations.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <mutex>

#include "base/memory_account.h"
#include "base/restless_mutex.h"

namespace shellcube::cache {
namespace {

// In ranks. Contents make way only for much better ones, or those that don't all fit would take
// turns, and one large scan would flush the rest.
constexpr double kMuchBetter = 1;
// A copy that was used twice comes down to this in ten halvings.
constexpr double kLeastNsAByte = 1.0 / 4096;
constexpr double kEverything = std::numeric_limits<double>::infinity();

constinit std::atomic<double> all_halvings = 0;
constinit std::atomic<std::size_t> limit_bytes = 0;
constinit std::array<std::atomic<std::size_t>, 2> held_bytes{};  // By Kind.

std::size_t Over(std::size_t bytes, std::size_t limit) { return bytes - std::min(bytes, limit); }

// What must go before `more` may come. The cache also stays below the point where statements would
// have to ask it for their memory.
std::size_t Excess(std::size_t more) {
  return std::max(Over(HeldBytes() + more, Limit()),
                  Over(memory::Held() + more, memory::Limit() / 16 * 11));
}

}  // namespace

// The full slots, by their ranks when they were last looked at. Ranks only grow, so a use needs no
// lock, and the first slot whose rank is up to date is the lowest.
class Ranking {
 public:
  // Slots may outlive other static objects.
  static Ranking& OfProcess() {
    static auto* const ranking = new Ranking;
    return *ranking;
  }

  // Evicts slots of less than `rank`, and returns whether they came to `bytes`.
  bool Evict(std::size_t bytes, double rank) {
    if (bytes == 0 || lowest_rank_.load(std::memory_order_relaxed) >= rank) return bytes == 0;
    const Work::Outside outside;
    const std::scoped_lock lock(mutex_);
    while (bytes > 0 && !slots_.empty() && slots_.begin()->first < rank) {
      AnySlot& slot = *slots_.begin()->second;
      if (slot.worth().Rank(slot.bytes_) > slot.listed_rank_) {
        slots_.erase(slots_.begin());
        List(slot);
      } else {
        bytes = Over(bytes, slot.bytes_);
        // What is dear to make must earn its place again, or a shortage that comes and goes would
        // have it made each time.
        slot.worth_ = Worth(std::exp2(slot.worth().Rank(1) - all_halvings) / 2);
        Empty(slot);
      }
    }
    return bytes == 0;
  }

  void Fill(AnySlot& slot, std::shared_ptr<const void> contents, std::size_t bytes) {
    const Work::Outside outside;
    const std::scoped_lock lock(mutex_);
    if (slot.is_full()) return;
    held_bytes.at(std::to_underlying(slot.kind_)) += slot.bytes_ = bytes;
    slot.contents_ = std::move(contents);
    List(slot);
  }

  void Clear(AnySlot& slot) {
    const Work::Outside outside;
    const std::scoped_lock lock(mutex_);
    if (slot.is_full()) Empty(slot);
  }

 private:
  void List(AnySlot& slot) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    slot.listed_rank_ = slot.worth().Rank(slot.bytes_);
    slots_.emplace(slot.listed_rank_, &slot);
    lowest_rank_ = slots_.begin()->first;
  }

  // Its last step lets the slot's destructor go ahead without the mutex.
  void Empty(AnySlot& slot) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    slots_.erase({slot.listed_rank_, &slot});
    lowest_rank_ = slots_.empty() ? kEverything : slots_.begin()->first;
    slot.contents_ = nullptr;
    held_bytes.at(std::to_underlying(slot.kind_)) -= slot.bytes_;
    slot.bytes_ = 0;
  }

  RestlessMutex mutex_;
  absl::btree_set<std::pair<double, AnySlot*>> slots_ ABSL_GUARDED_BY(mutex_);
  std::atomic<double> lowest_rank_ = kEverything;
};

void SetLimit(std::size_t bytes) {
  limit_bytes = bytes;
  Evict(Excess(0));
}

std::size_t Limit() { return limit_bytes.load(std::memory_order_relaxed); }

std::size_t HeldBytes() { return std::ranges::fold_left(held_bytes, 0UZ, std::plus()); }

std::size_t HeldBytes(Kind kind) { return held_bytes.at(std::to_underlying(kind)); }

void Evict(std::size_t bytes) { Ranking::OfProcess().Evict(bytes, kEverything); }

void Age(double halvings) {
  all_halvings += halvings;
  Ranking::OfProcess().Evict(HeldBytes(), Worth(kLeastNsAByte).Rank(1));
}

Worth::Worth(double saving_ns)
    : log2_(std::log2(std::max(saving_ns, 0.0)) + all_halvings.load(std::memory_order_relaxed)) {}

Worth& Worth::operator+=(Worth more) {
  if (more > *this) std::swap(*this, more);
  if (more != Worth()) log2_ += std::log2(1 + std::exp2(more.log2_ - log2_));
  return *this;
}

double Worth::Rank(std::size_t bytes) const {
  return log2_ - std::log2(static_cast<double>(bytes));
}

bool AnySlot::MakeRoom(std::size_t bytes) const {
  return bytes <= Limit() &&
         Ranking::OfProcess().Evict(Excess(bytes), worth().Rank(bytes) - kMuchBetter);
}

void AnySlot::Clear() {
  if (is_full()) Ranking::OfProcess().Clear(*this);
}

void AnySlot::PutAny(std::shared_ptr<const void> contents, std::size_t bytes) {
  SC_CHECK(bytes > 0);
  if (MakeRoom(bytes)) Ranking::OfProcess().Fill(*this, std::move(contents), bytes);
}

}  // namespace shellcube::cache
