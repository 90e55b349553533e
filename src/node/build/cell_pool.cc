#include "node/build/cell_pool.h"

#include <algorithm>
#include <format>
#include <ranges>

#include "base/pace.h"
#include "cube/list_merge.h"
#include "node/build/build_gate.h"

namespace shellcube::node {
namespace {

// Below this fraction of the memory nothing is merged early, so a small build outlasts a feeder.
constexpr std::uint64_t kUnmergedShare = 8;
// Each spill holds a descriptor, so it takes many lists.
constexpr std::uint64_t kSpillBytes = 32 << 20;

Bytes Readable(const auto& list) {
  return list.is_spilled ? Bytes::Own(std::string(list.bytes.view)) : list.bytes;
}

}  // namespace

CellPool::CellPool(Options options)
    : options_(std::move(options)),
      in_memory_(std::make_shared<std::atomic<std::uint64_t>>(0)),
      workers_("pool", options_.threads, Priority::kNormal) {}

std::uint64_t CellPool::Heap::BytesOf(bool merged) const {
  std::uint64_t bytes = 0;
  for (const List& list : lists) bytes += !list.feed == merged ? list.bytes.view.size() : 0;
  return bytes;
}

Bytes CellPool::Counted(std::string bytes) const {
  bytes.shrink_to_fit();
  *in_memory_ += bytes.size();
  const std::shared_ptr<const std::string> owner(new std::string(std::move(bytes)),
                                                 [in_memory = in_memory_](const std::string* gone) {
                                                   *in_memory -= gone->size();
                                                   delete gone;
                                                 });
  return {.view = *owner, .owner = owner};
}

void CellPool::Add(const Key& key, std::uint64_t feed, std::size_t feeders, std::string_view list) {
  Bytes copy = Counted(std::string(list));
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<Fragment>& fragment = fragments_[key];
  if (!fragment) fragment = std::make_shared<Fragment>();
  fragment->feeders = feeders;
  ++fragment->counts[feed];
  Heap& heap = fragment->heaps[cube::CellList::CuboidOf(list)];
  heap.lists.push_back({.bytes = std::move(copy), .feed = feed});
  heap.added_at = ++additions_;
  if (working_ >= UsefulThreads(options_.threads) ||
      *in_memory_ <= options_.memory_bytes / kUnmergedShare ||
      (heap.lists.size() < feeders && !is_crowded())) {
    return;
  }
  ++working_;
  workers_.Post([this] { Work(); });
}

Status CellPool::AwaitRoom() {
  Lock lock(mutex_);
  changed_.wait(lock, [this] { return *in_memory_ <= options_.memory_bytes || working_ == 0; });
  return *in_memory_ <= options_.memory_bytes ? Status() : spilled_;
}

std::vector<CellPool::Place> CellPool::IdleHeaps() const {
  std::vector<Place> places;
  for (const auto& fragment : fragments_ | std::views::values) {
    for (Heap& heap : fragment->heaps | std::views::values) {
      if (!heap.is_busy && !fragment->is_taken) places.push_back({fragment, &heap});
    }
  }
  return places;
}

// Feeders take the cuboids in one order, so most are merged just once, when all have sent theirs.
// A result is merged again only with as many new bytes, which bounds both the work and the bytes.
std::optional<CellPool::Place> CellPool::NextToMerge() const {
  std::optional<Place> best;
  std::uint64_t most = 0;
  for (const Place& place : IdleHeaps()) {
    const std::size_t lists = place.heap->lists.size();
    if (lists < 2 || (lists < place.fragment->feeders && !is_crowded())) continue;
    const std::uint64_t fresh = place.heap->BytesOf(false);
    if (fresh <= most || fresh < place.heap->BytesOf(true)) continue;
    most = fresh;
    best = place;
  }
  return best;
}

void CellPool::Work() {
  const PacedThread paced;
  Lock lock(mutex_);
  while (true) {
    changed_.notify_all();
    if (is_crowded() && Spill(lock, true)) continue;
    if (const auto place = NextToMerge()) {
      Merge(lock, *place);
    } else if (!is_crowded() || !Spill(lock, false)) {
      break;
    }
  }
  --working_;
  changed_.notify_all();
}

void CellPool::Merge(Lock& lock, const Place& place) {
  Heap& heap = *place.heap;
  heap.is_busy = true;
  std::vector<List> lists = heap.lists;
  const auto count = std::ssize(lists);
  for (const List& list : lists) {
    if (list.feed) place.fragment->merged_feeds.insert(*list.feed);
  }
  lock.unlock();
  std::vector<Bytes> inputs;
  for (const List& list : lists) inputs.push_back(Readable(list));
  const Result<Bytes> merged =
      cube::MergeLists(inputs, options_.merge_memory).transform([&](cube::Piece piece) {
        return Counted(std::move(piece.bytes));
      });
  lock.lock();
  heap.lists.erase(heap.lists.begin(), heap.lists.begin() + count);
  heap.is_busy = false;
  if (merged) {
    heap.lists.push_back({.bytes = *merged});
  } else {
    place.fragment->status = std::unexpected(merged.error());
  }
}

// Those that have waited longest go first. Results go only once they take half of the memory.
bool CellPool::Spill(Lock& lock, bool only_merged) {
  const auto may_go = [&](const List& list) {
    return !list.is_spilled && !(only_merged && list.feed);
  };
  std::vector<Place> places = IdleHeaps();
  std::ranges::sort(places, {}, [](const Place& place) { return place.heap->added_at; });
  std::vector<std::pair<Place, std::size_t>> chosen;
  std::vector<Bytes> parts;
  std::uint64_t bytes = 0;
  for (const Place& place : places) {
    for (const auto [index, list] : std::views::enumerate(place.heap->lists)) {
      if (!may_go(list)) continue;
      if (bytes < std::min(kSpillBytes, options_.memory_bytes / 4)) {
        chosen.emplace_back(place, index);
        parts.push_back(list.bytes);
      }
      bytes += list.bytes.view.size();
    }
  }
  if (chosen.empty() || (only_merged && bytes < options_.memory_bytes / 2)) return false;
  for (const auto& [place, index] : chosen) place.heap->is_busy = true;
  lock.unlock();
  std::string joined;
  for (const Bytes& part : parts) joined += part.view;
  Result<Bytes> spilled = options_.spill(Bytes::Own(std::move(joined)));
  lock.lock();
  spilled_ = spilled.transform([](const Bytes&) {});
  for (const auto& [place, index] : chosen) {
    place.heap->is_busy = false;
    if (!spilled) continue;
    List& list = place.heap->lists[index];
    const std::size_t length = list.bytes.view.size();
    list.bytes = {.view = spilled->view.substr(0, length), .owner = spilled->owner};
    list.is_spilled = true;
    spilled->view.remove_prefix(length);
  }
  return spilled.has_value();
}

Result<CellPool::Lists> CellPool::Get(const Key& key,
                                      const absl::flat_hash_set<std::uint64_t>& feeds,
                                      std::uint64_t count) {
  Lock lock(mutex_);
  const auto found = fragments_.find(key);
  const auto fragment = found == fragments_.end() ? std::make_shared<Fragment>() : found->second;
  fragment->is_taken = true;
  changed_.wait(lock, [&] {
    return std::ranges::none_of(fragment->heaps | std::views::values, &Heap::is_busy);
  });
  SC_TRY(fragment->status);
  std::uint64_t present = 0;
  for (const auto [feed, lists] : fragment->counts) {
    present += feeds.contains(feed) ? lists : 0;
    if (!feeds.contains(feed) && fragment->merged_feeds.contains(feed))
      return Fail(code::kUnavailable, "it has merged cells from a node that then failed");
  }
  if (present != count) {
    return Fail(code::kUnavailable,
                std::format("only {} of {} lists are here; it may have restarted", present, count));
  }
  const std::map<std::uint32_t, Heap> heaps = fragment->heaps;
  lock.unlock();
  Lists lists;
  for (const auto& [cuboid, heap] : heaps) {
    for (const List& list : heap.lists) {
      if (!list.feed || feeds.contains(*list.feed)) lists[cuboid].push_back(Readable(list));
    }
  }
  return lists;
}

void CellPool::Forget(const Key& key) {
  const std::scoped_lock lock(mutex_);
  fragments_.erase(key);
}

void CellPool::Drop(std::uint64_t change) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(fragments_, [&](const auto& keyed) { return keyed.first.change == change; });
}

std::uint64_t CellPool::bytes() const {
  const std::scoped_lock lock(mutex_);
  std::uint64_t bytes = 0;
  for (const auto& fragment : fragments_ | std::views::values) {
    for (const Heap& heap : fragment->heaps | std::views::values)
      bytes += heap.BytesOf(true) + heap.BytesOf(false);
  }
  return bytes;
}

}  // namespace shellcube::node
