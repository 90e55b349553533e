"""`status` calls nothing done merely because the controller can't read the latest version."""

from test_controller import CATALOG
from test_lost_disks import CONTROLLERS

from harness import wait_until
from small_table import fill


def test_a_restart_does_not_make_a_pending_purge_look_done(make_cluster):
    cluster = fill(make_cluster())
    cluster.wait_until_healthy()
    cluster.kill("node-4")  # It keeps the withdrawn facts, and stays down.
    cluster.run("withdraw", "--table", "visits", *range(100))
    assert cluster.status()["purged"] is False

    cluster.down()
    cluster.run("start", "--wait", 0, "--name", *CATALOG, *CONTROLLERS)
    report = wait_until(lambda: (now := cluster.status())["leader"] and now)
    assert report["purged"] is None
    assert report["under_replicated"] is None
