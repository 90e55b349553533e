#include "gateway/exchange_class.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "query/cuboid/ranges.h"
#include "query/cuboid/screen.h"

namespace shellcube::gateway {
namespace {

// For each core, these cost about as much as a wide top does.
constexpr double kMostOrdinaryRows = 250'000;
constexpr double kMostOrdinaryRowsOfAFewCores = 3.2e6;  // Of all together.
// For each core. Packed, and at both hops, they take a few tens of megabytes.
constexpr double kMostHeavyRows = 1.5e6;
// A node has one receiver, which runs on one thread, and may have been given only some of the
// cores.
constexpr double kMostCoresOfANode = 8;

double CoresOf(const pb::State& state) {
  absl::flat_hash_map<std::string_view, int> nodes_on;
  for (const pb::Node& node : state.nodes()) ++nodes_on[node.machine()];
  double cores = 0;
  for (const pb::Node& node : state.nodes()) {
    const double own = static_cast<double>(std::max(node.cores(), 1U)) / nodes_on[node.machine()];
    cores += std::min(own, kMostCoresOfANode);
  }
  return cores;
}

}  // namespace

ExchangeClass ClassOfExchange(double rows, const pb::State& state) {
  const double cores = CoresOf(state);
  if (rows < std::max(kMostOrdinaryRows * cores, kMostOrdinaryRowsOfAFewCores))
    return ExchangeClass::kOrdinary;
  return rows < kMostHeavyRows * cores ? ExchangeClass::kHeavy : ExchangeClass::kHuge;
}

// Without a screen, it follows a scan whose groups were too large for the gateway.
double RowsOfShares(const pb::Cuboid& request, double selected) {
  constexpr double kHashesOfARow = 4;
  constexpr double kRowsOfAGroup = 4;  // It has all its keys and states.
  const pb::Screen& screen = request.screen();
  if (screen.has_repeats()) {
    const double stretches = screen.repeats().end() - screen.repeats().first();
    return std::ldexp(selected * stretches, -query::kStretchBits) / kHashesOfARow;
  }
  if (!screen.has_wanted() || screen.dropped_bits() != 0) return HUGE_VAL;
  return kRowsOfAGroup * selected * static_cast<double>(query::SizeOf(screen.wanted())) /
         static_cast<double>(query::SlotsOf(screen));
}

}  // namespace shellcube::gateway
