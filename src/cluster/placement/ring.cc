// The order of the ring, its windows, and the choice of witnesses from it. Declared in placement.h.
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <map>
#include <optional>
#include <ranges>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/bytes.h"
#include "cluster/placement/placement.h"
#include "cluster/snapshot.h"
#include "cluster/witness/quorum.h"

namespace shellcube::cluster {
namespace {

// Five can publish with two down. Seven can also recover from a whole stop with two down.
constexpr int kFewestWitnesses = (2 * kMostFaults) + 1;
constexpr int kMostWitnesses = (3 * kMostFaults) + 1;

// A ring of 16 keeps its cores busy without trades, and so isn't worth more requests. Lost nodes
// count, so that no fault makes a third of the copies move. See journal/placement.md.
constexpr int kLeastNodesToTrade = 32;
// How far apart the ids of two nodes that trade are. The nearest balances about as well as any, and
// others are for where labels forbid it. With multiples of three, every third node still covers a
// table.
constexpr std::uint32_t kNearestTrade = 9;
constexpr std::uint32_t kFarthestTrade = 192;
constexpr std::uint32_t kTradeStep = 3;
// In the ring. It is well under the nearest trade, so that lost nodes between a pair don't part it.
constexpr std::ptrdiff_t kLeastPlacesApart = 5;
// So many balance as well as trades at random: see journal/even-waits.md.
constexpr std::uint32_t kDistancesOfRacks = 4;

// Labels as numbers. A node without a label shares it with nobody.
struct Seat {
  std::uint32_t node = 0;
  std::size_t machine = 0;
  std::size_t rack = 0;
  std::uint32_t size_gib = 0;  // 0 where sizes don't matter.
};
using Ring = std::vector<Seat>;

std::map<std::uint32_t, Seat> SeatsOf(const pb::State& state) {
  std::map<std::string, std::size_t> numbers;
  std::size_t next = 0;
  const auto number = [&](const std::string& label) {
    ++next;
    return label.empty() ? next : numbers.try_emplace(label, next).first->second;
  };
  std::map<std::uint32_t, Seat> seats;
  for (const pb::Node& node : state.nodes()) {
    seats[node.id()] = {node.id(), number(node.machine()), number(node.rack())};
  }
  return seats;
}

std::map<std::uint32_t, Seat> SizedSeatsOf(const pb::State& state) {
  std::map<std::uint32_t, Seat> seats = SeatsOf(state);
  for (const pb::Node& node : state.nodes()) seats[node.id()].size_gib = node.size_gib();
  return seats;
}

int Mismatch(const Seat& a, const Seat& b) { return SizesDiffer(a.size_gib, b.size_gib) ? 1 : 0; }

// All the mismatches that a swap can change count for less than one shared rack.
int Clash(const Seat& a, const Seat& b) {
  return (a.machine == b.machine ? 128 : 0) + (a.rack == b.rack ? 16 : 0) + Mismatch(a, b);
}

// With the nodes that share a shard with the one at `at`.
int ClashAround(const Ring& ring, std::size_t at) {
  int clash = 0;
  for (const std::size_t step :
       {std::size_t{1}, std::size_t{2}, ring.size() - 1, ring.size() - 2}) {
    clash += Clash(ring[at], ring[(at + step) % ring.size()]);
  }
  // The nearest count twice, or no swap would improve a ring whose sizes alternate.
  for (const std::size_t step : {std::size_t{1}, ring.size() - 1})
    clash += Mismatch(ring[at], ring[(at + step) % ring.size()]);
  return clash;
}

// Takes next the node that clashes least with the last two, from the labels with most left. Racks
// don't come round in one order, or a lost rack's queries and repair would fall on only four
// others.
Ring Interleave(Ring waiting) {
  std::map<std::size_t, int> left;
  for (const Seat& seat : waiting) ++left[seat.machine], ++left[seat.rack];
  std::map<std::size_t, int> sizes = left;
  Ring ring;
  while (!waiting.empty()) {
    const auto next = std::ranges::min_element(waiting, {}, [&](const Seat& seat) {
      int clash = 0;
      for (const Seat& last : ring | std::views::reverse | std::views::take(2)) {
        clash += Clash(seat, last);
      }
      const std::uint64_t lot = sizes[seat.rack] > 1 ? Mix(Mix(seat.rack) + ring.size()) : 0;
      return std::tuple(clash, -left[seat.rack], -left[seat.machine], lot);
    });
    --left[next->machine], --left[next->rack];
    ring.push_back(*next);
    waiting.erase(next);
  }
  return ring;
}

void Insert(Ring& ring, const Seat& seat) {
  const std::size_t size = ring.size();
  const auto gaps = std::views::iota(std::size_t{1}, size + 1) | std::views::reverse;
  const std::size_t best = std::ranges::min(gaps, {}, [&](std::size_t gap) {
    const auto near = [&](std::size_t i) { return ring[(gap + size - 2 + i) % size]; };
    int added = -Clash(near(0), near(2)) - Clash(near(1), near(3));
    for (std::size_t i = 0; i < 4; ++i) added += Clash(seat, near(i));
    return added;
  });
  ring.insert(ring.begin() + static_cast<std::ptrdiff_t>(best), seat);
}

// Swaps nodes for as long as that parts some that clash.
void Untangle(Ring& ring) {
  if (ring.size() <= 5) return;  // All are neighbours.
  for (bool improved = true; improved;) {
    improved = false;
    for (std::size_t a = 0; a < ring.size(); ++a) {
      for (std::size_t b = 0; b < ring.size() && ClashAround(ring, a) > 0; ++b) {
        const int before = ClashAround(ring, a) + ClashAround(ring, b);
        std::swap(ring[a], ring[b]);
        if (ClashAround(ring, a) + ClashAround(ring, b) < before) {
          improved = true;
        } else {
          std::swap(ring[a], ring[b]);
        }
      }
    }
  }
}

int ClashIn(const Ring& ring) {
  int clash = 0;
  for (std::size_t at = 0; at < ring.size(); ++at) clash += ClashAround(ring, at);
  return clash;
}

// Three racks are apart only in one unbroken order, which swaps seldom reach. Dealing the nodes
// again moves many shards, so it must part most of those that clash. Each rack keeps its order.
std::optional<Ring> DealtAgain(const Ring& ring) {
  const int clash = ring.size() <= 5 ? 0 : ClashIn(ring);
  if (clash == 0) return std::nullopt;
  Ring fresh = Interleave(ring);
  Untangle(fresh);
  return 2 * ClashIn(fresh) < clash ? std::optional(fresh) : std::nullopt;
}

void Adopt(const Ring& ring, pb::State& state) {
  state.clear_ring();
  for (const Seat& seat : ring) state.add_ring(seat.node);
}

// Where nodes are numbered rack by rack, neighbours in the ring have the same number in different
// racks. With one distance for all, their partners would be neighbours too, and slow machines could
// pass work only between two stretches. So each rack has a distance of its own, which is odd.
absl::flat_hash_map<std::uint32_t, std::uint32_t> PartnersInRacks(const pb::State& state) {
  absl::flat_hash_map<std::uint32_t, std::string_view> racks;
  for (const pb::Node& node : state.nodes()) racks[node.id()] = node.rack();
  absl::flat_hash_map<std::uint32_t, std::uint32_t> partners;
  for (const auto& [node, rack] : racks) {
    if (rack.empty() || node % 2 != 0) continue;
    const auto step = static_cast<std::uint32_t>(Checksum(rack) % kDistancesOfRacks);
    const auto partner = racks.find(node + kNearestTrade + (2 * kTradeStep * step));
    if (partner != racks.end() && partner->second == rack) partners[node] = partner->first;
  }
  return partners;
}

// Pairs of nodes trade their places as third homes. They are paired by id and not by place, so a
// node that comes or goes changes only its own pair.
void TradeThirdHomes(const pb::State& state, std::vector<Window>& windows) {
  const auto seats = SizedSeatsOf(state);
  const auto suits = [&](const Window& window, std::uint32_t node) {
    const auto clash = [&](std::uint32_t third) {
      return Clash(seats.at(window[0]), seats.at(third)) +
             Clash(seats.at(window[1]), seats.at(third));
    };
    return !std::ranges::contains(window, node) && clash(node) <= clash(window.back());
  };
  absl::flat_hash_map<std::uint32_t, Window*> untraded;  // By their third homes.
  for (Window& window : windows) untraded[window.back()] = &window;
  const auto trade = [&](Window& window, std::uint32_t partner) {
    const std::uint32_t node = window.back();
    if (!untraded.contains(node)) return;
    const auto other = untraded.find(partner);
    if (other == untraded.end()) return;
    const std::ptrdiff_t apart = std::abs(other->second - &window);
    if (std::min(apart, std::ssize(windows) - apart) < kLeastPlacesApart ||
        !suits(window, partner) || !suits(*other->second, node)) {
      return;
    }
    std::swap(window.back(), other->second->back());
    untraded.erase(other);
    untraded.erase(node);
  };
  const auto partners = PartnersInRacks(state);
  for (Window& window : windows) {
    if (partners.contains(window.back())) trade(window, partners.at(window.back()));
  }
  // The distance's lowest bit differs within each pair, so no node has two partners to choose from.
  // Those that are left once the lower has lacked that bit are paired the other way round.
  auto left = windows | std::views::transform([](Window& window) { return &window; }) |
              std::ranges::to<std::vector>();
  for (const bool lower_has_bit : {false, true}) {
    for (auto distance = kNearestTrade; distance <= kFarthestTrade; distance += kTradeStep) {
      std::erase_if(left, [&](const Window* window) { return !untraded.contains(window->back()); });
      for (Window* window : left) {
        if (((window->back() & distance & -distance) != 0) == lower_has_bit)
          trade(*window, window->back() + distance);
      }
    }
  }
}

std::vector<std::uint32_t> SpreadOverRing(const pb::State& state, std::size_t wanted,
                                          bool keep_sitting) {
  const auto seats = SeatsOf(state);
  const auto& ring = state.ring();
  std::vector<std::uint32_t> chosen;
  std::vector<int> places;
  const auto choose = [&](std::uint32_t node) {
    if (chosen.size() == wanted || std::ranges::contains(chosen, node)) return;
    chosen.push_back(node);
    places.push_back(static_cast<int>(std::ranges::find(ring, node) - ring.begin()));
  };

  for (const std::uint32_t node : state.witnesses()) {
    if (keep_sitting && std::ranges::contains(ring, node)) choose(node);
  }
  while (chosen.size() < std::min<std::size_t>(wanted, ring.size())) {
    choose(ring[std::ranges::min(std::views::iota(0, ring.size()), {}, [&](int place) {
      int clash = 0;
      int distance = ring.size();
      for (const int other : places) {
        clash += Clash(seats.at(ring[place]), seats.at(ring[other]));
        distance =
            std::min({distance, std::abs(place - other), ring.size() - std::abs(place - other)});
      }
      return std::tuple(distance == 0, clash, -distance);
    })]);
  }
  // With nobody to take its place, a lost node stays: it may come back.
  const auto choose_lost = [&](std::uint32_t id) {
    const pb::Node* node = FindNode(state, NodeId{id});
    if (node != nullptr && !node->draining()) choose(id);
  };
  std::ranges::for_each(state.witnesses(), choose_lost);
  std::ranges::for_each(state.nodes(), choose_lost, &pb::Node::id);
  std::ranges::sort(chosen);
  return chosen;
}

// How many more of `witnesses` than can be spared are on one machine, and in one rack.
std::array<int, 2> Excess(const pb::State& state, const std::vector<std::uint32_t>& witnesses) {
  const auto seats = SeatsOf(state);
  const auto excess = [&](std::size_t Seat::* label) {
    std::map<std::size_t, int> counts;
    int most = kMostFaults;
    for (const std::uint32_t node : witnesses)
      most = std::max(most, ++counts[seats.at(node).*label]);
    return most - kMostFaults;
  };
  return {excess(&Seat::machine), excess(&Seat::rack)};
}

// Of machines and racks, how many kinds have one whose failure would take too many of `witnesses`.
std::ptrdiff_t WeakPoints(const pb::State& state, const std::vector<std::uint32_t>& witnesses) {
  return std::ranges::count_if(Excess(state, witnesses), [](int excess) { return excess > 0; });
}

// The sitting witnesses stay, unless a fresh choice is less crowded.
std::vector<std::uint32_t> LeastCrowded(const pb::State& state, std::size_t wanted) {
  std::vector<std::uint32_t> kept = SpreadOverRing(state, wanted, /*keep_sitting=*/true);
  if (WeakPoints(state, kept) == 0) return kept;
  std::vector<std::uint32_t> fresh = SpreadOverRing(state, wanted, /*keep_sitting=*/false);
  return Excess(state, fresh) < Excess(state, kept) ? fresh : kept;
}

}  // namespace

void ArrangeRing(pb::State& state, std::span<const std::uint32_t> members) {
  const auto seats = SeatsOf(state);
  Ring ring;
  for (const std::uint32_t node : state.ring()) {
    if (std::ranges::contains(members, node)) ring.push_back(seats.at(node));
  }
  Ring newcomers;
  for (const std::uint32_t node : members) {
    if (ring.size() <= 3 || !std::ranges::contains(state.ring(), node)) {
      newcomers.push_back(seats.at(node));
    }
  }
  // After a loss, moves would only hold up the repair.
  const bool may_deal_again = ring.size() > 3 && !newcomers.empty();
  if (ring.size() <= 3) {
    ring = Interleave(std::move(newcomers));
  } else {
    for (const Seat& seat : Interleave(std::move(newcomers))) Insert(ring, seat);
  }
  Untangle(ring);
  const std::optional<Ring> fresh = may_deal_again ? DealtAgain(ring) : std::nullopt;
  Adopt(fresh.value_or(ring), state);
  if (fresh) SeatBySize(state);
}

std::vector<Window> WindowsOf(const pb::State& state) {
  std::vector<Window> windows;
  for (int place = 0; place < state.ring_size(); ++place) {
    const auto at = [&](int step) { return state.ring((place + step) % state.ring_size()); };
    windows.push_back({at(0), at(1), at(2)});
  }
  if (state.nodes_size() >= kLeastNodesToTrade) TradeThirdHomes(state, windows);
  return windows;
}

std::vector<std::ptrdiff_t> WeightsOf(const pb::State& state, std::span<const Window> windows) {
  absl::flat_hash_map<std::uint32_t, std::uint32_t> sizes;
  for (const pb::Node& node : state.nodes()) sizes[node.id()] = node.size_gib();
  std::vector<std::ptrdiff_t> weights;
  for (const auto& [first, second, third] : windows)
    weights.push_back(std::min({sizes.at(first), sizes.at(second), sizes.at(third)}));
  if (std::ranges::contains(weights, 0)) std::ranges::fill(weights, 1);
  return weights;
}

void SeatBySize(pb::State& state) {
  const auto room = [&] {
    return std::ranges::fold_left(WeightsOf(state, WindowsOf(state)), 0Z, std::plus());
  };
  const auto seats = SizedSeatsOf(state);
  Ring sitting;
  for (const std::uint32_t node : state.ring()) sitting.push_back(seats.at(node));
  const std::ptrdiff_t room_before = room();
  Ring sorted = sitting;
  Untangle(sorted);
  Adopt(sorted, state);
  if (10 * room() < 11 * room_before) Adopt(sitting, state);
}

std::vector<std::uint32_t> ChooseWitnesses(const pb::State& state) {
  std::vector<std::uint32_t> fewest = LeastCrowded(state, kFewestWitnesses);
  for (int n = std::min(kMostWitnesses, state.ring_size()); n > kFewestWitnesses; --n) {
    std::vector<std::uint32_t> more = LeastCrowded(state, n);
    if (WeakPoints(state, more) <= WeakPoints(state, fewest)) return more;
  }
  return fewest;
}

}  // namespace shellcube::cluster
