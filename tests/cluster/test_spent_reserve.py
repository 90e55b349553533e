"""Neither a long withdrawal from many tables nor another program uses up a disk's reserve."""

import os

import pytest
from test_long_lists_of_withdrawn import SCHEMA, fill_disks, write_ids

from own_network import run_scenario, run_script
from small_disks import cluster_on_small_disks, leave_room


def six_tables_lose_100000_participants(cluster, disks):
    facts = cluster.folder / "t.csv"
    facts.write_text("pid,s,n\n" + "".join(f"N{i},a,1\n" for i in range(100_001)))
    for table in "tuvwxy":
        cluster.create(SCHEMA.replace('"t"', f'"{table}"'))
        cluster.load(table, "first", facts)
    fill_disks(cluster, disks, 1)
    cluster.run("withdraw", "--table", "t", "--file", write_ids(cluster, "N"), "--timeout", 20)
    assert cluster.query("SELECT count(*) FROM y") == [(1,)]
    cluster.run("withdraw", "--table", "t", "--only", "N100000", "--timeout", 20)
    cluster.run("drop", "--table", "u", "--timeout", 20)


def another_program_takes_what_is_freed(cluster, disks):
    cluster.create(SCHEMA)
    facts = cluster.folder / "t.csv"
    facts.write_text("pid,s,n\n" + "".join(f"N{i},a,1\n" for i in range(10)))
    cluster.load("t", "first", facts)
    fill_disks(cluster, disks, 2 << 20)
    for leaver in range(8):
        cluster.run("withdraw", "--table", "t", f"N{leaver}", "--timeout", 20)
        leave_room(disks, 0)
    assert cluster.query("SELECT count(*) FROM t") == [(2,)]
    cluster.run("drop", "--table", "t", "--timeout", 20)


def on_full_disks(folder):
    with cluster_on_small_disks(folder, 80) as (cluster, disks):
        globals()[os.environ["SCENARIO"]](cluster, disks)


@pytest.mark.parametrize(
    "scenario", ["six_tables_lose_100000_participants", "another_program_takes_what_is_freed"]
)
def test_the_reserve_lasts(tmp_path, monkeypatch, capfd, scenario):
    monkeypatch.setenv("SCENARIO", scenario)
    assert run_script(__file__, tmp_path) == 0, capfd.readouterr().err


if __name__ == "__main__":
    run_scenario(on_full_disks)
