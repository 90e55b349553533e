"""Repair, rebalancing, compaction and clean-up, and the epoch while the catalog is down."""

import contextlib
import os
import shutil
import statistics
import threading
import time
from pathlib import Path

import psycopg
import pytest
from test_query_path import BY_REGION, loaded

from harness import wait_until

CATALOG = [f"catalog-{i}" for i in range(5)]
NODES = [f"node-{i}" for i in range(5)]


def assert_right(facts):
    with facts.connect() as connection:
        assert connection.execute(BY_REGION).fetchall() == facts.by_region()


def wait_until_settled(cluster):
    """Waits until every file has three live copies, at its homes, and returns the status."""
    work = ("under_replicated", "misplaced_shards", "slices_to_split", "shards_to_compact")

    def settled():
        status = cluster.status()
        joined = all(
            node["in_ring"] == (node["state"] != "down" and not node["draining"])
            for node in status["nodes"]
        )
        return joined and all(status[figure] == 0 for figure in work) and status

    return wait_until(settled, 120)


def witnesses(cluster):
    return [node["name"] for node in cluster.status()["nodes"] if node["witness"]]


def runs_on(cluster, name):
    return [path for disk in cluster.paths(name) for path in disk.glob("files-v1/*-1-*-*-*-*")]


def copy_disks(cluster, name, backup):
    """Returns a function that puts the stopped member's disks back as they are now."""
    disks = cluster.paths(name)
    cluster.pause(name)
    for i, disk in enumerate(disks):
        shutil.copytree(disk, backup / name / str(i))
    cluster.resume(name)

    def restore():
        cluster.wipe(name)
        for i, disk in enumerate(disks):
            shutil.copytree(backup / name / str(i), disk)

    return restore


@contextlib.contextmanager
def steady_queries(facts):
    """Fails unless each query meanwhile succeeds, and sees whole batches, never fewer."""
    counts, failures, stop = [], [], threading.Event()

    def ask():
        with facts.connect() as connection:
            while not stop.wait(0.01):
                try:
                    counts.append(connection.execute("SELECT count(person) FROM facts").fetchone())
                except psycopg.Error as error:
                    failures.append(error)

    thread = threading.Thread(target=ask)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
    assert not failures
    assert counts
    assert counts == sorted(counts)
    assert all(count % 1000 == 0 for (count,) in counts)


def test_empty_and_old_disks_are_refilled(cluster, tmp_path):
    facts = loaded(cluster)
    restore = copy_disks(cluster, "node-1", tmp_path)
    facts.load("second", 3000)
    cluster.kill("node-0", "node-1")
    facts.load("to substitutes", 3000)
    cluster.wipe("node-0")
    restore()
    with steady_queries(facts):
        cluster.start("node-0", "node-1")
        wait_until_settled(cluster)
    cluster.kill("node-2", "node-3")
    assert_right(facts)


def test_another_clusters_disk_is_neither_believed_nor_written(make_cluster):
    other = loaded(stranger := make_cluster(nodes=3, disks=1), 1000)
    for night in range(4):
        other.load(f"night-{night}", 10)
    stranger.down()
    facts = loaded(cluster := make_cluster(), 1000)
    cluster.kill("node-0")
    disk = cluster.paths("node-0")[0]
    shutil.rmtree(disk)
    shutil.copytree(stranger.paths("node-0")[0], disk)
    record = (disk / "witness").read_bytes()

    cluster.start("node-0")
    wait_until_settled(cluster)
    cluster.kill("node-1", "node-2")
    facts.load("second", 1000)
    assert (disk / "witness").read_bytes() == record
    assert_right(facts)


def test_lost_nodes_and_witnesses_are_replaced_under_a_new_controller(make_cluster):
    facts = loaded(cluster := make_cluster(nodes=7, disks=1))
    lost = witnesses(cluster)[:2]
    with steady_queries(facts):
        cluster.kill(*lost, wait_until(lambda: cluster.status()["leader"]))
        facts.load("second", 3000)
        wait_until_settled(cluster)
        wait_until(lambda: set(lost).isdisjoint(witnesses(cluster)))
        facts.load("third", 1000)
    cluster.kill(*witnesses(cluster)[:2])
    assert_right(facts)


def test_a_lost_majority_of_witnesses_can_be_abandoned(make_cluster):
    facts = loaded(cluster := make_cluster(nodes=10, disks=1))
    lost = witnesses(cluster)[-3:]
    assert "is running" in cluster.refusal("node remove", "--lost-witnesses", *lost)
    cluster.kill(*lost)
    cluster.run("node remove", "--lost-witnesses", *lost)
    assert len(wait_until_settled(cluster)["nodes"]) == 7
    facts.load("second", 1000)
    assert_right(facts)


def test_slices_split_and_move_while_batches_load(make_cluster):
    facts = loaded(cluster := make_cluster(nodes=3, disks=1))
    with steady_queries(facts):
        cluster.run("node add", "--count", 9, "--no-wait")
        for night in range(6):
            facts.load(f"night-{night}", 1000)
            if night == 2:
                cluster.restart(wait_until(lambda: cluster.status()["leader"]))
        status = wait_until_settled(cluster)
    files = [node["files"] for node in status["nodes"]]
    assert min(files) >= 3 * 8
    assert max(files) < 1.5 * min(files)
    assert_right(facts)


def test_runs_are_compacted_and_only_pinned_files_are_kept(cluster):
    facts = loaded(cluster)
    first = facts.by_region()

    def stored_bytes():
        nodes = wait_until_settled(cluster)["nodes"]
        return sum(sum(disk["bytes"] for disk in node["disks"]) for node in nodes)

    files_at_first = sum(node["files"] for node in cluster.status()["nodes"])
    with facts.connect() as pinning, steady_queries(facts):
        pinning.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert pinning.execute(BY_REGION).fetchall() == first
        for night in range(10):
            facts.load(f"night-{night}", 1000)
        status = wait_until_settled(cluster)
        assert sum(node["files"] for node in status["nodes"]) < 2 * files_at_first
        before = stored_bytes()
        while_pinned = wait_until(lambda: (now := stored_bytes()) < before and now)
        assert pinning.execute(BY_REGION).fetchall() == first
        pinning.execute("COMMIT")
        wait_until(lambda: stored_bytes() < 0.7 * while_pinned)
    assert_right(facts)


def test_an_old_transactions_files_are_repaired_too(make_cluster):
    facts = loaded(cluster := make_cluster(nodes=6, disks=1), 3000)
    first = facts.by_region()
    with facts.connect() as pinning:
        pinning.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert pinning.execute(BY_REGION).fetchall() == first
        old_runs = {path.name.split("-")[3] for node in NODES for path in runs_on(cluster, node)}
        # Compaction takes the first batch's files out of the latest version.
        facts.load("second", 6000)
        wait_until_settled(cluster)

        cluster.run("node remove", "node-0")
        cluster.kill("node-1")
        cluster.wipe("node-1")
        cluster.start("node-1")

        def copies(run):
            nodes = (f"node-{i}" for i in range(1, 6))
            return sum(any(run in path.name for path in runs_on(cluster, node)) for node in nodes)

        wait_until(lambda: min(map(copies, old_runs)) >= 3, what="three copies of the old runs")
        wait_until_settled(cluster)
        cluster.kill("node-2", "node-3")
        assert pinning.execute(BY_REGION).fetchall() == first


def test_queries_outlast_the_catalog_and_every_restart(cluster, tmp_path):
    facts = loaded(cluster)
    restores = [copy_disks(cluster, name, tmp_path) for name in NODES[:2]]
    cluster.kill("node-3", "node-4")
    facts.load("second", 3000)  # Only nodes 0 to 2 witness it.
    cluster.kill(*CATALOG, *NODES[:3], "gateway-0")
    for restore in restores:
        restore()

    # These four would agree on the older epoch.
    starting = cluster.spawn("start", "--name", "node-0", "node-1", "node-3", "node-4", "gateway-0")
    wait_until(lambda: [n["state"] for n in cluster.status()["nodes"]].count("catching_up") == 4)
    with pytest.raises(psycopg.OperationalError):
        cluster.query("SET statement_timeout = '2s'; SELECT shellcube.epoch()")
    cluster.start("node-2")
    assert starting.wait(60) == 0
    assert_right(facts)

    # A witness catches up from a majority of the others, with one of them down.
    cluster.kill("node-4")
    cluster.restart("node-0")
    cluster.kill("node-1")
    assert_right(facts)

    loading = threading.Thread(target=facts.load, args=("third", 1000))
    loading.start()
    assert cluster.status()["epoch"] == cluster.query("SELECT shellcube.epoch()")[0][0]
    assert loading.is_alive()
    cluster.up()
    loading.join()
    assert len(facts.rows) == 24_000
    assert_right(facts)


def test_a_catalog_rolled_back_on_every_member_is_put_right(cluster, tmp_path):
    facts = loaded(cluster)
    restores = [copy_disks(cluster, name, tmp_path) for name in CATALOG]
    facts.load("second", 3000)
    version = wait_until_settled(cluster)["version"]
    with steady_queries(facts):
        cluster.kill(*CATALOG)
        for restore in restores:
            restore()
        cluster.start(*CATALOG)
        again = (
            "load",
            "--table",
            "facts",
            "--batch",
            "second",
            cluster.folder.parent / "second.csv",
        )
        wait_until(lambda: cluster.run(*again, check=False).returncode == 0)
        facts.load("third", 1000)
    assert cluster.status()["version"] > version
    assert_right(facts)


def test_nodes_that_start_before_the_catalog_do_not_connect_to_each_other(make_cluster):
    cluster = make_cluster(nodes=60, disks=1)
    names = [node["name"] for node in cluster.status()["nodes"]]
    others = sorted(set(names) - set(witnesses(cluster)))
    cluster.down()
    cluster.start(*others)
    time.sleep(2)
    cluster.up()
    cluster.wait_until_healthy()

    def sockets(name):
        descriptors = Path(f"/proc/{cluster.pid(name)}/fd").iterdir()
        return sum("socket" in os.path.realpath(path) for path in descriptors)

    assert statistics.median(map(sockets, others)) < 45
