"""A root that outgrows its block can be written on full disks."""

import os
import re

import pytest

from own_network import run_scenario, run_script
from small_disks import cluster_on_small_disks, leave_room

BLOCK = 4096


def size_of_root(disks):
    return max((disk / "witness").stat().st_size for disk in disks)


def label_racks(cluster, length):
    cluster.down()
    settings = cluster.folder / "cluster.toml"
    settings.write_text(
        re.sub(
            r"(folder = .data/node-(\d+).\n)",
            lambda entry: f"{entry[1]}rack = '{entry[2] * length}'\n",
            settings.read_text(),
        )
    )
    cluster.up()
    for node in range(3):
        cluster.run("node add", "--name", f"node-{node}")


def spend_reserves(cluster, disks):
    """A folder in its place keeps a node from making another."""
    cluster.down()
    for disk in disks:
        (disk / "reserve").unlink(missing_ok=True)
        (disk / "reserve").mkdir()
    cluster.up()


def outgrow_the_block(folder):
    with cluster_on_small_disks(folder, 16) as (cluster, disks):
        if os.environ["RESERVE"] == "spent":
            spend_reserves(cluster, disks)
        label_racks(cluster, (BLOCK - 100 - size_of_root(disks)) // 3)
        cluster.kill(
            *(member["name"] for member in cluster.status()["controllers"])
        )  # No clean-up.
        assert size_of_root(disks) < BLOCK
        for commit in range(40):  # Each adds four bytes.
            leave_room(disks, 2 * BLOCK)  # The state takes just that, and so not the reserve.
            cluster.run("group add", f"g{commit}")
            for disk in disks:
                (disk / "other").unlink()
        assert size_of_root(disks) > BLOCK


@pytest.mark.parametrize("reserve", ["whole", "spent"])
def test_a_root_may_outgrow_its_block(tmp_path, monkeypatch, reserve):
    monkeypatch.setenv("RESERVE", reserve)
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(outgrow_the_block)
