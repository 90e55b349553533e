"""A node can leave while a transaction stays open, whatever has become of what that had pinned."""

import pytest

from backed_up import load
from small_table import TOTALS, fill, totals

PATIENCE = 45


@pytest.mark.xfail(strict=True, reason="a dropped frozen copy's files get no new homes")
def test_a_release_that_was_dropped_holds_up_no_removal(make_cluster):
    cluster = fill(make_cluster(nodes=4, disks=1))
    load(cluster, "pilot", "one", *range(50))
    cluster.run("release create", "old")
    cluster.run("retract", "--table", "pilot", "--batch", "one")
    cluster.wait_until_healthy()
    with cluster.connect() as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        session.execute(TOTALS)
        cluster.run("release drop", "old")
        cluster.run("node remove", "node-3", timeout=PATIENCE)
        assert session.execute(TOTALS).fetchall() == totals()
