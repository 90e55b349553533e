"""A cluster whose etcd is behind a proxy, which can withhold the answer to a command's commit."""

import base64
import contextlib
import http.client
import http.server
import itertools
import json
import os
import ssl
import subprocess
import threading

from harness import free_port, serving, site_certificate

_LAST_BYTES = itertools.count(131)


def _keys(parts):
    return [base64.b64decode(part["key"]).decode() for part in parts]


def reads_of(request):
    steps = request.get("success", [])
    return _keys(step["request_range"] for step in steps if "request_range" in step)


def puts_of(request):
    steps = request.get("success", [])
    return _keys(step["request_put"] for step in steps if "request_put" in step)


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        with contextlib.suppress(OSError):  # Clients give up, and are killed.
            super().handle()

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        answer = self.server.answer(self.path, request)
        if answer is None:
            self.close_connection = True
            return
        self.send_response_only(200)
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)


class Tap(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, etcd_port, certificate, key):
        super().__init__(("127.0.0.1", 0), _Handler)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(certificate, key)
        self.socket = context.wrap_socket(
            self.socket, server_side=True, do_handshake_on_connect=False
        )
        self._etcd_port = etcd_port
        self.commits = 0  # That etcd has applied, other than the controllers'.
        self.is_cut = False
        # If set, the next of those is applied and its leases ended, and this replaces the answer.
        self.after_commit = None
        self.before_request = lambda request: None
        self.after_staging = lambda record: None  # Called before the answer is passed on.

    def _ask(self, path, request):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self._etcd_port)) as etcd:
            etcd.request("POST", path, json.dumps(request))
            return etcd.getresponse().read()

    def _entries_under(self, prefix):
        entries = json.loads(self._ask("/v3/kv/range", {"key": "AA==", "range_end": "AA=="}))["kvs"]
        return [one for key, one in zip(_keys(entries), entries, strict=True) if prefix in key]

    def has_change(self, purpose):
        records = (base64.b64decode(one["value"]) for one in self._entries_under("/changes/"))
        return any(purpose.encode() in record for record in records)

    def revoke_leases_under(self, prefix):
        for entry in self._entries_under(prefix):
            self._ask("/v3/lease/revoke", {"ID": entry["lease"]})

    def answer(self, path, request):
        if self.is_cut:
            return None
        self.before_request(request)
        answer = self._ask(path, request)
        puts = [step["request_put"] for step in request.get("success", []) if "request_put" in step]
        is_commit = len(puts) == 2 and _keys(puts)[0].endswith("/cluster/root")
        guards = _keys(request.get("compare", []))
        is_upkeep = any(key.endswith("/leader") for key in guards)
        if len(puts) == 1 and "/cluster/changes/" in _keys(puts)[0]:
            self.after_staging(base64.b64decode(puts[0]["value"]))
        if not is_commit or is_upkeep or not json.loads(answer).get("succeeded"):
            return answer
        self.commits += 1
        after_commit, self.after_commit = self.after_commit, None
        if not after_commit:
            return answer
        for lease in filter(None, (key.partition("/cluster/changes/")[2] for key in guards)):
            self._ask("/v3/lease/revoke", {"ID": str(int(lease, 16))})
        after_commit()
        return None


@contextlib.contextmanager
def tapped(cluster, folder, hosts):
    """Starts the cluster with those lines of roles, and yields its Tap."""
    port, peer = free_port(), f"http://127.0.0.1:{free_port()}"
    settings = {
        "data-dir": folder / "etcd",
        "listen-client-urls": f"http://127.0.0.1:{port}",
        "advertise-client-urls": f"http://127.0.0.1:{port}",
        "listen-peer-urls": peer,
        "initial-advertise-peer-urls": peer,
        "initial-cluster": f"default={peer}",
    }
    options = (f"--{name}={value}" for name, value in settings.items())
    # An address of its own leaves the usual ports free.
    address = f"127.{os.getpid() // 256 % 250 + 1}.{os.getpid() % 256}.{next(_LAST_BYTES)}"
    lines = (f"{address} {roles} listen={address} threads=1 memory_mib=256\n" for roles in hosts)
    (folder / "hosts").write_text("".join(lines))
    certificate, key = site_certificate(folder)
    with (
        serving(port, "etcd", *options, stderr=subprocess.DEVNULL),
        Tap(port, certificate, key) as tap,
    ):
        threading.Thread(target=tap.serve_forever).start()
        try:
            etcd = "--etcd", f"https://127.0.0.1:{tap.server_port}", "--etcd-authority", certificate
            cluster.run("init", folder / "hosts", *etcd)
            cluster.run("start", "--host", address)
            cluster.wait_until_healthy()
            yield tap
        finally:
            cluster.run("down", check=False)
            tap.shutdown()
