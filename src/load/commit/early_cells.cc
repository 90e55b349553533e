#include "load/commit/early_cells.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

#include "cluster/snapshot.h"
#include "cluster/transfer/ask_all.h"

namespace shellcube::load {
namespace {

// For each of the nodes' threads. A smaller batch is loaded in seconds, and should stay so.
constexpr std::uint64_t kLeastRows = 8192;
// One node in so many. The others may be idle only since queries are waiting for those.
constexpr std::size_t kNodesPerBusy = 4;
constexpr std::chrono::seconds kProbeTimeout{1};

bool IsLargeAndBusy(net::Network& network, const cluster::Nodes& nodes, std::uint64_t rows) {
  if (rows < kLeastRows * nodes.size()) return false;
  std::size_t threads = 0;
  std::size_t busy = 0;
  for (const auto& status : cluster::Probe(network, nodes, kProbeTimeout)) {
    threads += status ? status->threads() : 0;
    busy += status && status->has_queries() ? 1 : 0;
  }
  return rows >= kLeastRows * threads && std::cmp_greater_equal(kNodesPerBusy * busy, nodes.size());
}

}  // namespace

std::vector<cube::Kind> EarlyKinds(net::Network& network, const cluster::Nodes& nodes,
                                   const pb::Layout& layout, std::uint64_t rows) {
  using enum cube::Kind;
  const char* given = std::getenv("SHELLCUBE_CUBOIDS_FIRST");  // NOLINT(concurrency-mt-unsafe)
  const std::string_view wanted = given != nullptr ? given : "";
  // Queries then never pay for totals that lag. It isn't the default, since a busy cluster's night
  // is acknowledged a minute or two later. Use it if that matters less than p99.
  if (wanted == "all") return {kPeople, kTotals};
  if (wanted == "none" || cube::LearnedFragments(layout, kPeople).empty()) return {};
  if (wanted == "people" || IsLargeAndBusy(network, nodes, rows)) return {kPeople};
  return {};
}

std::vector<cluster::CellsEdit> BuildEarlyCells(net::Network& network, cluster::Change& change,
                                                pb::State state, TableId id,
                                                std::span<const cube::Kind> kinds) {
  std::vector<cluster::CellsEdit> edits;
  if (cluster::TableForCuboids(state, id) == nullptr) return edits;
  pb::Table& table = *cluster::FindTable(state, id);
  for (const cube::Kind kind : kinds) {
    if (!cube::LagOf(table.layout(), kind)) continue;
    Result<cluster::CellsEdit> edit = cluster::CatchUpWithin(network, change, table, kind);
    // It may give up cuboids, which the next must expect.
    const Status made = edit.and_then([&](auto& add) { return add(state, table); });
    if (!made) {
      spdlog::info("cuboids will catch up after the commit, since {}", made.error().cause);
      break;
    }
    edits.push_back(*std::move(edit));
  }
  return edits;
}

}  // namespace shellcube::load
