"""A purge on nearly full disks ends, although a release's frozen copy shares the table's runs."""

import random

from harness import wait_until
from own_network import run_scenario, run_script
from small_disks import cluster_on_small_disks, leave_room

SCHEMA = """table = "visits"
entity = "pid bigint"
measures = ["a bigint", "b bigint"]
[dimensions]
site = ["site text"]
"""


def load(cluster, batch, rows):
    bits = random.Random(rows).getrandbits
    lines = (f"{i % 5000},s{i % 7},{bits(50)},{bits(50)}\n" for i in range(rows))
    (cluster.folder / "facts.csv").write_text("pid,site,a,b\n" + "".join(lines))
    cluster.load("visits", batch, cluster.folder / "facts.csv")


def purge(cluster, disks):
    cluster.create(SCHEMA)
    load(cluster, "large", 500_000)
    load(cluster, "small", 1)
    cluster.run("release create", "q1")
    cluster.run("retract", "--table", "visits", "--batch", "small")
    wait_until(lambda: cluster.status()["purged"])
    room = cluster.status()["nodes"][0]["disks"][0]["bytes"] // 5
    leave_room(disks, room)
    wait_until(lambda: all(n["disks"][0]["free_bytes"] <= room for n in cluster.status()["nodes"]))
    cluster.run("withdraw", "--table", "visits", *range(300))
    wait_until(lambda: cluster.status()["purged"], 300)
    assert cluster.query("SELECT count(*) FROM visits") == [(470_000,)]


def on_small_disks(folder):
    with cluster_on_small_disks(folder, 48) as (cluster, disks):
        purge(cluster, disks)


def test_a_purge_ends_beside_a_frozen_copy(tmp_path):
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(on_small_disks)
