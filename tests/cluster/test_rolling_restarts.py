"""A restart of one node at a time never leaves too few witnesses that have caught up."""

from test_controller import NODES
from test_lost_disks import CONTROLLERS, launch

from harness import wait_until
from small_table import TOTALS, fill, querying, totals


def test_restarts_wait_for_the_witnesses(cluster):
    fill(cluster).wait_until_healthy()
    cluster.kill(*CONTROLLERS, "node-4")  # So that it stays a witness.
    with querying(cluster):
        for _ in range(3):
            cluster.run("restart", "--name", *NODES[:4])
        cluster.status()
        cluster.kill("node-3")
        assert "until node-3, node-4 are back" in cluster.refusal("restart", "--name", "node-0")

    # With only two others, a node can't catch up, and so doesn't serve.
    cluster.kill("node-0")
    launch(cluster, "node-0")
    wait_until(lambda: "catch up" in cluster.refusal("wait", "--name", "node-0", "--wait", 1))
    cluster.up()
    assert cluster.query(TOTALS) == totals()
