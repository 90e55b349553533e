"""Random tops of very many groups give the rows that DuckDB and PostgreSQL give.

SHELLCUBE_QUERY_SEED and SHELLCUBE_QUERY_SCALE give other and more queries.
"""

import os
import random
from contextlib import closing
from dataclasses import dataclass

import duckdb
import pytest

from bench.answers import difference
from bench.machine import CORES
from comparison.forms import Query
from comparison.judges import DuckDbJudge, Session, fail_on_any

SEED = os.environ.get("SHELLCUBE_QUERY_SEED", "1")
SCALE = int(os.environ.get("SHELLCUBE_QUERY_SCALE", "1"))
ROWS = 240_000  # The coordinator narrows a scan only if it expects 100,000 groups.

SCHEMA = """table = "wide"
entity = "person bigint"
measures = ["price numeric(12,2)", "change integer", "days integer", "reading double precision"]
[dimensions]
what = ["code text"]
place = ["ward integer"]
time = ["day date"]
"""

# Six people have so many facts that their slices are grouped a partition at a time. Keys are
# skewed, and labels arrive out of order. Quarters add exactly in any engine.
FACTS = f"""
CREATE MACRO draw(i, salt, n) AS (hash(i * 16 + salt) % n)::bigint;
CREATE MACRO skewed(i, salt, n) AS floor(n * (draw(i, salt, 1000000) / 1e6) ^ 3)::integer;
CREATE MACRO mostly(i, salt, n, x) AS CASE WHEN draw(i, salt, n) > 0 THEN x END;
CREATE TABLE facts AS SELECT
  CASE WHEN i % 10 < 6 THEN i % 10 ELSE draw(i, 0, 30000) END AS person,
  mostly(i, 1, 30, 'c' || skewed(i, 2, 1500) * 7919 % 1500) AS code,
  mostly(i, 3, 50, skewed(i, 4, 900) - 40) AS ward,
  DATE '2020-01-01' + skewed(i, 5, 700) AS day,
  mostly(i, 6, 25, ((1 + skewed(i, 7, 900000)) / 100)::numeric(12, 2)) AS price,
  mostly(i, 8, 4000, (skewed(i, 9, 5000) - skewed(i, 10, 5000))::integer) AS change,
  draw(i, 11, 30)::integer AS days,
  CASE draw(i, 12, 30000) WHEN 0 THEN 'NaN'::double WHEN 1 THEN 'inf'::double
    WHEN 2 THEN '-inf'::double ELSE mostly(i, 13, 3, skewed(i, 14, 90000) / 4 - 50) END AS reading
FROM range({ROWS}) AS rows (i)
"""

KEYS = [("code", "ward"), ("ward", "day"), ("day", "code"), ("lower(code)", "ward", "day")]
MEASURES = ["price", "change", "days", "reading"]
FUNCTIONS = ["sum", "sum", "avg", "min", "max", "count"]
COUNTS = ["count(*)", "count(DISTINCT person)", "count(*) FILTER (WHERE days > 9)"]
FILTERS = ["true", "true", "days > 3", "ward <> -40 AND code <> 'c0'"]


@dataclass(frozen=True)
class Top:
    """`groups` has the keys k0, k1 and so on, and the aggregates a0 and a1."""

    groups: str
    terms: tuple[tuple[str, str], ...]  # Each column of the order, and its direction.
    limit: int
    offset: int
    with_ties: bool
    setup = ()
    arguments = ""

    @property
    def order(self):
        return "ORDER BY " + ", ".join(map(" ".join, self.terms)) if self.terms else ""

    @property
    def sql(self):
        ties = "WITH TIES" if self.with_ties else "ONLY"
        return (
            f"{self.groups} {self.order} OFFSET {self.offset} FETCH FIRST {self.limit} ROWS {ties}"
        )


def any_aggregate(draw):
    if draw.random() < 0.25:
        return draw.choice(COUNTS)
    return f"{draw.choice(FUNCTIONS)}({draw.choice(MEASURES)})"


def any_having(draw):
    measure = draw.choice(MEASURES)
    return draw.choice(
        [
            f"count(*) >= {draw.choice([2, 20, 90])}",
            f"sum({measure}) > {draw.choice([100, 30000])}",
            f"sum({measure}) <= {draw.choice([1, -4000])}",
            f"min({measure}) < {draw.choice([1, -4500])}",
            f"max({measure}) BETWEEN 4500 AND 9000",
        ]
    )


def any_top(draw):
    keys = draw.choice(KEYS)
    names = [f"k{number}" for number in range(len(keys))]
    columns = [f"{key} AS {name}" for key, name in zip(keys, names, strict=True)]
    columns += [f"{any_aggregate(draw)} AS a{number}" for number in range(2)]
    groups = (
        f"SELECT {', '.join(columns)} FROM wide WHERE {draw.choice(FILTERS)} "
        f"GROUP BY {', '.join(keys)}"
    )
    if draw.random() < 0.3:
        groups += f" HAVING {any_having(draw)}"
    draw.shuffle(names)
    order = draw.choice([["a0"]] * 8 + [["a0", "a1"], []]) + names[: draw.choice([0, 0, 1, 3])]
    directions = ["DESC NULLS FIRST", "DESC NULLS LAST", "ASC NULLS LAST", "ASC NULLS FIRST"]
    return Top(
        groups,
        tuple((column, draw.choices(directions, [3, 2, 3, 1])[0]) for column in order),
        limit=draw.choice([1, 10, 60]),
        offset=draw.choice([0, 0, 0, 7]),
        with_ties=bool(order) and draw.random() < 0.15,
    )


def fault_in(top, session, judge):
    """The rows must be some groups that have the ranks wanted, whichever of any ties they are."""
    found = session.ask(top)
    if found.error:
        return found.error
    last = top.offset + top.limit
    ranked = f"SELECT *, rank() OVER ({top.order}) AS place FROM ({top.groups}) AS groups"
    rows = judge.ask(Query(f"SELECT * FROM ({ranked}) AS ranked WHERE place <= {last}")).rows
    by_keys = {row[:-3]: row for row in rows}
    if len({row[:-2] for row in found.rows} & by_keys.keys()) < len(found.rows):
        return f"rows that are repeated or aren't in the top, among {found.rows}"
    matches = [by_keys[row[:-2]] for row in found.rows]
    places = sorted(row[-1] for row in rows)[top.offset : None if top.with_ties else last]
    if [row[-1] for row in matches] != places:
        return f"places {[row[-1] for row in matches]}, expected {places}"
    return difference(found.rows, [row[:-1] for row in matches], ordered=True)


@pytest.fixture(scope="module")
def duck(shared_cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("wide")
    schema, file = folder / "schema.toml", folder / "facts.parquet"
    schema.write_text(SCHEMA)
    duckdb.connect().execute(f"{FACTS}; COPY facts TO '{file}'")
    shared_cluster.create(schema)
    shared_cluster.load("wide", "all", file)
    judge = DuckDbJudge("wide", schema)
    judge.add("all", [file])
    return judge


@pytest.fixture
def session(shared_cluster, duck):
    with closing(Session(shared_cluster.url())) as session:
        session.connection.execute("SET shellcube.use_cubes = off")
        yield session


def test_tops_equal_duckdbs(session, duck):
    draw = random.Random(SEED)
    tops = [any_top(draw) for _ in range((90 if CORES >= 8 else 40) * SCALE)]
    fail_on_any(tops, lambda top: fault_in(top, session, duck))


@pytest.mark.parametrize(
    "strategy", ["all_groups", "first_values", "prune", "hashes", "exchange", "passes"]
)
def test_each_strategy_gives_duckdbs_tops(session, duck, strategy):
    session.connection.execute(f"SET shellcube.strategy = {strategy}")
    draw = random.Random(f"{SEED} {strategy}")
    tops = [any_top(draw) for _ in range((20 if CORES >= 8 else 10) * SCALE)]
    fail_on_any(tops, lambda top: fault_in(top, session, duck))
    taken = {scan_of(session, top.sql, "FORMAT json").get("Strategy") for top in tops}
    assert strategy in taken


def scan_of(session, sql, options="ANALYZE, FORMAT json"):
    plan = session.connection.execute(f"EXPLAIN ({options}) {sql}").fetchone()[0][0]["Plan"]
    while "Path" not in plan:
        plan = plan["Plans"][0]
    return plan


def test_labels_settle_ties_in_the_cluster(session):
    sql = "SELECT ward, code FROM wide GROUP BY 1, 2 ORDER BY count(*) DESC, 2, 1 LIMIT 5000"
    scan = scan_of(session, sql)
    assert (scan["Strategy"], scan["Steps"][0], scan["Actual Rows"]) == ("prune", "sample", 5000)


def test_tops_equal_an_ordinary_tables(shared_cluster, session, duck):
    draw = random.Random(f"{SEED} ordinary")
    tops = [any_top(draw) for _ in range((10 if CORES >= 8 else 5) * SCALE)]
    with closing(Session(shared_cluster.url()).shadow(duck)) as ordinary:
        fail_on_any(tops, lambda top: fault_in(top, session, ordinary))


@pytest.mark.parametrize(
    "ending",
    [
        "ORDER BY sum(price) DESC LIMIT 10",
        "ORDER BY avg(price) DESC, code, ward LIMIT 10",
        "ORDER BY count(*), ward DESC LIMIT 10",
        "ORDER BY min(days) LIMIT 10",
        "ORDER BY code, ward LIMIT 10",
        "LIMIT 10",
    ],
)
def test_few_groups_leave_the_cluster_however_many_tie(session, ending):
    plan = scan_of(session, f"SELECT code, ward FROM wide GROUP BY 1, 2 {ending}")
    assert plan["Actual Rows"] < 900
    assert plan["Facts Selected"] != ROWS, "it took one scan, of every row"
