"""Percentiles, the mode and DISTINCT give PostgreSQL's answers, whichever way values are gathered.

The table is large enough for samples, guides and tallies, and its groups are skewed.
"""

import math
import re
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

ROWS = 120_000
SCHEMA = """
table = "readings"
entity = "who bigint"
measures = ["price numeric(12,2)", "score double precision", "height double precision",
            "wild double precision", "tenths double precision", "stamp bigint", "dose integer"]
[dimensions]
place = ["region integer", "site integer"]
arm = ["arm boolean"]
"""
MEASURES = ["price", "score", "height", "wild", "tenths", "stamp", "dose"]


def columns(random, batch):
    who = random.integers(0, 3000, ROWS // 2)
    bell = random.normal(size=len(who))
    site = np.minimum(random.zipf(1.3, len(who)), 400)
    specials = random.choice([0.0, -0.0, math.nan, math.inf, -math.inf, 1.5], len(who))
    values = {
        "site": site,
        "region": site % 3,
        "arm": who % 2 == 0,
        "price": [Decimal(int(cents)) / 100 for cents in np.exp(8 + bell)],
        "score": bell * (1 + site % 5) + site % 7,
        "height": 170 + 9 * np.sin(who),  # Fixed for each participant.
        "wild": np.where(random.random(len(who)) < 0.6, specials, bell),
        # One batch is stored in tenths, and the other in hundredths.
        "tenths": np.round(np.exp(5 + bell), 1 + batch),
        "stamp": 10**12 + random.integers(0, 10**6, len(who)),
        "dose": np.where(random.random(len(who)) < 0.7, 0, random.integers(-50, 9000, len(who))),
    }
    types = {"price": pa.decimal128(12, 2)}
    return {"who": who} | {
        name: pa.array(column, types.get(name), mask=random.random(len(who)) < 0.1)
        for name, column in values.items()
    }


@pytest.fixture(scope="module")
def database(shared_cluster, tmp_path_factory):
    """It has the same rows in a plain table, named plain."""
    folder = tmp_path_factory.mktemp("readings")
    (folder / "schema.toml").write_text(SCHEMA)
    shared_cluster.create(folder / "schema.toml")
    random = np.random.default_rng(1)
    for batch in range(2):
        pq.write_table(pa.table(columns(random, batch)), folder / f"{batch}.parquet")
        shared_cluster.load("readings", f"batch-{batch}", folder / f"{batch}.parquet")
    with shared_cluster.connect() as connection:
        connection.execute("SET shellcube.use_cubes = off; SET shellcube.result_cache = off")
        connection.execute("CREATE TEMPORARY TABLE plain AS SELECT * FROM readings")
        yield connection


def answer(database, sql):
    """PostgreSQL's sort leaves the two zeros in any order, so either may be an answer."""
    rows = database.execute(sql).fetchall()
    return sorted(re.sub(r"-(0\.0\b)", r"\1", repr(row)) for row in rows)


def assert_like_postgres(database, aggregates, keys):
    named = keys.removeprefix("ROLLUP").strip(" ()")
    outputs = f"{named}, GROUPING({named}), {aggregates}" if named else aggregates
    sql = f"SELECT {outputs} FROM {{}} GROUP BY {keys}"
    assert answer(database, sql.format("readings")) == answer(database, sql.format("plain"))
    plan = "\n".join(
        line for (line,) in database.execute(f"EXPLAIN ANALYZE {sql.format('readings')}")
    )
    assert "Pushed Aggregates" in plan
    return int(re.search(r"Facts Scanned: (\d+)", plan)[1]) / ROWS


@pytest.mark.parametrize("measure", MEASURES)
@pytest.mark.parametrize("keys", ["()", "arm", "ROLLUP (region, site)"])
def test_percentiles(database, measure, keys):
    ordered = f"WITHIN GROUP (ORDER BY {measure}"
    aggregates = f"percentile_cont(0.5) {ordered})"
    if keys != "()":
        aggregates += f", percentile_disc(ARRAY[0, 0.01, 0.25, 0.9, 1]) {ordered} DESC), count(*)"
    scans = assert_like_postgres(database, aggregates, keys)
    assert scans > 1 or keys == "()", "a sample should come first"


@pytest.mark.parametrize("measure", MEASURES)
@pytest.mark.parametrize("keys", ["arm", "ROLLUP (region, site)"])
def test_mode_and_distinct(database, measure, keys):
    ordered = f"WITHIN GROUP (ORDER BY {measure}"
    aggregates = (
        f"mode() {ordered}), mode() {ordered} DESC), count(DISTINCT {measure}), "
        f"count(DISTINCT {measure}) FILTER (WHERE who % 3 = 0), percentile_disc(0.3) {ordered})"
    )
    assert assert_like_postgres(database, aggregates, keys) == 1
