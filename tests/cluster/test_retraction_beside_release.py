"""Retracting a batch that a release keeps doesn't use up the room of nearly full disks."""

import os
import time

import pytest
from test_purge_beside_release import SCHEMA, load

from harness import wait_until
from own_network import run_scenario, run_script
from small_disks import cluster_on_small_disks, leave_room


def settle(cluster):
    def is_compacted():
        status = cluster.status()
        return status["shards_to_compact"] == 0 and status["healthy"]

    wait_until(is_compacted)
    time.sleep(12)  # For clean-up.


def is_purged_within(cluster, seconds):
    deadline = time.monotonic() + seconds
    while not (purged := cluster.status()["purged"]) and time.monotonic() < deadline:
        time.sleep(1)
    return purged


def retract(cluster, disks, case):
    cluster.create(SCHEMA)
    rows = 20_000 if case == "little-left" else 400_000
    load(cluster, "right", rows)
    load(cluster, "wrong", 510_000 - rows)
    settle(cluster)
    cluster.run("release create", "q1")
    if case == "later-batch":
        load(cluster, "later", 5_000)
        rows += 5_000
    room = cluster.status()["nodes"][0]["disks"][0]["bytes"] // 3
    leave_room(disks, room)
    wait_until(lambda: all(n["disks"][0]["free_bytes"] <= room for n in cluster.status()["nodes"]))
    cluster.run("retract", "--table", "visits", "--batch", "wrong")
    if case == "little-left":
        wait_until(lambda: cluster.status()["purged"], 300)
    elif case == "withdrawal":
        cluster.run("withdraw", "--table", "visits", 7)
        rows -= 80
        assert is_purged_within(cluster, 30)
    else:
        cluster.run("backup", "--to", cluster.folder / "backup", "--keep", 1)
        time.sleep(20)  # For the rounds to take the room, if they would.
        load(cluster, "next", 40_000)  # A third of the room that there was.
        rows += 40_000
    if case == "merged":
        cluster.run("release drop", "q1")
        wait_until(lambda: cluster.status()["purged"], 300)
    assert cluster.query("SELECT count(*) FROM visits") == [(rows,)]


def on_small_disks(folder):
    with cluster_on_small_disks(folder, 48) as (cluster, disks):
        retract(cluster, disks, os.environ["CASE"])


@pytest.mark.parametrize("case", ["merged", "later-batch"])
def test_a_load_still_fits(tmp_path, monkeypatch, case):
    monkeypatch.setenv("CASE", case)
    assert run_script(__file__, tmp_path) == 0


def test_a_rewrite_that_fits_does_not_wait(tmp_path, monkeypatch):
    monkeypatch.setenv("CASE", "little-left")
    assert run_script(__file__, tmp_path) == 0


def test_a_later_withdrawal_is_purged(tmp_path, monkeypatch):
    monkeypatch.setenv("CASE", "withdrawal")
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(on_small_disks)
