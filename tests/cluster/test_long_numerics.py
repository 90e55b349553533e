"""The nodes' numeric arithmetic has PostgreSQL's digits and scales."""

import os

import pytest

from drawn_tables import declare, draw
from twin_tables import alike, outcome

# About one logarithm or power in 20,000 lies so near a half that PostgreSQL's series decides it.
ROWS = int(os.environ.get("SHELLCUBE_NUMERIC_ROWS", "20000"))
VALUES = [
    "a / b",
    "(a / b + c) / 2",
    "c / a / 365.25 - b / 7",
    "(a / 7) * (b / 3) / 11",
    "a * c * c * b",
    "ln(a)",
    "ln(b)",
    "ln(a / b)",
    "log(a)",
    "log(b + 1, a)",
    "sqrt(a)",
    "sqrt(a / b)",
    "exp(b)",
    "exp(-b / 7)",
    "power(a, 3)",
    "power(b - 1 / 3.0, 4)",
    "power(b, 11)",
    "power(b, n - 3)",
    "power(a, 0.75)",
    "power(1.03, b)",
    "round(ln(a), 4) + floor(c / a / 3) + ceil(-sqrt(a)) + trunc(c / b / 9, 2)",
    "ln(a)::float8",
    "(c / b)::float8",
    "(ln(a) * 100)::numeric(8, 3)",
    "ln(a) > sqrt(b)",
    "coalesce(a / nullif(n, 0), 0.5)",
    "CASE WHEN c > 0 THEN ln(c) WHEN n > 2 THEN greatest(c / 3, -b) END",
]
RATIO = """SELECT avg(cost / expected), stddev(power(cost - expected, 2)), max(cost / expected),
    avg(ln(cost)) FROM bills
  JOIN (SELECT code, avg(cost) AS expected FROM bills GROUP BY 1) e USING (code)"""


def number(purpose, digits, scale):
    """Of any length up to that."""
    size = f"power(10, 1 + hash(i * 9 + {purpose}) % {digits})::ubigint"
    return f"(hash(i * 9 + {purpose + 1}) % {size} + 1)::bigint * {10**-scale:.{scale}f}"


@pytest.fixture(scope="module")
def facts(shared_cluster):
    measures = ["a numeric(14,2)", "b numeric(8,3)", "c numeric(18,7)", "n integer"]
    declare(shared_cluster, "numbers", "id bigint", measures, ["kind integer"])
    columns = f"""i AS id, (i % 7)::int AS kind, nullif(i % 11, 9)::int AS n,
        ({number(0, 9, 2)})::numeric(14,2) AS a, ({number(2, 4, 3)})::numeric(8,3) AS b,
        ({number(4, 12, 7)} * (i % 3 - 1))::numeric(18,7) AS c"""
    draw(shared_cluster, "numbers", ROWS, columns)
    with shared_cluster.connect() as session:
        session.execute("CREATE SCHEMA plain; CREATE TABLE plain.numbers AS TABLE numbers")
    return shared_cluster


def rows_alike(facts, sql):
    assert isinstance(alike(facts, lambda session: outcome(session, sql)), list)


@pytest.mark.parametrize("value", VALUES)
def test_rows_and_totals(facts, value):
    rows_alike(facts, f"SELECT {value} FROM numbers ORDER BY 1 LIMIT 9")
    if ">" in value and "CASE" not in value:
        rows_alike(facts, f"SELECT sum(id) FROM numbers WHERE {value}")
    elif "float8" in value:
        rows_alike(facts, f"SELECT min({value}) FROM numbers GROUP BY id ORDER BY id")
    else:
        totals = f"sum({value})::text, variance({value})::text, max({value})"
        rows_alike(facts, f"SELECT {totals} FROM numbers GROUP BY id % 4000 ORDER BY id % 4000")


@pytest.mark.parametrize(
    "total", ["sum((a / 4) * (n / 5.0))", "max(round(b, 54))", "avg(a * 0 * 1e-60 + b)"]
)
def test_a_participants_total_whose_last_decimals_are_zeros_can_be_computed_with(facts, total):
    totals = f"SELECT {total} AS t FROM numbers WHERE id < 500 GROUP BY id"
    rows_alike(facts, f"SELECT sum(t / 3)::text, count(*) FILTER (WHERE t > 2) FROM ({totals}) s")


def test_a_participants_deviation_may_have_over_a_hundred_decimals(facts):
    spread = "SELECT stddev(round(b, 60) + k) AS t FROM numbers, generate_series(1, 5) k"
    rows_alike(facts, f"SELECT sum(t)::text FROM ({spread} WHERE id < 9 GROUP BY id) s")


@pytest.mark.parametrize("strategy", ["first_values", "prune", "hashes", "exchange", "passes"])
def test_tops_by_any_strategy(facts, strategy):
    sql = "SELECT n, count(*), sum(ln(a))::text FROM numbers GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2"

    def top(session):
        session.execute(f"SET shellcube.strategy = {strategy}; SET shellcube.result_cache = off")
        return outcome(session, sql)

    assert isinstance(alike(facts, top), list)


def test_they_take_no_probe(facts):
    sql = (
        "EXPLAIN ANALYZE SELECT avg(ln(a)), stddev(a / b), sum(power(b - 1 / 3.0, 2)) FROM numbers"
    )
    assert ("Requests: 1",) in [(line.strip(),) for (line,) in facts.query(sql)]


def test_a_long_look_up_is_not_repeated_past_what_a_request_holds(facts):
    value = "ln(nullif(b / nullif(cbrt(a)::numeric, 0), 0))"
    rows_alike(facts, f"SELECT stddev({value})::text FROM numbers")


@pytest.mark.parametrize(
    "value",
    ["ln(abs(c))", "sqrt(c)", "power(c, 0.5)", "power(c, -2)", "ln(a) / c", "ln(a)::numeric(2, 1)"],
)
def test_errors(facts, value):
    sql = f"SELECT sum({value}) FROM numbers"
    assert alike(facts, lambda session: outcome(session, sql)).startswith("22")


def test_millions_of_different_inputs(facts):
    declare(facts, "bills", "bill bigint", ["cost numeric(12,2)"], ["code integer"])
    cost = "((1 + hash(i) % 100000000) / 100)::numeric(12,2)"
    oracle = draw(facts, "bills", 5_500_000, f"i // 20 bill, {cost} AS cost, (i % 47)::int code")
    [row] = facts.query(RATIO)
    assert list(map(float, row)) == pytest.approx(oracle.execute(RATIO).fetchone())
    chi = "SELECT sum((cost / 3) * (cost / 7) / 11) FROM bills WHERE code < 10"
    assert float(facts.query(chi)[0][0]) == pytest.approx(oracle.execute(chi).fetchone()[0])
