#include "query/cells/store.h"

#include <absl/cleanup/cleanup.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <set>

#include "base/pace.h"
#include "base/parallel.h"
#include "base/restless_mutex.h"
#include "base/work.h"

namespace shellcube::query::cells {
namespace {

using Clock = std::chrono::steady_clock;

// What making cells takes.
constexpr double kLeastPriceNs = 60'000;
constexpr double kPriceNsAFact = 3;
constexpr double kPriceNsAByte = 3;
// They take 100 KB, for a slice of 30 MB. The hard mix names as many in about 30,000 statements.
constexpr std::size_t kMostWishes = 3500;

struct Pool {
  RestlessMutex mutex;  // Taken before any store's.
  std::set<Store*> stores;
  std::atomic<Clock::time_point> rested;  // No cells are made before then.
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
}

template <class Test>
void Store::DropWhere(Test test) {
  if (std::erase_if(kept_, test) == 0) return;
  signatures_.clear();
  for (const Kept& kept : kept_) signatures_.push_back(kept.shape.Signature());
}

Result<std::shared_ptr<const Cells>> Store::Get(const Need& need, const Slice& slice, int& may_make,
                                                Await await) {
  // Cells outlast the statement, so it is neither charged for them nor stopped half way.
  const Work::Outside outside;
  std::unique_lock lock(mutex_);
  const Candidates serving = Serving(need);
  std::shared_ptr<const Cells> best = Best(serving, slice);
  const Clock::time_point began = Clock::now();
  if (may_make == 0 || began < ThePool().rested.load()) return best;
  std::optional<Task> task = SC_TRY(TakeTask(need, serving, slice, best != nullptr, await));
  if (!task) return best;
  lock.unlock();
  --may_make;
  SC_TRY(Do(*std::move(task), slice));
  // After a batch all of a node's cells are due at once, and a busy one scans meanwhile.
  // They repay their time within seconds, so they get more than other background work does.
  constexpr double kLeastShare = 1.0 / 4;
  if (const double share = std::max(BackgroundShare(), kLeastShare); share < 1) {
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
        kept.shape.Serves(need.shape) && !kept.is_evicted()) {
      serving.push_back(&kept);
    }
  }
  std::ranges::sort(serving, {}, &Kept::cell_count);
  return serving;
}

std::shared_ptr<const Cells> Store::Best(const Candidates& serving, const Slice& slice) {
  for (const Kept* kept : serving) {
    auto cells = kept->slot->Get();
    if (cells && cells->FitTo(slice) == Cells::Fit::kSame) return cells;
  }
  return nullptr;
}

Result<std::optional<Store::Task>> Store::TakeTask(const Need& need, const Candidates& serving,
                                                   const Slice& slice, bool is_served,
                                                   Await await) {
  for (Kept* candidate : serving) {
    Kept& kept = *candidate;
    if (is_served && kept.shape.axes != need.shape.axes) continue;
    if (kept.is_being_made) return std::nullopt;
    const auto cells = kept.slot->Get();
    const Cells::Fit fit = cells ? cells->FitTo(slice) : Cells::Fit::kGone;
    if (fit == Cells::Fit::kSame) return std::nullopt;
    if (fit == Cells::Fit::kOther) continue;
    SC_TRY(await(kept.shape));
    kept.is_being_made = true;
    return Task{.wanted = kept, .earlier = fit == Cells::Fit::kEarlier ? cells : nullptr};
  }
  const auto wished = wished_.find(absl::HashOf(need.shape));
  const double price = kLeastPriceNs + (kPriceNsAFact * static_cast<double>(slice.rows())) +
                       (kPriceNsAByte * static_cast<double>(need.bytes));
  if (wished == wished_.end() || wished->second.unspent_ns < price) return std::nullopt;
  SC_TRY(await(need.shape));
  wished->second.unspent_ns = 0;
  Task task{.wanted = {.shape = need.shape, .bytes = need.bytes}};
  task.wanted.slot->Credit(wished->second.worth);
  return task;
}

Status Store::Do(Task task, const Slice& slice) {
  Kept& kept = task.wanted;
  const absl::Cleanup give_up = [this, shape = kept.shape] {
    const std::scoped_lock lock(mutex_);
    DropWhere([&](const Kept& old) { return old.is_being_made && old.shape == shape; });
  };
  // An earlier version's cells leave their room to these.
  if (!kept.slot->is_full() && !kept.slot->MakeRoom(kept.bytes)) return {};
  auto cells = SC_TRY(MakeCells(kept.shape, slice, task.earlier.get()));
  if (!cells) return {};
  kept.bytes = cells->memory_bytes();
  kept.cell_count = cells->size();
  kept.is_of_entities = cells->is_of_entities();
  kept.is_being_made = kept.is_due = false;
  kept.slot->Clear();
  kept.slot->Put(std::move(cells), kept.bytes);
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
    if (old.shape != kept.shape) kept.slot->Credit(old.slot->worth());
    return true;
  });
  wished_.erase(absl::HashOf(kept.shape));
  signatures_.push_back(kept.shape.Signature());
  kept_.push_back(std::move(kept));
}

void Store::Credit(const Cells& cells, double saving_ns) {
  const std::scoped_lock lock(mutex_);
  const std::uint64_t own = cells.shape.Signature();
  for (auto [signature, kept] : std::views::zip(signatures_, kept_)) {
    if (signature == own && kept.slot->Get().get() == &cells) {
      kept.slot->Credit(cache::Worth(saving_ns));
    }
  }
}

void Store::Wish(const Shape& shape, double saving_ns) {
  if (saving_ns <= 0 || cache::Limit() == 0) return;
  const std::size_t hash = absl::HashOf(shape);
  const Work::Outside outside;
  const std::scoped_lock lock(mutex_);
  if (wished_.size() >= kMostWishes) {
    WorkVector<cache::Worth> worths;
    for (const auto& [other, wished] : wished_) worths.push_back(wished.worth);
    const auto middle = worths.begin() + (std::ssize(worths) / 2);
    std::ranges::nth_element(worths, middle);
    absl::erase_if(wished_, [&](const auto& entry) { return entry.second.worth <= *middle; });
  }
  Wished& wished = wished_[hash];
  wished.worth += cache::Worth(saving_ns);
  wished.unspent_ns += saving_ns;
}

bool Store::Varies(ColumnId level) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::contains(varying_, level);
}

void Store::Review() {
  const std::scoped_lock lock(ThePool().mutex);
  for (Store* store : ThePool().stores) {
    const std::scoped_lock own(store->mutex_);
    for (Kept& kept : store->kept_) {
      if (const auto cells = kept.slot->Get(); !cells || !cells->has_lost_runs()) continue;
      kept.slot->Clear();
      kept.is_due = true;
    }
    store->DropWhere([store](const Kept& kept) {
      if (!kept.is_evicted()) return kept.slot->worth().is_forgotten();
      store->wished_[absl::HashOf(kept.shape)].worth += kept.slot->worth();
      return true;
    });
  }
}

}  // namespace shellcube::query::cells
