"""Backups and restores of removals that were under way."""

import pytest

from backed_up import contents, drop, facts, load, people
from harness import wait_until


def test_a_withdrawal_that_was_repeated_after_a_drop_reaches_the_table(make_cluster, tmp_path):
    cluster, target = (make_cluster(nodes=3, disks=1) for _ in range(2))
    for table in "visits", "labs":
        load(cluster, table, "one", 1, 2, 3)
    # It holds the lock of labs, so the withdrawal gets no further than visits.
    holder = ["--table", "labs", "--batch", "two", "--part", "1/2", facts(cluster, 4)]
    with cluster.spawn("load", *holder) as part:
        wait_until(lambda: any("two" in change for change in cluster.status()["changes"]))
        with cluster.spawn("withdraw", "--table", "visits", 2) as withdrawal:
            wait_until(lambda: people(cluster, "visits") == [1, 3])
            withdrawal.kill()
        part.kill()
    assert people(cluster, "labs") == [1, 2, 3]
    cluster.run("backup", "--to", tmp_path)
    epoch = cluster.status()["epoch"]
    drop(cluster, "labs")
    cluster.run("withdraw", "--table", "visits", 2)
    cluster.run("backup", "--to", tmp_path)

    target.run("restore", "--from", tmp_path, "--epoch", epoch)
    assert people(target, "labs") == [1, 3]


@pytest.mark.parametrize("removal", ["retract", "withdraw"])
def test_keep_leaves_nothing_that_a_frozen_copy_only_marks(make_cluster, tmp_path, removal):
    cluster, target = (make_cluster(nodes=3, disks=1) for _ in range(2))
    load(cluster, "visits", "one", 1)
    if removal == "retract":
        cluster.run("release create", "q1")
    (cluster.folder / "two.csv").write_text("id,d,n\n2,Unconsented,1\n")
    cluster.load("visits", "two", cluster.folder / "two.csv")
    if removal == "withdraw":
        cluster.run("release create", "q1")
    load(cluster, "visits", "three", 3)
    cluster.kill("controller-0", "controller-1", "controller-2")  # So the frozen copy keeps it.
    cluster.run("retract", "--table", "visits", "--batch", "one")
    if removal == "retract":
        cluster.run("retract", "--table", "visits", "--batch", "two")
    else:
        cluster.run("withdraw", "--table", "visits", 2)

    stored = contents(cluster.paths("node-0")[0])
    assert any(b"Unconsented" in one for one in stored.values())
    done = cluster.run("backup", "--to", tmp_path, "--keep", 1)
    assert "yet to be purged" in done.stdout and "warning" not in done.stderr
    assert not any(b"Unconsented" in one for one in contents(tmp_path).values())
    target.run("restore", "--from", tmp_path)
    assert people(target, "visits") == [3]
    with target.connect() as session:
        session.execute("SET shellcube.release = 'q1'")
        assert session.execute("SELECT id FROM visits").fetchall() == [(1,)]
