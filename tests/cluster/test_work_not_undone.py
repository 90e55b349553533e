"""What has been acknowledged stays in the cluster, whatever a slow or a later command does."""

import contextlib
import os
import subprocess
import time

import pytest

from analysts import HEADER, add_table
from derived import new_analyst, on_nodes, rows
from harness import wait_until
from saved_schemas import outcome, two_gateways
from small_table import ROWS
from xfails import open_bug

# A snapshot of slowly changing rows, as dbt keeps one.
SOURCE = """SELECT *, md5(participant_id::text || '|' || seen) AS row_id
            FROM (SELECT participant_id, max(clinic) AS seen FROM visits WHERE {} GROUP BY 1) s"""
FIRST_RUN = f"""CREATE TABLE snap AS
                SELECT *, NULL::text AS valid_to FROM ({SOURCE.format("region < 'r2'")}) source"""
SECOND_RUN = f"""
CREATE TEMPORARY TABLE stage AS WITH source AS ({SOURCE.format("true")})
    SELECT 'insert' AS change, source.* FROM source LEFT JOIN snap USING (participant_id)
    WHERE snap.seen IS DISTINCT FROM source.seen
    UNION ALL
    SELECT 'update', participant_id, source.seen, snap.row_id
    FROM source JOIN snap USING (participant_id) WHERE snap.seen <> source.seen;
UPDATE snap SET valid_to = stage.seen FROM stage
    WHERE stage.row_id = snap.row_id AND change = 'update';
INSERT INTO snap SELECT participant_id, seen, row_id FROM stage WHERE change = 'insert'
"""


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return two_gateways(make_module_cluster)


@contextlib.contextmanager
def stalled_while_linking(command, pipe):
    """The dynamic linker waits to read a library from a named pipe. Afterwards it finds that empty
    and ignores it, and the command runs to its end."""

    def open_once_it_is_read():
        with contextlib.suppress(OSError):
            return os.open(pipe, os.O_WRONLY | os.O_NONBLOCK)

    os.mkfifo(pipe)
    with subprocess.Popen(command, env=os.environ | {"LD_PRELOAD": str(pipe)}) as process:
        try:
            with open(wait_until(open_once_it_is_read), "wb"):
                pipe.unlink()
                yield
            process.wait(120)
        finally:
            process.kill()


@open_bug("stall-while-linking-undoes-a-load", "the later load is undone")
def test_a_retraction_that_stalls_while_linking_spares_a_later_load(cluster, tmp_path):
    add_table(cluster, "stalled")
    (later := tmp_path / "later.csv").write_text(f"{HEADER}\n3,north,c1,F,3\n")
    retract = cluster.command("retract", "--table", "stalled", "--where", "region = 'north'")
    with stalled_while_linking(retract, tmp_path / "slow.so"):
        time.sleep(1.1)  # Commands that begin within a second may go in either order.
        cluster.load("stalled", "later", later)
    found = cluster.query("SELECT count(*) FROM stalled WHERE participant_id = 3")
    assert found == [(1,)], "the later load is undone"


@open_bug("snapshot-leaves-the-cluster", "it has left the cluster")
def test_a_snapshot_stays_in_the_cluster_after_its_second_run(cluster):
    ana = new_analyst(cluster, "visits")
    counts = "SELECT count(*), count(valid_to) FROM snap"
    with ana(0) as first, ana(1) as second:
        first.execute(FIRST_RUN)
        wait_until(lambda: outcome(second, counts) == [(1000, 0)])
        first.execute(SECOND_RUN)
        expected = rows(first, counts)
        assert expected[0][1] > 0
        found = wait_until(lambda: (now := outcome(second, counts)) in (expected, "42P01") and now)
        assert found == expected, "it has left the cluster"


@open_bug("second-restore-hides-an-updated-table", "the backup's table is back")
def test_a_second_restore_keeps_a_table_that_has_turned_ordinary(cluster, make_cluster, tmp_path):
    ana = new_analyst(cluster, "visits")
    with ana() as session:
        session.execute("CREATE TABLE cohort AS SELECT participant_id, cost FROM visits")
        password = session.info.password
    cluster.run("backup", "--to", tmp_path / "backup")
    copy = make_cluster(nodes=3, disks=1)

    def restore():
        copy.run("restore", "--from", tmp_path / "backup")
        copy.run("user confirm")
        return copy.connect(user=ana.name, password=password)

    with restore() as session:
        wait_until(lambda: outcome(session, "SELECT count(*) FROM cohort") == [(ROWS,)])
        session.execute("UPDATE cohort SET cost = 0")
        assert not on_nodes(session)
    for (table,) in copy.query("SELECT table_name FROM shellcube.tables"):
        copy.run("drop", "--table", table)
    with restore() as session:
        assert not on_nodes(session), "the backup's table is back"
        assert rows(session, "SELECT sum(cost) FROM cohort") == [(0,)]
