#include "query/cells/store.h"

#include <absl/cleanup/cleanup.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <atomic>
#include <limits>
#include <set>

#include "base/pace.h"
#include "base/parallel.h"
#include "base/work.h"

namespace shellcube::query::cells {
namespace {

// What making cells takes.
constexpr double kLeastPriceNs = 60'000;
constexpr double kPriceNsAFact = 3;
constexpr double kPriceNsAByte = 3;
// Cells make way only for much better ones, or those that don't all fit would take turns.
constexpr double kMuchBetter = 2;
// A page that is opened once a day keeps its cells, and yesterday's work soon yields to today's.
constexpr std::chrono::hours kHalfLife{4};
constexpr double kForgottenNs = 10'000;
// They take 70 KB, for a slice of 30 MB. The hard mix names as many in about 30,000 statements.
constexpr std::size_t kMostWishes = 3500;

struct Pool {
  std::mutex mutex;  // Taken before any store's.
  std::set<Store*> stores;
  std::atomic<std::size_t> bytes = 0;
  std::atomic<std::size_t> limit = std::numeric_limits<std::size_t>::max();
  std::atomic<Store::Clock::time_point> rested;  // No cells are made before then.
  Store::Clock::time_point halved = Store::Clock::now();
};

// Slices may outlive other static objects.
Pool& ThePool() {
  static auto* const pool = new Pool;
  return *pool;
}

}  // namespace

Store::Store() {
  const std::scoped_lock lock(ThePool().mutex);
  ThePool().stores.insert(this);
}

Store::~Store() {
  const std::scoped_lock lock(ThePool().mutex);
  ThePool().stores.erase(this);
  DropWhere([](const Kept&) { return true; });
}

template <class Test>
void Store::DropWhere(Test test) {
  std::erase_if(kept_, [&](const Kept& kept) {
    if (!test(kept)) return false;
    if (kept.cells) ThePool().bytes -= kept.bytes;
    return true;
  });
  signatures_.clear();
  for (const Kept& kept : kept_) signatures_.push_back(kept.shape.Signature());
}

Result<std::shared_ptr<const Cells>> Store::Get(const Need& need, const Slice& slice,
                                                int& may_make) {
  // Cells outlast the statement, so it is neither charged for them nor stopped half way.
  const Work::Outside outside;
  std::unique_lock lock(mutex_);
  const Candidates serving = Serving(need);
  std::shared_ptr<const Cells> best = Best(serving, slice);
  const Clock::time_point began = Clock::now();
  if (may_make == 0 || began < ThePool().rested.load()) return best;
  std::optional<Task> task = TakeTask(need, serving, slice, best != nullptr);
  if (!task) return best;
  lock.unlock();
  --may_make;
  SC_TRY(Do(*std::move(task), slice));
  // After a batch all of a node's cells are due at once, and a busy one scans meanwhile.
  if (const double share = BackgroundShare(); share < 1) {
    const Clock::time_point now = Clock::now();
    ThePool().rested = now + (RestAfter(now - began, share) / static_cast<int>(CoreCount()));
  }
  lock.lock();
  return Best(Serving(need), slice);
}

Store::Candidates Store::Serving(const Need& need) {
  const std::uint64_t needed = need.shape.Signature();
  Candidates serving;
  for (auto [signature, kept] : std::views::zip(signatures_, kept_)) {
    if ((signature & needed) == needed && kept.is_of_entities >= need.of_entities &&
        kept.shape.Serves(need.shape)) {
      serving.push_back(&kept);
    }
  }
  std::ranges::sort(serving, {}, &Kept::cell_count);
  return serving;
}

std::shared_ptr<const Cells> Store::Best(const Candidates& serving, const Slice& slice) {
  const auto best = std::ranges::find_if(serving, [&](const Kept* kept) {
    return kept->cells && kept->cells->FitTo(slice) == Cells::Fit::kSame;
  });
  return best == serving.end() ? nullptr : (*best)->cells;
}

std::optional<Store::Task> Store::TakeTask(const Need& need, const Candidates& serving,
                                           const Slice& slice, bool is_served) {
  for (Kept* candidate : serving) {
    Kept& kept = *candidate;
    if (is_served && kept.shape.axes != need.shape.axes) continue;
    if (kept.is_being_made) return std::nullopt;
    const Cells::Fit fit = kept.cells ? kept.cells->FitTo(slice) : Cells::Fit::kGone;
    if (fit == Cells::Fit::kSame) return std::nullopt;
    if (fit == Cells::Fit::kOther) continue;
    kept.is_being_made = true;
    return Task{.wanted = kept, .earlier = fit == Cells::Fit::kEarlier ? kept.cells : nullptr};
  }
  const auto wished = wished_.find(absl::HashOf(need.shape));
  const double price = kLeastPriceNs + (kPriceNsAFact * static_cast<double>(slice.rows())) +
                       (kPriceNsAByte * static_cast<double>(need.bytes));
  if (wished == wished_.end() || wished->second.unspent_ns < price) return std::nullopt;
  wished->second.unspent_ns = 0;
  return Task{
      .wanted = {.shape = need.shape, .bytes = need.bytes, .worth_ns = wished->second.worth_ns}};
}

Status Store::Do(Task task, const Slice& slice) {
  Kept& kept = task.wanted;
  const absl::Cleanup give_up = [this, shape = kept.shape] {
    const std::scoped_lock lock(mutex_);
    DropWhere([&](const Kept& old) { return old.is_being_made && old.shape == shape; });
  };
  const auto find_room = [&](std::size_t bytes) {
    const std::scoped_lock lock(ThePool().mutex);
    return MakeRoom(bytes, kept.worth_ns / static_cast<double>(kept.bytes) / kMuchBetter);
  };
  // An earlier version's cells leave their room to these.
  const std::size_t own_bytes = std::exchange(kept.cells, nullptr) ? kept.bytes : 0;
  if (!find_room(kept.bytes - own_bytes)) return {};
  kept.cells = SC_TRY(MakeCells(kept.shape, slice, task.earlier.get()));
  if (!kept.cells) return {};
  kept.bytes = kept.cells->memory_bytes();
  kept.cell_count = kept.cells->size();
  kept.is_of_entities = kept.cells->is_of_entities();
  kept.is_being_made = false;
  // Review puts right any small excess, sooner than waste the making.
  find_room(kept.bytes - std::min(own_bytes, kept.bytes));
  const std::scoped_lock lock(mutex_);
  Put(std::move(kept));
  return {};
}

void Store::Put(Kept kept) {
  if (kept.shape.axes.size() == 1 && !kept.shape.lists_facts) {
    const ColumnId level = kept.shape.axes[0].back();
    std::erase(varying_, level);
    if (!kept.is_of_entities) varying_.push_back(level);
  }
  DropWhere([&](const Kept& old) {
    if (!kept.shape.Replaces(old.shape) || (old.is_of_entities && old.shape != kept.shape))
      return false;
    if (old.shape != kept.shape) kept.worth_ns += old.worth_ns;
    return true;
  });
  wished_.erase(absl::HashOf(kept.shape));
  ThePool().bytes += kept.bytes;
  signatures_.push_back(kept.shape.Signature());
  kept_.push_back(std::move(kept));
}

void Store::Credit(const Cells& cells, double saving_ns) {
  const std::scoped_lock lock(mutex_);
  const std::uint64_t own = cells.shape.Signature();
  for (auto [signature, kept] : std::views::zip(signatures_, kept_)) {
    if (signature == own && kept.cells.get() == &cells) kept.worth_ns += saving_ns;
  }
}

void Store::Wish(const Shape& shape, double saving_ns) {
  if (saving_ns <= 0 || ThePool().limit == 0) return;
  const std::size_t hash = absl::HashOf(shape);
  const Work::Outside outside;
  const std::scoped_lock lock(mutex_);
  if (wished_.size() >= kMostWishes) {
    WorkVector<float> worths;
    for (const auto& [other, wished] : wished_) worths.push_back(wished.worth_ns);
    const auto middle = worths.begin() + (std::ssize(worths) / 2);
    std::ranges::nth_element(worths, middle);
    absl::erase_if(wished_, [&](const auto& entry) { return entry.second.worth_ns <= *middle; });
  }
  Wished& wished = wished_[hash];
  wished.worth_ns += static_cast<float>(saving_ns);
  wished.unspent_ns += static_cast<float>(saving_ns);
}

bool Store::Varies(ColumnId level) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::contains(varying_, level);
}

bool Store::MakeRoom(std::size_t bytes, double most_worth) {
  Pool& pool = ThePool();
  if (bytes > pool.limit) return false;
  const std::size_t held = pool.bytes;
  if (held <= pool.limit - bytes) return true;

  struct Victim {
    double worth;
    Store* store;
    const Cells* cells;
    std::size_t bytes;
  };
  std::vector<Victim> victims;
  for (Store* store : pool.stores) {
    const std::scoped_lock lock(store->mutex_);
    for (const Kept& kept : store->kept_) {
      const double worth = kept.worth_ns / static_cast<double>(kept.bytes);
      if (kept.cells && worth < most_worth) {
        victims.emplace_back(worth, store, kept.cells.get(), kept.bytes);
      }
    }
  }
  std::ranges::sort(victims, {}, &Victim::worth);
  std::size_t count = 0;
  for (std::size_t freed = 0; freed < held - (pool.limit - bytes);
       freed += victims[count++].bytes) {
    if (count == victims.size()) return false;
  }
  for (const Victim& victim : std::span(victims).first(count)) {
    const std::scoped_lock lock(victim.store->mutex_);
    victim.store->DropWhere([&](const Kept& kept) {
      if (kept.cells.get() != victim.cells) return false;
      victim.store->wished_[absl::HashOf(kept.shape)].worth_ns = static_cast<float>(kept.worth_ns);
      return true;
    });
  }
  return true;
}

void Store::Review(std::size_t limit_bytes, Clock::time_point now) {
  Pool& pool = ThePool();
  const std::scoped_lock lock(pool.mutex);
  pool.limit = limit_bytes;
  const auto halvings = static_cast<int>((now - pool.halved) / kHalfLife);
  if (halvings != 0) pool.halved = now;
  for (Store* store : pool.stores) {
    const std::scoped_lock own(store->mutex_);
    for (Kept& kept : store->kept_) {
      if (!kept.cells || !kept.cells->has_lost_runs()) continue;
      kept.cells = nullptr;
      pool.bytes -= kept.bytes;
    }
    if (halvings <= 0) continue;
    for (Kept& kept : store->kept_) kept.worth_ns = std::ldexp(kept.worth_ns, -halvings);
    store->DropWhere([](const Kept& kept) { return kept.worth_ns < kForgottenNs; });
    for (auto& [hash, wished] : store->wished_) {
      wished = {std::ldexp(wished.worth_ns, -halvings), std::ldexp(wished.unspent_ns, -halvings)};
    }
    absl::erase_if(store->wished_,
                   [](auto& entry) { return entry.second.worth_ns < kForgottenNs; });
    store->wished_.rehash(0);
  }
  MakeRoom(0, std::numeric_limits<double>::infinity());
}

std::size_t Store::total_bytes() { return ThePool().bytes; }

}  // namespace shellcube::query::cells
