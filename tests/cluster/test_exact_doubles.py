"""Aggregates of doubles are rounded only at the end, whoever computes them."""

import math
import random
from fractions import Fraction

import pytest

SCHEMA = """
table = "labs"
entity = "id bigint"
measures = ["x double precision", "y double precision"]
[dimensions]
d = ["d text"]
day = ["day integer"]
"""
SIDES = "(SELECT d, x FROM labs WHERE day < 5 UNION ALL SELECT d, x FROM labs WHERE day >= 5) u"
SPECIALS = {
    "cancels": [1e16, 1.0, -1e16],
    "swells": [1.5e308, 1.5e308, -1.5e308],
    "minus zero": [-0.0, -0.0, -0.0],
    "zeros": [-0.0, -0.0, 0.0],
    "infinite": [1.0, 2.0, -math.inf],
    "no number": [math.inf, 1.0, -math.inf],
    "nothing": ["", "", ""],
}
SUMS = ["1", "1.5e+308", "-0", "0", "-Infinity", "NaN", None]
STATISTICS = [
    *(f"{name}(x)" for name in ("sum", "avg", "variance", "var_samp", "var_pop", "stddev")),
    *(f"{name}(x)" for name in ("stddev_samp", "stddev_pop")),
    *(f"{name}(y, x)" for name in ("covar_samp", "covar_pop", "regr_slope", "regr_intercept")),
    *(f"{name}(y, x)" for name in ("corr", "regr_r2")),
]
CHANCE = random.Random(31)
ROWS = [
    (p, day, CHANCE.uniform(-1, 1) * 10 ** CHANCE.randrange(12), CHANCE.uniform(0, 9))
    for p in range(40)
    for day in range(10)
]


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    cluster.create(SCHEMA)
    lines = [f"{p},plain,{day},{x!r},{y!r}" for p, day, x, y in ROWS]
    for p, (label, values) in enumerate(SPECIALS.items(), 100):
        lines += [f"{p},{label},{day},{x}," for day, x in zip((0, 0, 9), values, strict=True)]
    (cluster.folder / "labs.csv").write_text("\n".join(["id,d,day,x,y", *lines, ""]))
    cluster.load("labs", "first", cluster.folder / "labs.csv")
    return cluster


def grouped(facts, sql):
    with facts.connect() as session:
        session.execute("SET shellcube.max_streamed_rows = 0")
        return session.execute(sql).fetchall()


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT d, sum(x)::text FROM {SIDES} GROUP BY d",
        """SELECT d, sum(CASE WHEN day >= 0 THEN x ELSE 0 END)::text
           FROM (VALUES (0, 4), (5, 9)) v (low, high)
           JOIN labs ON day BETWEEN low AND high GROUP BY d""",
        """SELECT d, sum(x)::text FROM (VALUES (0, 4), (5, 9)) v (low, high)
           LEFT JOIN labs ON day BETWEEN low AND high GROUP BY d""",
    ],
)
def test_a_sum_of_groups_is_rounded_once(facts, sql):
    sums = dict(grouped(facts, sql))
    assert float(sums.pop("plain")) == math.fsum(x for _, _, x, _ in ROWS)
    assert sums == dict(zip(SPECIALS, SUMS, strict=True))


def test_a_group_that_is_joined_many_times_is_multiplied_exactly(facts):
    sql = """SELECT sum(a.x), sum(0.1::float8 * a.day) FROM labs a JOIN labs b ON a.day < b.day
             WHERE a.d = 'plain' AND b.d = 'plain' AND b.id < 7"""
    pairs = [(x, 0.1 * day) for _, day, x, _ in ROWS for _ in range(7 * (9 - day))]
    assert grouped(facts, sql) == [tuple(map(math.fsum, zip(*pairs, strict=True)))]


def test_a_participants_variance_is_rounded_at_the_end(facts):
    def variance(person):
        xs = [Fraction(x) for p, _, x, _ in ROWS if p == person]
        return float(10 * sum(x * x for x in xs) - sum(xs) ** 2) / 90

    each = "SELECT var_samp(x) v FROM labs WHERE d = 'plain' GROUP BY id"
    found = grouped(facts, f"SELECT v, count(*) FROM ({each}) p GROUP BY v ORDER BY v")
    assert found == [(v, 1) for v in sorted(map(variance, range(40)))]


@pytest.mark.parametrize("call", STATISTICS)
def test_streamed_rows_give_what_the_nodes_give(facts, call):
    rows = "FROM labs WHERE d <> 'swells'"
    wanted = grouped(facts, f"SELECT d, {call}::text {rows} GROUP BY d ORDER BY d")
    beside = f"SELECT d, {call}::text, string_agg(d, '') {rows} GROUP BY d ORDER BY d"
    assert [row[:2] for row in facts.query(beside)] == wanted
    frame = "PARTITION BY d ORDER BY day ROWS BETWEEN 999 PRECEDING AND 999 FOLLOWING"
    window = f"SELECT DISTINCT d, ({call} OVER ({frame}))::text {rows} ORDER BY d"
    assert facts.query(window) == wanted
