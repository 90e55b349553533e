"""`status` reports a disk that another program has filled."""

import os

import pytest

from backed_up import SCHEMA
from harness import wait_until
from own_network import run_scenario, run_script
from small_disks import cluster_on_small_disks, leave_room


def full_disks(cluster):
    return str([problem for problem in cluster.status()["problems"] if "90% full" in str(problem)])


def no_byte_is_free(cluster, disks):
    wait_until(lambda: leave_room(disks, 0) or "3 disks" in full_disks(cluster))


def a_little_is_free(cluster, disks):
    def has_measured():
        leave_room(disks, 1 << 20)
        nodes = cluster.status()["nodes"]
        return all(disk["free_bytes"] < 2 << 20 for node in nodes for disk in node["disks"])

    wait_until(has_measured)
    assert "3 disks" in full_disks(cluster), "it passes for roomy"


def on_small_disks(folder):
    with cluster_on_small_disks(folder, 80) as (cluster, disks):
        cluster.create(SCHEMA.format("t"))
        globals()[os.environ["SCENARIO"]](cluster, disks)


MISSED = pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: it passes for roomy"),
    reason="journal/bugs/status-misses-a-filled-disk.md",
)


@pytest.mark.parametrize(
    "scenario", ["no_byte_is_free", pytest.param("a_little_is_free", marks=MISSED)]
)
def test_status_reports_a_filled_disk(tmp_path, monkeypatch, capfd, scenario):
    monkeypatch.setenv("SCENARIO", scenario)
    assert run_script(__file__, tmp_path) == 0, capfd.readouterr().err


if __name__ == "__main__":
    run_scenario(on_small_disks)
