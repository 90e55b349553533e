"""Disks that can't be read for a while, or that change places, are never taken for empty ones."""

import contextlib
import ctypes
import os
import shutil

import pytest
from test_controller import CATALOG, wait_until_settled
from test_lost_disks import (
    CONTROLLERS,
    EPOCH,
    epoch_served,
    launch,
    nodes,
    running,
    wait_for_problem,
)
from test_old_catalog import PUBLISHED, framed

from harness import EARLIER, Cluster, wait_until
from needs import needs_earlier
from small_table import TOTALS, fill, load_small, totals

EVERY_NODE = nodes(*range(5))


def exchange(one, other):
    """In one step, so that a running node never finds the path free."""
    working_folder, rename_exchange = -100, 2
    libc = ctypes.CDLL(None, use_errno=True)
    failed = libc.renameat2(
        working_folder, bytes(one), working_folder, bytes(other), rename_exchange
    )
    assert not failed, os.strerror(ctypes.get_errno())


@contextlib.contextmanager
def away(disks, looks_empty=False):
    """A file stands where each disk was, so no folder can be made there, or an empty folder."""
    stand_ins = {disk: disk.with_suffix(".away") for disk in disks}
    for disk, stand_in in stand_ins.items():
        stand_in.mkdir() if looks_empty else stand_in.touch()
        exchange(disk, stand_in)
    try:
        yield
    finally:
        for disk, stand_in in stand_ins.items():
            exchange(disk, stand_in)
            shutil.rmtree(stand_in) if looks_empty else stand_in.unlink()


def disks_of(cluster, names):
    return [disk for name in names for disk in cluster.paths(name)]


def launch_all(cluster):
    cluster.run("start", "--wait", 0)
    wait_until(lambda: cluster.status()["leader"])


def wait_for_controllers_to_say(cluster, text):
    wait_until(lambda: any(text in cluster.log(f"controller-{i}") for i in range(3)), what=text)


def assert_whole(cluster, batches):
    cluster.wait_until_healthy()
    assert cluster.query(TOTALS) == totals(batches)


def is_out_of_use(cluster, node, disk):
    return cluster.status()["nodes"][node]["disks"][disk]["failure"]


def is_repaired(cluster):
    status = cluster.status()
    return status["under_replicated"] == status["nodes"][0]["missing_files"] == 0


@pytest.mark.parametrize("catalog", ["kept", "reset"])
def test_a_cluster_whose_disks_come_late_goes_on_when_they_do(make_cluster, catalog):
    cluster = fill(make_cluster(nodes=3, disks=1))
    cluster.down()
    if catalog == "reset":
        cluster.run("reset-catalog")
    with away(disks_of(cluster, nodes(0, 1, 2))):
        launch_all(cluster)
        if catalog == "reset":
            wait_for_controllers_to_say(cluster, "has a disk that it can't read")
        else:
            wait_for_problem(cluster, "have disks that they can't read", 1)
    assert_whole(cluster, 1)


def test_a_cluster_that_has_existed_is_not_founded_again_on_empty_disks(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1))
    cluster.down()
    cluster.run("reset-catalog")
    with away(disks_of(cluster, nodes(0, 1, 2)), looks_empty=True):
        launch_all(cluster)
        wait_for_controllers_to_say(cluster, "the cluster has existed")
        assert not cluster.status()["healthy"]
    assert_whole(cluster, 1)


def test_an_emptied_witness_and_an_emptied_catalog_do_not_wait_for_each_other(make_cluster):
    """No record says that the last version is published, so it needs that witness's vote."""
    cluster = fill(make_cluster(nodes=3, disks=1))
    load_small(cluster, "second")
    wait_until_settled(cluster)
    records = [disk / "witness" for disk in disks_of(cluster, nodes(0, 1))]
    wait_until(lambda: all(record.read_bytes()[-20:-18] == PUBLISHED for record in records))
    cluster.down()
    for record in records:
        stored = record.read_bytes()
        assert stored[-20:-18] == PUBLISHED
        record.write_bytes(framed(stored[16:-20] + stored[-18:]))
    cluster.run("reset-catalog")
    cluster.wipe("node-2")
    cluster.start(*CATALOG)
    launch(cluster, *CONTROLLERS)
    wait_until(lambda: cluster.status()["leader"])
    cluster.run("start", "--wait", 0)
    assert_whole(cluster, 2)


def test_new_machines_found_no_cluster_while_another_node_is_silent(make_cluster):
    cluster = fill(make_cluster(nodes=4, disks=1))
    cluster.down()
    cluster.run("reset-catalog")
    shutil.rmtree(cluster.folder / "run")
    with away(disks_of(cluster, nodes(0, 1, 2)), looks_empty=True):
        launch(cluster, *nodes(0, 1, 2))
        for node in nodes(0, 1, 2):
            wait_until(lambda node=node: "yet to catch up" in waiting_for(cluster, node))
        launch(cluster, *CATALOG)
        cluster.run("wait", "--name", *CATALOG)
        launch(cluster, *CONTROLLERS)
        wait_for_controllers_to_say(cluster, "node-3 doesn't answer")
    cluster.up()
    assert_whole(cluster, 1)


def waiting_for(cluster, node):
    return cluster.refusal("wait", "--name", node, "--wait", 1)


def test_a_record_that_a_disk_missed_is_not_taken_for_the_last(cluster):
    first, second = cluster.paths("node-0")
    with away([first]):
        wait_until(lambda: is_out_of_use(cluster, 0, 0))
        fill(cluster)
    cluster.wait_until_healthy()
    with away([second]):
        wait_until(lambda: is_out_of_use(cluster, 0, 1) and is_repaired(cluster))
        cluster.kill(*nodes(3, 4))
        epoch = load_small(cluster, "second")
        cluster.kill(*running(cluster))

    with away([first, *disks_of(cluster, nodes(1, 2))]):
        launch(cluster, *EVERY_NODE, "gateway-0")
        wait_for_problem(cluster, "node-0, node-1, node-2 have disks that they can't read", epoch)
        assert epoch_served(cluster) is None
    assert wait_until(lambda: epoch_served(cluster)) == epoch

    # Nor when the disk that had the last is emptied: that makes three empty disks, and no old one.
    cluster.up()
    assert_whole(cluster, 2)
    with away([second]):
        wait_until(lambda: is_out_of_use(cluster, 0, 1) and is_repaired(cluster))
        cluster.kill(*nodes(3, 4))
        epoch = load_small(cluster, "third")
        cluster.kill(*running(cluster))
    with away([first, *disks_of(cluster, nodes(1, 2))], looks_empty=True):
        launch(cluster, *EVERY_NODE, "gateway-0")
        wait_for_problem(cluster, "node-0, node-1, node-2 have empty disks", epoch)
    assert wait_until(lambda: epoch_served(cluster)) == epoch


def test_a_whole_stop_needs_no_disk_that_has_only_a_copy_of_the_record(make_cluster):
    cluster = fill(make_cluster(nodes=3))
    epoch = cluster.query(EPOCH)[0][0]
    roster = cluster.folder / "run" / "node-0.roster"
    wait_until(lambda: len(roster.read_text().split()) == 2)
    cluster.down()
    with away(cluster.paths("node-0")[:1]):
        cluster.up()
        assert cluster.query(EPOCH) == [(epoch,)]
    assert_whole(cluster, 1)


def test_a_record_of_a_later_format_is_not_an_empty_disk(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1))
    cluster.down()
    cluster.run("reset-catalog")
    paths = [disk / "witness" for disk in disks_of(cluster, nodes(0, 1, 2))]
    records = {path: path.read_bytes() for path in paths}
    for path, record in records.items():
        path.write_bytes(b"SCROOT99" + record[8:])
    launch_all(cluster)
    wait_for_controllers_to_say(cluster, "has a disk that it can't read")
    for path, record in records.items():
        assert path.read_bytes() == b"SCROOT99" + record[8:]
        path.write_bytes(record)
    assert_whole(cluster, 1)


@needs_earlier
def test_the_earlier_release_leaves_the_disks_alone_even_with_an_empty_catalog(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1))
    cluster.down()
    cluster.run("reset-catalog")
    earlier = Cluster(cluster.folder, EARLIER / "bin/shellcube")
    earlier.run("start", "--wait", 0)
    for node in nodes(0, 1, 2):
        wait_until(lambda node=node: "a-later-release" in cluster.log(node), what="a refusal")
    wait_for_controllers_to_say(cluster, "keeping the layout must wait")
    earlier.down()
    cluster.up()
    assert_whole(cluster, 1)


def test_another_clusters_disk_that_appears_under_a_running_node_is_not_touched(make_cluster):
    stranger = fill(make_cluster(nodes=3, disks=1))
    stranger.down()
    [foreign] = stranger.paths("node-0")

    def contents(disk):
        return {path.name: path.read_bytes() for path in disk.rglob("*") if path.is_file()}

    before = contents(foreign)
    cluster = fill(make_cluster(nodes=3))
    disk = cluster.paths("node-0")[0]
    wait_until_settled(cluster)
    exchange(disk, foreign)
    load_small(cluster, "second")
    wait_until(lambda: "for another node" in (is_out_of_use(cluster, 0, 0) or ""))
    cluster.run("drop", "--table", "visits")
    cluster.down()
    assert contents(disk) == before
