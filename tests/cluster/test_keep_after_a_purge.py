"""One `backup --keep 2` takes one of the two places, even if it has to be made again."""

import signal
from base64 import b64decode

import pytest
from test_old_catalog import ask_etcd

from backed_up import load, people
from harness import wait_until


def is_purging(cluster):
    reply = ask_etcd(cluster, "catalog-0", "kv/range", key="AA==", range_end="AA==") or {}
    records = (b64decode(entry.get("value", "")) for entry in reply.get("kvs", []))
    return any(b"purge of visits" in record for record in records)


@pytest.mark.parametrize("has_load", [False, True])
def test_keep_2_keeps_the_backup_of_the_night_before(make_cluster, tmp_path, has_load):
    cluster, target = (make_cluster(nodes=3, disks=1) for _ in range(2))
    load(cluster, "visits", "one", 1, 2)
    load(cluster, "visits", "two", 3)
    cluster.run("release create", "q1")
    yesterday = load(cluster, "labs", "one", 1)
    cluster.run("backup", "--to", tmp_path, "--keep", 2)
    cluster.kill("controller-0", "controller-1", "controller-2")  # So the purge is still to come.
    cluster.run("retract", "--table", "visits", "--batch", "two")
    cluster.run("withdraw", "--table", "visits", 2)

    cluster.kill("node-2")  # The purge waits for it, as it would for a large table.
    before = set(tmp_path.glob("epochs/*"))
    backup = cluster.spawn("backup", "--to", tmp_path, "--keep", 2)
    wait_until(lambda: len(set(tmp_path.glob("epochs/*"))) > len(before))
    wait_until(lambda: is_purging(cluster))
    backup.send_signal(signal.SIGSTOP)
    cluster.start("node-2")
    if has_load:
        load(cluster, "labs", "two", 4)
    backup.send_signal(signal.SIGCONT)
    assert backup.communicate() and backup.returncode == 0

    target.run("restore", "--from", tmp_path, "--epoch", yesterday, "--as-it-was")
    assert people(target, "labs") == [1]
