"""The bundled etcd passes on no answer of over 4 MiB."""

import base64
import tomllib

from test_old_catalog import ask_etcd

from backed_up import load, people
from harness import wait_until

# A record with one field, of 1 MiB, whose number no message uses.
PADDING = b"\xfa\x3f\x80\x80\x40" + b"x" * 2**20


def test_changes_and_purges_read_prefixes_of_any_size(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    load(cluster, "visits", "one", 1, 2)
    name = tomllib.loads((cluster.folder / "cluster.toml").read_text())["id"]

    def ask(path, **fields):
        request = {key: base64.b64encode(value).decode() for key, value in fields.items()}
        wait_until(lambda: ask_etcd(cluster, "catalog-0", path, **request))

    def keys(kind):
        return [f"shellcube/{name}/cluster/{kind}/{digit}".encode() for digit in "0246z"]

    for key in keys("changes") + keys("pins"):
        ask("kv/put", key=key, value=PADDING)
    cluster.run("withdraw", "--table", "visits", "--timeout", 60, 2)
    assert people(cluster, "visits") == [1]
    for key in keys("changes"):  # An open change holds up the purge.
        ask("kv/deleterange", key=key)
    wait_until(lambda: cluster.status()["purged"], 120)
