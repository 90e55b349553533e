"""What a policy or an export relies on is made again, with another meaning."""

import contextlib
import os
import socket
import socketserver
import threading
from urllib.parse import urlsplit

import pyarrow.parquet as pq
import pytest
from psycopg import errors

from analysts import add_analyst
from small_table import ROWS, fill

CONSENT = 'table = "consent"\nentity = "{} bigint"\n[dimensions]\npurpose = ["purpose text"]\n'


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return fill(make_module_cluster(nodes=3, disks=1))


def test_a_consent_table_of_another_entity_shows_nobody(cluster, tmp_path):
    def make_consent(entity):
        cluster.create(CONSENT.format(entity))
        (tmp_path / "consent.csv").write_text(f"{entity},purpose\n2,research\n")
        cluster.load("consent", entity, tmp_path / "consent.csv")

    make_consent("participant_id")
    connect = add_analyst(cluster, "ana", "visits")
    cluster.run("policy add", "p", "--user", "ana", "--participants-in", "consent")
    people = "SELECT DISTINCT participant_id FROM visits"
    with connect() as session:
        assert session.execute(people).fetchall() == [(2,)]
        cluster.run("drop", "--table", "consent")
        make_consent("form_id")
        with pytest.raises(errors.InsufficientPrivilege):
            session.execute(people)


@contextlib.contextmanager
def pausing_proxy(port, between):
    """Calls `between` after the first connection, and before any other goes through."""
    count, lock = 0, threading.Lock()

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def handle(client, *_):
        nonlocal count
        with lock:
            if (count := count + 1) == 2:
                between()
        with socket.create_connection(("127.0.0.1", port)) as server:
            (back := threading.Thread(target=pump, args=(server, client))).start()
            pump(client, server)
            server.shutdown(socket.SHUT_RDWR)
            back.join()

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), handle) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            yield proxy.server_address[1]
        finally:
            proxy.shutdown()


def test_an_exports_parts_read_one_definition_of_a_view(cluster, tmp_path):
    # The first part may still hold the old view, so the new one hides it instead of replacing it.
    def define(label):
        with cluster.connect() as session:
            view = f"SELECT participant_id, cost, '{label}' AS label FROM visits"
            session.execute(f"CREATE SCHEMA {label}er; CREATE VIEW {label}er.labelled AS {view}")

    define("old")
    port = urlsplit(cluster.url()).port
    with pausing_proxy(port, lambda: define("new")) as proxy:
        url = cluster.url().replace(f":{port}", f":{proxy}")
        options = ["--url", url, "--connections", 3, "--to", tmp_path / "out"]
        settings = "-c shellcube.piece_values=200 -c search_path=newer,older,public"
        in_pieces = os.environ | {"PGOPTIONS": settings}
        cluster.run("export", "-c", "TABLE labelled", *options, env=in_pieces)
    assert pq.read_table(tmp_path / "out")["label"].to_pylist() == ["new"] * ROWS


def test_parts_of_an_export_under_other_policies_do_not_fit(cluster):
    def header(connect):
        copy = "COPY (SELECT cost FROM visits) TO STDOUT (FORMAT shellcube)"
        with connect() as session, session.cursor().copy(copy) as messages:
            first, *_ = map(bytes, messages)
            return first

    connects = []
    for region in "r0", "r1":
        connects.append(add_analyst(cluster, region, "visits"))
        where = ["--table", "visits", "--where", f"region={region}"]
        cluster.run("policy add", "p", "--user", region, *where)
    assert header(connects[0]) != header(connects[1])
