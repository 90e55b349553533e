"""What a transaction has pinned stays, through a removal of nodes and through short faults."""

import contextlib
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from test_controller import CATALOG, wait_until_settled

from harness import wait_until
from query_facts import wait_for_clean_up
from small_table import TOTALS, fill, totals

CONTROLLERS = ("controller-0", "controller-1", "controller-2")


@contextlib.contextmanager
def transaction(cluster):
    with cluster.connect() as session:
        session.execute("SET shellcube.result_cache = off; SET shellcube.use_cubes = off")
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert session.execute(TOTALS).fetchall() == totals()
        yield session


def rewrite_every_run(cluster):
    cluster.run("withdraw", "--table", "visits", "--allow-unknown", *range(500))


def test_a_transaction_outlasts_all_its_holders_and_then_their_heirs(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1))
    cluster.wait_until_healthy()
    with transaction(cluster) as session:
        rewrite_every_run(cluster)
        for first in (0, 3):
            cluster.run("node add", "--count", 3)
            cluster.run("node remove", *(f"node-{first + i}" for i in range(3)))
            assert session.execute(TOTALS).fetchall() == totals()
            cluster.status()
            cluster.restart(*CONTROLLERS)  # The next leader must find the pinned state.


def test_clean_up_waits_for_a_pinned_state_that_it_cannot_read(make_cluster):
    cluster = fill(make_cluster(nodes=6, disks=1))
    cluster.wait_until_healthy()
    cluster.run("down", "--name", *CONTROLLERS)
    states = list(cluster.folder.glob("data/node-*/*/files-v1/0-0-0-*"))
    newest = max(int(path.name.rpartition("-")[2]) for path in states)
    holders = [path.parts[-4] for path in states if path.name.endswith(f"-{newest}")]
    with transaction(cluster) as session:
        rewrite_every_run(cluster)
        terms = cluster.log("controller-0").count(" leads")
        cluster.run("start", "--name", "controller-0")
        wait_until(lambda: cluster.log("controller-0").count(" leads") > terms)
        time.sleep(3.3)  # Its first round reads the pins after four seconds.
        cluster.pause(*holders)
        time.sleep(8)
        cluster.resume(*holders)
        wait_for_clean_up(cluster, 1)
        assert session.execute(TOTALS).fetchall() == totals()


def test_clean_up_waits_for_a_gateway_that_has_yet_to_record_a_pin(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1))
    cluster.wait_until_healthy()
    cluster.run("down", "--name", "gateway-0")
    cluster.kill(*CATALOG)  # So the gateway is sure to serve before it has written anything.
    cluster.start("gateway-0")
    with transaction(cluster) as session:
        cluster.pause("gateway-0")
        try:
            cluster.start(*CATALOG)
            rewrite_every_run(cluster)
            time.sleep(12)  # Two rounds of clean-up, but less than a pin lasts.
        finally:
            cluster.resume("gateway-0")
        assert session.execute(TOTALS).fetchall() == totals()


def test_pinned_runs_keep_three_copies_while_their_heirs_change(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1, options=("--threads", 1)))
    cluster.wait_until_healthy()

    def copies():
        runs = cluster.folder.glob("data/node-*/*/files-v1/1-1-*")
        return Counter(run.name.split("-")[3] for run in runs)

    pinned = list(copies())
    with transaction(cluster) as session:
        rewrite_every_run(cluster)
        cluster.run("node add", "--count", 3, "--threads", 1)
        cluster.run("node remove", "node-0", "node-1", "node-2")
        cluster.run("node add", "--count", 6, "--threads", 1, "--no-wait")
        for _ in range(50):  # Three rounds of clean-up.
            assert min(map(copies().__getitem__, pinned)) >= 3
            time.sleep(0.25)
        wait_until_settled(cluster)
        assert session.execute(TOTALS).fetchall() == totals()


def test_status_misses_no_pinned_run_that_a_purge_has_just_replaced(make_cluster):
    cluster = fill(make_cluster(nodes=3, disks=1, gateways=2, options=("--threads", 1)))
    wait_until_settled(cluster)

    def runs():
        paths = cluster.folder.glob("data/node-0/*/files-v1/1-1-*")
        return {path.name.split("-")[3]: path for path in paths}

    def check_status(delay):
        time.sleep(delay)
        assert cluster.status()["under_replicated"] or pinned.keys() <= runs().keys()

    pinned = runs()
    with transaction(cluster):
        # The round that then begins knows only the version that still has those runs.
        wait_for_clean_up(cluster, 0)
        rewrite_every_run(cluster)
        wait_until(lambda: any("; 0 are left" in cluster.log(name) for name in CONTROLLERS))
        cluster.kill("node-0")
        for path in pinned.values():
            path.unlink()
        cluster.start("node-0")
        cluster.pause("gateway-1")  # Each report waits for it, so that round ends during one.
        try:
            with ThreadPoolExecutor(8) as pool:
                list(pool.map(check_status, [half / 2 for half in range(8)]))
        finally:
            cluster.resume("gateway-1")
