"""One dead disk of ten doesn't keep a cluster down after a documented whole stop.
After a release that kept no roster it must, until an empty one takes its place."""

import shutil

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
def test_an_upgrade_waits_for_a_disk_that_may_have_the_record_and_says_so(make_cluster):
    new = make_cluster(start=False)
    old = Cluster(new.folder, LAST / "bin/shellcube")
    old.up("--nodes", 5, "--disks", 2)
    fill(old).wait_until_healthy()
    old.down()
    disk = old.paths("node-0")[1]
    shutil.rmtree(disk)
    disk.touch()
    new.run("start", "--wait", 0)
    wait_until(lambda: "node-0 have disks that they can" in str(new.status()["problems"]))
    assert not epoch_served(new)
    new.run("down", "--name", "node-0")
    disk.unlink()
    new.up()
    assert new.query(TOTALS) == totals(1)


def test_a_moved_folder_needs_no_disk_that_has_only_a_copy_of_the_record(make_cluster):
    cluster = fill(make_cluster())
    cluster.wait_until_healthy()
    disk = cluster.paths("node-0")[1].relative_to(cluster.folder)
    cluster.down()
    cluster.folder = cluster.folder.rename(cluster.folder.with_name("moved"))
    assert_answers_without(cluster, cluster.folder / disk)
