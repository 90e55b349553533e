"""Somebody who left one table with an earlier release's `--only` is still in the other studies."""

import pytest

from backed_up import drop, facts, load, people
from harness import LAST
from needs import needs_last


def with_earlier_release(make_cluster, work):
    """Gives a cluster that has been upgraded after that work."""
    cluster = make_cluster(start=False)
    present, cluster.program = cluster.program, LAST / "bin/shellcube"
    cluster.up("--nodes", 3, "--disks", 1)
    load(cluster, "visits", "one", 1, 2, 3, 4)
    load(cluster, "pilot", "one", 1, 2, 3, 4)
    work(cluster)
    cluster.down()
    cluster.program = present
    cluster.up()
    return cluster


@needs_last
def test_a_table_that_is_made_again_takes_those_who_never_left_it(make_cluster):
    def withdraw(cluster):
        cluster.run("withdraw", "--table", "pilot", "--only", 1, 4)
        cluster.run("withdraw", "--table", "pilot", 2)

    cluster = with_earlier_release(make_cluster, withdraw)
    assert people(cluster, "visits") == [1, 3, 4]
    drop(cluster, "visits")  # As one does to change a column's type.
    cluster.run("withdraw", "--table", "pilot", 4)
    for table, ends in ("visits", ["pilot", "visits"]), ("labs", []):
        load(cluster, table, "one", 1, 3)
        assert people(cluster, table) == [1, 3]
        for barred in 2, 4:
            batch = ["--table", table, "--batch", "two", facts(cluster, barred)]
            assert "withdrawn" in cluster.refusal("load", *batch)
        drop(cluster, *ends)


@needs_last
def test_a_restore_keeps_it_to_its_table(make_cluster, tmp_path):
    def withdraw(cluster):
        cluster.run("backup", "--to", tmp_path)
        cluster.run("withdraw", "--table", "pilot", "--only", 1, 4)
        cluster.run("withdraw", "--table", "pilot", 2)

    cluster = with_earlier_release(make_cluster, withdraw)
    drop(cluster, "visits")
    cluster.run("withdraw", "--table", "pilot", 4)
    drop(cluster, "pilot")
    cluster.run("restore", "--from", tmp_path)
    assert (people(cluster, "visits"), people(cluster, "pilot")) == ([1, 3], [3])


@needs_last
@pytest.mark.parametrize(("choice", "left"), [("ignore", [1, 2, 3, 4]), ("apply", [2, 3, 4])])
def test_a_restore_asks_about_a_table_that_the_earlier_release_had_dropped(
    make_cluster, tmp_path, choice, left
):
    def withdraw(cluster):
        cluster.run("backup", "--to", tmp_path)
        drop(cluster, "visits")
        cluster.run("withdraw", "--table", "pilot", "--only", 1)

    cluster = with_earlier_release(make_cluster, withdraw)
    drop(cluster, "pilot")
    assert "1 id in visits" in cluster.refusal("restore", "--from", tmp_path)
    cluster.run("restore", "--from", tmp_path, "--doubtful-withdrawals", choice)
    assert (people(cluster, "visits"), people(cluster, "pilot")) == (left, [2, 3, 4])
