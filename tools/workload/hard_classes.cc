// The classes of the hard mix, other than its dashboards.
#include <algorithm>
#include <array>
#include <format>

#include "workload/classes.h"
#include "workload/keys.h"
#include "workload/question.h"

namespace shellcube::workload {
namespace {

using Texts = std::vector<std::string>;

// With the cohorts, which always do, about half of the mix counts distinct participants.
constexpr double kPeopleShare = 0.4;

Aggregate Visits() { return {"count", "*"}; }
Aggregate People() { return {"count", "DISTINCT participant_id"}; }

// Every engine adds these exactly, so all agree on the order.
Aggregate ExactSum(generate::Random& random) {
  return {"sum", random.Pick(Texts{"cost", "cost", "reimbursed", "duration_min"})};
}

// A period at times, and up to `most` weak filters.
Texts Scope(Analyst& analyst, double period_share, std::size_t most) {
  Texts filters;
  if (analyst.random().Chance(period_share)) filters.push_back(analyst.Period());
  for (std::string& filter : analyst.WeakFilters(0, most)) filters.push_back(std::move(filter));
  return filters;
}

std::size_t WideLimit(generate::Random& random) {
  return random.Pick<std::size_t>({100, 100, 100, 200, 500, 1000, 1000, 2000, 5000, 10'000});
}

// The finest levels of large dimensions that most visits have.
Texts FineKeys(Analyst& analyst, std::size_t count) {
  Texts keys(count);
  for (std::string& key : keys) {
    key = analyst
              .ChooseAnyDimension([](const Dimension& dimension) {
                return dimension.null_share < 0.45 && dimension.levels.back().labels.size() >= 1000;
              })
              ->levels.back()
              .column;
  }
  return keys;
}

std::string ParticipantsWith(Analyst& analyst) {
  Texts filters = {analyst.ChooseCodes(3, 150).Condition()};
  if (analyst.random().Chance(0.3)) filters.push_back(analyst.Period());
  return "SELECT participant_id FROM visits" + Where(filters);
}

std::string Criterion(Analyst& analyst) {
  generate::Random& random = analyst.random();
  const double kind = random.Uniform();
  if (kind < 0.15) {
    const std::string first = analyst.ChooseCodes(3, 150).Condition();
    return std::format(
        "SELECT participant_id FROM visits GROUP BY participant_id HAVING "
        "min(CASE WHEN {} THEN visit_date END) < min(CASE WHEN {} THEN visit_date END)",
        first, analyst.ChooseCodes(3, 150).Condition());
  }
  const std::string ever = ParticipantsWith(analyst);
  return kind < 0.35 ? std::format("{} GROUP BY participant_id HAVING count(*) >= {}", ever,
                                   random.Between(2, 5))
                     : ever;
}

}  // namespace

// Descends one hierarchy a level at a time, then one or two more within what it found.
Statements DeepDrillDown(Analyst& analyst) {
  generate::Random& random = analyst.random();
  Question question{.filters = Scope(analyst, 0.6, 2),
                    .aggregates = analyst.ChooseAggregates(kPeopleShare)};
  constexpr std::size_t kMostBeside = 12;
  const Texts beside = ChooseKeys(analyst, random.Chance(0.4) ? 1 : 0, kMostBeside);
  question.sort_by_keys = random.Chance(0.5);

  Statements statements;
  for (std::size_t hierarchies = random.Between(1, 3); hierarchies > 0; --hierarchies) {
    const Dimension& dimension = analyst.ChooseDimension(2);
    const std::size_t filters_before = question.filters.size();
    const std::size_t steps = random.Between(2, dimension.levels.size());
    for (std::size_t depth = 0; depth < steps; ++depth) {
      if (depth > 0) question.filters.push_back(analyst.Equals(dimension, depth - 1));
      question.keys = {dimension.levels[depth].column};
      if (!beside.empty() && analyst.GroupsUnder(dimension, depth) * kMostBeside <= kMostRows) {
        question.keys.push_back(beside[0]);
      }
      statements.push_back(Render(question));
    }
    question.filters.resize(random.Between(filters_before + 1, question.filters.size()));
  }
  return statements;
}

// Ever, often, first and never: who meets one to three criteria, over all of their visits.
Statements CohortAcrossVisits(Analyst& analyst) {
  generate::Random& random = analyst.random();
  Question question{.filters = Scope(analyst, 0.25, 1), .aggregates = {People()}};
  for (int criteria = random.Chance(0.3) ? 2 : 1; criteria > 0; --criteria) {
    question.filters.push_back(std::format("participant_id IN ({})", Criterion(analyst)));
  }
  if (random.Chance(0.55)) {
    question.filters.push_back(
        std::format("participant_id NOT IN ({})", ParticipantsWith(analyst)));
  }
  question.keys = ChooseKeys(analyst, random.Between(0, 2), 400);
  if (random.Chance(0.5)) question.aggregates.push_back(Visits());
  if (random.Chance(0.4)) question.aggregates.push_back(analyst.MeasureAggregate());
  return {Render(question)};
}

// Any filters and up to three of any keys, or at times an expression, a statistic or a window.
Statements OpenQuestion(Analyst& analyst) {
  generate::Random& random = analyst.random();
  if (random.Chance(0.2)) {
    constexpr std::array kForms = {LevelExpression, MeasureExpression, Statistics, Window};
    return kForms[random.Below(kForms.size())](analyst);
  }
  Question question{.filters = Scope(analyst, 0.4, 1),
                    .aggregates = analyst.ChooseAggregates(kPeopleShare)};
  for (std::size_t filters = random.Between(1, 5); filters > 0; --filters) {
    question.filters.push_back(analyst.WeakFilter(analyst.ChooseObscureDimension()));
  }
  if (random.Chance(0.2)) {
    question.keys = ChooseKeys(analyst, random.Between(1, 2), kAnyGroups);
    question.top = random.Pick<std::size_t>({10, 20, 50, 100, 1000});
  } else {
    question.keys = ChooseKeys(analyst, random.Between(1, 3), 10'000);
    question.sort_by_keys = random.Chance(0.3);
  }
  return {Render(question)};
}

// A table to take away for a model: four to nine keys, and every group.
Statements WideGroups(Analyst& analyst) {
  generate::Random& random = analyst.random();
  Question question{.filters = Scope(analyst, 0.4, 1),
                    .aggregates = analyst.ChooseAggregates(kPeopleShare)};
  double room = kMostRows;
  if (random.Chance(0.3)) {  // A fine level fits only under one of its parents.
    const Dimension& dimension = analyst.ChooseDimension(2);
    const std::size_t depth = random.Between(1, dimension.levels.size() - 1);
    if (const std::size_t groups = analyst.GroupsUnder(dimension, depth); groups <= 400) {
      question.filters.push_back(analyst.Equals(dimension, depth - 1));
      question.keys = {dimension.levels[depth].column};
      room /= static_cast<double>(groups);
    }
  }
  // Only the smallest levels fit nine at a time, so fewer keys are more usual.
  const std::size_t count = random.Pick<std::size_t>({4, 4, 4, 5, 5, 5, 6, 6, 6, 7, 8, 9});
  for (std::string& key : ChooseKeys(analyst, count - question.keys.size(), room)) {
    question.keys.push_back(std::move(key));
  }
  question.sort_by_keys = random.Chance(0.3);
  return {Render(question)};
}

// The commonest combinations of six to eight keys at any level.
Statements WideTop(Analyst& analyst) {
  generate::Random& random = analyst.random();
  Question question{.filters = Scope(analyst, 0.3, 1),
                    .keys = ChooseKeys(analyst, random.Between(6, 8), kAnyGroups),
                    .aggregates = {Visits()},
                    .top = WideLimit(random)};
  if (random.Chance(0.2)) question.aggregates.push_back(People());
  if (random.Chance(0.4)) question.aggregates.push_back(analyst.MeasureAggregate());
  return {Render(question)};
}

// The leading leaves of a large hierarchy, each named by its whole path.
Statements HierarchyTop(Analyst& analyst) {
  generate::Random& random = analyst.random();
  const Dimension* hierarchy = analyst.ChooseAnyDimension([](const Dimension& dimension) {
    return dimension.levels.back().labels.size() >= 14'000 && dimension.null_share < 0.8;
  });
  Question question{.filters = Scope(analyst, 0.5, 1),
                    .aggregates = {random.Chance(0.5) ? People() : ExactSum(random)},
                    .top = random.Pick<std::size_t>({10, 20, 25, 50, 100})};
  for (const Level& level : hierarchy->levels) question.keys.push_back(level.column);
  if (random.Chance(0.5)) question.aggregates.push_back(Visits());
  return {Render(question)};
}

// As WideTop, but nearly every group has one fact, so the keys decide most of the order.
Statements UniqueTop(Analyst& analyst) {
  generate::Random& random = analyst.random();
  analyst.ChooseAnyDimension(&Dimension::is_calendar);
  Question question{.keys = FineKeys(analyst, random.Between(5, 7)),
                    .aggregates = {Visits()},
                    .top = WideLimit(random)};
  question.keys.emplace_back("visit_date");
  random.Shuffle(question.keys);
  return {Render(question)};
}

// The ten rarest or cheapest combinations of three fine keys.
Statements AscendingTop(Analyst& analyst) {
  generate::Random& random = analyst.random();
  return {Render({.keys = FineKeys(analyst, 3),
                  .aggregates = {random.Chance(0.5) ? Visits() : ExactSum(random)},
                  .top = 10,
                  .ascending = true})};
}

Statements LastWeek(Analyst& analyst) {
  Texts filters = {analyst.LastDays(7)};
  for (std::string& filter : analyst.WeakFilters(0, 2)) filters.push_back(std::move(filter));
  return {Render({.filters = std::move(filters),
                  .keys = ChooseKeys(analyst, analyst.random().Between(1, 2), 600),
                  .aggregates = analyst.ChooseAggregates(kPeopleShare)})};
}

}  // namespace shellcube::workload
