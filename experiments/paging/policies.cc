// Replays a node's announced reads against caches of several sizes, under several policies.
//
// Usage: policies QUERIES < TRACE. To make the trace, have StartReading in base/paging.cc print the
// address and the size of its bytes. Figures are the share of the data that a query reads from
// disk.
#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <functional>
#include <iostream>
#include <list>
#include <numeric>
#include <string>
#include <unordered_map>
#include <vector>

using Trace = std::vector<std::uint32_t>;  // Pages, numbered from 0.

// The first quarter of the trace only warms the cache.
double Misses(const Trace& trace, std::size_t pages, std::size_t room, bool hits_refresh) {
  std::list<std::uint32_t> queue;
  std::vector<std::list<std::uint32_t>::iterator> places(pages, queue.end());
  std::size_t misses = 0;
  for (std::size_t i = 0; i < trace.size(); ++i) {
    auto& place = places[trace[i]];
    if (place != queue.end()) {
      if (hits_refresh) queue.splice(queue.end(), queue, place);
      continue;
    }
    misses += i >= trace.size() / 4;
    place = queue.insert(queue.end(), trace[i]);
    if (queue.size() <= room) continue;
    places[queue.front()] = queue.end();
    queue.pop_front();
  }
  return misses / 0.75;
}

int main(int, char** argv) {
  Trace trace;
  std::unordered_map<std::uint64_t, std::uint32_t> numbers;
  for (std::uint64_t address, bytes; std::cin >> address >> bytes;) {
    for (std::uint64_t page = address / 4096; page <= (address + bytes) / 4096; ++page) {
      trace.push_back(numbers.try_emplace(page, numbers.size()).first->second);
    }
  }
  const std::size_t pages = numbers.size();
  std::vector<std::size_t> uses(pages);
  for (const std::uint32_t page : trace) ++uses[page];
  std::ranges::sort(uses, std::greater());

  const double percent = 100.0 / pages / std::stod(argv[1]);
  std::printf("%zu MB used, %.2f%% announced by a query\n", pages * 4096 / 1000000,
              trace.size() * percent);
  for (const double share : {0.1, 0.2, 0.35, 0.5, 0.7}) {
    const std::size_t room = share * pages;
    std::printf("cache %.0f%%: oldest out %.2f%%, least recent out %.2f%%, most used kept %.2f%%\n",
                100 * share, Misses(trace, pages, room, false) * percent,
                Misses(trace, pages, room, true) * percent,
                std::accumulate(uses.begin() + room, uses.end(), 0.0) * percent);
  }
}
