"""A statement may be stopped at any point. That kills no member, and leaves no memory behind."""

import contextlib
import os
import random
import threading
import time

import psycopg
import pytest

from drawn_tables import declare, draw
from harness import wait_until
from query_facts import metric

pytestmark = pytest.mark.quiet

NODES = ["node-0", "node-1", "node-2"]
STOPS = int(os.environ.get("SHELLCUBE_STOPS", "600"))
# Codes so far apart that planning each list allocates a large bitmap.
LISTS = [",".join(str((i * 30 + j) * 79193 % 1000003) for j in range(30)) for i in range(10)]
COUNTS = [f"count(*) FILTER (WHERE last IN ({codes})) AS n{i}" for i, codes in enumerate(LISTS)]
LAGGED = "SELECT *, lag(code) OVER (PARTITION BY id ORDER BY day, code) AS last FROM visits"
STATEMENTS = [
    f"""SELECT {", ".join(f"max(n{i})" for i in range(10))}
        FROM (SELECT {", ".join(COUNTS)} FROM ({LAGGED}) v GROUP BY id) p""",
    "SELECT count(*), sum(arm) FROM visits JOIN cohort USING (id) WHERE code - baseline > 0.5",
    "SELECT left(md5(concat_ws('|', code, day)), 1), count(*) FROM visits GROUP BY 1 ORDER BY 1",
    "SELECT day, code, count(DISTINCT id) FROM visits GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 5",
    """SELECT day % 7, id % 5, percentile_disc(0.5) WITHIN GROUP (ORDER BY code)
       FROM visits GROUP BY CUBE (1, 2) ORDER BY 1, 2""",
    "SELECT day % 9, sum(code) FROM visits GROUP BY 1 ORDER BY 1",
]


@pytest.fixture(scope="module")
def visits(make_module_cluster):
    cluster = make_module_cluster(3, disks=1, options=["--memory-mib", 256, "--threads", 2])
    declare(cluster, "visits", "id bigint", ["code integer"], ["day integer"])
    columns = """(hash(i) % 5000)::bigint AS id, (hash(i, 1) % 2000)::int AS day,
                 (hash(i, 2) % 1000003)::int AS code"""
    draw(cluster, "visits", 50_000, columns)
    with cluster.connect() as connection:
        connection.execute(
            """CREATE TABLE cohort AS SELECT g::bigint AS id, g % 5 AS arm, g % 99 / 8.0 AS baseline
               FROM generate_series(1, 4000) g"""
        )
    return cluster


def held_mib(cluster):
    wait_until(lambda: not any(metric(cluster, node, "node_query_memory_bytes") for node in NODES))
    return max(metric(cluster, node, "memory_held_bytes") for node in NODES) / 2**20


def stopped_after(connection, sql, seconds, by_cancel):
    """Its rows, or None if it was stopped."""
    canceller = threading.Timer(seconds, connection.cancel_safe)
    limit = "" if by_cancel else f"SET LOCAL statement_timeout = {1 + int(seconds * 1000)}; "
    try:
        if by_cancel:
            canceller.start()
        return connection.execute(limit + sql).set_result(-1).fetchall()
    except psycopg.errors.QueryCanceled:
        return None
    finally:
        if by_cancel:
            canceller.cancel()
            canceller.join()


def test_stops_at_random_points_kill_nothing_and_change_no_answer(visits):
    chance = random.Random(1)
    pids = {node: visits.pid(node) for node in NODES}
    with visits.connect(prepare_threshold=None) as connection:
        connection.execute("SET shellcube.result_cache = off")
        right, seconds = {}, {}
        for sql in STATEMENTS:
            began = time.monotonic()
            right[sql] = connection.execute(sql).fetchall()
            seconds[sql] = time.monotonic() - began
        before = held_mib(visits)
        stops = 0
        while stops < STOPS:
            [sql] = chance.choices(STATEMENTS, [10, 2, 1, 2, 2, 2])
            after = seconds[sql] * chance.uniform(0.1, 1)
            rows = stopped_after(connection, sql, after, by_cancel=chance.random() < 0.2)
            assert rows in (None, right[sql])
            stops += rows is None
            seconds[sql] *= 1.02 if rows is None else 0.85  # It stays near the statement's time.
    visits.status()
    assert {node: visits.pid(node) for node in NODES} == pids
    assert [visits.query(sql) for sql in STATEMENTS] == list(right.values())
    wait_until(lambda: held_mib(visits) < before + 16)


def test_a_request_that_is_stopped_while_it_is_copied_leaves_no_memory_behind(visits):
    declare(visits, "wide", "id bigint", ["a bigint", "b bigint", "c bigint"], ["n integer"])
    drawn = ", ".join(f"(hash(i, '{name}') >> 2)::bigint AS {name}" for name in "abc")
    draw(visits, "wide", 600_000, f"i // 2 AS id, {drawn}, (hash(i) % 100)::int AS n")
    visits.query("SELECT count(DISTINCT a % 7) FROM wide")
    before = held_mib(visits)
    # The nodes are sent PostgreSQL's result for each different input.
    sql = """SELECT left(md5(concat_ws('|', id, a, b, c, a % 9, b % 9, last)), 1), count(*)
             FROM (SELECT *, lag(n) OVER (PARTITION BY id ORDER BY a) AS last FROM wide
                   WHERE n < {}) v GROUP BY 1"""
    for share in (100, 80, 60):
        refusals = psycopg.errors.QueryCanceled, psycopg.errors.OutOfMemory
        with visits.connect() as connection, contextlib.suppress(*refusals):
            connection.execute("SET statement_timeout = '12s'")
            connection.execute(sql.format(share))
    wait_until(lambda: held_mib(visits) < before + 24)
