// The classes that go beyond a plain aggregate. Each is a list of patterns whose $names are filled
// in afresh for every statement.
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <array>
#include <format>
#include <set>

#include "workload/classes.h"
#include "workload/question.h"

namespace shellcube::workload {
namespace {

struct Pattern {
  std::string_view sql;
  std::string_view clickhouse = {};
  std::string_view duckdb = {};
};

// $key and $series are levels to group by, $fine a text level with many labels, $weak and $also
// weak filters, $a and $b lists of codes, $x and $y measures, and $n a small number.
Statements Fill(Analyst& analyst, const std::vector<Pattern>& patterns) {
  generate::Random& random = analyst.random();
  const Pattern& pattern = random.Pick(patterns);
  const generate::Measure& x = analyst.ChooseMeasure();
  const std::vector<std::pair<std::string_view, std::string>> names = {
      {"$key", analyst.ChooseKey(40).column},
      {"$series", analyst.ChooseKey(12).column},
      {"$fine", analyst.ChooseTextDimension(3).levels[1].column},
      {"$weak", analyst.WeakFilters(1, 1)[0]},
      {"$also", analyst.WeakFilters(1, 1)[0]},
      {"$a", analyst.ChooseCodes(5, 100).Condition()},
      {"$b", analyst.ChooseCodes(5, 100).Condition()},
      {"$x", std::string(x.column)},
      {"$y", x.column == "duration_min" ? "cost" : "duration_min"},
      {"$typical", std::format("{:.0f}", x.median)},
      {"$n", std::to_string(random.Between(2, 9))},
      {"$letter", std::string(1, "abcdefgh"[random.Below(8)])}};
  return {{.sql = absl::StrReplaceAll(pattern.sql, names),
           .clickhouse = absl::StrReplaceAll(pattern.clickhouse, names),
           .duckdb = absl::StrReplaceAll(pattern.duckdb, names)}};
}

// $1 is a member of one level, and $2 is a date.
struct PreparedQuestion {
  std::string_view name;
  std::string_view dimension;
  std::size_t depth = 0;
  std::string_view sql;
};

constexpr std::array kPrepared = {
    PreparedQuestion{"by_region", "diagnosis", 1,
                     "SELECT region, count(*), count(DISTINCT participant_id) FROM visits "
                     "WHERE diagnosis_block = $1 AND visit_date >= $2 GROUP BY 1"},
    PreparedQuestion{"by_age", "drug", 0,
                     "SELECT age_band, sex, count(DISTINCT participant_id), avg(duration_min) "
                     "FROM visits WHERE drug_class = $1 AND visit_date < $2 GROUP BY 1, 2"},
    PreparedQuestion{"by_month", "geography", 1,
                     "SELECT visit_month, count(*), sum(cost) FROM visits "
                     "WHERE clinic = $1 AND visit_date >= $2 GROUP BY 1"}};

}  // namespace

Statements AcrossVisits(Analyst& analyst) {
  return Fill(
      analyst,
      {{"SELECT $key, count(DISTINCT participant_id), count(*) FROM visits WHERE $weak AND "
        "participant_id IN (SELECT participant_id FROM visits WHERE $a) GROUP BY 1"},
       {"SELECT $key, count(DISTINCT participant_id) FROM visits WHERE $a AND "
        "participant_id NOT IN (SELECT participant_id FROM visits WHERE $b) GROUP BY 1"},
       {"SELECT $series, count(DISTINCT participant_id), avg($x) FROM visits v WHERE $weak AND "
        "EXISTS (SELECT 1 FROM visits e WHERE e.participant_id = v.participant_id AND $a) AND NOT "
        "EXISTS (SELECT 1 FROM visits n WHERE n.participant_id = v.participant_id AND $b) "
        "GROUP BY 1",
        "SELECT $series, count(DISTINCT participant_id), avg($x) FROM visits WHERE $weak AND "
        "participant_id IN (SELECT participant_id FROM visits WHERE $a) AND "
        "participant_id NOT IN (SELECT participant_id FROM visits WHERE $b) GROUP BY 1"},
       {"SELECT count(*) FROM (SELECT participant_id FROM visits WHERE $a INTERSECT DISTINCT "
        "SELECT participant_id FROM visits WHERE $b AND $weak) AS cohort"},
       {"WITH cohort AS (SELECT participant_id FROM visits WHERE $a EXCEPT DISTINCT "
        "SELECT participant_id FROM visits WHERE $b) SELECT $key, count(DISTINCT participant_id), "
        "sum($x) FROM visits WHERE participant_id IN (SELECT participant_id FROM cohort) "
        "GROUP BY 1"}});
}

Statements PerParticipant(Analyst& analyst) {
  return Fill(
      analyst,
      {{"SELECT count(*) FROM (SELECT participant_id FROM visits WHERE $a AND $weak "
        "GROUP BY participant_id HAVING count(*) >= 3) AS frequent"},
       {"SELECT times, count(*) FROM (SELECT participant_id, count(*) AS times FROM visits "
        "WHERE $weak AND $also GROUP BY participant_id) AS people GROUP BY 1"},
       {"SELECT count(*) FROM (SELECT participant_id FROM visits WHERE $weak GROUP BY "
        "participant_id HAVING bool_or($a) AND count(*) FILTER (WHERE $b) = 0) AS people",
        "SELECT count(*) FROM (SELECT participant_id FROM visits WHERE $weak GROUP BY "
        "participant_id HAVING max($a) AND countIf($b) = 0) AS people"},
       {"SELECT count(*) FROM (SELECT participant_id, min(visit_date) FILTER (WHERE $a) AS "
        "first_a, "
        "min(visit_date) FILTER (WHERE $b) AS first_b FROM visits GROUP BY participant_id) "
        "AS people WHERE first_a < first_b",
        "SELECT count(*) FROM (SELECT participant_id, minOrNullIf(visit_date, $a) AS first_a, "
        "minOrNullIf(visit_date, $b) AS first_b FROM visits GROUP BY participant_id) "
        "AS people WHERE first_a < first_b"},
       {"SELECT $key, count(DISTINCT participant_id), avg($x) FROM visits WHERE $weak AND "
        "participant_id IN (SELECT participant_id FROM visits WHERE $a GROUP BY participant_id "
        "HAVING count(*) >= $n) GROUP BY 1"}});
}

Statements LevelExpression(Analyst& analyst) {
  return Fill(
      analyst,
      {{"SELECT CAST(date_trunc('quarter', visit_date) AS date), $series, count(*), sum($x) "
        "FROM visits WHERE $weak GROUP BY 1, 2"},
       {"SELECT CAST(extract(month FROM visit_date) AS integer), count(DISTINCT participant_id), "
        "avg($x) FROM visits WHERE $weak AND extract(day FROM visit_date) > $n GROUP BY 1"},
       {"SELECT CASE WHEN age_years < 4$n THEN 'younger' WHEN age_years < 7$n THEN 'middle' "
        "ELSE 'older' END, $key, count(*), avg($x) FROM visits WHERE $weak GROUP BY 1, 2"},
       {"SELECT coalesce($fine, 'unknown'), count(*), count(DISTINCT participant_id) FROM visits "
        "WHERE lower($fine) LIKE '%$letter%' AND $weak GROUP BY 1"},
       {"SELECT $key, count(*), sum($x) FROM visits WHERE diagnosis_code ~ '^DX[01]$n[0-9][.].*$' "
        "AND $weak GROUP BY 1",
        "SELECT $key, count(*), sum($x) FROM visits WHERE match(diagnosis_code, "
        "'^DX[01]$n[0-9][.].*$') AND $weak GROUP BY 1"}});
}

Statements MeasureExpression(Analyst& analyst) {
  return Fill(
      analyst,
      {{"SELECT $key, sum(cost - reimbursed), avg($x * $n + $y) FROM visits WHERE $weak GROUP BY "
        "1"},
       {"SELECT $key, sum(CASE WHEN $x > $typical THEN $y ELSE 0 END), count(*) FROM visits "
        "WHERE $weak GROUP BY 1"},
       {"SELECT $key, count(DISTINCT CASE WHEN $x > $typical THEN participant_id END) FROM visits "
        "WHERE $weak AND $also GROUP BY 1"},
       {"SELECT floor(lab_value / $n0), $series, count(*) FROM visits WHERE $weak GROUP BY 1, 2"},
       {"SELECT width_bucket(weight_kg, 40, 168, 32), count(*), avg($x) FROM visits WHERE $weak "
        "GROUP BY 1"}});
}

Statements Statistics(Analyst& analyst) {
  return Fill(
      analyst,
      {{"SELECT $key, percentile_cont(0.5) WITHIN GROUP (ORDER BY lab_value), count(*) FROM visits "
        "WHERE $weak AND $also GROUP BY 1",
        "SELECT $key, quantileExactInclusive(0.5)(lab_value), count(*) FROM visits "
        "WHERE $weak AND $also GROUP BY 1"},
       {"SELECT $series, percentile_disc(0.9) WITHIN GROUP (ORDER BY duration_min) FROM visits "
        "WHERE $weak GROUP BY 1",
        "SELECT $series, quantileExact(0.9)(duration_min) FROM visits WHERE $weak GROUP BY 1"},
       {"SELECT $key, avg($x), stddev_samp($x), var_samp($y) FROM visits WHERE $weak GROUP BY 1",
        "SELECT $key, avg($x), stddevSamp(toFloat64($x)), varSamp(toFloat64($y)) FROM visits "
        "WHERE $weak GROUP BY 1"},
       {"SELECT $series, corr(weight_kg, systolic_bp), count(*) FROM visits WHERE $weak GROUP BY 1 "
        "HAVING count(*) >= 50"},
       {"SELECT $key, bool_or(is_fasting), bool_and($x > $n), count(*) FROM visits WHERE $weak "
        "GROUP BY 1",
        "SELECT $key, max(is_fasting), min($x > $n), count(*) FROM visits WHERE $weak GROUP BY "
        "1"}});
}

Statements Window(Analyst& analyst) {
  return Fill(
      analyst,
      {{"SELECT visit_month, count(*), sum(count(*)) OVER (ORDER BY visit_month) FROM visits "
        "WHERE $weak AND $also GROUP BY 1"},
       {"SELECT $series, $key, count(DISTINCT participant_id), rank() OVER (PARTITION BY $series "
        "ORDER BY count(DISTINCT participant_id) DESC) FROM visits WHERE $weak GROUP BY 1, 2"},
       {"SELECT label, spent FROM (SELECT $fine AS label, sum(cost) AS spent, rank() OVER (ORDER "
        "BY "
        "count(*) DESC) AS place FROM (SELECT * FROM visits WHERE $weak) AS chosen GROUP BY 1) "
        "AS ranked WHERE place <= $n"}});
}

Statements OwnTable(Analyst& analyst) {
  return Fill(
      analyst,
      {{"SELECT $key, count(DISTINCT participant_id), sum($x) FROM visits WHERE diagnosis_code IN "
        "(SELECT code FROM my_codes) AND $weak GROUP BY 1"},
       {"SELECT category, count(*), count(DISTINCT participant_id) FROM visits JOIN my_codes ON "
        "diagnosis_code = code WHERE $weak GROUP BY 1"},
       {"SELECT $key, count(*), avg($x) FROM visits WHERE participant_id IN (SELECT id FROM "
        "my_people) AND $weak GROUP BY 1"},
       {"SELECT $series, count(*), sum($x) FROM visits JOIN my_people ON participant_id = id "
        "GROUP BY 1"}});
}

Statements OwnTableSetup(Analyst& analyst) {
  std::vector<std::string> codes;
  for (const std::string& code : analyst.Codes(analyst.Named("diagnosis"), 2, 300)) {
    codes.push_back(std::format("({}, 'list {}')", code, analyst.random().Below(6)));
  }
  std::set<std::string> people;
  for (int draw = 0; draw < 2000; ++draw) {
    analyst.ChooseVisit();
    people.insert(std::format("({})", analyst.Participant()));
  }
  return {{"CREATE TEMPORARY TABLE my_codes (code text, category text)"},
          {"INSERT INTO my_codes VALUES " + absl::StrJoin(codes, ", ")},
          {"CREATE TEMPORARY TABLE my_people (id bigint)"},
          {"INSERT INTO my_people VALUES " + absl::StrJoin(people, ", ")}};
}

Statements DrillThrough(Analyst& analyst) {
  return {{.sql = "SELECT visit_date, participant_id, site, diagnosis_code, compound, cost, "
                  "duration_min FROM visits" +
                  Where(analyst.NarrowCell()) + " ORDER BY 1, 2, 3, 4, 5, 6, 7 LIMIT 100",
           .ordered = true}};
}

Statements NestedCohort(Analyst& analyst) {
  return Fill(
      analyst,
      {{"SELECT count(*) FROM (SELECT participant_id FROM visits WHERE $a UNION DISTINCT "
        "SELECT participant_id FROM visits WHERE $b AND $weak) AS cohort"},
       {"WITH cohort AS (SELECT participant_id FROM visits WHERE $a UNION DISTINCT "
        "SELECT participant_id FROM visits WHERE $b) SELECT $key, count(DISTINCT participant_id), "
        "avg($x) FROM visits WHERE $weak AND participant_id IN (SELECT participant_id FROM cohort) "
        "GROUP BY 1"},
       {"SELECT $key, count(DISTINCT participant_id), count(*) FROM visits WHERE $weak AND "
        "participant_id IN (SELECT participant_id FROM visits WHERE $a AND "
        "participant_id IN (SELECT participant_id FROM visits WHERE $b)) GROUP BY 1"},
       {"SELECT $series, count(DISTINCT participant_id) FROM visits WHERE $weak AND "
        "participant_id IN (SELECT participant_id FROM visits GROUP BY participant_id "
        "HAVING max(CASE WHEN $a THEN 1 ELSE 0 END) = 1 AND "
        "max(CASE WHEN $b THEN 1 ELSE 0 END) = 0) GROUP BY 1"}});
}

// The peers count each value and keep the least of the commonest. ClickHouse has no exact mode.
// DuckDB's breaks ties by row order, and is no faster than this.
Statements Mode(Analyst& analyst) {
  static const std::vector<std::string> kColumns = {"$fine", "diagnosis_code", "duration_min",
                                                    "$x"};
  const std::string& column = analyst.random().Pick(kColumns);
  const std::string counts = std::format(
      "FROM (SELECT $key AS k, {0} AS v, count({0}) AS n FROM visits WHERE $weak GROUP BY 1, 2) "
      "AS counts GROUP BY 1",
      column);
  return Fill(
      analyst,
      {{std::format("SELECT $key, mode() WITHIN GROUP (ORDER BY {}) FROM visits WHERE $weak "
                    "GROUP BY 1",
                    column),
        "SELECT k, argMin(v, (-n, v)) " + counts, "SELECT k, arg_min(v, (-n, v)) " + counts}});
}

Statements View(Analyst& analyst) {
  return Fill(analyst,
              {{"SELECT $key, count(DISTINCT participant_id), avg($x) FROM over_forty WHERE $weak "
                "GROUP BY 1"},
               {"SELECT $key, count(*), sum(unpaid) FROM billed WHERE $weak GROUP BY 1"},
               {"SELECT $series, count(DISTINCT participant_id) FROM over_forty WHERE $weak AND "
                "participant_id IN (SELECT participant_id FROM billed WHERE $a) GROUP BY 1"}});
}

Statements ViewSetup(Analyst& /*analyst*/) {
  return {{"CREATE TEMPORARY VIEW over_forty AS SELECT * FROM visits WHERE age_years > 40"},
          {"CREATE TEMPORARY VIEW billed AS SELECT *, cost - reimbursed AS unpaid FROM over_forty "
           "WHERE cost > 0"}};
}

// ClickHouse can't prepare a statement, so it gets the text with the arguments in place.
Statements Prepared(Analyst& analyst) {
  const PreparedQuestion& question = kPrepared[analyst.random().Below(kPrepared.size())];
  const std::string member = analyst.Codes(analyst.Named(question.dimension), question.depth, 1)[0];
  const std::string date = analyst.Codes(analyst.Named("time"), 2, 1)[0];
  return {{.sql = std::format("EXECUTE {}({}, {})", question.name, member, date),
           .clickhouse = absl::StrReplaceAll(question.sql, {{"$1", member}, {"$2", date}})}};
}

Statements PreparedSetup(Analyst& /*analyst*/) {
  Statements steps;
  for (const PreparedQuestion& question : kPrepared) {
    steps.push_back({.sql = std::format("PREPARE {} AS {}", question.name, question.sql),
                     .clickhouse = "SELECT 1"});
  }
  return steps;
}

// Any rows would be a right answer, so they are counted to give one that can be checked.
Statements FirstRows(Analyst& analyst) {
  return Fill(
      analyst,
      {{"SELECT count(participant_id), count(visit_date), count($x) FROM (SELECT participant_id, "
        "visit_date, $x FROM visits WHERE $weak AND $also AND $x IS NOT NULL LIMIT $n00) AS "
        "shown"}});
}

}  // namespace shellcube::workload
