"""A release says that it has changed when one of its tables is dropped, even an empty one."""

from backed_up import SCHEMA, drop, load

CHANGED = "SELECT changed FROM shellcube.releases"


def test_dropping_an_empty_table_changes_the_release(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    load(cluster, "visits", "one", 1, 2)
    cluster.create(SCHEMA.format("labs"))
    cluster.run("release create", "first")
    cluster.create(SCHEMA.format("later"))
    drop(cluster, "later")
    assert cluster.query(CHANGED) == [(False,)]
    drop(cluster, "labs")
    assert cluster.query(CHANGED) == [(True,)]
