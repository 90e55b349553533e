"""Once `purged`, no file of any member has a withdrawn participant's shared rows."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from psycopg import errors

from analysts import add_analyst, add_table
from harness import wait_until

# Often enough to be among the statistics' commonest values, and in a value stored out of line.
ROWS = """SELECT n % 100 AS participant_id, CASE n % 100 WHEN {who} THEN mark ELSE n::text END,
            CASE n WHEN {who} THEN mark || (SELECT string_agg(md5(i::text), '')
                                            FROM generate_series(1, 400) i) END AS long
          FROM generate_series(1, 3000) n, reverse('{kram}') mark"""


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    add_table(cluster, "visits")
    return cluster


@pytest.fixture(scope="module")
def connect(cluster):
    connect = add_analyst(cluster, "ana")
    cluster.run("group add", "team", "ana")
    return connect


def share(cluster, connect, name, who, mark):
    """Neither the statements nor the author's own table keep the mark."""
    with connect() as ana:
        ana.execute(f"CREATE TEMP TABLE {name} AS {ROWS.format(who=who, kram=mark[::-1])}")
        ids = '{"participant_id": "visits"}'
        ana.execute(f"SELECT shellcube.share('{name}', 'team', ids => '{ids}'); DROP TABLE {name}")
    with cluster.connect() as admin:
        admin.execute(f"ANALYZE team.{name}")
        admin.execute("CHECKPOINT")
    assert holders(cluster, mark)


def holders(cluster, mark):
    found = []
    for file in cluster.folder.rglob("*"):
        with suppress(FileNotFoundError):
            if file.is_file() and mark.encode() in file.read_bytes():
                found.append(file)
    return found


def test_rows_statistics_and_logs_are_wiped_beside_a_reader(cluster, connect):
    share(cluster, connect, "kept", 1, "ZQRAREDIAGNOSIS")
    share(cluster, connect, "taken_back", 1, "ZQRAREDIAGNOSIS")
    with connect() as reader:
        reader.execute("SELECT shellcube.unshare('taken_back', 'team')")
        reader.execute("BEGIN; SELECT count(*) FROM team.kept")
        cluster.run("withdraw", "--table", "visits", 1)
        wait_until(lambda: cluster.status()["purged"], timeout=120)
        assert holders(cluster, "ZQRAREDIAGNOSIS") == []
        left = reader.execute("SELECT count(*), count(long) FROM team.kept").fetchone()
        assert left == (2970, 0)


def test_the_purge_names_and_waits_for_a_snapshot_that_has_the_rows(cluster, connect):
    share(cluster, connect, "held", 2, "ZQOTHERDIAGNOSIS")
    with connect() as idle:
        idle.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        cluster.run("withdraw", "--table", "visits", 2)
        [session] = wait_until(lambda: cluster.status()["holding_up_purge"], timeout=120)
        assert session["pid"] == idle.info.backend_pid
        assert not cluster.status()["purged"]
    wait_until(lambda: cluster.status()["purged"], timeout=120)
    assert holders(cluster, "ZQOTHERDIAGNOSIS") == []


def test_indexes_and_extended_statistics_are_wiped(cluster, connect):
    marks = {"indexed": "ZQINDEXED", "computed": "ZQCOMPUTED", "sampled": "ZQSAMPLED"}
    for name, mark in marks.items():
        share(cluster, connect, name, 3, mark)
    with cluster.connect() as admin:
        admin.execute("CREATE INDEX ON team.indexed (n)")
        admin.execute("CREATE INDEX ON team.computed (upper(n))")
        admin.execute("CREATE STATISTICS pairs (mcv) ON participant_id, n FROM team.sampled")
        admin.execute("ANALYZE team.computed, team.sampled")
    cluster.run("withdraw", "--table", "visits", 3)
    wait_until(lambda: cluster.status()["purged"], timeout=120)
    assert [mark for mark in marks.values() if holders(cluster, mark)] == []
    quoted = "SELECT count(*) FROM pg_stats_ext WHERE most_common_vals::text LIKE '%ZQSAMPLED%'"
    assert cluster.query(quoted) == [(0,)]
    with connect() as ana:
        ana.execute("SET enable_seqscan = off")
        assert ana.execute("SELECT count(*) FROM team.indexed WHERE n = '4'").fetchone() == (1,)


def test_an_index_that_cannot_be_rebuilt_is_dropped(cluster, connect):
    share(cluster, connect, "doubled", 4, "ZQDOUBLED")
    with cluster.connect() as admin:
        with pytest.raises(errors.UniqueViolation):
            admin.execute("CREATE UNIQUE INDEX CONCURRENTLY ON team.doubled (participant_id)")
        admin.execute("CREATE INDEX sound ON team.doubled (n)")
    cluster.run("withdraw", "--table", "visits", 4)
    wait_until(lambda: cluster.status()["purged"], timeout=120)
    assert holders(cluster, "ZQDOUBLED") == []
    indexes = "SELECT indexname FROM pg_indexes WHERE tablename = 'doubled'"
    assert cluster.query(indexes) == [("sound",)]
    assert cluster.query("SELECT count(*) FROM team.doubled WHERE n = '99'") == [(1,)]


def test_an_index_is_rebuilt_though_its_table_always_has_a_reader(cluster, connect):
    share(cluster, connect, "popular", 5, "ZQPOPULAR")
    with cluster.connect() as admin:
        admin.execute("CREATE INDEX ON team.popular (n)")
    read = "BEGIN; SELECT count(*) FROM team.popular"
    with connect() as idle, connect() as relief, ThreadPoolExecutor(1) as pool:
        idle.execute(read)
        cluster.run("withdraw", "--table", "visits", 5)
        [session] = wait_until(lambda: cluster.status()["holding_up_purge"], timeout=120)
        assert session["pid"] == idle.info.backend_pid
        readers = [idle, relief]

        def is_purged_after_a_turn():
            """One lets go only when the next has held the table, or waited for it, for a while."""
            next_read = pool.submit(readers[1].execute, read)
            time.sleep(0.3)
            readers[0].execute("COMMIT")
            next_read.result()
            readers.reverse()
            return cluster.status()["purged"]

        wait_until(is_purged_after_a_turn, timeout=120)
    assert holders(cluster, "ZQPOPULAR") == []
