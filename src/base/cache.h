// A process's one cache of what it can make again from its files:
// docs/internals/storage.md#the-cache.
//
// Whatever may be kept has a slot, which its owner holds. A slot adds up the time that its contents
// save or would have saved, and the slots that save most for each byte are the ones that are full.
// Thread-safety: any thread, except that a Worth has one owner.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <utility>

#include "base/error.h"
#include "base/work.h"

namespace shellcube::cache {

// For the metrics. All kinds compete alike.
enum class Kind : std::uint8_t { kColumns, kParticipantSets };

// Evicts what is over the limit, which at first is 0.
void SetLimit(std::size_t bytes);
std::size_t Limit();
std::size_t HeldBytes();
std::size_t HeldBytes(Kind kind);

// Evicts at least so much, or else everything. What is being read is freed by its last reader.
void Evict(std::size_t bytes);

// Halves all past savings so many times, and evicts what is then worth next to nothing.
void Age(double halvings);

// Time saved, of which the older counts for less.
class Worth {
 public:
  Worth() = default;
  explicit Worth(double saving_ns);

  Worth& operator+=(Worth more);
  auto operator<=>(const Worth&) const = default;
  [[nodiscard]] bool is_forgotten() const { return *this < Worth(kForgottenNs); }
  // Grows by one where the saving for each byte doubles. Aging changes no two ranks' order.
  [[nodiscard]] double Rank(std::size_t bytes) const;

 private:
  static constexpr double kForgottenNs = 100;

  // Its logarithm, plus all halvings so far. So aging need visit nothing, and never overflows.
  double log2_ = -std::numeric_limits<double>::infinity();
};

// The part of a Slot that doesn't depend on what it holds.
class AnySlot {
 public:
  explicit AnySlot(Kind kind) : kind_(kind) {}
  AnySlot(const AnySlot&) = delete;
  AnySlot& operator=(const AnySlot&) = delete;
  ~AnySlot() { Clear(); }

  // Of credits that come at the same moment, one may be lost.
  void Credit(Worth more) { worth_.store(worth() += more, std::memory_order_relaxed); }
  [[nodiscard]] Worth worth() const { return worth_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool is_full() const { return bytes_ != 0; }

  // Evicts what is worth much less, and returns whether contents of this size would then be kept.
  [[nodiscard]] bool MakeRoom(std::size_t bytes) const;
  void Clear();

 protected:
  [[nodiscard]] std::shared_ptr<const void> GetAny() const { return contents_.load(); }
  void PutAny(std::shared_ptr<const void> contents, std::size_t bytes);

 private:
  friend class Ranking;

  std::atomic<std::shared_ptr<const void>> contents_;
  std::atomic<Worth> worth_;
  std::atomic<std::size_t> bytes_ = 0;
  double listed_rank_ = 0;  // The Ranking's.
  const Kind kind_;
};

template <class T, Kind kKind = Kind::kColumns>
class Slot : public AnySlot {
 public:
  using Pointer = std::shared_ptr<const T>;

  Slot() : AnySlot(kKind) {}

  // Null if it is empty.
  [[nodiscard]] Pointer Get() const { return std::static_pointer_cast<const T>(GetAny()); }
  // Keeps them if it is empty and room can be made. Requires: they were made outside any Work.
  void Put(Pointer contents, std::size_t bytes) { PutAny(std::move(contents), bytes); }

  // For what a reader can't do without, and `make` takes `making_ns` to give. What is used only
  // once isn't kept. What isn't kept is charged to the reader's Work, so it may throw as a
  // WorkVector does.
  template <class Make>
  Result<Pointer> GetOrMake(std::size_t bytes, double making_ns, Make make) {
    const Worth before = worth();
    Credit(Worth(making_ns));
    if (Pointer kept = Get()) return kept;
    if (before == Worth() || !MakeRoom(bytes)) return make();
    const Work::Outside shared;
    Result<Pointer> made = make();
    if (made && *made) Put(*made, bytes);
    return made;
  }
};

}  // namespace shellcube::cache
