"""Splits and compactions change no answer, and a statement reads one layout throughout."""

import concurrent.futures
import contextlib
import time

import pytest

from drawn_tables import declare, draw
from harness import wait_until

SMALL = ["--threads", 2, "--memory-mib", 512]
PEOPLE = 20_000
# Several visits share a day, so the layout says which is the second. Each has a logarithm.
SECOND = """FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY day) AS n FROM {}) numbered
            WHERE n = 2"""
# PostgreSQL calls it between a statement's probe and its scan.
GATED = """CREATE FUNCTION gated_ln(numeric) RETURNS numeric STABLE LANGUAGE plpgsql AS
           $$ BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN ln($1); END $$"""


@pytest.fixture(scope="module")
def three(make_module_cluster):
    return make_module_cluster(3, disks=1, options=SMALL)


def stored_files(cluster):
    return set(cluster.paths("node-0")[0].glob("files-*/*"))


@contextlib.contextmanager
def before_compaction(cluster, table):
    """Within it, a new table has two batches that have yet to be merged."""
    levels = ["ward text", "code text", "day integer"]
    declare(
        cluster,
        table,
        "id bigint",
        ["cost numeric(12,2)"],
        levels,
        'fragment_by = ["ward", "code"]',
    )
    controllers = [member["name"] for member in cluster.status()["controllers"]]
    for batch in range(2):
        if batch == 1:
            wait_until(lambda: cluster.status()["changes"] == [])
            cluster.kill(*controllers)
        columns = f"""i % {PEOPLE} AS id, 'w' || hash(i, {batch}) % 5 AS ward,
            'c' || hash(i, {batch}, 1) % 9 AS code, (hash(i, {batch}, 2) % 19)::int AS day,
            ((100 + hash(i, {batch}, 3) % 9000000) / 100)::decimal(12,2) AS cost"""
        draw(cluster, table, 20 * PEOPLE, columns, batch=str(batch))
    yield
    unmerged = stored_files(cluster)
    cluster.start(*controllers)
    wait_until(lambda: stored_files(cluster) - unmerged)
    wait_until(lambda: (now := cluster.status())["shards_to_compact"] == 0 and now["changes"] == [])


def test_a_cached_probe_is_not_used_with_another_layout(three):
    sql = "SELECT count(*), count(cost::text), {}(trim_scale(cost)) " + SECOND.format("cached")
    with before_compaction(three, "cached"):
        assert three.query(sql.format("max"))[0][:2] == (PEOPLE, PEOPLE)
    assert three.query(sql.format("min"))[0][:2] == (PEOPLE, PEOPLE)


def test_a_statement_keeps_its_layout_when_nodes_are_silent(three):
    sql = "SELECT count(*), count(gated_ln(cost)) " + SECOND.format("silent")
    nodes = ["node-0", "node-1", "node-2"]
    with (
        concurrent.futures.ThreadPoolExecutor() as pool,
        three.connect() as analyst,
        three.connect() as gate,
    ):
        analyst.execute(f"SET shellcube.result_cache = off; {GATED}")
        gate.execute("SELECT pg_advisory_lock(1)")
        with before_compaction(three, "silent"):
            answer = pool.submit(lambda: analyst.execute(sql).fetchall())
            wait_until(lambda: gate.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchall())
        three.query("SELECT count(*) FROM silent")  # The gateway now knows the new layout.
        three.pause(*nodes)
        try:
            gate.execute("SELECT pg_advisory_unlock(1)")
            time.sleep(3)  # Longer than a scan waits before it looks for other holders.
        finally:
            three.resume(*nodes)
        assert answer.result() == [(PEOPLE, PEOPLE)]


def test_an_extract_has_every_row_after_sparse_slices_are_split(make_cluster):
    cluster = make_cluster(5, options=SMALL)
    declare(cluster, "readings", "id bigint", ["pulse integer"], ["minute integer"])
    columns = "i % 40 AS id, (i // 40)::int AS minute, (hash(i) % 90)::int AS pulse"
    oracle = draw(cluster, "readings", 2000, columns)
    expected = sorted(oracle.execute("FROM readings").fetchall())

    def extract():
        with cluster.connect() as connection:
            connection.execute("SET shellcube.piece_values = 200")
            return sorted(connection.execute("SELECT id, minute, pulse FROM readings").fetchall())

    def shards():
        return cluster.query("SELECT sum(shards) FROM shellcube.nodes")[0][0]

    assert extract() == expected
    before = shards()
    cluster.run("node add", *SMALL)
    wait_until(lambda: shards() > 1.5 * before)
    assert extract() == expected
