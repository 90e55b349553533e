"""A site moves the cluster's keys to a new etcd, whose revisions start again."""

import base64
import contextlib
import json
import os
import subprocess

import pytest

from harness import free_port, serving, site_certificate, wait_until
from small_table import SCHEMA, load_small

SECRET = b"RareClinicOf7777"


@contextlib.contextmanager
def site_etcd(folder, name, port, trusted):
    """Yields etcdctl for it."""
    certificate, key = folder / "server.crt", folder / "server.key"
    (folder / "trusted.crt").write_text(trusted.read_text() + certificate.read_text())
    url, peer = f"https://127.0.0.1:{port}", f"http://127.0.0.1:{free_port()}"
    settings = {
        "data-dir": folder / name,
        "listen-client-urls": url,
        "advertise-client-urls": url,
        "listen-peer-urls": peer,
        "initial-advertise-peer-urls": peer,
        "initial-cluster": f"default={peer}",
        "cert-file": certificate,
        "key-file": key,
        "trusted-ca-file": folder / "trusted.crt",
        "client-cert-auth": "true",
    }
    access = f"--endpoints={url}", f"--cacert={certificate}", f"--cert={certificate}"

    def etcdctl(*words, value=None):
        command = ["etcdctl", *access, f"--key={key}", *words]
        return subprocess.run(command, input=value, check=True, capture_output=True).stdout

    options = (f"--{name}={value}" for name, value in settings.items())
    with serving(port, "etcd", *options, stderr=subprocess.DEVNULL):
        yield etcdctl


def holders_of_secret(cluster):
    found = []
    for path in cluster.folder.glob("data/node-*/**/*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            if SECRET in path.read_bytes():
                found.append(path.name)
    return found


@pytest.mark.parametrize("move", ["keys copied", "empty"])
def test_a_purge_deletes_files_from_before_the_move(make_cluster, tmp_path, move):
    """The control is a new etcd that is left empty."""
    cluster, port = make_cluster(start=False), free_port()
    # An address of its own leaves the usual ports free.
    address = f"127.{os.getpid() // 256 % 250 + 1}.{os.getpid() % 256}.11"
    (tmp_path / "hosts").write_text(f"{address} listen={address}\n" * 3)
    authority, _ = site_certificate(tmp_path)
    etcd = ["--etcd", f"https://127.0.0.1:{port}", "--etcd-authority", authority]
    cluster.run("init", tmp_path / "hosts", *etcd)
    trusted = cluster.folder / "credentials/control-authority.crt"
    facts = tmp_path / "facts.csv"
    facts.write_bytes(b"participant_id,region,clinic,sex,cost\n7777,r0,%s,F,1.25\n" % SECRET)

    with site_etcd(tmp_path, "old", port, trusted) as etcdctl:
        for _ in range(200):  # The site's other users of it.
            etcdctl("put", "other/key", "1")
        cluster.run("start", "--host", address)
        cluster.create(SCHEMA)
        load_small(cluster)
        cluster.load("visits", "rare", facts)
        cluster.down()
        keys = json.loads(etcdctl("get", "--prefix", "shellcube/", "-w", "json"))["kvs"]

    with site_etcd(tmp_path, "new", port, trusted) as etcdctl:
        for entry in keys if move == "keys copied" else []:  # As `etcdctl make-mirror` does.
            if not entry.get("lease"):
                key, value = (base64.b64decode(entry.get(part, "")) for part in ("key", "value"))
                # An empty value can't come on the standard input.
                etcdctl("put", key, *([] if value else [""]), value=value)
        cluster.run("start", "--host", address)
        assert holders_of_secret(cluster)
        cluster.run("withdraw", "--table", "visits", "--allow-unknown", 7777)
        wait_until(lambda: cluster.status()["purged"], timeout=120)
        assert holders_of_secret(cluster) == []
