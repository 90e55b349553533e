"""`node remove` and `restart` say so when they have done less than they were asked."""

import shutil

from small_table import fill


def test_a_removed_nodes_facts_are_deleted_or_named(make_cluster, tmp_path):
    cluster = fill(make_cluster(nodes=4))
    disk = cluster.paths("node-3")[0]
    cluster.down()
    disk.symlink_to(shutil.move(disk, tmp_path / "mounted"))
    cluster.up()
    place = disk.resolve()

    said = cluster.run("node remove", "node-3").stdout

    assert "erase" in said or not [path for path in place.rglob("*") if path.is_file()]


def test_restart_leaves_no_named_member_down_in_silence(make_cluster):
    cluster = make_cluster(nodes=3)
    cluster.kill("node-1")

    done = cluster.run("restart", "--name", "node-1", "controller-0", check=False)

    cluster.status()
    assert done.returncode != 0 or cluster.member("node-1")["pid"]
