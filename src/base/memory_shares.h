// Decides which Work gets memory when a process runs short: see docs/internals/fairness.md.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <future>
#include <mutex>
#include <vector>

#include "base/error.h"
#include "base/work.h"

namespace shellcube {

// Thread-safety: any thread, which for the methods of the object must be outside any work.
class MemoryShares {
 public:
  // Starts to empty caches, on another thread, until so many bytes more wouldn't be short.
  using GiveWay = std::function<std::future<void>(std::uint64_t bytes)>;

  // While one lives, memory is held that will come back by itself, as a build's does.
  struct Passing {
    Passing() { ++OfProcess().passing_; }
    Passing(const Passing&) = delete;
    Passing& operator=(const Passing&) = delete;
    ~Passing() { --OfProcess().passing_; }
  };

  // A long request, which is held outside any work while it is served. Of several, all but a work's
  // own are as a Passing.
  struct LongRequest {
    LongRequest() { ++OfProcess().long_requests_; }
    LongRequest(const LongRequest&) = delete;
    LongRequest& operator=(const LongRequest&) = delete;
    ~LongRequest() { --OfProcess().long_requests_; }
  };

  static MemoryShares& OfProcess();

  // What one work may have.
  static std::uint64_t MostBytes();
  // A work of up to this much is small: it is never stopped for the sake of others.
  static std::uint64_t SmallBytes();

  // A work of more is greedy: it gives freed memory back before others have to, and it is heavy
  // once memory is short.
  static std::uint64_t GreedyBytes();

  // Whether something that holds so much outside any work, such as messages, may keep it.
  static bool MayHold(std::uint64_t bytes);
  static Error Crowded();
  // Whether it is a code::kOutOfMemory that waiting would mend, as a smaller task also might.
  static bool IsPassing(const Error& error);
  // Whether it is one that waiting might mend: messages or small works may have had the memory.
  static bool MayBePassing(const Error& error);

  // Whether so much more would take the process past what large works may have, even once the
  // cache has made way for it.
  static bool IsShort(std::uint64_t bytes);
  // Whether `work` must ask Grant before it allocates `bytes` more.
  static bool IsTight(const Work& work, std::uint64_t bytes);
  // Whether it has gone well past that without asking.
  static bool IsOverdrawn(const Work& work);

  // Stops other works, and waits for their memory, or else fails as Work::Run describes.
  Status Grant(Work& work, std::uint64_t bytes);
  bool MakeRoom(std::uint64_t bytes);
  void Remove(Work& work);
  // It is called where stopping works can't make the room. It may be null.
  void SetGiveWay(GiveWay give_way);

 private:
  // Waits up to `patience` for them.
  void AskCaches(std::uint64_t bytes, Work::Clock::duration patience);
  // Returns whether stopped works are about to free memory. It may stop `asker`, if there is one.
  bool StopEnoughFor(std::uint64_t ceiling, std::uint64_t bytes, const Work* asker);

  std::mutex mutex_;
  std::vector<Work*> large_;
  GiveWay give_way_;
  std::atomic<int> passing_ = 0;
  std::atomic<int> long_requests_ = 0;
};

}  // namespace shellcube
