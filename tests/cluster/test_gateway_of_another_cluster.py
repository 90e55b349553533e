"""A gateway's data folder outlives its cluster, and serves the one restored in its place."""

import shutil

from harness import wait_until

SCHEMA = 'table = "visits"\nentity = "id text"\n[dimensions]\nd = ["d text"]\n'
LEAVER = "Withdrawn-7Qx93"


def test_the_old_clusters_purges_do_not_count(make_cluster, tmp_path):
    old, new = make_cluster(nodes=3, disks=1), make_cluster(nodes=3, disks=1)
    old.create(SCHEMA)
    (tmp_path / "facts.csv").write_text(f"id,d\nP1,a\nP2,a\n{LEAVER},a\n")
    old.load("visits", "one", tmp_path / "facts.csv")
    for number in range(25):  # So that its versions are well ahead of the new one's.
        old.run("group add", f"g{number}")
    with old.connect() as session:
        session.execute("CREATE TABLE cohort AS SELECT DISTINCT id FROM visits")
        session.execute("SELECT shellcube.share('cohort', 'g0')")
        session.execute("DROP TABLE cohort")
    old.run("withdraw", "--table", "visits", "P1")
    wait_until(lambda: old.status()["purged"])
    old.run("backup", "--to", tmp_path / "backup")
    old.down()

    new.run("down", "--name", "gateway-0")
    shutil.rmtree(folder := new.folder / "data" / "gateway-0")
    (old.folder / "data" / "gateway-0").rename(folder)
    new.up()
    new.run("restore", "--from", tmp_path / "backup")
    assert new.query("SELECT count(*) FROM g0.cohort") == [(2,)]
    new.run("withdraw", "--table", "visits", LEAVER)
    wait_until(lambda: new.status()["purged"])
    new.kill("gateway-0")
    files = [path for path in (folder / "postgres").rglob("*") if path.is_file()]
    assert [path for path in files if LEAVER.encode() in path.read_bytes()] == []
