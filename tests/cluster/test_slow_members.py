"""A slow node or disk is named, gets no work, and is taken back when it recovers."""

import itertools
import os
import shutil
import subprocess

from test_controller import runs_on
from test_learned_cuboids import without_controllers

from harness import wait_until
from needs import needs
from small_table import TOTALS, fill, load_small, totals


def slow_parts(cluster):
    return {node["name"]: node["slow"] for node in cluster.status()["nodes"] if node["slow"]}


def test_a_starved_node_gets_no_files_until_it_recovers(make_cluster):
    cluster = fill(make_cluster(disks=1))
    cluster.wait_until_healthy()
    before = set(runs_on(cluster, "node-3"))
    with cluster.starved("node-3"):
        wait_until(lambda: "cpu" in slow_parts(cluster).get("node-3", []))
        assert "far slower than the rest: node-3 (cpu" in str(cluster.status()["problems"])
        load_small(cluster, "second")
        wait_until(lambda: cluster.status()["under_replicated"] == 0)
        assert cluster.query(TOTALS) == totals(2)
        assert set(runs_on(cluster, "node-3")) <= before
    cluster.wait_until_healthy()
    wait_until(lambda: set(runs_on(cluster, "node-3")) - before)
    assert cluster.query(TOTALS) == totals(2)

    # A short load goes by the node's own trials, without waiting for a verdict.
    def load_spares_it():
        known, batches = set(runs_on(cluster, "node-3")), next(numbers)
        load_small(cluster, f"b{batches}")
        assert cluster.query(TOTALS) == totals(batches)
        return set(runs_on(cluster, "node-3")) <= known

    numbers = itertools.count(3)
    with without_controllers(cluster):
        with cluster.starved("node-3"):
            wait_until(load_spares_it)
        wait_until(lambda: not load_spares_it())


@needs(shutil.which("strace") and os.geteuid() == 0, "root and strace")
def test_a_slow_disk_is_named_though_it_gets_no_more_files(make_cluster):
    cluster = fill(make_cluster(nodes=4, disks=1))
    options = ["-f", "-o", os.devnull, "--trace=fsync", "--inject=fsync:delay_enter=1500ms"]
    with subprocess.Popen(["strace", *options, "-p", str(cluster.pid("node-1"))]) as tracer:
        try:
            load_small(cluster, "second")
            disk = f"disk {cluster.paths('node-1')[0]}"
            wait_until(lambda: disk in slow_parts(cluster).get("node-1", []))
        finally:
            tracer.kill()
    cluster.wait_until_healthy()
    assert cluster.query(TOTALS) == totals(2)
