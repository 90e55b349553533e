"""Catalog members whose disks are older than their seats, and a learner in a site's etcd."""

import contextlib
import http.server
import json
import ssl
import threading

from test_controller import CATALOG, copy_disks
from test_copied_cluster import own_address
from test_lost_disks import answers_peers, launch
from test_moved_etcd import site_etcd

from harness import free_port, site_certificate, wait_until
from small_table import TOTALS, fill, load_small, totals


def test_three_members_with_old_disks_and_removed_ids_return(make_cluster, tmp_path):
    cluster = fill(make_cluster(nodes=3, disks=1))
    old, sound = CATALOG[:3], CATALOG[3:]
    restores = [copy_disks(cluster, name, tmp_path) for name in old]
    cluster.run("restart", "--name", *old)
    load_small(cluster, "second")
    cluster.run("down", "--name", *CATALOG)
    for restore in restores:
        restore()
    launch(cluster, *sound)
    wait_until(lambda: all(answers_peers(cluster, name) for name in sound))
    wait_until(lambda: "the catalog has no quorum" in str(cluster.status()["problems"]))

    cluster.start(*old)
    assert any("its data is an old copy" in cluster.log(name) for name in old)
    cluster.wait_until_healthy()
    load_small(cluster, "third")
    assert cluster.query(TOTALS) == totals(3)


@contextlib.contextmanager
def learner(certificate, key):
    """Refuses every request as one of etcd 3.6 does. Yields its port, and the paths asked for."""
    asked = []

    class Refuser(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            asked.append(self.path)
            self.rfile.read(int(self.headers["Content-Length"]))
            body = json.dumps({"code": 9, "message": "etcdserver: rpc not supported for learner"})
            self.send_response_only(400)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body.encode())

    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(certificate, key)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Refuser) as server:
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server.server_port, asked
        finally:
            server.shutdown()


def test_a_learners_refusal_sends_a_command_to_the_next_member(make_cluster, tmp_path):
    cluster, port, address = make_cluster(start=False), free_port(), own_address(34)
    (tmp_path / "hosts").write_text(f"{address} listen={address}\n" * 3)
    authority, key = site_certificate(tmp_path)
    with learner(authority, key) as (refusing, asked):
        # A process starts with any of them, so nearly always with a learner.
        urls = [f"--etcd=https://127.0.0.1:{one}" for one in [refusing] * 9 + [port]]
        cluster.run("init", tmp_path / "hosts", *urls, "--etcd-authority", authority)
        trusted = cluster.folder / "credentials/control-authority.crt"
        with site_etcd(tmp_path, "etcd", port, trusted):
            cluster.run("start", "--host", address, "--wait", 60)
            cluster.status()
            assert fill(cluster).query(TOTALS) == totals()
    assert asked
