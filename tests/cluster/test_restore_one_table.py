"""One table is restored beside the others, which keep what they have."""

import shutil

import pytest

from backed_up import drop, facts, load, people
from points import point


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=3, disks=1)


def test_it_lacks_whoever_has_left_the_others_since(cluster, tmp_path):
    for table in "visits", "labs":
        load(cluster, table, "one", 1, 2, 3, 4, 5)
    cluster.run("release create", "kept")
    cluster.run("release create", "dropped")
    cluster.run("backup", "--to", tmp_path / "written")
    shutil.move(tmp_path / "written", tmp_path / "saved")  # So only the cluster knows the rest.
    cluster.run("backup", "--forget", "--to", tmp_path / "written")
    restore = "restore", "--from", tmp_path / "saved", "--table", "visits"
    assert "already has a table 'visits'" in cluster.refusal(*restore)
    assert "It has visits, labs" in cluster.refusal(*restore[:-1], "vists")

    cluster.run("withdraw", "--table", "visits", 1)
    cluster.run("retract", "--table", "visits", "--batch", "one")
    drop(cluster, "visits")
    cluster.run("withdraw", "--table", "labs", 2)
    cluster.run("withdraw", "--table", "labs", "--only", 3)
    cluster.run("release drop", "dropped")
    cluster.run("user add", "ana")
    assert "batch one of visits was retracted" in cluster.refusal(*restore)

    restore = *restore, "--as-it-was"
    with point("restore.stored") as stored:
        overtaken = cluster.spawn(*restore)
        stored.reached()
        cluster.run("withdraw", "--table", "labs", 4)
    assert "changed meanwhile" in overtaken.communicate()[1]
    with point("restore.stored") as stored:
        running = cluster.spawn(*restore)
        stored.reached()
        load(cluster, "labs", "two", 6)
    told = running.communicate()
    assert running.returncode == 0, told
    assert "already" in cluster.run(*restore).stderr

    assert (people(cluster, "visits"), people(cluster, "labs")) == ([3, 5], [5, 6])
    assert cluster.query("SELECT id FROM visits JOIN labs USING (id)") == [(5,)]
    assert "withdrawn" in cluster.refusal(
        "load", "--table", "visits", "--batch", "x", facts(cluster, 4)
    )
    assert "ana" in cluster.run("user list").stdout
    assert [one["name"] for one in cluster.status()["releases"]] == ["kept"]
    with cluster.connect() as session:
        session.execute("SET shellcube.release = 'kept'")
        assert session.execute("SELECT count(*) FROM visits").fetchone() == (2,)


def test_another_cluster_is_asked_whether_they_are_the_same_people(cluster, make_cluster, tmp_path):
    other = make_cluster(nodes=4, disks=1)
    load(cluster, "scans", "one", 11, 12)
    cluster.run("backup", "--to", tmp_path)
    load(other, "own", "one", 12, 13)
    other.run("withdraw", "--table", "own", 12)
    restore = "restore", "--from", tmp_path, "--table", "scans"
    assert "--doubtful-withdrawals" in other.refusal(*restore)
    other.run(*restore, "--doubtful-withdrawals", "apply")
    assert (people(other, "scans"), people(other, "own")) == ([11], [13])
    assert [table["name"] for table in other.status()["tables"]] == ["own", "scans"]
    assert other.run("user list").stdout == ""
