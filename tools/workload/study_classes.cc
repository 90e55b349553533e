// The awkward statements of real studies, which the day mix adds to the hard one.
#include <absl/strings/str_join.h>

#include <format>

#include "workload/classes.h"
#include "workload/keys.h"
#include "workload/question.h"

namespace shellcube::workload {
namespace {

using Texts = std::vector<std::string>;

constexpr std::size_t kMostGroups = 400;

std::string RiskOf(std::string_view a, std::string_view b) {
  return std::format("(({} * 31 + {}) % 997)", a, b);
}

// Asks one question of PostgreSQL, and the same of DuckDB in other words.
Statement InOtherWords(std::string sql, const Question& for_duckdb) {
  Statement statement = Render(for_duckdb);
  statement.duckdb = std::exchange(statement.sql, std::move(sql));
  return statement;
}

}  // namespace

Statements OwnFunctionSetup() {
  return {{.sql = std::format("CREATE FUNCTION pg_temp.risk(a integer, b integer) RETURNS integer "
                              "LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN {}; END'",
                              RiskOf("a", "b")),
           .duckdb = "SELECT 1"}};
}

// Its two arguments have some hundreds of thousands of pairs at most, in a table of any size.
Statements OwnFunction(Analyst& analyst) {
  generate::Random& random = analyst.random();
  const std::string b = random.Pick(Texts{"systolic_bp", "wait_days"});
  Question question{.filters = analyst.WeakFilters(1, 2),
                    .keys = ChooseKeys(analyst, random.Between(1, 2), kMostGroups)};
  const auto asking = [&](const std::string& risk) -> const Question& {
    question.aggregates = {{"avg", risk}, {"max", risk}, {"count", "*"}};
    return question;
  };
  std::string sql = Render(asking(std::format("pg_temp.risk(duration_min, {})", b))).sql;
  return {InOtherWords(std::move(sql), asking(RiskOf("duration_min", b)))};
}

// Another study's participants, most of whom may be in none of ours.
Statements IdList(Analyst& analyst) {
  generate::Random& random = analyst.random();
  Question question{
      .keys = ChooseKeys(analyst, random.Between(0, 2), kMostGroups),
      .aggregates = {{"count", "DISTINCT participant_id"}, analyst.MeasureAggregate()}};
  std::vector<std::int64_t> ids(random.Pick<std::size_t>({2000, 5000, 20'000, 50'000, 200'000}));
  for (std::int64_t& id : ids) {
    analyst.ChooseVisit();
    id = analyst.Participant() ^
         static_cast<std::int64_t>(random.Chance(0.1) ? 0 : random.Below(1 << 30));
  }
  const std::string list = absl::StrJoin(ids, ",");
  question.filters = {std::format("participant_id = ANY ('{{{}}}'::bigint[])", list)};
  std::string sql = Render(question).sql;
  question.filters = {std::format("participant_id IN (SELECT unnest('[{}]'::bigint[]))", list)};
  return {InOtherWords(std::move(sql), question)};
}

// Saves about one fact in 10,000 as a cohort with index dates, and asks what came after.
Statements SavedCohort(Analyst& analyst) {
  const std::string cohort =
      std::format("SELECT participant_id, min(visit_date) AS index_date FROM visits{} GROUP BY 1",
                  Where(analyst.NarrowCell()));
  Question question{.keys = ChooseKeys(analyst, analyst.random().Between(1, 2), kMostGroups),
                    .aggregates = {{"count", "DISTINCT participant_id"}, {"sum", "cost"}}};
  const auto after = [&](const std::string& source) -> const Question& {
    question.filters = {
        std::format("EXISTS (SELECT 1 FROM {} c WHERE c.participant_id = visits.participant_id "
                    "AND visits.visit_date > c.index_date)",
                    source)};
    return question;
  };
  std::string sql =
      std::format("CREATE TEMP TABLE saved AS {}; ANALYZE saved; {}; DROP TABLE saved", cohort,
                  Render(after("saved")).sql);
  return {InOtherWords(std::move(sql), after(std::format("({})", cohort)))};
}

// How much of each participant's mean cost is left to pay.
Statements PersonAverages(Analyst& analyst) {
  // So that no difference of two averages is near enough for DuckDB's doubles to decide otherwise.
  const std::string over = std::format("{}.3141593", analyst.random().Between(5, 90));
  const std::string people = std::format(
      " FROM (SELECT avg(cost) - avg(reimbursed) AS unpaid FROM visits{} GROUP BY participant_id) "
      "p",
      Where(analyst.NarrowCell()));
  const std::string counts = std::format(
      "SELECT count(unpaid) AS people, count(*) FILTER (WHERE unpaid > {}) AS many", over);
  return {{.sql = std::format("{}, avg(unpaid){}", counts, people),
           .partial = std::format("{}, sum(unpaid) AS total{}", counts, people),
           .merge = "SELECT sum(people), sum(many), sum(total) / sum(people) FROM partials"}};
}

// Gives each case two controls of the same sex and year of birth. No part can answer for itself.
Statements Matching(Analyst& analyst) {
  const std::string is_case = analyst.ChooseCodes(3, 150).Condition();
  return {
      {.sql = std::format(
           "WITH people AS (SELECT participant_id, sex, birth_year, sum(cost) AS cost, "
           "count(*) FILTER (WHERE {}) > 0 AS is_case FROM visits{} GROUP BY 1, 2, 3), "
           "ranked AS (SELECT is_case, cost, "
           "row_number() OVER (PARTITION BY sex, birth_year, is_case ORDER BY participant_id) "
           "AS place, sum(is_case::integer) OVER (PARTITION BY sex, birth_year) AS cases "
           "FROM people) "
           "SELECT is_case, count(*), sum(cost) FROM ranked WHERE place <= 2 * cases GROUP BY 1",
           is_case, Where(analyst.NarrowCell()))}};
}

// How many cells of a month's fine breakdown have one visit, how many two, and so on.
Statements SmallCells(Analyst& analyst) {
  const std::string recent = analyst.LastDays(analyst.random().Between(7, 30));
  const std::string keys = absl::StrJoin(ChooseKeys(analyst, 3, kAnyGroups), ", ");
  return {
      {.sql = std::format("SELECT least(n, 10), count(*) FROM (SELECT count(*) AS n FROM visits "
                          "WHERE {} GROUP BY visit_date, {}) cells GROUP BY 1",
                          recent, keys)}};
}

// Takes the dearest tenth of each sex and year of birth, and breaks down all their visits.
Statements StratifiedSample(Analyst& analyst) {
  const std::string cell = Where(analyst.NarrowCell());
  const std::string key = ChooseKeys(analyst, 1, kMostGroups).front();
  return {{.sql = std::format(
               "SELECT {}, count(DISTINCT participant_id), sum(cost) FROM visits "
               "WHERE participant_id IN (SELECT participant_id FROM (SELECT participant_id, "
               "row_number() OVER (PARTITION BY sex, birth_year "
               "ORDER BY sum(cost) DESC NULLS LAST, participant_id) AS place, "
               "count(*) OVER (PARTITION BY sex, birth_year) AS people "
               "FROM visits{} GROUP BY participant_id, sex, birth_year) ranked "
               "WHERE 10 * place <= people + 9) GROUP BY 1",
               key, cell)}};
}

// Counts the recent visits that are among the dearest both of their day and of some other kind.
Statements TwoRanks(Analyst& analyst) {
  const std::string recent = analyst.LastDays(analyst.random().Between(3, 7));
  const std::string key = ChooseKeys(analyst, 1, kAnyGroups).front();
  return {{.sql = std::format(
               "SELECT count(*), sum(cost) FROM (SELECT cost, "
               "rank() OVER (PARTITION BY visit_date, sex ORDER BY cost DESC) AS of_day, "
               "rank() OVER (PARTITION BY birth_year, {} ORDER BY cost DESC) AS of_kind "
               "FROM visits WHERE {} AND cost IS NOT NULL) ranked WHERE of_day + of_kind <= {}",
               key, recent, analyst.random().Between(100, 5000))}};
}

}  // namespace shellcube::workload
