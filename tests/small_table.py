"""A table of a few facts, for tests that are about the cluster and not about answers."""

from decimal import Decimal

SCHEMA = """
table = "visits"
entity = "participant_id bigint"
measures = ["cost numeric(12,2)"]

[dimensions]
geography = ["region text", "clinic text"]
sex = ["sex text"]
"""
ROWS = 3000
TOTALS = "SELECT count(*), count(DISTINCT participant_id), sum(cost) FROM visits"


def load_small(cluster, batch="first"):
    path = cluster.folder / f"{batch}.csv"
    lines = [f"{i // 3},r{i % 4},c{i % 12},{'FM'[i // 3 % 2]},1.25" for i in range(ROWS)]
    path.write_text("\n".join(["participant_id,region,clinic,sex,cost", *lines]))
    return cluster.load("visits", batch, path)


def fill(cluster):
    cluster.create(SCHEMA)
    load_small(cluster)
    return cluster


def totals(batches=1):
    """What TOTALS gives."""
    return [(ROWS * batches, ROWS // 3, Decimal("1.25") * ROWS * batches)]
