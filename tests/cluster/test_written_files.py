"""A command's new files take nobody else's place, and are durable."""

import re
import select
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest

from backed_up import load
from harness import wait_until
from held_up import held_up
from needs import needs


@pytest.fixture(scope="module")
def small(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    load(cluster, "visits", "one", 1, 2)
    return cluster


@pytest.fixture(scope="module")
def cohort(small):
    small.run("group add", "team")
    with small.connect() as session:
        session.execute("""
            CREATE TABLE cohort AS SELECT generate_series(1, 2) AS code;
            SELECT shellcube.share('cohort', 'team', ids => '{}')""")
        session.execute("""
            CREATE FUNCTION members() RETURNS SETOF integer LANGUAGE plpgsql
            AS 'BEGIN RETURN QUERY TABLE team.cohort; END'""")


def test_an_export_leaves_a_file_that_appeared_meanwhile(small, tmp_path):
    target = tmp_path / "out.parquet"
    query = "SELECT 1 AS n FROM pg_advisory_lock(7)"
    with small.connect() as gate:
        gate.execute("SELECT pg_advisory_lock(7)")
        export = small.spawn("export", "-c", query, "--to", target)
        wait_until(lambda: small.query("SELECT 1 FROM pg_locks WHERE NOT granted"))
        target.write_text("another's")
    assert "exists" in export.communicate()[1]
    assert export.returncode != 0
    assert [path.read_text() for path in tmp_path.iterdir()] == ["another's"]


def pool(listener, address):
    """Relays one client, and gives the session's answer to the next client's SHOW."""
    with listener.accept()[0] as client, socket.create_connection(address) as server:
        while True:
            ready = select.select([client, server], [], [])[0][0]
            sent = ready.recv(1 << 16)
            if not sent or sent == b"X\0\0\0\4":
                break
            (server if ready is client else client).sendall(sent)
        show = b"SELECT 'timeout=' || current_setting('statement_timeout')\0"
        server.sendall(b"Q" + (len(show) + 4).to_bytes(4) + show + b"X\0\0\0\4")
        return server.makefile("rb").read()


def test_an_export_leaves_a_pooled_sessions_timeout(small, tmp_path):
    password = small.run("user add", "ana").stdout.strip()
    gateway = urlsplit(small.url())
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as threads:
        listener.settimeout(60)
        answer = threads.submit(pool, listener, (gateway.hostname, gateway.port))
        port = listener.getsockname()[1]
        url = f"postgresql://ana:{password}@127.0.0.1:{port}/shellcube?sslmode=disable"
        small.run(
            "export", "--url", url, "--connections", 1, "-c", "SELECT 1", "--to", tmp_path / "o"
        )
        assert b"timeout=10min" in answer.result()


def synced(cluster, trace, *words):
    command = ["strace", "-f", "-y", "-e", "trace=fsync", "-o", trace, *cluster.command(*words)]
    subprocess.run(command, check=True, capture_output=True)
    return set(re.findall(r"fsync\(\d+<(.*?)>", trace.read_text()))


@needs(shutil.which("strace"), "strace")
def test_new_names_are_synced(make_cluster, tmp_path):
    cluster, trace = make_cluster(nodes=3, disks=1), tmp_path / "trace"
    load(cluster, "visits", "one", 1)
    folders = synced(cluster, trace, "backup", "--to", tmp_path / "year" / "backup")
    assert {str(tmp_path), str(tmp_path / "year")} <= folders
    export = ["export", "--table", "visits", "--to", tmp_path / "visits.parquet"]
    assert str(tmp_path) in synced(cluster, trace, *export)
    files = synced(cluster, trace, "rekey")
    assert str(cluster.folder / "logs") in files
    saved = list((cluster.folder / "rekey" / "old").iterdir())
    assert saved and all(any(f"saved/{one.name}" in path for path in files) for one in saved)


@needs(shutil.which("strace"), "strace")
@pytest.mark.usefixtures("cohort")
@pytest.mark.parametrize(
    "sql",
    [
        *(f"SELECT count(*) FROM {source}" for source in ("visits", "team.cohort", "members()")),
        "SELECT 2 + 0 * count(*) FROM pg_stats WHERE schemaname = 'team'",
        "FETCH held",
    ],
)
def test_no_fact_leaves_before_its_audit_record_is_synced(small, sql):
    with small.connect() as session, ThreadPoolExecutor() as pool:
        session.execute("DECLARE held CURSOR WITH HOLD FOR SELECT count(*) FROM visits")
        with held_up(session.info.backend_pid, "fdatasync") as trace:
            answer = pool.submit(session.execute, sql)
            wait_until(lambda: "/audit-" in trace() or answer.done())
            assert not answer.done()
        assert answer.result().fetchall() == [(2,)]
