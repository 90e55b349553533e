// Lets slices learn participant sets from some recorded cuboids, and then times others with the
// sets and without, in turn. README.md says how to record them.

#include <CLI/CLI.hpp>
#include <ctime>
#include <map>
#include <print>
#include <random>

#include "base/parallel.h"
#include "query/cells/store.h"
#include "query/cuboid/split.h"
#include "query/scanner.h"
#include "recorded.h"

namespace shellcube {
namespace {

struct Options {
  std::string learn;
  std::string cuboids;
  std::vector<std::string> runs;  // One for each slice.
  std::size_t statements = 10000;
  std::size_t mib_a_slice = 14;
  bool cohorts_only = false;
  bool entities_only = false;  // As if mini-cubes gave every other aggregate that they could.
};

using Slices = std::vector<std::shared_ptr<const query::Slice>>;

double ThreadMs() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return (1e3 * now.tv_sec) + (now.tv_nsec / 1e6);
}

bool CountsEntities(const pb::Cuboid& cuboid) {
  return std::ranges::contains(cuboid.aggregates(), pb::Aggregate::COUNT_ENTITIES,
                               &pb::Aggregate::function);
}

Result<std::vector<pb::Cuboid>> Read(const Options& options, const std::string& path,
                                     std::size_t most) {
  auto cuboids = SC_TRY(ReadCuboids(path, most));
  for (pb::Cuboid& cuboid : cuboids) {
    cuboid.set_use_cells(true);
    if (options.entities_only && CountsEntities(cuboid) && cuboid.entity_aggregates().empty()) {
      cuboid = query::SplitEntities(cuboid).entities;
    }
  }
  if (options.cohorts_only) {
    std::erase_if(cuboids, [](auto& cuboid) { return cuboid.entity_aggregates().empty(); });
  }
  return cuboids;
}

struct Outcome {
  double ms = 0;
  std::uint64_t digest = 0;
  query::ScanStats stats;
};

Result<Outcome> Scan(const pb::Cuboid& cuboid, std::span<const Slices::value_type> slices) {
  Outcome outcome{.ms = -ThreadMs()};
  query::Scanner scanner(SC_TRY(query::PlanScan(cuboid)), 1 << 30);
  for (const auto& slice : slices)
    outcome.stats += SC_TRY(scanner.Scan(*slice, std::atomic(false)));
  const query::Partial partial = std::move(scanner).Finish();
  outcome.ms += ThreadMs();
  outcome.digest = Digest(partial);
  return outcome;
}

Status Learn(const Options& options, const Slices& slices) {
  auto cuboids = SC_TRY(Read(options, options.learn, options.statements));
  std::erase_if(cuboids, [](const pb::Cuboid& cuboid) {
    return !CountsEntities(cuboid) && cuboid.entity_aggregates().empty();
  });
  // A few at a time, so that no slice takes the memory before the others have their turn.
  constexpr std::size_t kStep = 200;
  for (std::size_t first = 0; first < cuboids.size(); first += kStep) {
    SC_TRY(ParallelFor(slices.size(), slices.size(), [&](std::size_t slice) -> Status {
      for (std::size_t i = first; i < std::min(cuboids.size(), first + kStep); ++i) {
        SC_TRY(Scan(cuboids[i], {&slices[slice], 1}));
      }
      return {};
    }));
  }
  return {};
}

Status Run(const Options& options) {
  Slices slices;
  for (const std::string& path : options.runs) {
    slices.push_back(SC_TRY(query::Slice::Open({SC_TRY(MapRun(path))})));
  }
  cache::SetLimit(options.mib_a_slice * slices.size() << 20);
  SC_TRY(Learn(options, slices));
  std::println("{:.1f} MiB a slice",
               cache::HeldBytes(cache::Kind::kParticipantSets) / 1048576.0 / slices.size());

  auto cuboids = SC_TRY(Read(options, options.cuboids, SIZE_MAX));
  // In a session's order, each would find the last one's columns in the cache.
  std::ranges::shuffle(cuboids, std::mt19937());
  for (pb::Cuboid& cuboid : cuboids) cuboid.set_use_cells(false);
  SC_TRY(ParallelFor(slices.size(), slices.size(), [&](std::size_t slice) -> Status {
    for (const pb::Cuboid& cuboid : cuboids) SC_TRY(Scan(cuboid, {&slices[slice], 1}));
    return {};  // Every column has now been verified.
  }));

  // Each way takes a stretch of statements in turn, so that neither finds the other's in the cache.
  constexpr std::size_t kTurn = 12;
  std::array<std::vector<Outcome>, 2> outcomes;
  outcomes.fill(std::vector<Outcome>(cuboids.size()));
  for (const std::size_t round : {0, 1}) {
    for (std::size_t first = 0; first < cuboids.size(); first += kTurn) {
      const std::size_t leader = (round + (first / kTurn)) % 2;
      for (const std::size_t way : {leader, 1 - leader}) {
        pthread_setname_np(pthread_self(), way == 1 ? "with" : "without");  // For a profile.
        for (std::size_t i = first; i < std::min(cuboids.size(), first + kTurn); ++i) {
          cuboids[i].set_use_cells(way == 1);
          const double before_ms = outcomes[way][i].ms;
          outcomes[way][i] = SC_TRY(Scan(cuboids[i], slices));
          outcomes[way][i].ms = before_ms + (outcomes[way][i].ms / 2);
        }
      }
    }
  }
  std::map<std::string, std::array<double, 3>> totals;
  for (const auto& [cuboid, off, on] : std::views::zip(cuboids, outcomes[0], outcomes[1])) {
    if (off.digest != on.digest)
      return Fail(code::kCorrupt, "they differ: " + cuboid.ShortDebugString().substr(0, 999));
    const std::string kind = !cuboid.entity_aggregates().empty() ? "cohorts"
                             : CountsEntities(cuboid)            ? "participants"
                                                                 : "others";
    const char* way = on.stats.cells_read == 0     ? ": facts"
                      : on.stats.rows_scanned == 0 ? ": sets"
                                                   : ": both";
    for (const std::string& name : {std::string("all"), kind + way}) {
      totals[name] = {totals[name][0] + 1, totals[name][1] + off.ms, totals[name][2] + on.ms};
    }
  }
  for (const auto& [name, total] : totals) {
    std::println("{:20} {:5.0f} statements, {:4.1f}% of the time, {:5.0f} us a slice, now x {:.3f}",
                 name, total[0], 100 * total[1] / totals["all"][1],
                 1e3 * total[1] / total[0] / slices.size(), total[2] / total[1]);
  }
  return {};
}

}  // namespace
}  // namespace shellcube

int main(int argc, char** argv) {
  shellcube::Options options;
  CLI::App app("Times recorded cuboids with participant sets and without");
  app.add_option("--learn", options.learn)->required();
  app.add_option("--cuboids", options.cuboids)->required();
  app.add_option("--statements", options.statements, "To learn from");
  app.add_option("--mib-a-slice", options.mib_a_slice);
  app.add_flag("--cohorts-only", options.cohorts_only);
  app.add_flag("--entities-only", options.entities_only);
  app.add_option("runs", options.runs)->required();
  CLI11_PARSE(app, argc, argv);
  const shellcube::Status status = shellcube::Run(options);
  if (!status) std::println(stderr, "{}", status.error().Text());
  return status ? 0 : 1;
}
