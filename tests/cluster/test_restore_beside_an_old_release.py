"""A release is older than a column, by which facts were corrected before it was dropped."""

from test_restore_removals import Site


def test_an_earlier_epoch_is_restored(make_cluster, tmp_path):
    source, target = (Site(make_cluster(nodes=3, disks=1), tmp_path) for _ in range(2))
    source.run("create", source.schema())
    source.load("first", "pid,site", [(pid, "s1") for pid in range(20)])
    source.run("release create", "old")
    source.run("alter", source.schema(levels=["z text"]))
    source.load("second", "pid,site,z", [(pid, "s2", "v1") for pid in range(20)])
    epoch = source.back_up()
    source.load("by z", "pid,site,z", [(1, "s2", "v1")], "--replace-by", "z")
    source.load("by site", "pid,site,z", [(2, "s1", "v2")], "--replace-by", "site")
    source.await_purge()
    source.back_up()
    source.run("alter", source.schema(), "--drop", "z")
    source.await_purge()
    source.back_up()
    assert len(target.undo(*epoch)) == 2
    assert target.one("SELECT count(*) FROM t") == (40,)
    assert target.one("SELECT count(*) FROM t", "old") == (20,)
    assert len(target.one("TABLE t")) == 2
