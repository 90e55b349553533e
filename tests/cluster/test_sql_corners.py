"""Corners of SQL in which a pushed statement could differ from PostgreSQL, silently or by an error.

Each statement in corners.sql must give what an ordinary table of the same rows gives.
"""

import threading
from pathlib import Path

import psycopg
import pytest

from harness import wait_until

SCHEMA = """
table = "t"
entity = "pid bigint"
measures = ["cost numeric(12,2)", "days integer"]
[dimensions]
a = ["region text"]
b = ["seen date"]
c = ["born date"]
d = ["ended date"]
"""
FACTS = """pid,region,seen,born,ended,cost,days
1,north,2018-01-01,2000-01-01,2018-02-01,10.00,2
1,north,2019-01-01,2000-01-01,2019-02-01,20.00,5
2,south,2017-12-31,2000-01-01,,-5.00,0
3,North,2020-06-15,1980-03-10,2020-07-01,7.50,1
4,south,2021-02-01,1990-05-05,,1.00,3
5,east,2022-03-03,1970-01-01,2022-03-04,2.00,4
6,east,2023-04-04,1960-01-01,2023-04-05,3.00,1
"""
SETUP = """
CREATE DOMAIN pg_temp.above_zero AS numeric CHECK (VALUE > 0);
CREATE DOMAIN pg_temp.counted AS integer CHECK (VALUE >= 0);
CREATE TEMPORARY SEQUENCE counter;
CREATE COLLATION pg_temp.blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE TEMPORARY TABLE mine AS SELECT unnest(ARRAY['south', 'east']) region, 0 n;
CREATE TEMPORARY TABLE many AS SELECT generate_series(1, 2000) i;
CREATE TEMPORARY TABLE texts AS SELECT unnest(ARRAY['1', 'x']) word, true ok;
CREATE FUNCTION pg_temp.broken() RETURNS integer STABLE LANGUAGE plpgsql
  AS $$ BEGIN RAISE 'broken'; END $$;
"""


def read_corners():
    """A comment names the statements under it. One that starts "streams" may bring facts."""
    for section in (Path(__file__).parent / "corners.sql").read_text().split("-- ")[1:]:
        name, _, body = section.partition("\n")
        for number, sql in enumerate(filter(str.strip, body.split(";\n")), 1):
            yield pytest.param(sql, name.startswith("streams"), id=f"{name} {number}")


@pytest.fixture(scope="module")
def filled(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    (cluster.folder / "facts.csv").write_text(FACTS)
    cluster.create(SCHEMA)
    cluster.load("t", "first", cluster.folder / "facts.csv")
    with cluster.connect() as session:
        session.execute("CREATE SCHEMA plain; CREATE TABLE plain.t AS TABLE public.t")
    return cluster


@pytest.fixture(scope="module")
def sessions(filled):
    with filled.connect() as ours, filled.connect() as ordinary:
        ordinary.execute("SET search_path = plain")
        for session in ours, ordinary:
            session.execute(SETUP)
        yield ours, ordinary


def outcome(session, sql):
    """The rows as PostgreSQL prints them, or else the SQLSTATE."""
    try:
        with session.transaction(force_rollback=True):
            result = session.execute(sql).pgresult
    except psycopg.Error as error:
        return error.sqlstate
    columns = range(result.nfields)
    return sorted(
        ([result.get_value(r, i) for i in columns] for r in range(result.ntuples)), key=repr
    )


@pytest.mark.parametrize(("sql", "may_stream"), list(read_corners()))
def test_matches_an_ordinary_table(sessions, sql, may_stream):
    ours, expected = (outcome(session, sql) for session in sessions)
    assert not str(expected).startswith("42")
    assert ours == expected
    assert may_stream or "streamed rows" not in str(outcome(sessions[0], f"EXPLAIN {sql}"))


@pytest.mark.parametrize(
    "sql",
    [
        "UPDATE own SET n = n + total FROM (SELECT region, sum(days) total FROM t GROUP BY 1) g "
        "WHERE g.region = own.region RETURNING own.region, n",
        "SELECT region, n + (SELECT sum(days) FROM t WHERE t.region = own.region) FROM own "
        "WHERE region IN (SELECT region FROM t WHERE cost < 5) FOR UPDATE",
        "MERGE INTO own USING (SELECT region, sum(days) total FROM t GROUP BY 1) g "
        "ON g.region = own.region WHEN MATCHED THEN UPDATE SET n = n + total "
        "RETURNING own.region, n",
    ],
)
def test_rows_that_another_transaction_changed_are_joined_again(filled, sql):
    with filled.connect() as first, filled.connect() as second, filled.connect() as watcher:
        first.execute("DROP TABLE IF EXISTS plain.own")
        first.execute("CREATE TABLE plain.own AS SELECT unnest('{south,east}'::text[]) region, 0 n")
        second.execute("SET search_path = public, plain")
        rows = []
        waiter = threading.Thread(target=lambda: rows.extend(second.execute(sql)))
        with first.transaction():
            first.execute("UPDATE plain.own SET n = 100")
            waiter.start()
            wait_until(lambda: watcher.execute("SELECT 1 FROM pg_locks WHERE NOT granted").rowcount)
        waiter.join()
        assert sorted(rows) == [("east", 105), ("south", 103)]


@pytest.mark.parametrize(
    "key", ["region COLLATE pg_temp.blind", "age(seen, born)", "-(cost * 0)::float8 * cost"]
)
@pytest.mark.parametrize("other", ["pid", "ROLLUP (days)"])
def test_a_group_shows_a_value_that_one_of_its_own_facts_has(sessions, key, other):
    column = other.removeprefix("ROLLUP ")
    text = f'({key})::text COLLATE "C"'
    own = set(sessions[1].execute(f"SELECT {column}, {text} FROM t"))
    shown = sessions[0].execute(f"SELECT {column}, {text} FROM t GROUP BY {key}, {other}")
    assert {row for row in shown if row[0] is not None} <= own
