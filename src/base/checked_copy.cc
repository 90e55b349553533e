#include "base/checked_copy.h"

#include <algorithm>
#include <mutex>
#include <set>

#include "base/memory_account.h"
#include "base/paging.h"
#include "base/work.h"
#include "base/work_vector.h"

namespace shellcube {
namespace {

constexpr std::size_t kLineBytes = 64;

struct Pool {
  std::mutex mutex;
  std::set<CheckedCopy*> members;
  std::atomic<std::size_t> bytes = 0;
  std::atomic<std::size_t> limit = 0;

  [[nodiscard]] bool HasRoom(std::size_t more) const {
    return bytes + more <= limit && memory::Held() + more <= memory::Limit() / 2;
  }
};

// Files may outlive other static objects.
Pool& ThePool() {
  static auto* const pool = new Pool;
  return *pool;
}

std::size_t RoomFor(std::string_view stored) {
  return kLineBytes + stored.size() + CheckedCopy::kSpareBytes;
}

std::shared_ptr<const char> Make(std::string_view stored,
                                 absl::FunctionRef<bool(std::string_view)> is_sound) {
  WillRead(stored);
  std::size_t room = RoomFor(stored);
  const auto block = MakeWorkArray<char>(room);
  void* start = block.get();
  auto* copy = static_cast<char*>(std::align(kLineBytes, stored.size(), start, room));
  std::fill_n(std::ranges::copy(stored, copy).out, CheckedCopy::kSpareBytes, 0);
  if (!is_sound({copy, stored.size()})) return nullptr;
  return {block, copy};
}

}  // namespace

CheckedCopy::~CheckedCopy() {
  if (kept_bytes_ == 0) return;
  const std::scoped_lock lock(ThePool().mutex);
  Drop();
}

std::shared_ptr<const char> CheckedCopy::Get(std::string_view stored,
                                             absl::FunctionRef<bool(std::string_view)> is_sound) {
  idle_reviews_.store(0, std::memory_order_relaxed);
  if (auto kept = kept_.load()) return kept;
  if (!was_used_.exchange(true) || !ThePool().HasRoom(RoomFor(stored))) {
    return Make(stored, is_sound);
  }
  const Work::Outside shared;
  auto copy = Make(stored, is_sound);
  if (copy) Keep(copy, RoomFor(stored));
  return copy;
}

void CheckedCopy::Keep(std::shared_ptr<const char> copy, std::size_t bytes) {
  Pool& pool = ThePool();
  const std::scoped_lock lock(pool.mutex);
  if (pool.bytes + bytes > pool.limit || !pool.members.insert(this).second) return;
  pool.bytes += kept_bytes_ = bytes;
  kept_ = std::move(copy);
}

void CheckedCopy::Review(std::size_t limit_bytes) {
  Pool& pool = ThePool();
  const std::scoped_lock lock(pool.mutex);
  pool.limit = limit_bytes;
  for (auto next = pool.members.begin(); next != pool.members.end();) {
    CheckedCopy& member = **next++;
    if (++member.idle_reviews_ > kIdleReviews || pool.bytes > limit_bytes) member.Drop();
  }
}

void CheckedCopy::DropAll() {
  Pool& pool = ThePool();
  const std::scoped_lock lock(pool.mutex);
  while (!pool.members.empty()) (*pool.members.begin())->Drop();
}

std::size_t CheckedCopy::total_bytes() { return ThePool().bytes; }

// Requires the pool's mutex. Its last step lets the destructor go ahead without that.
void CheckedCopy::Drop() {
  ThePool().members.erase(this);
  kept_.store(nullptr);
  ThePool().bytes -= kept_bytes_.exchange(0);
}

}  // namespace shellcube
