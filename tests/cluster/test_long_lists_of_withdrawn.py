"""A long list of the withdrawn neither swells the state nor stops a drop on full disks."""

import itertools
import os
import shutil

import pytest

from harness import wait_until
from own_network import run_scenario, run_script
from small_disks import cluster_on_small_disks, leave_room

SCHEMA = (
    'table = "t"\nentity = "pid text"\nmeasures = ["n integer"]\n[dimensions]\ns = ["s text"]\n'
)


def write_ids(cluster, prefix):
    path = cluster.folder / "ids.txt"
    path.write_text("".join(f"{prefix}{i}\n" for i in range(100_000)))
    return path


def make_table_with_long_list(cluster, table="t"):
    cluster.create(SCHEMA.replace('"t"', f'"{table}"'))
    (cluster.folder / "t.csv").write_text("pid,s,n\nstays,a,1\ngoes,a,1\n")
    cluster.load(table, "first", cluster.folder / "t.csv")
    cluster.run("withdraw", "--table", table, "--allow-unknown", "--file", write_ids(cluster, "N"))


def reserve_of(disk):
    try:
        return (disk / "reserve").stat().st_size
    except FileNotFoundError:
        return 0


def fill_disks(cluster, disks, reserve_bytes):
    wait_until(lambda: cluster.status()["purged"])
    wait_until(lambda: all(reserve_of(disk) >= reserve_bytes for disk in disks), 20)
    leave_room(disks, 0)


def test_the_same_ids_are_kept_once(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    sizes = []
    for _ in range(3):
        make_table_with_long_list(cluster)
        cluster.run("drop", "--table", "t")
        states = cluster.paths("node-0")[0].glob("files-v1/0-0-0-*")
        sizes.append(max(int(state.name.split("-")[4]) for state in states))
    assert sizes[-1] - sizes[0] < 100_000


def drops(cluster, disks):
    tables = "tuvwxy"
    for table in tables:
        cluster.create(SCHEMA.replace('"t"', f'"{table}"'))
    make_table_with_long_list(cluster)
    fill_disks(cluster, disks, 16 << 20)
    cluster.run("withdraw", "--table", "t", "goes", "--timeout", 20)
    for table in tables:
        cluster.run("drop", "--table", table, "--timeout", 20)


def drop_with_little_room(cluster, disks):
    leave_room(disks, 24 << 20)  # Less than the whole reserve that the list asks for.
    make_table_with_long_list(cluster)
    fill_disks(cluster, disks, 4 << 20)
    cluster.run("drop", "--table", "t", "--timeout", 20)


def drop_after_the_reserve_was_used(cluster, disks):
    leave_room(disks, 24 << 20)
    make_table_with_long_list(cluster)
    fill_disks(cluster, disks, 4 << 20)
    cluster.run("group add", "cardio")  # Its state takes the reserve.
    fill_disks(cluster, disks, 4 << 20)
    cluster.run("drop", "--table", "t", "--timeout", 20)


def is_used_up(disk):
    state = max(int(file.name.split("-")[4]) for file in disk.glob("files-v1/0-0-0-*"))
    return not (disk / "reserve").exists() and shutil.disk_usage(disk).free < state


def changes_of_rights(cluster, disks):
    cluster.create(SCHEMA)
    cluster.run("group add", "cardio")
    with cluster.connect() as session:
        for name in "abc":
            hashes = "SELECT md5(random()::text) FROM generate_series(1, 48000)"
            session.execute(f"CREATE TABLE {name} AS {hashes}")
            session.execute(f"SELECT shellcube.share('{name}', 'cardio', ids => '{{}}')")
    fill_disks(cluster, disks, 32 << 20)
    # With no clean-up meanwhile, they use up the reserve however slowly they run.
    controllers = [member["name"] for member in cluster.status()["controllers"]]
    cluster.kill(*controllers)
    numbers = itertools.count()
    while not any(map(is_used_up, disks)):
        cluster.run("group add", f"g{next(numbers)}")
    with cluster.spawn("withdraw", "--table", "t", "--allow-unknown", "goes") as withdrawal:
        cluster.start(*controllers)
        assert withdrawal.wait() == 0, withdrawal.stderr.read()


def long_withdrawal(cluster, disks):
    cluster.create(SCHEMA)
    rows = "".join(f"N{i},a,1\n" for i in range(50_000, 100_002))
    (cluster.folder / "t.csv").write_text("pid,s,n\n" + rows)
    cluster.load("t", "first", cluster.folder / "t.csv")
    fill_disks(cluster, disks, 1)
    cluster.run(
        "withdraw",
        "--table",
        "t",
        "--allow-unknown",
        "--file",
        write_ids(cluster, "N"),
        "--timeout",
        20,
    )
    assert cluster.query("SELECT count(*) FROM t") == [(2,)]
    assert cluster.status()["tables"][0]["facts"] == 2


def share_a_large_cohort(cluster, disks):
    cluster.create(SCHEMA)
    cluster.run("group add", "cardio")
    rows = "SELECT 'N' || n AS pid FROM generate_series(1, 600000) n ORDER BY random()"
    with cluster.connect() as session:
        session.execute(f"CREATE TABLE large AS {rows}")
        session.execute("SELECT shellcube.share('large', 'cardio')")
    fill_disks(cluster, disks, 1)


def large_share(cluster, disks):
    def parts():
        return {file.name.split("-")[3] for file in disks[0].glob("files-v1/0-6-*")}

    share_a_large_cohort(cluster, disks)
    before, left = parts(), "SELECT count(*), bool_or(pid IN ('N1', 'N2')) FROM cardio.large"
    for leaver, timeout in ("N1", 20), ("N2", 60):
        cluster.run("withdraw", "--table", "t", leaver, "--timeout", timeout)
    assert cluster.query(left) == [(599_998, False)]
    assert "purging shared cardio.large (the disks had no room" in cluster.run("status").stdout
    backup = "backup", "--to", cluster.folder / "backup", "--keep", 1
    assert "no room to write a shared table" in cluster.refusal(*backup)
    for disk in disks:
        (disk / "other").unlink()
    wait_until(lambda: cluster.status()["purged"], 180)
    assert 1 <= len(before - parts()) <= 2
    assert cluster.query(left) == [(599_998, False)]


def large_share_taken_back(cluster, disks):
    share_a_large_cohort(cluster, disks)
    cluster.run("withdraw", "--table", "t", "N1", "--timeout", 20)
    cluster.query("SELECT shellcube.unshare('large', 'cardio')")
    wait_until(lambda: cluster.status()["purged"], 180)
    assert not [file for disk in disks for file in disk.glob("files-v1/0-6-*")]


def disks_of_the_reserves_size(cluster, disks):
    make_table_with_long_list(cluster)
    wait_until(lambda: all(reserve_of(disk) >= 4 << 20 for disk in disks))
    (cluster.folder / "t.csv").write_text("pid,s,n\nnew,a,1\n")
    cluster.load("t", "second", "--timeout", 20, cluster.folder / "t.csv")


def on_full_disks(folder):
    scenario = globals()[os.environ["SCENARIO"]]
    mib = 32 if scenario is disks_of_the_reserves_size else 80
    with cluster_on_small_disks(folder, mib) as (cluster, disks):
        scenario(cluster, disks)


@pytest.mark.parametrize(
    "scenario",
    [
        "drops",
        "drop_with_little_room",
        "drop_after_the_reserve_was_used",
        "changes_of_rights",
        "disks_of_the_reserves_size",
        "large_share_taken_back",
        "large_share",
        "long_withdrawal",
    ],
)
def test_no_free_space_is_needed(tmp_path, monkeypatch, capfd, scenario):
    monkeypatch.setenv("SCENARIO", scenario)
    assert run_script(__file__, tmp_path) == 0, capfd.readouterr().err


if __name__ == "__main__":
    run_scenario(on_full_disks)
