#include "drive/sessions.h"

#include <algorithm>
#include <format>
#include <memory>

#include "generate/random.h"
#include "workload/hard_mix.h"

namespace shellcube::drive {

Result<Sessions> SessionsOf(const workload::Workload& workload, std::vector<std::string> classes,
                            bool once, std::uint64_t seed) {
  for (const std::string& name : classes) {
    if (!std::ranges::contains(workload.sessions, name, &workload::Session::query_class)) {
      return Fail(code::kNotFound, std::format("the workload has no class '{}'", name));
    }
  }
  // A short workload may have nothing of the mix's rarest classes.
  if (classes.empty()) classes = workload.mixed;
  Sessions sessions{.finite = once};
  for (const std::string& name : classes) {
    if (const auto setup = workload.setup.find(name); setup != workload.setup.end()) {
      for (const workload::Statement& step : setup->second) sessions.setup.push_back(step.sql);
    }
  }

  std::vector<std::deque<Query>> all;
  std::vector<double> weights;
  for (const workload::Session& session : workload.sessions) {
    if (!std::ranges::contains(classes, session.query_class)) continue;
    for (const std::size_t number : session.statements) {
      if (once || number == session.statements.front()) {
        all.emplace_back();
        weights.push_back(session.weight);
      }
      const workload::Statement& statement = workload.statements.at(number);
      all.back().emplace_back(session.query_class, number, statement.ordered, statement.sql);
    }
  }
  sessions.next = [all = std::move(all), popularity = generate::WeightedChoice(weights), once,
                   in_turn = once || workload.in_turn, random = generate::Random(seed),
                   given = std::size_t{0}]() mutable -> std::deque<Query> {
    if (once && given == all.size()) return {};
    return all[in_turn ? given++ % all.size() : popularity.Pick(random.Next())];
  };
  return sessions;
}

Result<Sessions> EndlessSessions(const workload::Recipe& recipe, std::vector<std::string> classes) {
  using workload::HardMix;
  if (recipe.mix == "mixed") {
    return Fail(code::kInvalid, "there is no workload to run",
                "Give --mix hard or day, or --workload with a file from shellcube-workload.");
  }
  if (classes.empty()) classes = HardMix::ClassesIn(recipe.mix);
  auto sample = std::make_shared<generate::Rows>(workload::SampleRows(recipe));
  HardMix mix = SC_TRY(HardMix::Of(*sample, recipe.Seed(), classes));
  Sessions sessions;
  for (const std::string& name : classes) {
    for (const workload::Statement& step : HardMix::SetupOf(name))
      sessions.setup.push_back(step.sql);
  }
  sessions.next = [sample, mix = std::move(mix), given = std::uint64_t{0}]() mutable {
    auto [query_class, statements] = mix.Next();
    std::deque<Query> session;
    for (workload::Statement& statement : statements) {
      session.emplace_back(query_class, given++, statement.ordered, std::move(statement.sql));
    }
    return session;
  };
  return sessions;
}

}  // namespace shellcube::drive
