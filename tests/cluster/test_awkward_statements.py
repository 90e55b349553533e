"""Statements whose planning meets an error, a function that has gone, or no end of work."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from twin_tables import add_twins, alike, await_lock_wait, outcome


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    return add_twins(make_module_cluster(nodes=3, disks=1))


def peak_mib(session):
    status = Path(f"/proc/{session.info.backend_pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) >> 10


@pytest.mark.parametrize(
    "condition",
    [
        "CASE WHEN is_number THEN code LIKE c::int || '%' ELSE code LIKE '2%' END",
        "left(code, c::int) = '1'",
    ],
)
def test_a_list_with_a_row_that_fails_loses_no_match(facts, condition):
    sql = f"""SELECT c, count(*), count(DISTINCT id) FROM visits
              JOIN (VALUES ('1', true), ('x', false)) v (c, is_number) ON {condition}
              GROUP BY 1 ORDER BY 1"""

    def steps(session):
        session.execute("SET shellcube.disabled_passes = entity_aggregates")
        return outcome(session, sql), outcome(session, sql.replace(", count(DISTINCT id)", ""))

    assert all(result == "22P02" or len(result) == 2 for result in alike(facts, steps))


def test_a_chain_of_with_queries_is_not_doubled_at_each_link(facts):
    links = ["c0 AS (SELECT id, sum(days) + id AS s FROM visits GROUP BY 1)"] + [
        f"c{i + 1} AS (SELECT id, s FROM c{i} WHERE s > (SELECT min(s) FROM c{i}))"
        for i in range(12)
    ]

    def steps(session):
        rows = session.execute(f"WITH {', '.join(links)} SELECT count(*) FROM c12").fetchall()
        return rows, peak_mib(session) < 400

    assert alike(facts, steps)[1]


def test_an_aggregate_that_is_dropped_meanwhile_ends_only_its_statement(make_cluster):
    cluster = add_twins(make_cluster(nodes=3, disks=1))
    aggregate = "CREATE AGGREGATE total(integer) (sfunc = int4pl, stype = integer)"
    sql = "SELECT total(days) FROM visits WHERE code IN (SELECT code FROM codes)"
    with cluster.connect() as script, cluster.connect() as reader, ThreadPoolExecutor() as pool:
        script.execute(f"CREATE TABLE codes (code text); {aggregate}")
        with script.transaction():
            script.execute(f"TRUNCATE codes; DROP AGGREGATE total(integer); {aggregate}")
            reading = pool.submit(outcome, reader, sql)
            await_lock_wait(cluster, reader)
        assert reading.result() in ("42883", "XX000")  # The second is PostgreSQL's own.
        assert outcome(reader, sql) == outcome(script, sql) == [(None,)]
