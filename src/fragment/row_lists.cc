#include "fragment/row_lists.h"

#include <algorithm>
#include <limits>
#include <mutex>
#include <numeric>
#include <set>
#include <utility>

namespace shellcube::fragment {
namespace {

// Lists make way for others only after a pause, or those that don't all fit would take turns.
constexpr std::chrono::minutes kOutOfUse{1};
constexpr std::chrono::minutes kForgotten{30};

struct Pool {
  std::mutex mutex;
  std::set<KeptLists*> members;
  std::size_t bytes = 0;
  std::size_t limit = std::numeric_limits<std::size_t>::max();
};

// Runs may outlive other static objects.
Pool& ThePool() {
  static auto* const pool = new Pool;
  return *pool;
}

}  // namespace

RowLists::RowLists(std::span<const std::uint32_t> codes, std::uint32_t bits,
                   std::optional<std::uint32_t> omitted)
    : before_((std::size_t{1} << bits) + 2) {
  std::vector<std::uint32_t> listed(codes.size());
  std::size_t count = 0;
  for (std::uint32_t row = 0; row < codes.size(); ++row) {
    listed[count] = row;
    count += codes[row] != omitted ? 1 : 0;
  }
  listed.resize(count);
  // Placing the rows moves each entry on to the start of the next code's.
  for (const std::uint32_t row : listed) ++before_[codes[row] + 2];
  std::partial_sum(before_.begin(), before_.end(), before_.begin());
  rows_.resize(count);
  for (const std::uint32_t row : listed) rows_[before_[codes[row] + 1]++] = row;
}

KeptLists::~KeptLists() {
  const std::scoped_lock lock(ThePool().mutex);
  Drop();
}

std::shared_ptr<const RowLists> KeptLists::Get() {
  std::shared_ptr<const RowLists> lists = lists_;
  if (lists) last_used_ = Clock::now();
  return lists;
}

bool KeptLists::Reserve(std::size_t saving, std::size_t price, std::size_t bytes) {
  if (savings_.fetch_add(saving) + saving < price) return false;
  savings_ = 0;
  const Clock::time_point now = Clock::now();
  Pool& pool = ThePool();
  const std::scoped_lock lock(pool.mutex);
  if (bytes_ != 0 || !MakeRoom(bytes, now - kOutOfUse)) return false;
  pool.members.insert(this);
  pool.bytes += bytes_ = bytes;
  last_used_ = now;
  return true;
}

void KeptLists::Put(std::shared_ptr<const RowLists> lists) {
  const std::scoped_lock lock(ThePool().mutex);
  if (bytes_ != 0) lists_ = std::move(lists);
}

void KeptLists::SetLimit(std::size_t bytes, Clock::time_point now) {
  Pool& pool = ThePool();
  const std::scoped_lock lock(pool.mutex);
  pool.limit = bytes;
  for (KeptLists* kept : std::set(pool.members)) {
    if (kept->last_used_.load() < now - kForgotten) kept->Drop();
  }
  MakeRoom(0, Clock::time_point::max());
}

std::size_t KeptLists::total_bytes() {
  const std::scoped_lock lock(ThePool().mutex);
  return ThePool().bytes;
}

// This and Drop require the pool's mutex.
bool KeptLists::MakeRoom(std::size_t bytes, Clock::time_point unused_since) {
  Pool& pool = ThePool();
  if (bytes > pool.limit) return false;
  while (pool.bytes > pool.limit - bytes) {
    KeptLists* oldest =
        std::ranges::min(pool.members, {}, [](KeptLists* kept) { return kept->last_used_.load(); });
    if (oldest->last_used_.load() >= unused_since) return false;
    oldest->Drop();
  }
  return true;
}

void KeptLists::Drop() {
  ThePool().members.erase(this);
  ThePool().bytes -= std::exchange(bytes_, 0);
  lists_ = nullptr;
}

}  // namespace shellcube::fragment
