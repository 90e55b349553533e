"""A node whose disk has all but stopped holds up only the copies that are meant for it."""

import os
import shutil
import subprocess

from test_controller import assert_right, runs_on, wait_until_settled
from test_query_path import loaded

from harness import wait_until
from needs import needs


@needs(shutil.which("strace") and os.geteuid() == 0, "root and strace")
def test_other_copies_are_committed_before_a_slow_one_ends(make_cluster):
    facts = loaded(cluster := make_cluster(nodes=10, disks=1))
    wait_until_settled(cluster)

    def slices(name):
        return {run.name.split("-")[2] for run in runs_on(cluster, name) if not run.suffix}

    def have_others_come():
        """None stays short if the node is found slow first, since others then stand in for it."""
        status = cluster.status()
        left = status["under_replicated"]
        is_known_slow = any(node["slow"] for node in status["nodes"] if node["name"] == slow)
        return left < short - 3 and (left > 0 or is_known_slow)

    # The lost node's neighbours become homes of its slices.
    others = [f"node-{i}" for i in range(1, 10)]
    slow = max(others, key=lambda name: len(slices(name) & slices("node-0")))
    before = slices(slow)
    cluster.kill("node-0")
    short = wait_until(lambda: cluster.status()["under_replicated"])
    options = ["-f", "-o", os.devnull, "--trace=fsync", "--inject=fsync:delay_enter=600s"]
    with subprocess.Popen(["strace", *options, "-p", str(cluster.pid(slow))]) as tracer:
        try:
            wait_until(have_others_come, 55)
            assert slices(slow) == before
        finally:
            tracer.kill()
    wait_until_settled(cluster)
    assert slices(slow) - before
    assert_right(facts)
