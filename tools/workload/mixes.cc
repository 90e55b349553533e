#include "workload/mixes.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <ranges>

#include "generate/options.h"
#include "workload/classes.h"
#include "workload/hard_mix.h"

namespace shellcube::workload {
namespace {

constexpr std::uint64_t kSampleRows = 20'000;
constexpr double kSessionSkew = 0.6;

struct QueryClass {
  std::string_view name;
  Statements (*make)(Analyst&);
  double mixed_share = 0;  // Of the mixed workload's statements.
  Statements (*setup)(Analyst&) = nullptr;
};

constexpr std::array kClasses = {
    QueryClass{"drill_down", DrillDown, 0.35},
    QueryClass{"dashboard", Dashboard, 0.35},
    QueryClass{"cohort", Cohort, 0.2},
    QueryClass{"ad_hoc", AdHoc, 0.1},
    QueryClass{"mini_cube", MiniCube},
    QueryClass{"across_visits", AcrossVisits},
    QueryClass{"per_participant", PerParticipant},
    QueryClass{"level_expr", LevelExpression},
    QueryClass{"measure_expr", MeasureExpression},
    QueryClass{"statistics", Statistics},
    QueryClass{"window", Window},
    QueryClass{.name = "own_table", .make = OwnTable, .setup = OwnTableSetup},
    QueryClass{"top_n", TopN},
    QueryClass{"drill_through", DrillThrough},
    QueryClass{"nested_cohort", NestedCohort},
    QueryClass{"mode", Mode},
    QueryClass{.name = "view", .make = View, .setup = ViewSetup},
    QueryClass{.name = "prepared", .make = Prepared, .setup = PreparedSetup},
    QueryClass{"first_rows", FirstRows},
};

Session AddStatements(std::string_view query_class, Statements statements, Workload& workload) {
  Session session{.query_class = std::string(query_class)};
  for (Statement& statement : statements) {
    session.statements.push_back(workload.statements.size());
    workload.statements.push_back(std::move(statement));
  }
  return session;
}

void AddClass(const QueryClass& query_class, Analyst& analyst, std::size_t statements,
              Workload& workload) {
  std::vector<Session> sessions;
  const std::size_t end = workload.statements.size() + statements;
  while (workload.statements.size() < end) {
    analyst.ChooseVisit();
    sessions.push_back(AddStatements(query_class.name, query_class.make(analyst), workload));
  }
  const std::vector<double> weights = generate::ZipfWeights(sessions.size(), kSessionSkew);
  double total = 0;
  for (std::size_t rank = 0; rank < sessions.size(); ++rank) {
    total += weights[rank] * static_cast<double>(sessions[rank].statements.size());
  }
  const double share = query_class.mixed_share > 0 ? query_class.mixed_share : 0.1;
  for (std::size_t rank = 0; rank < sessions.size(); ++rank) {
    sessions[rank].weight = weights[rank] * share / total;
    workload.sessions.push_back(std::move(sessions[rank]));
  }
}

Workload MakeMixed(const generate::Rows& sample, std::uint64_t seed, std::size_t mixed_statements) {
  Workload workload;
  for (const QueryClass& query_class : kClasses) {
    Analyst analyst(sample, generate::Draw(generate::StreamNamed(query_class.name), seed));
    const double share = query_class.mixed_share > 0 ? query_class.mixed_share : 0.02;
    AddClass(query_class, analyst,
             1 + static_cast<std::size_t>(share * static_cast<double>(mixed_statements)), workload);
    if (query_class.mixed_share > 0) workload.mixed.emplace_back(query_class.name);
    if (query_class.setup != nullptr) {
      workload.setup[std::string(query_class.name)] = query_class.setup(analyst);
    }
  }
  return workload;
}

Workload MakeHard(const generate::Rows& sample, std::uint64_t seed, std::size_t statements,
                  std::string_view mix_name) {
  Workload workload{.in_turn = true};
  const auto add = [&](const std::vector<std::string>& classes, std::size_t count) {
    HardMix mix = HardMix::Of(sample, seed, classes).value();
    for (const std::size_t end = workload.statements.size() + count;
         workload.statements.size() < end;) {
      auto [query_class, drawn] = mix.Next();
      workload.sessions.push_back(AddStatements(query_class, std::move(drawn), workload));
      workload.sessions.back().weight = 1 / static_cast<double>(count);
    }
  };
  workload.mixed = HardMix::ClassesIn(mix_name);
  for (const std::string& name : workload.mixed) {
    if (Statements setup = HardMix::SetupOf(name); !setup.empty())
      workload.setup[name] = std::move(setup);
  }
  add(workload.mixed, std::max<std::size_t>(statements, 1));
  for (const std::string& name : HardMix::ClassesBeside()) add({name}, 1 + statements / 50);
  return workload;
}

}  // namespace

void AddRecipeOptions(CLI::App& app, Recipe& recipe) {
  generate::AddTableOptions(app, recipe.history);
  app.get_option("--rows")->check(CLI::PositiveNumber);
  app.add_option("--nights", recipe.nights, "Nights loaded since, each a tenth of --rows")
      ->check(CLI::Range(0, generate::kMaxNights));
  app.add_option("--mix", recipe.mix)->check(CLI::IsMember({"day", "hard", "mixed"}));
  app.add_option("--statement-seed", recipe.statement_seed,
                 "For other statements about the same table; --seed if absent");
}

generate::Rows SampleRows(const Recipe& recipe) {
  const auto first_rows = [&](std::int32_t night, std::uint64_t tenths) {
    generate::Batch batch = recipe.history;
    batch.night = night;
    std::vector<std::uint64_t> row_numbers(
        std::min(kSampleRows * tenths / (10 + recipe.nights), batch.history_rows * tenths / 10));
    std::ranges::iota(row_numbers, 0);
    return MakeRows(generate::Biobank(batch.shape), batch, row_numbers);
  };
  const auto append = [](auto& all, const auto& more) {
    all.insert(all.end(), more.begin(), more.end());
  };
  generate::Rows sample = first_rows(0, 10);
  for (std::int32_t night = 1; night <= recipe.nights; ++night) {
    const generate::Rows rows = first_rows(night, 1);
    append(sample.participant_ids, rows.participant_ids);
    for (auto [all, more] : std::views::zip(sample.leaves, rows.leaves)) append(all, more);
    for (auto [all, more] : std::views::zip(sample.measures, rows.measures)) append(all, more);
  }
  return sample;
}

Workload MakeWorkload(const Recipe& recipe, std::size_t statements) {
  if (recipe.mix == "mixed") return MakeMixed(SampleRows(recipe), recipe.Seed(), statements);
  return MakeHard(SampleRows(recipe), recipe.Seed(), statements, recipe.mix);
}

}  // namespace shellcube::workload
