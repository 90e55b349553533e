"""A wide table can be read, though one run's columns together pass a statement's memory."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from drawn_tables import declare

MEASURES = [f"m{n}" for n in range(84)]
ROWS = 120_000
# Of every 997 rows. They are stored in different ways.
NULLS = {"m1": 10, "m2": 700, "m3": 995, "m4": 997}


def value(row, n):
    mixed = (row + 1) * (2 * n + 1) * 0x9E3779B97F4A7C15 % 2**64
    if mixed % 997 < NULLS.get(f"m{n}", 0):
        return None
    return float(mixed % 100) if n == 5 else (mixed - 2**63) / 7e17


def fact(row):
    return 7, row % 10_000, row, *(value(row, n) for n in range(len(MEASURES)))


COLUMNS = ["id", "d", "i", *MEASURES]
EVERYTHING = f"SELECT {', '.join(COLUMNS)} FROM w"


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1, options=["--memory-mib", 128, "--threads", 2])
    measures = ["i integer", *(f"{m} double precision" for m in MEASURES)]
    declare(cluster, "w", "id bigint", measures, ["d integer"])
    # One participant fills a slice, as some millions of facts would fill them all.
    rows = range(ROWS)
    columns = {"id": [7] * ROWS, "d": [row % 10_000 for row in rows], "i": list(rows)}
    for n, name in enumerate(MEASURES):
        columns[name] = pa.array([value(row, n) for row in rows], pa.float64())
    pq.write_table(pa.table(columns), path := cluster.folder / "w.parquet")
    cluster.load("w", "first", path, "--no-totals")
    cluster.wait_until_healthy()
    return cluster


def test_a_few_rows_are_read(facts):
    rows = facts.query(f"{EVERYTHING} LIMIT 5")
    assert len(rows) == 5 and rows == [fact(row[2]) for row in rows]


@pytest.mark.parametrize(
    ("condition", "chosen"),
    [
        ("d = 17", range(17, ROWS, 10_000)),
        ("i % 101 = 0", range(0, ROWS, 101)),
        ("i BETWEEN 110000 AND 110999", range(110_000, 111_000)),
        ("m3 > 0", [row for row in range(ROWS) if (value(row, 3) or 0) > 0]),
    ],
)
def test_rows_from_all_over_are_right(facts, condition, chosen):
    rows = facts.query(f"{EVERYTHING} WHERE {condition}")
    assert sorted(rows, key=lambda row: row[2]) == [fact(row) for row in chosen]


def test_every_value_is_aggregated(facts):
    totals = ", ".join(f"count({m}), sum({m})" for m in MEASURES)
    with facts.connect() as connection:
        connection.execute("SET shellcube.use_cubes = off")
        together = connection.execute(f"SELECT {totals} FROM w").fetchone()
        for n, m in enumerate(MEASURES):
            alone = connection.execute(f"SELECT count({m}), sum({m}) FROM w").fetchone()
            assert together[2 * n : 2 * n + 2] == alone


def test_the_table_is_exported(facts, tmp_path):
    facts.run("export", "-c", f"{EVERYTHING} WHERE d < 100", "--to", tmp_path / "w.parquet")
    assert pq.read_table(tmp_path / "w.parquet").num_rows == ROWS // 100
