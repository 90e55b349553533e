"""Backups and restores of removals that were under way."""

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


def test_a_backup_that_still_holds_a_retracted_batch_says_so(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, disks=1)
    load(cluster, "visits", "one", 1)
    cluster.run("release create", "q1")
    (cluster.folder / "two.csv").write_text("id,d,n\n2,Unconsented,1\n")
    cluster.load("visits", "two", cluster.folder / "two.csv")
    cluster.kill("controller-0", "controller-1", "controller-2")  # So the frozen copy keeps it.
    for batch in "one", "two":
        cluster.run("retract", "--table", "visits", "--batch", batch)

    def back_up():
        told = cluster.run("backup", "--to", tmp_path, "--keep", 1).stderr
        return "retraction" in told, any(
            b"Unconsented" in one for one in contents(tmp_path).values()
        )

    assert back_up() == (True, True)
    cluster.up()
    wait_until(lambda: cluster.status()["purged"])
    assert back_up() == (False, False)
