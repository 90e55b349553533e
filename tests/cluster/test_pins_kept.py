"""What a transaction has pinned stays, through a removal of nodes and through short faults."""

import contextlib
import time

from harness import wait_until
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
    cluster.run("withdraw", "--table", "visits", *range(500))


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
        time.sleep(8)
        assert session.execute(TOTALS).fetchall() == totals()
