"""A long list of the withdrawn neither swells the state nor stops a drop on full disks."""

import pytest

from harness import wait_until
from own_network import run_scenario, run_script
from small_disks import cluster_on_small_disks, leave_room

SCHEMA = (
    'table = "t"\nentity = "pid text"\nmeasures = ["n integer"]\n[dimensions]\ns = ["s text"]\n'
)
REASON = "a drop copies the table's list of the withdrawn into the state"


def make_table_with_long_list(cluster):
    cluster.create(SCHEMA)
    (cluster.folder / "t.csv").write_text("pid,s,n\nstays,a,1\n")
    cluster.load("t", "first", cluster.folder / "t.csv")
    (cluster.folder / "ids.txt").write_text("".join(f"N{i}\n" for i in range(100_000)))
    cluster.run("withdraw", "--table", "t", "--file", cluster.folder / "ids.txt")


def test_the_same_ids_are_kept_once(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    sizes = []
    for _ in range(3):
        make_table_with_long_list(cluster)
        cluster.run("drop", "--table", "t")
        states = cluster.paths("node-0")[0].glob("files-v1/0-0-0-*")
        sizes.append(max(int(state.name.split("-")[4]) for state in states))
    assert sizes[-1] - sizes[0] < 100_000


def drop_on_full_disks(folder):
    with cluster_on_small_disks(folder, 32) as (cluster, disks):
        make_table_with_long_list(cluster)
        wait_until(lambda: cluster.status()["purged"])
        leave_room(disks, 0)
        cluster.run("drop", "--table", "t", "--timeout", 20)


@pytest.mark.xfail(strict=True, reason=REASON)
def test_a_drop_needs_no_free_space(tmp_path):
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(drop_on_full_disks)
