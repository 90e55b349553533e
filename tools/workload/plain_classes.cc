// The classes whose statements are plain aggregates.
#include "workload/classes.h"
#include "workload/question.h"

namespace shellcube::workload {
namespace {

// With the cohorts, which always do, half of the mixed workload counts distinct participants.
constexpr double kPeopleShare = 0.375;

}  // namespace

// Descends one hierarchy a level at a time, then turns to another within what it found.
Statements DrillDown(Analyst& analyst) {
  generate::Random& random = analyst.random();
  Question question{.aggregates = analyst.ChooseAggregates(kPeopleShare)};
  const std::array path = {&analyst.ChooseDimension(3), &analyst.ChooseDimension(2)};
  question.filters = analyst.WeakFilters(0, 2);
  const std::string beside = random.Chance(0.4) ? analyst.ChooseKey(12).column : "";
  question.sort_by_keys = random.Chance(0.5);

  Statements statements;
  for (const Dimension* dimension : path) {
    const std::size_t filters_before = question.filters.size();
    const std::size_t steps = random.Between(2, dimension->levels.size());
    for (std::size_t depth = 0; depth < steps; ++depth) {
      if (depth > 0) question.filters.push_back(analyst.Equals(*dimension, depth - 1));
      question.keys = {dimension->levels[depth].column};
      if (!beside.empty()) question.keys.push_back(beside);
      statements.push_back(Render(question));
    }
    question.filters.resize(random.Between(filters_before + 1, question.filters.size()));
  }
  return statements;
}

// Tiles that share a page's filters: totals, trends, breakdowns and league tables.
Statements Dashboard(Analyst& analyst) {
  generate::Random& random = analyst.random();
  std::vector<std::string> filters;
  if (random.Chance(0.7)) filters.push_back(analyst.Period());
  for (std::string& filter : analyst.WeakFilters(0, 2)) filters.push_back(std::move(filter));

  Statements statements;
  for (std::size_t tiles = random.Between(4, 7); tiles > 0; --tiles) {
    Question tile{.filters = filters, .aggregates = analyst.ChooseAggregates(kPeopleShare)};
    const double kind = random.Uniform();
    if (kind < 0.25) {
      tile.keys = {random.Chance(0.7) ? "visit_month" : "visit_year"};
      if (const Level& series = analyst.ChooseKey(8); random.Chance(0.4)) {
        tile.keys.push_back(series.column);
      }
      tile.sort_by_keys = true;
    } else if (kind < 0.5) {
      tile.keys = {analyst.ChooseKey(200).column};
    } else if (kind < 0.72) {
      tile.keys = {analyst.ChooseKey(40).column, analyst.ChooseKey(12).column};
      tile.rollup = random.Chance(0.4);
    } else if (kind < 0.88) {
      tile.keys = {analyst.ChooseKey(15'000).column};
      tile.top = 10 * random.Between(1, 3);
    }
    statements.push_back(Render(tile));
  }
  return statements;
}

// How many people have any of a long list of codes.
Statements Cohort(Analyst& analyst) {
  generate::Random& random = analyst.random();
  Question question{.filters = analyst.WeakFilters(0, 3),
                    .aggregates = {{"count", "DISTINCT participant_id"}}};
  std::string codes = analyst.ChooseCodes(20, 600).Condition();
  if (random.Chance(0.2))
    codes = "(" + codes + " OR " + analyst.ChooseCodes(20, 200).Condition() + ")";
  question.filters.push_back(codes);
  for (std::size_t keys = random.Between(0, 2); keys > 0; --keys) {
    question.keys.push_back(analyst.ChooseKey(20).column);
  }
  if (random.Chance(0.7)) question.aggregates.push_back({"count", "*"});
  if (random.Chance(0.4)) question.aggregates.push_back(analyst.MeasureAggregate());
  return {Render(question)};
}

// Eight to twelve dimensions, few of them popular, so that they lie in six groups or more.
Statements AdHoc(Analyst& analyst) {
  generate::Random& random = analyst.random();
  Question question{.aggregates = analyst.ChooseAggregates(kPeopleShare)};
  for (std::size_t filters = random.Between(6, 9); filters > 0; --filters) {
    question.filters.push_back(analyst.WeakFilter(analyst.ChooseObscureDimension()));
  }
  question.keys = {analyst.ChooseKey(40).column, analyst.ChooseKey(12).column};
  if (random.Chance(0.4)) question.keys.push_back(analyst.ChooseKey(6).column);
  return {Render(question)};
}

Statements MiniCube(Analyst& analyst) {
  const Dimension& dimension = analyst.ChooseDimension(2);
  Question question{.keys = {dimension.levels[0].column},
                    .aggregates = {{"count", "*"}, analyst.MeasureAggregate()}};
  if (analyst.random().Chance(0.6)) {
    question.filters = {analyst.Equals(dimension, 0)};
    question.keys = {dimension.levels[1].column};
  }
  return {Render(question)};
}

// Two fine keys make hundreds of thousands of groups, or millions.
Statements TopN(Analyst& analyst) {
  static const std::vector<std::vector<std::string>> kKeys = {
      {"diagnosis_code", "site"},       {"provider", "compound"},          {"participant_id"},
      {"home_postcode", "drug_class"},  {"procedure_code", "visit_month"}, {"drug_lot", "clinic"},
      {"participant_id", "visit_year"}, {"lab_test", "family_doctor"}};
  generate::Random& random = analyst.random();
  return {Render(
      {.filters = analyst.WeakFilters(0, 1),
       .keys = random.Pick(kKeys),
       .aggregates = {random.Chance(0.5) ? Aggregate{"count", "*"} : Aggregate{"sum", "cost"},
                      analyst.MeasureAggregate()},
       .top = 10 * random.Between(1, 10)})};
}

}  // namespace shellcube::workload
