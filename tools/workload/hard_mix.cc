#include "workload/hard_mix.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <format>

#include "workload/pages.h"

namespace shellcube::workload {
namespace {

// 32 MiB. After ten million statements, it mistakes 4% of new ones for repeats.
constexpr std::size_t kSeenBits = std::size_t{1} << 28;
// So that the series goes on even when a tiny table has no new question left.
constexpr int kMostDraws = 50;

struct QueryClass {
  std::string_view name;
  Statements (*make)(Analyst&);  // Null for the dashboards, which keep their pages.
  double share = 0;              // Of the mix's statements.
  bool is_study = false;
  Statements (*setup)() = nullptr;
};

constexpr double kStudyShare = 1.0 / 99 / 8;  // Together, one statement in a hundred.

constexpr std::array kClasses = {
    QueryClass{"dashboard", nullptr, 0.36},
    QueryClass{"drill_down", DeepDrillDown, 0.30},
    QueryClass{"cohort", Cohort, 0.12},
    QueryClass{"across_visits", CohortAcrossVisits, 0.08},
    QueryClass{"ad_hoc", OpenQuestion, 0.10},
    QueryClass{"wide_groups", WideGroups, 0.015},
    QueryClass{"wide_top", WideTop, 0.015},
    QueryClass{"hierarchy_top", HierarchyTop, 0.01},
    QueryClass{"unique_top", UniqueTop},
    QueryClass{"ascending_top", AscendingTop},
    QueryClass{"last_week", LastWeek},
    QueryClass{"own_function", OwnFunction, kStudyShare, true, OwnFunctionSetup},
    QueryClass{"id_list", IdList, kStudyShare, true},
    QueryClass{"saved_cohort", SavedCohort, kStudyShare, true},
    QueryClass{"person_averages", PersonAverages, kStudyShare, true},
    QueryClass{"matching", Matching, kStudyShare, true},
    QueryClass{"small_cells", SmallCells, kStudyShare, true},
    QueryClass{"stratified_sample", StratifiedSample, kStudyShare, true},
    QueryClass{"two_ranks", TwoRanks, kStudyShare, true},
};

std::size_t BitOf(const Statement& statement) {
  return XXH3_64bits(statement.sql.data(), statement.sql.size()) % kSeenBits;
}

}  // namespace

std::vector<std::string> HardMix::ClassesIn(std::string_view mix) {
  std::vector<std::string> names;
  for (const QueryClass& query_class : kClasses) {
    if (query_class.share > 0 && (mix == "day" || !query_class.is_study))
      names.emplace_back(query_class.name);
  }
  return names;
}

std::vector<std::string> HardMix::ClassesBeside() {
  std::vector<std::string> names;
  for (const QueryClass& query_class : kClasses) {
    if (query_class.share == 0) names.emplace_back(query_class.name);
  }
  return names;
}

Statements HardMix::SetupOf(std::string_view query_class) {
  const auto* found = std::ranges::find(kClasses, query_class, &QueryClass::name);
  return found != kClasses.end() && found->setup != nullptr ? found->setup() : Statements();
}

Result<HardMix> HardMix::Of(const generate::Rows& sample, std::uint64_t seed,
                            const std::vector<std::string>& classes) {
  HardMix mix;
  mix.seen_.resize(kSeenBits);
  for (const std::string& name : classes) {
    const auto* found = std::ranges::find(kClasses, name, &QueryClass::name);
    if (found == kClasses.end()) {
      return Fail(code::kNotFound, std::format("the hard mix has no class '{}'", name));
    }
    Source& source = mix.sources_.emplace_back(
        found->name, found->share > 0 ? found->share : 0.01, found->make,
        Analyst(sample, generate::Draw(generate::StreamNamed("hard " + name), seed)));
    if (found->make == nullptr) source.make = std::bind_front(&Pages::Open, Pages(sample));
  }
  return mix;
}

HardMix::Drawn HardMix::Next() {
  Source& source = *std::ranges::min_element(
      sources_, {}, [](const Source& one) { return static_cast<double>(one.given) / one.share; });
  Statements statements;
  for (int draws = 0; draws < kMostDraws; ++draws) {
    source.analyst.ChooseVisit();
    statements = source.make(source.analyst);
    if (std::ranges::none_of(
            statements, [&](std::size_t bit) -> bool { return seen_[bit]; }, BitOf))
      break;
  }
  for (const Statement& statement : statements) seen_[BitOf(statement)] = true;
  source.given += statements.size();
  return {source.name, std::move(statements)};
}

}  // namespace shellcube::workload
