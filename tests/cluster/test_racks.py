"""What is copied while a rack is silent."""

from collections import Counter

from test_controller import runs_on, wait_until_settled
from test_witnesses_on_one_machine import label

from harness import wait_until
from typed_table import TypedTable, make_rows, write_parquet


def test_last_copies_do_not_wait_for_a_rack(make_cluster, tmp_path):
    cluster = make_cluster(nodes=9, disks=1, options=("--threads", 1))
    racks = {f"node-{number}": f"r{number % 3}" for number in range(9)}
    label(cluster, racks, "rack")
    table, rows = TypedTable(cluster), make_rows(6000)
    table.load("first", write_parquet(tmp_path / "first.parquet", rows))

    def spread_witnesses():
        names = [node["name"] for node in wait_until_settled(cluster)["nodes"] if node["witness"]]
        return max(Counter(map(racks.get, names)).values()) <= 2 and names

    witnesses = wait_until(spread_witnesses)
    lost = [name for name in racks if racks[name] == "r0"]
    lost.append(min(racks.keys() - lost - set(witnesses)))

    def copies():
        return Counter(
            run.name.split("-")[2] for name in racks.keys() - lost for run in runs_on(cluster, name)
        )

    before = copies()
    assert set(before.values()) == {1, 2}
    cluster.kill(*lost)
    wait_until(lambda: copies() == dict.fromkeys(before, 2), what="two copies of each slice")
    table.assert_holds(rows)
    cluster.start(*lost)
    wait_until_settled(cluster)
    table.assert_holds(rows)


def test_a_lost_rack_of_a_quarter_is_repaired_and_keeps_its_shards(make_cluster, tmp_path):
    cluster = make_cluster(nodes=12, disks=1, options=("--threads", 1))
    racks = {f"node-{number}": f"r{number % 4}" for number in range(12)}
    label(cluster, racks, "rack")
    table, rows = TypedTable(cluster), make_rows(6000)
    table.load("first", write_parquet(tmp_path / "first.parquet", rows))

    def has_spread_witnesses():
        names = [node["name"] for node in wait_until_settled(cluster)["nodes"] if node["witness"]]
        return max(Counter(map(racks.get, names)).values()) <= 2

    wait_until(has_spread_witnesses)
    lost = [name for name in racks if racks[name] == "r0"]
    cluster.kill(*lost)
    wait_until(lambda: cluster.status()["under_replicated"] > 0)
    wait_until(lambda: cluster.status()["under_replicated"] == 0, timeout=180)
    wait_until(
        lambda: (
            not any(node["witness"] for node in cluster.status()["nodes"] if node["name"] in lost)
        )
    )
    table.assert_holds(rows)
    cluster.start(*lost)
    wait_until_settled(cluster)
    table.assert_holds(rows)
