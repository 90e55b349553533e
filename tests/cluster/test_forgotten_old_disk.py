"""A member shows a disk from before a purge, and dies before that is cleaned."""

import shutil
import subprocess

import pytest
from test_backups_after_upgrades import LEAVER, load_two_people

from harness import wait_until
from points import point

CONTROLLERS = "controller-0", "controller-1", "controller-2"


def has_leaver(folder):
    return any(LEAVER.encode() in file.read_bytes() for file in folder.glob("*/files-v1/*"))


@pytest.mark.parametrize("role", ["node", "gateway"])
def test_the_next_controller_knows_of_the_old_disk(make_cluster, tmp_path, role):
    def is_purged():
        """Or None, while no controller leads."""
        status = cluster.status()
        return status["purged"] if status["leader"] else None

    cluster = make_cluster(nodes=4, disks=1, gateways=2)
    load_two_people(cluster)
    data, member = cluster.folder / "data", "gateway-1"
    if role == "node":
        cluster.kill(*CONTROLLERS)  # So that no file goes while they are searched.
        member = next(node.name for node in sorted(data.glob("node-*")) if has_leaver(node))
        cluster.start(*CONTROLLERS)
    folder = data / member
    cluster.run("down", "--name", member)
    subprocess.run(["cp", "-a", folder, tmp_path / "old"], check=True)
    cluster.start(member)
    cluster.run("withdraw", "--table", "t", LEAVER)
    wait_until(is_purged, 180)

    with point("clean_up.before_round") as cleaning:
        cleaning.reached()
        cluster.run("down", "--name", member)
        shutil.rmtree(folder)
        (tmp_path / "old").rename(folder)
        cluster.start(member)
        wait_until(lambda: is_purged() is False)
        cluster.kill(member, *CONTROLLERS)

    cluster.start(*CONTROLLERS)
    with point("clean_up.before_round", then=lambda held: held.go()) as cleaning:
        for _ in range(3):  # So the new leader has done all that it can.
            cleaning.reached()
    wait_until(lambda: is_purged() is not None)
    assert is_purged() is False
    assert f"purging {member}" in cluster.run("status", check=False).stdout
    assert role == "gateway" or has_leaver(folder)

    cluster.start(member)
    wait_until(is_purged, 180)
    # It is forgotten once it is clean.
    cluster.kill(member, *CONTROLLERS)
    assert not has_leaver(folder)
    cluster.start(*CONTROLLERS)
    wait_until(is_purged)
