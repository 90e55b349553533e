"""Times everyday questions and the Star Schema Benchmark beside DuckDB, and compares the answers.

    PYTHONPATH=tests python experiments/everyday/beside_duckdb.py FOLDER FACTS [PATTERN]

The first run fills FOLDER, and leaves a cluster running in it. See journal/look-up-tables.md.
"""

import os
import re
import sys
import time
from pathlib import Path

import duckdb
import psycopg

from comparison import everyday, star_schema
from comparison.everyday import Table
from harness import Cluster

CORES = 3
RUNS = 3


def places(prefix, key, rows, purpose):
    return Table(
        f"""SELECT * EXCLUDE (n) FROM (
              SELECT i::integer AS {prefix}_{key}, draw(i, {purpose}, 250) AS n,
                {list(star_schema.NATIONS)}[n // 50 + 1] AS {prefix}_region,
                flatten({list(star_schema.NATIONS.values())})[n // 10 + 1] AS {prefix}_nation,
                rpad({prefix}_nation, 9, ' ') || n % 10 AS {prefix}_city
              FROM range({rows}) AS r(i))""",
        hierarchies=(f"{prefix}_region {prefix}_nation {prefix}_city",),
    )


JOINS = {
    "d": "JOIN dates ON d_date = lo_orderdate",
    "c": "JOIN customer ON c_custkey = lo_custkey",
    "s": "JOIN supplier ON s_suppkey = lo_suppkey",
    "p": "JOIN part ON p_partkey = lo_partkey",
}
MEASURES = "lo_quantity lo_extendedprice lo_discount lo_revenue lo_supplycost"
STAR = {
    "dates": Table(
        """SELECT date '1992-01-01' + i::integer AS d_date, year(d_date)::integer AS d_year,
             (d_year * 100 + month(d_date))::integer AS d_yearmonthnum,
             strftime(d_date, '%b%Y') AS d_yearmonth,
             (dayofyear(d_date) // 7 + 1)::integer AS d_weeknuminyear FROM range(2556) AS r(i)"""
    ),
    "customer": places("c", "custkey", "{facts} // 200", 20),
    "supplier": places("s", "suppkey", "{facts} // 3000", 21),
    "part": Table(
        """SELECT i::integer AS p_partkey, 'MFGR#' || draw(i, 22, 5) + 1 AS p_mfgr,
             p_mfgr || draw(i, 23, 5) + 1 AS p_category,
             p_category || draw(i, 24, 40) + 1 AS p_brand1
           FROM range((200000 * floor(1 + log2(greatest({facts} / 6e6, 1))))::integer) AS r(i)""",
        hierarchies=("p_mfgr p_category p_brand1",),
    ),
    "lines": Table(
        """SELECT * EXCLUDE (price) FROM (
             SELECT draw(i // 4, 25, {facts} // 200) AS lo_custkey,
               date '1992-01-01' + draw(i // 4, 26, 2406) AS lo_orderdate,
               draw(i, 27, {facts} // 3000) AS lo_suppkey, draw(i, 28, parts) AS lo_partkey,
               draw(i, 29, 50) + 1 AS lo_quantity, draw(i, 30, 11) AS lo_discount,
               90000 + lo_partkey // 10 % 20001 + 100 * (lo_partkey % 1000) AS price,
               lo_quantity * price AS lo_extendedprice, price * 6 // 10 AS lo_supplycost,
               lo_extendedprice * (100 - lo_discount) // 100 AS lo_revenue
             FROM range({facts}) AS r(i), (SELECT count(*) AS parts FROM part))""",
        "lo_custkey",
        MEASURES,
    ),
}
STAR["lineorder"] = Table(
    "SELECT * EXCLUDE (d_date, c_custkey, s_suppkey, p_partkey, lo_suppkey, lo_partkey) "
    f"FROM lines {' '.join(JOINS.values())}",
    "lo_custkey",
    MEASURES,
    ("d_year d_yearmonthnum lo_orderdate", *(h for t in STAR.values() for h in t.hierarchies)),
)


def questions():
    yield from everyday.QUESTIONS.items()
    for name, flat in star_schema.QUESTIONS.items():
        joins = [join for prefix, join in JOINS.items() if re.search(rf"\b{prefix}_", flat)]
        yield f"ssb {name} flat", flat
        yield f"ssb {name} star", flat.replace("lineorder", " ".join(["lines", *joins]))


def cpu_ms(pids):
    """Linux gives each process a clock of its CPU time."""
    return sum(time.clock_gettime_ns(~pid << 3 | 2) for pid in pids) / 1e6


def timed(engine, sql, pids):
    start = cpu_ms(pids), time.perf_counter()
    try:
        rows = engine.execute(sql).fetchall()
    except psycopg.Error as error:
        rows = [(error.diag.message_primary,)]
    return cpu_ms(pids) - start[0], (time.perf_counter() - start[1]) * 1000, rows


def main(folder, facts, pattern=""):
    cluster = Cluster(Path(folder) / "cluster")
    is_new = not cluster.folder.exists()
    cluster.up(*["--nodes", CORES, "--threads", 1, "--disks", 1, "--memory-mib", 2048] * is_new)
    database = duckdb.connect(Path(folder) / "duck.db")
    if is_new:
        tables = everyday.TABLES | (STAR if re.search(pattern, "ssb") else {})
        everyday.create(database, tables, int(facts), seed=time.time_ns() % 10**9)
        everyday.load(cluster, database, tables)
    database.execute(f"SET threads = {CORES}; SET memory_limit = '6GB'")
    with cluster.connect(prepare_threshold=None) as session:
        session.execute("SET shellcube.result_cache = off; SET statement_timeout = '20s'")
        members = ["gateway-0", *(f"node-{number}" for number in range(CORES))]
        pids = [session.info.backend_pid, *map(cluster.pid, members)]
        print("Least and most CPU ms, and least wall ms: ours, and then DuckDB's. Ratio of CPU.")
        for name, sql in questions():
            if not re.search(pattern, name):
                continue
            sides = (session, sql, pids), (database, sql, [os.getpid()])
            runs = [[timed(*side) for side in sides] for _ in range(RUNS)]
            ours, theirs = (sorted(side) for side in zip(*runs, strict=True))
            times = "".join(
                f"{side[0][0]:10.0f}{side[-1][0]:6.0f}{min(run[1] for run in side):6.0f}"
                for side in (ours, theirs)
            )
            got, right = ours[0][2], theirs[0][2]
            fault = "" if everyday.are_alike(got, right) else f"DIFFERS: {got[:1]}"
            print(f"{name:24}{times}{ours[0][0] / theirs[0][0]:7.2f} {fault}", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
