"""One dead disk of ten doesn't keep a cluster down after a documented whole stop."""

import pytest
from test_late_disks import away
from test_lost_disks import epoch_served

from harness import LAST, Cluster, wait_until
from needs import needs_last
from small_table import TOTALS, fill, totals


def assert_answers_without(cluster, disk):
    with away([disk]):
        cluster.run("start", "--wait", 0)
        cluster.status()
        wait_until(lambda: epoch_served(cluster), timeout=30, what="an answer")
        assert cluster.query(TOTALS) == totals(1)


@needs_last
@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="waited 30 s for an answer"),
    reason="earlier releases left no roster, so every disk is needed",
)
def test_an_upgrade_needs_no_disk_that_never_had_the_record(make_cluster):
    new = make_cluster(start=False)
    old = Cluster(new.folder, LAST / "bin/shellcube")
    old.up("--nodes", 5, "--disks", 2)
    fill(old).wait_until_healthy()
    old.down()
    assert_answers_without(new, old.paths("node-0")[1])


def test_a_moved_folder_needs_no_disk_that_has_only_a_copy_of_the_record(make_cluster):
    cluster = fill(make_cluster())
    cluster.wait_until_healthy()
    disk = cluster.paths("node-0")[1].relative_to(cluster.folder)
    cluster.down()
    cluster.folder = cluster.folder.rename(cluster.folder.with_name("moved"))
    assert_answers_without(cluster, cluster.folder / disk)
