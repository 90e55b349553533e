"""A large batch's chunks name their members by rank, among paths that the writer has sampled."""

import random
from collections import Counter

import pyarrow as pa
import pyarrow.parquet as pq
from test_load_faults import acknowledged

from points import point

SCHEMA = """table = "visits"
entity = "participant_id bigint"
measures = ["weight double precision"]

[dimensions]
place = ["region text", "clinic integer"]
drug = ["family integer", "product text"]
"""
PARTS = 3
ROWS_EACH = 200_000


def make_part(part):
    """Each has places of its own, and drugs of which the sample lacks only the rarest."""
    draw = random.Random(part)
    rows = []
    for _ in range(ROWS_EACH):
        clinic, drug = draw.randrange(40), draw.getrandbits(draw.randrange(15))
        weight = None if draw.random() < 0.3 else draw.randrange(400) / 4
        place = f"r{part}-{clinic // 8}", clinic
        rows.append((draw.getrandbits(40), *place, drug % 7, f"p{drug}" if drug else None, weight))
    return rows


def test_parts_unlike_the_sample_load_exactly(make_cluster, tmp_path):
    cluster = make_cluster(disks=10)  # So that it has 128 slices.
    cluster.create(SCHEMA)
    names = "participant_id", "region", "clinic", "family", "product", "weight"
    expected, commands = Counter(), []
    for part in range(1, PARTS + 1):
        rows, file = make_part(part), tmp_path / f"{part}.parquet"
        pq.write_table(pa.table(list(zip(*rows, strict=True)), names=names), file)
        expected.update(rows)
        commands.append(["--table=visits", "--batch=night", "--part", f"{part}/{PARTS}", file])

    with point("load.before_build") as staged:
        loaders = [cluster.spawn("load", *words) for words in commands]
        staged.reached()
        disks = [disk for node in cluster.status()["nodes"] for disk in cluster.paths(node["name"])]
        files = [file for disk in disks for file in disk.rglob("*") if is_paths(file)]
        assert len(files) >= 3
        cluster.kill("node-2")
    acknowledged(*loaders)
    assert Counter(cluster.query(f"SELECT {', '.join(names)} FROM visits")) == expected


def is_paths(file):
    try:
        with file.open("rb") as opened:
            return opened.read(8) == b"SCPATH01"
    except (FileNotFoundError, IsADirectoryError):
        return False
