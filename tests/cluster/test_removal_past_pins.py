"""A node can leave while a transaction stays open, whatever has become of what that had pinned."""

from base64 import b64decode

from test_old_catalog import ask_etcd
from test_pins_kept import rewrite_every_run, transaction

from backed_up import drop, load
from harness import wait_until
from small_table import TOTALS, fill, totals

PATIENCE = 45


def has_gateways_pin(cluster):
    reply = ask_etcd(cluster, "catalog-0", "kv/range", key="AA==", range_end="AA==") or {}
    pins = (one for one in reply.get("kvs", []) if b"cluster/pins/" in b64decode(one["key"]))
    return any(b"gateway-0" in b64decode(pin.get("value", "")) for pin in pins)


def test_a_release_that_was_dropped_holds_up_no_removal(make_cluster):
    cluster = fill(make_cluster(nodes=4, disks=1))
    load(cluster, "pilot", "one", *range(50))
    cluster.run("release create", "old")
    cluster.run("retract", "--table", "pilot", "--batch", "one")
    cluster.wait_until_healthy()
    with cluster.connect() as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        session.execute(TOTALS)
        cluster.run("release drop", "old")
        cluster.run("node remove", "node-3", timeout=PATIENCE)
        assert session.execute(TOTALS).fetchall() == totals()


def test_another_table_that_was_dropped_holds_up_no_removal(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1))
    load(cluster, "pilot", "one", *range(50))
    cluster.wait_until_healthy()
    with transaction(cluster) as session:
        drop(cluster, "pilot")
        cluster.run("node add", "--count", 3)
        cluster.run("node remove", "node-0", "node-1", "node-2", timeout=PATIENCE)
        assert session.execute(TOTALS).fetchall() == totals()


def test_a_pin_that_has_lapsed_holds_up_no_removal(make_cluster):
    cluster = fill(make_cluster(nodes=4, disks=1))
    cluster.wait_until_healthy()
    runs = list(cluster.folder.glob("data/node-*/*/files-v1/1-1-*"))
    assert runs
    with transaction(cluster):
        cluster.pause("gateway-0")
        try:
            rewrite_every_run(cluster)
            wait_until(lambda: not any(run.exists() for run in runs), 120, "the pin to lapse")
            assert not has_gateways_pin(cluster)
        finally:
            cluster.resume("gateway-0")
        wait_until(lambda: has_gateways_pin(cluster), what="the gateway to record the pin again")
        cluster.run("node remove", "node-3", timeout=PATIENCE)
