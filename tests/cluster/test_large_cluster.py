"""What only clusters of 32 nodes or more, and loads in 32 parts or more, do."""

from test_controller import runs_on, wait_until_settled
from test_load_faults import acknowledged, start_part, write_parts

from harness import wait_until
from typed_table import TypedTable, make_rows, write_parquet


def test_a_first_load_in_many_parts_agrees_on_its_labels(shared_cluster, tmp_path):
    """The small parts hand their facts to part 1, and the last stages its own."""
    table = TypedTable(shared_cluster)
    files, rows = write_parts(tmp_path, 31, rows_each=100)
    large = make_rows(20_000, seed=31)
    files.append(write_parquet(tmp_path / "large.parquet", large))
    rows += large
    assert len(acknowledged(*[start_part(table, files, part) for part in range(1, 33)])) == 1
    table.assert_holds(rows)


def test_a_paused_node_has_stand_ins_and_keeps_its_shards(make_cluster, tmp_path):
    cluster = make_cluster(nodes=34, disks=1)
    table = TypedTable(cluster)
    first, second = make_rows(6000), make_rows(300, seed=1)
    table.load("first", write_parquet(tmp_path / "first.parquet", first))
    wait_until_settled(cluster)
    names = [node["name"] for node in cluster.status()["nodes"]]

    def slices():
        return {name: {run.name.split("-")[2] for run in runs_on(cluster, name)} for name in names}

    def is_in_ring(name):
        return cluster.status()["nodes"][names.index(name)]["in_ring"]

    before = slices()
    away = max(names, key=lambda name: len(before[name]))
    cluster.pause(away)
    wait_until(lambda: not is_in_ring(away))
    wait_until(lambda: cluster.status()["under_replicated"] == 0)
    assert cluster.status()["misplaced_shards"] == 0
    gained = [held - before[name] for name, held in slices().items()]
    assert sum(map(len, gained)) == len(before[away])
    assert set().union(*gained) == before[away]

    table.load("second", write_parquet(tmp_path / "second.parquet", second))
    table.assert_holds(first + second)
    cluster.resume(away)
    wait_until(lambda: is_in_ring(away))
    wait_until_settled(cluster)
    wait_until(lambda: all(before[name] <= held for name, held in slices().items()))
    table.assert_holds(first + second)
