"""A dictionary that is larger than a node's memory is loaded, merged and purged within it."""

from pathlib import Path

import duckdb

from harness import wait_until

MEMORY_MIB, LABELS, PADDING = 256, 80_000, "x" * 4000


def peak_mib(pid):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) >> 10


def test_nodes_stay_within_their_memory(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, disks=1, options=["--memory-mib", MEMORY_MIB])
    cluster.create('table = "t"\nentity = "id bigint"\n[dimensions]\nd = ["d text"]')

    def load(first, end):
        rows = f"SELECT i AS id, i || '{PADDING}' AS d FROM range({first}, {end}) r(i)"
        duckdb.sql(f"COPY ({rows}) TO '{tmp_path}/t.parquet'")
        cluster.load("t", first, tmp_path / "t.parquet")

    def deltas():
        paths = cluster.paths("node-0")[0].glob("files-v1/*-3-*-*-*-*")
        return {path.name.split("-")[3] for path in paths}

    load(0, LABELS)
    for first in range(LABELS, LABELS + 9):
        load(first, first + 1)
    wait_until(lambda: cluster.status()["shards_to_compact"] == 0)
    before = deltas()
    cluster.run("withdraw", "--table", "t", "--allow-unknown", LABELS // 2)
    wait_until(lambda: cluster.status()["purged"], timeout=180)
    assert len(deltas() - before) == 1

    labels = [f"{number}{PADDING}" for number in (0, LABELS // 2, LABELS - 1, LABELS + 8)]
    found = cluster.query("SELECT id FROM t WHERE d = ANY(%s) ORDER BY 1", [labels])
    assert found == [(0,), (LABELS - 1,), (LABELS + 8,)]
    status = cluster.status()
    for member in status["nodes"] + status["controllers"]:
        assert peak_mib(member["pid"]) < MEMORY_MIB, member["name"]
