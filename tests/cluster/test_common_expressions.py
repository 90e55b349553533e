"""What analysts' tools write runs on the nodes, with PostgreSQL's answer and no table of values."""

import os

import pytest

from drawn_tables import declare, draw
from twin_tables import alike, outcome

ROWS = int(os.environ.get("SHELLCUBE_NUMERIC_ROWS", "20000"))

MEANS = """(SELECT id, avg(cost) - avg(paid) AS gap, avg(cost) * avg(days) AS both,
    sum(cost / 7) AS sevenths, avg(lab::numeric) AS lab, max(cost / (days + 1)) AS most,
    min(odd::numeric) AS least, sum(odd::numeric) AS odd FROM care GROUP BY id) p"""
PATHS = """(SELECT string_agg(site, '>' ORDER BY day, site) AS path,
    array_agg(ward ORDER BY day, ward) AS wards FROM care GROUP BY id) p"""
OF_EACH_PARTICIPANT = [
    f"SELECT count(gap), count(*) FILTER (WHERE gap > 5.3141593), avg(gap) FROM {MEANS}",
    f"SELECT round(gap, -2), count(*), sum(sevenths), avg(lab), avg(most) FROM {MEANS} GROUP BY 1",
    f"SELECT gap, sevenths, count(*) FROM {MEANS} GROUP BY 1, 2",
    f"SELECT id, sevenths FROM {MEANS} WHERE gap > lab ORDER BY sevenths DESC, id LIMIT 5",
    f"""SELECT width_bucket(gap, -100, 900.5, 7), count(p.both), sum(p.both / 3)
        FROM {MEANS} GROUP BY 1""",
    f"""SELECT sign(gap - lab), count(*) FILTER (WHERE p.both > most * 70 AND most > lab)
        FROM {MEANS} GROUP BY 1""",
    f"SELECT round(p.least, -3), round(odd, -4), count(*) FROM {MEANS} GROUP BY 1, 2",
    """SELECT a, count(*) FROM (SELECT first(days ORDER BY lab) - last(days ORDER BY lab) AS a
       FROM care GROUP BY id) p GROUP BY 1""",
    "SELECT id, md5(id || site) AS k FROM care ORDER BY 2 DESC NULLS LAST LIMIT 3",
    f"""SELECT percentile_disc('{{0.1,0.5}}'::float8[]) WITHIN GROUP (ORDER BY sevenths DESC),
        mode() WITHIN GROUP (ORDER BY gap) FROM {MEANS} GROUP BY ROLLUP (id % 3)""",
    f"SELECT median(gap), stddev(gap) FROM {MEANS}",
    """SELECT round(change), count(*) FROM (SELECT lab::numeric - lag(lab::numeric)
       OVER (PARTITION BY id ORDER BY day, cost, lab) AS change FROM care) c GROUP BY 1""",
    """SELECT avg(most - total) FROM (SELECT max(cost / 3) AS most, sum(cost / 3) AS total
       FROM care GROUP BY id, ward) c""",
    """SELECT flags, pairs, count(*) FROM (SELECT bit_or(1 << days % 5) & bit_xor(days) AS flags,
       count(DISTINCT (site, days)) AS pairs FROM care GROUP BY id) p GROUP BY 1, 2""",
    f"SELECT path, count(*) FROM {PATHS} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20",
    f"SELECT wards, count(*) FROM {PATHS} GROUP BY 1",
    f"SELECT path LIKE '%-1>%>s-_', path NOT LIKE 's-1%2>%', count(*) FROM {PATHS} GROUP BY 1, 2",
]
KEYS = [
    "round(lab::numeric, 1)",
    "round(odd::numeric, 1) * 10",
    "odd::numeric",
    "lab::numeric(18,4)",
    "cost::decimal",
    "cost::decimal(38,10) * 1000000000",
    "round(cost::numeric, -2)",
    "trunc(lab::numeric, -1)",
    "cost / 7 - days * 1000",
    "div(cost, 0.7) + mod(lab::numeric, 0.7) + sign(paid - cost / 2)",
    "log(2, lab::numeric)::float8",
    *(f"{name}(odd)" for name in ["sign", "cbrt", "atan", "sinh", "cosh", "tanh", "asinh", "erf"]),
    *(f"{name}(lab)" for name in ["sin", "cos", "tan", "cot", "erfc", "lgamma", "degrees"]),
    *(f"{name}(lab / 100)" for name in ["asin", "acos", "atanh", "gamma", "radians"]),
    "acosh(lab + 1) + atan2(odd, lab)",
    "ln(abs(odd) + 1) + sqrt(abs(odd)) + exp(-lab)",
    "lab::real * 2 + (cost::real / paid::real)::float8",
    "(big & days | id # ~days) + (days << 28) + (big >> days % 64)",
    "num_nulls(cost, days, odd, site) * 10 + num_nonnulls(lab, days)",
    "width_bucket(odd, '{-1,0,0.5,100,Infinity}') + width_bucket(cost / 7, '{90,3.5,20}')",
    "greatest(days, ward, big % 50, id % 41, 7, days * ward % 43)",
    "least(cost / 7, paid / 3, lab::numeric)::float8",
    "format('%s at %s', days, site)",
    "array_to_string(ARRAY[id, days], ' ')",
    "(site, day, days)",
    "ARRAY[days, ward]",
    "site || '/' || ward || '/' || days",
    "concat(id, '-', site, ':', days)",
    "concat_ws(' ', id, site, days)",
    "big::text",
    "md5(site || id || '-' || days)",
    "substr(md5(concat_ws('|', site, big, days)), 10, 12)",
    "hashtext(site || big)",
]
TOTALS = [
    "sum(cost::decimal), avg(lab::numeric), avg(odd::numeric), sum(big::decimal(38,10))",
    "count(DISTINCT (site, day, days)), count(DISTINCT site || '/' || days), count(cost / 3)",
    "count(*) FILTER (WHERE 7 = ANY (ARRAY[days, ward, big % 9]))",
    "count(*) FILTER (WHERE ARRAY[days, ward] && '{1,2}' OR ARRAY[days, ward] @> '{3,4}')",
    "count(*) FILTER (WHERE (days, lab) > (ward, 20) AND odd::numeric < lab::numeric)",
    "count(*) FILTER (WHERE site || days IN ('s-12', 's-110', 's-1', 's-101', NULL))",
    "count(*) FILTER (WHERE concat_ws('-', days, ward, site) <> '1-s-2' AND big::text <> '07')",
    "avg(days::real)",
    "first(days ORDER BY lab), last(site ORDER BY cost NULLS FIRST, lab DESC)",
    "bit_or(days), bit_and(days | 8), bit_xor(big)",
    "(array_agg(site ORDER BY cost DESC, id, day))[1], any_value(days ORDER BY day, id DESC, days)",
    "(array_agg(odd ORDER BY lab DESC NULLS LAST, big) FILTER (WHERE days > 3))[1]",
]


@pytest.fixture(scope="module")
def facts(shared_cluster):
    measures = ["cost numeric(12,2)", "paid numeric(12,2)", "days integer", "big bigint"]
    measures += ["lab double precision", "odd double precision", "began timestamp"]
    declare(
        shared_cluster, "care", "id bigint", measures, ["site text", "ward integer", "day date"]
    )
    columns = """i // 5 AS id, 's-' || nullif(hash(i) % 13, 0) AS site,
        (hash(i + 1) % 9)::int AS ward, date '2020-01-01' + (hash(i + 2) % 99)::int AS day,
        (nullif(hash(i + 3) % 100000, 7) / 100)::numeric(12,2) AS cost,
        ((1 + hash(i + 4) % 50000) / 100)::numeric(12,2) AS paid,
        nullif(hash(i + 5) % 40, 39)::int AS days,
        (hash(i + 6) >> 2)::bigint - (1::bigint << 61) AS big,
        timestamp '2020-01-01' + to_seconds(hash(i + 9) % (100 * 86400)) AS began,
        0.5 + hash(i + 7) % 1000000007 / 2e7 AS lab,
        CASE i % 997 WHEN 1 THEN 'NaN' WHEN 20 THEN 'Infinity' WHEN 40 THEN '-Infinity'
          WHEN 3 THEN NULL ELSE (hash(i + 8) % 20001 / 1e4 - 1) * power(10, i % 9 - 4) END AS odd"""
    draw(shared_cluster, "care", ROWS, columns)
    with shared_cluster.connect() as session:
        session.execute("CREATE SCHEMA IF NOT EXISTS plain; CREATE TABLE plain.care AS TABLE care")
    return shared_cluster


def check(facts, sql, setting="SELECT"):
    def rows(session):
        session.execute(setting)
        return outcome(session, f"SELECT q::text FROM ({sql}) q ORDER BY 1")

    assert isinstance(alike(facts, rows), list)
    with facts.connect() as session:
        session.execute(setting)
        plan = "\n".join(line for (line,) in session.execute(f"EXPLAIN ANALYZE {sql}"))
    assert "Not Pushed" not in plan
    assert "Inputs Evaluated" not in plan, plan
    return plan


@pytest.mark.parametrize("sql", OF_EACH_PARTICIPANT)
def test_values_of_each_participant(facts, sql):
    check(facts, sql)


@pytest.mark.parametrize("key", KEYS)
def test_keys(facts, key):
    check(facts, f"SELECT {key} AS k, count(*) FROM care GROUP BY ROLLUP (1)")


@pytest.mark.parametrize("totals", TOTALS)
def test_totals(facts, totals):
    check(facts, f"SELECT ward, {totals} FROM care GROUP BY ROLLUP (ward)")


@pytest.mark.parametrize(
    "key", ["site || '/' || days", "round(lab)::numeric / 3", "md5(site || days)"]
)
def test_keys_of_an_exchange(facts, key):
    sql = f"SELECT n, count(*) FROM (SELECT count(*) n FROM care GROUP BY {key}) g GROUP BY 1"
    assert "Exchange by" in check(facts, sql, "SET shellcube.repartition_rows = 0")


def test_explain_counts_the_inputs_of_a_function_that_the_nodes_lack(facts):
    [(inputs,)] = facts.query("SELECT count(*) FROM (SELECT DISTINCT days FROM care) d")
    plan = facts.query("EXPLAIN ANALYZE SELECT min(to_hex(days)), max(to_hex(days)) FROM care")
    assert f"Inputs Evaluated on Gateway: {inputs}" in [line.strip() for (line,) in plan]


@pytest.mark.parametrize("key", ["days || '' || ward", "concat_ws('-', days, ward)"])
def test_a_text_that_different_parts_can_give_is_one_group(facts, key):
    sql = f"SELECT {key}, count(*) FROM care GROUP BY 1 ORDER BY 1"
    assert len(alike(facts, lambda session: outcome(session, sql))) > 40


def test_first_and_last_are_the_same_over_an_analysts_own_rows(facts):
    calls = "first(days ORDER BY lab), last(days ORDER BY lab), last(site ORDER BY odd, big DESC)"
    sql = f"SELECT ward, {calls} FROM {{}}.care GROUP BY 1 ORDER BY 1"
    assert facts.query(sql.format("public")) == facts.query(sql.format("plain"))


def test_to_char_is_evaluated_for_each_day_that_it_shows(facts):
    month = "to_char(began, 'FMMonth YYYY')"
    sql = f"SELECT {month}, count(*) FROM care GROUP BY 1 ORDER BY 1"
    assert len(alike(facts, lambda session: outcome(session, sql))) == 4
    plan = facts.query(f"EXPLAIN ANALYZE {sql}")
    assert "Inputs Evaluated on Gateway: 100" in [line.strip() for (line,) in plan]
