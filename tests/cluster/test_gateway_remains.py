"""A purge reaches what a crash, or an unfinished deletion, has left in a gateway's folder."""

import os
import shutil
import signal

import pytest

from backed_up import load
from harness import wait_until


@pytest.fixture(scope="module")
def small(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    load(cluster, "visits", "one", 1, 2, 3, 4)
    return cluster


def begin_table(cluster, session, name):
    """Gives the file of a table that is filled, and not yet committed."""
    session.execute(f"BEGIN; CREATE TABLE {name} AS SELECT 'Withdrawn-7Qx93' AS id; CHECKPOINT")
    [(path,)] = session.execute(f"SELECT pg_relation_filepath('{name}')")
    file = cluster.folder / "data" / "gateway-0" / "postgres" / path
    assert b"Withdrawn-7Qx93" in file.read_bytes()
    return file


def purge_waits_for(cluster, words):
    wait_until(lambda: words in cluster.run("status").stdout or cluster.status()["purged"])
    return not cluster.status()["purged"]


def test_the_file_of_a_table_that_a_crash_ended_is_emptied(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    load(cluster, "visits", "one", 1, 2)
    session = cluster.connect()
    file = begin_table(cluster, session, "lost")
    os.kill(session.info.backend_pid, signal.SIGQUIT)
    cluster.restart("gateway-0")
    session.close()
    cluster.run("withdraw", "--table", "visits", 1)
    wait_until(lambda: cluster.status()["purged"])
    assert file.read_bytes() == b""


def test_that_of_an_open_transaction_is_kept(small):
    with small.connect() as session:
        file = begin_table(small, session, "kept")
        small.run("withdraw", "--table", "visits", 2)
        assert purge_waits_for(small, "a transaction")
        session.execute("COMMIT")
    wait_until(lambda: small.status()["purged"])
    assert b"Withdrawn-7Qx93" in file.read_bytes()


def test_the_purge_waits_for_a_database_that_was_set_aside(small):
    folder = small.folder / "data" / "gateway-0"
    small.run("down", "--name", "gateway-0")
    (folder / "postgres" / "PG_VERSION").unlink()
    small.up()
    small.run("withdraw", "--table", "visits", 3)
    assert purge_waits_for(small, "postgres.old")
    shutil.rmtree(folder / "postgres.old")
    wait_until(lambda: small.status()["purged"])
