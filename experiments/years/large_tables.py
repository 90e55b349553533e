"""Checks answers on two tables that are too large for the tests: journal/year-of-nights.md.

Usage: PYTHONPATH=tests python large_tables.py FOLDER {many-facts,long-histories} [BATCHES]

All files have the same rows, so DuckDB can answer from one of them. `copies` in a statement is
their number for DuckDB, and 1 for Shellcube.
"""

import os
import shutil
import sys
import time
from pathlib import Path

import duckdb

from harness import Cluster

SCHEMA = """
table = "visits"
entity = "id bigint"
measures = ["cost integer"]
[dimensions]
site = ["site integer"]
day = ["day integer"]
"""
# The rows of a file, files in a batch, batches, participants, and the most slices.
SHAPES = {
    "many-facts": (4_200_000, 128, 8, 30_000, 16_384),
    # A slice has the 14,000 participants that it has after a year, and ten times their facts.
    "long-histories": (1_400_000, 10, 10, 56_000, 4),
}
QUESTIONS = [
    "SELECT copies * count(*), copies * sum(cost), min(cost), max(cost) FROM visits",
    "SELECT site, copies * count(cost), copies * sum(cost) FROM visits GROUP BY ROLLUP (site)",
    "SELECT site, count(DISTINCT id), copies * count(*) FROM visits WHERE cost > 0 GROUP BY 1",
    "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY cost), "
    "mode() WITHIN GROUP (ORDER BY cost) FROM visits",
    "SELECT round(avg(cost) * 1000000)::bigint, round(var_pop(cost) * 1000000)::bigint FROM visits",
    "SELECT id, copies * count(*) FROM visits GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 10",
    "SELECT count(*), copies * max(n), copies * sum(n) FROM "
    "(SELECT count(*) n FROM visits GROUP BY id HAVING max(cost) > 0) t",
    "SELECT count(DISTINCT id), copies * count(*) FROM visits "
    "WHERE id IN (SELECT id FROM visits WHERE site = 1)",
]


def check(cluster, copies):
    for sql in QUESTIONS:
        expected = set(duckdb.sql(sql.replace("copies", f"{copies}::hugeint")).fetchall())
        for cubes in "on", "off":
            began = time.monotonic()
            options = f"-c shellcube.result_cache=off -c shellcube.use_cubes={cubes}"
            with cluster.connect(options=options) as session:
                found = set(session.execute(sql.replace("copies * ", "")))
            assert found == expected, (sql, found, expected)
            print(f"right in {time.monotonic() - began:.2f} s, cubes {cubes}: {sql}", flush=True)


def fill(cluster, folder, rows, files, batches, people):
    path = folder / "facts.parquet"
    # Nearly all rows have one site and one cost, so that single counts are as large as can be.
    duckdb.sql(
        f"CREATE TABLE visits AS SELECT ((hash(n) % {people}) * (hash(n, 1) % {people}) "
        f"// {people})::bigint id, (hash(n, 2) % 4000 = 0)::int site, "
        f'2 - (hash(n, 3) % 4000 = 0)::int "cost" FROM range({rows}) t(n)'
    )
    duckdb.sql(f"COPY (FROM visits ORDER BY id) TO '{path}' (KV_METADATA {{copy: 'NUMBERED'}})")
    cluster.create(SCHEMA)
    for batch in range(batches):
        (day := folder / f"batch/day={batch}").mkdir(parents=True)
        for copy in range(batch * files, (batch + 1) * files):
            # A load refuses a file that it has had.
            (day / f"{copy}.parquet").write_bytes(
                path.read_bytes().replace(b"NUMBERED", b"%8d" % copy)
            )
        began = time.monotonic()
        cluster.run("load", "--table", "visits", "--batch", batch, folder / "batch", timeout=3600)
        print(f"{time.monotonic() - began:.0f} s: {cluster.status()['tables']}", flush=True)
        shutil.rmtree(folder / "batch")


def main(folder, shape, batches=None):
    rows, files, usual_batches, people, slices = SHAPES[shape]
    batches = int(batches or usual_batches)
    os.environ["SHELLCUBE_MOST_SLICES"] = str(slices)
    folder.mkdir()
    cluster = Cluster(folder / "cluster")
    try:
        cluster.up("--nodes", 3, "--disks", 1, "--memory-mib", 4000)
        fill(cluster, folder, rows, files, batches, people)
        check(cluster, files * batches)
    finally:
        cluster.down()
    shutil.rmtree(folder)


main(Path(sys.argv[1]), *sys.argv[2:])
