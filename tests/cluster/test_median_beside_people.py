"""What narrows a percentile's values narrows no other aggregate's, once a cuboid counts people."""

import duckdb

SCHEMA = """table = "visits"
entity = "pid bigint"
measures = ["bmi double precision", "days integer"]
[dimensions]
sex = ["sex text"]
code = ["code text"]
"""
FACTS = """SELECT n // 5 pid, 'FM'[n // 5 % 2 + 1] sex, 'C' || n * 7 % 299 AS code,
    15 + n * 7919 % 25601 / 1024 AS bmi, n * n % 31 AS days FROM range(100000) r(n)"""
FIRST = "count(DISTINCT pid), percentile_cont(0.5) WITHIN GROUP (ORDER BY bmi)"


def test_the_aggregate_after_a_median_keeps_its_values(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.create(SCHEMA)
    duckdb.sql(f"COPY ({FACTS}) TO '{cluster.folder / 'facts.parquet'}'")
    cluster.load("visits", "first", cluster.folder / "facts.parquet")
    with cluster.connect(options="-c shellcube.result_cache=off") as session:
        session.execute("CREATE TEMP TABLE plain AS TABLE visits")
        for _ in range(30):
            session.execute("SELECT count(DISTINCT pid) FROM visits")
            session.execute("SELECT sex, count(DISTINCT pid) FROM visits GROUP BY 1")
        cluster.run("optimize", "--table", "visits")
        for last in "count(DISTINCT code)", "sum(DISTINCT days)":
            for groups in "", "GROUP BY sex ORDER BY sex":
                ours, plain = (
                    f"SELECT {FIRST}, {last} FROM {table} {groups}" for table in ("visits", "plain")
                )
                assert "Cubes Helped" in str(session.execute(f"EXPLAIN ANALYZE {ours}").fetchall())
                got, wanted = (session.execute(sql).fetchall() for sql in (ours, plain))
                assert got == wanted
