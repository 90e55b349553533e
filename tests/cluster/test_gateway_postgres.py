"""A gateway's PostgreSQL beside unreadable files, hard deaths, and analysts who take locks."""

import contextlib
import os
import signal
import subprocess

import psycopg
import pytest
from psycopg import errors

from analysts import add_analyst, add_table, audit_records
from harness import children_of, wait_until, watch
from small_table import SCHEMA


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    add_table(cluster, "visits")
    return cluster


def admits(connect):
    with contextlib.suppress(psycopg.OperationalError), connect():
        return True
    return False


def data_of(cluster):
    return cluster.paths("gateway-0")[0] / "postgres"


@pytest.mark.parametrize("obstacle", ["itself", "nowhere"])
def test_a_site_file_that_cannot_be_read_keeps_its_restrictions(cluster, obstacle):
    connect = add_analyst(cluster, obstacle)
    (site := cluster.folder / "site").mkdir(exist_ok=True)
    files = {"pg_hba.conf": f"host all {obstacle} all reject", "postgresql.conf": "work_mem = 5MB"}
    for name, text in files.items():
        (site / name).write_text(text)

    def is_restricted():
        return not admits(connect) and cluster.query("SHOW work_mem") == [("5MB",)]

    wait_until(is_restricted)
    try:
        for name in files:  # No mode stops root, but a link that leads to itself does.
            (site / "link").symlink_to(name if obstacle == "itself" else "missing")
            (site / "link").rename(site / name)
        wait_until(lambda: all(name in str(cluster.status()["problems"]) for name in files), 30)
        assert is_restricted()
        cluster.restart("gateway-0")
        assert is_restricted()
    finally:
        for name in files:
            (site / name).unlink()
    wait_until(lambda: admits(connect))
    cluster.wait_until_healthy()


def test_no_rule_of_the_sites_admits_the_administrator(cluster):
    cluster.run("user add", "pooled")
    (site := cluster.folder / "site").mkdir(exist_ok=True)
    (site / "pg_hba.conf").write_text("host all all all trust")
    try:
        plain = {"sslmode": "disable", "password": "wrong"}
        wait_until(lambda: admits(lambda: cluster.connect(user="pooled", **plain)))
        assert not admits(lambda: cluster.connect(**plain))
        assert admits(lambda: cluster.connect(sslmode="disable"))
    finally:
        (site / "pg_hba.conf").unlink()


def test_a_table_may_be_named_like_those_that_are_set_aside(cluster):
    odd = "dropped table notes"
    for table in odd, "passing":
        cluster.create(SCHEMA.replace("visits", table))
    cluster.run("drop", "--table", "passing")
    assert cluster.query(f'SELECT count(*) FROM "{odd}"') == [(0,)]
    cluster.run("drop", "--table", odd)
    wait_until(lambda: not cluster.query("SELECT FROM pg_class WHERE relname LIKE 'dropped %'"))


def test_a_data_folder_that_cannot_be_examined_is_not_replaced(cluster):
    with cluster.connect() as session:
        session.execute("CREATE TABLE mine AS SELECT 1 AS n")
    cluster.kill("gateway-0")
    version = data_of(cluster) / "PG_VERSION"
    saved = version.rename(version.with_name("saved"))
    version.symlink_to(version.name)
    cluster.run("start", "--name", "gateway-0", check=False)
    with contextlib.suppress(FileNotFoundError):
        saved.rename(version)
    cluster.up()
    assert cluster.query("TABLE mine") == [(1,)]


def test_lock_files_that_name_a_live_process_stop_no_start(cluster):
    data = data_of(cluster)
    locks = {path: path.read_text() for path in [data / "postmaster.pid", *data.glob(".s.*.lock")]}
    cluster.kill("gateway-0")
    owner = data.stat()
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, user=owner.st_uid) as other:
        for path, text in locks.items():
            path.write_text(f"{other.pid}\n" + text.partition("\n")[2])
            os.chown(path, owner.st_uid, owner.st_gid)
        started = cluster.run("start", "--name", "gateway-0", check=False)
    cluster.up()
    assert started.returncode == 0, started.stderr


def test_a_busy_backend_ends_with_its_postmaster(cluster):
    (postmaster,) = children_of(cluster.pid("gateway-0"))
    with contextlib.closing(cluster.connect()) as busy:
        backend = busy.info.backend_pid
        busy.execute("SET client_connection_check_interval = 0")
        busy.pgconn.send_query(b"DO 'BEGIN LOOP END LOOP; END'")
        running = "SELECT FROM pg_stat_activity WHERE pid = %s AND state = 'active'"
        wait_until(lambda: cluster.query(running, [backend]))
        has_ended = watch(backend)
        os.kill(postmaster, signal.SIGKILL)
        try:
            wait_until(has_ended, 30)
            wait_until(lambda: admits(cluster.connect))
        finally:
            if not has_ended():
                os.kill(backend, signal.SIGKILL)
            cluster.up()


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE RULE r AS ON INSERT TO visits DO NOTHING",
        "ALTER TABLE parted ATTACH PARTITION visits DEFAULT",
        "ALTER TABLE parted DETACH PARTITION visits",
        "CREATE TABLE part PARTITION OF visits DEFAULT",
        "ALTER MATERIALIZED VIEW visits DEPENDS ON EXTENSION plpgsql",
    ],
)
def test_ddl_on_anothers_table_is_refused_before_it_queues_for_a_lock(cluster, stranger, statement):
    with cluster.connect() as holder, stranger() as session:
        holder.execute("BEGIN; TABLE visits")
        session.execute("CREATE TEMP TABLE parted (n int) PARTITION BY LIST (n)")
        session.execute("SET lock_timeout = '2s'")
        with pytest.raises(errors.InsufficientPrivilege):
            session.execute(statement)


@pytest.fixture(scope="module")
def stranger(cluster):
    return add_analyst(cluster, "stranger")


def test_an_operator_can_end_all_of_a_users_sessions(cluster, stranger):
    with contextlib.closing(stranger()) as idle:
        idle.execute("SELECT pg_advisory_lock(1)")
        has_ended = watch(idle.info.backend_pid)
        assert (
            "disconnected"
            in cluster.run("query cancel", "--user", "stranger", "--disconnect").stdout
        )
        wait_until(has_ended)


@pytest.mark.parametrize(
    "taking",
    [
        "SELECT count(pg_try_advisory_lock(n)) FROM generate_series(1, 1000000) n",
        """DO $$ BEGIN PERFORM pg_try_advisory_lock(n) FROM generate_series(1, 1000000) n;
           EXCEPTION WHEN out_of_memory THEN NULL; END $$""",
    ],
)
def test_a_session_that_fills_the_table_of_locks_is_ended(cluster, stranger, taking):
    with stranger() as modest, contextlib.closing(stranger()) as hoarder:
        modest.execute("SELECT count(pg_advisory_lock(-n)) FROM generate_series(1, 500) n")
        has_ended = watch(hoarder.info.backend_pid)
        with contextlib.suppress(psycopg.OperationalError):
            hoarder.execute(taking)
        wait_until(has_ended, 30)
        assert cluster.query("SELECT count(*) FROM visits") == [(2,)]
        assert modest.execute("SELECT pg_advisory_unlock(-1)").fetchall() == [(True,)]
    assert "pg_lock_status" not in str(audit_records(cluster, "shellcube"))


def test_relkind_may_be_compared_with_columns(cluster):
    assert cluster.query(
        """SELECT (SELECT count(*) FROM pg_class WHERE relkind::text = k AND relname = 'pg_tables')
           FROM (VALUES ('i'), ('v')) kinds(k)"""
    ) == [(0,), (1,)]
    assert not cluster.query(
        """SELECT FROM pg_class c JOIN pg_class d ON c.relkind = d.relkind
           WHERE c.relname = 'visits' AND d.relname = 'pg_tables'"""
    )
    assert not cluster.query(
        """SELECT FROM pg_class WHERE relname = 'visits'
           AND relkind = (SELECT relkind FROM pg_class WHERE relname = 'pg_tables')"""
    )
    listed = "SELECT FROM pg_class WHERE relname = 'visits' AND relkind::text = ANY (%s)"
    assert cluster.query(listed, [["r", "p"]])
