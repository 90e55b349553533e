"""Retracting a batch that a release keeps takes none of the room of nearly full disks."""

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


def load(cluster, batch, rows, people=5000):
    bits = random.Random(rows).getrandbits
    lines = (f"{i % people},s{i % 7},{bits(50)},{bits(50)}\n" for i in range(rows))
    (cluster.folder / "facts.csv").write_text("pid,site,a,b\n" + "".join(lines))
    cluster.load("visits", batch, cluster.folder / "facts.csv")


def count(cluster, release=""):
    with cluster.connect(options=f"-c shellcube.release={release}") as session:
        return session.execute("SELECT count(*) FROM visits").fetchone()[0]


def retract(cluster, disks):
    cluster.create(SCHEMA)
    load(cluster, "right", 400_000)
    load(cluster, "wrong", 110_000)
    wait_until(lambda: cluster.status()["shards_to_compact"] == 0)
    cluster.run("release create", "q1")
    load(cluster, "later", 5_000)
    # Its purge ends with a clean-up.
    cluster.run("withdraw", "--table", "visits", "--allow-unknown", 4999)
    wait_until(lambda: cluster.status()["purged"])
    room = cluster.status()["nodes"][0]["disks"][0]["bytes"] // 5
    leave_room(disks, room)
    wait_until(lambda: all(n["disks"][0]["free_bytes"] <= room for n in cluster.status()["nodes"]))

    cluster.run("retract", "--table", "visits", "--batch", "wrong")
    cluster.run("backup", "--to", cluster.folder / "backup", "--keep", 1)
    wait_until(lambda: cluster.status()["purged"])
    load(cluster, "next", 30_000, people=4000)  # A third of the room that there was.
    cluster.run("withdraw", "--table", "visits", "--allow-unknown", *range(300))
    wait_until(lambda: cluster.status()["purged"], 300)
    assert (count(cluster), count(cluster, "q1")) == (4699 * 81 + 30_000 - 300 * 8, 4699 * 102)
    left = count(cluster)
    cluster.run("release drop", "q1")
    wait_until(lambda: cluster.status()["purged"], 300)
    assert count(cluster) == left


def on_small_disks(folder):
    with cluster_on_small_disks(folder, 48) as (cluster, disks):
        retract(cluster, disks)


def test_a_load_still_fits_and_a_withdrawal_is_purged(tmp_path):
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(on_small_disks)
