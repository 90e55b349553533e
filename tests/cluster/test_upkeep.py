"""Upkeep follows the change, and not the table."""

import itertools
import os
import subprocess

import duckdb
import pytest
from test_lost_disks import CONTROLLERS

from harness import free_port, wait_until

MEASURES = [f"m{number}" for number in range(30)]
SCHEMA = f"""
table = "visits"
entity = "id bigint"
measures = {[f"{name} bigint" for name in ["visit", *MEASURES]]}
[dimensions]
site = ["site integer"]
""".replace("'", '"')


def load(cluster, batch, rows, *options):
    path = cluster.folder / "facts.parquet"
    values = ", ".join(f"(hash(n, '{batch}{m}') >> 2)::bigint AS {m}" for m in MEASURES)
    select = f"SELECT n % 9973 AS id, n AS visit, n % 7 AS site, {values} FROM range({rows}) t(n)"
    duckdb.sql(f"COPY ({select}) TO '{path}'")
    return cluster.load("visits", batch, *options, path)


def rest(cluster):
    def rests():
        status = cluster.status()
        return status["purged"] and status["shards_to_compact"] == status["slices_to_split"] == 0

    wait_until(rests)


def stored_bytes(cluster):
    return sum(disk["bytes"] for node in cluster.status()["nodes"] for disk in node["disks"])


@pytest.fixture(scope="module")
def large(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    cluster.create(SCHEMA)
    load(cluster, "history", 300_000)
    return cluster


def test_the_first_query_after_a_start_reads_little(large):
    nodes = [node["name"] for node in large.status()["nodes"]]
    large.kill(*nodes)
    runs = list(large.folder.glob("data/node-*/*/files-v1/*-1-*-*-*-*"))
    for path in runs:
        with path.open() as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    stayed_cached = cached_bytes(runs) > 0
    large.start(*nodes)  # Later tests need them, even if this one is skipped.
    if stayed_cached:
        pytest.skip("the file system keeps files in memory")
    with large.connect(options="-c shellcube.use_cubes=off") as session:
        assert session.execute("SELECT count(*) FROM visits WHERE site = 3").fetchone() == (42857,)
    # It reads one of the three copies.
    assert cached_bytes(runs) < 0.15 * sum(path.stat().st_size for path in runs) / 3


def cached_bytes(paths):
    listed = subprocess.check_output(["fincore", "--bytes", "--noheadings", "-o", "RES", *paths])
    return sum(map(int, listed.split()))


def test_releases_with_corrections_take_little_room(large):
    before = stored_bytes(large)
    for number in range(10):
        large.run("release create", f"r{number}")
        load(large, f"fix{number}", 300, "--replace-by", "visit")
    rest(large)
    wait_until(lambda: stored_bytes(large) < 1.1 * before)
    sums = set()
    for number in range(10):
        with large.connect(options=f"-c shellcube.release=r{number}") as session:
            count, total = session.execute("SELECT count(*), sum(m0) FROM visits").fetchone()
        assert count == 300_000
        sums.add(total)
    assert len(sums) == 10


def test_a_large_retraction_is_subtracted_and_its_extremes_come_back(large):
    def ask(aggregates):
        sql = f"SELECT site, {aggregates} FROM visits GROUP BY 1 ORDER BY 1"
        with large.connect(options="-c shellcube.result_cache=off") as session:
            rows = session.execute(sql).fetchall()
            plan = str(session.execute(f"EXPLAIN ANALYZE {sql}").fetchall())
            session.execute("SET shellcube.use_cubes = off")
            assert session.execute(sql).fetchall() == rows
        return "Path: cube" in plan

    load(large, "wrong", 60_000)
    large.kill(*CONTROLLERS)
    large.run("retract", "--table", "visits", "--batch", "wrong")
    wait_until(lambda: ask("sum(m0)"))
    extremes = ", ".join(f"max({name})" for name in MEASURES[:8])
    assert not ask(extremes)
    large.start(*CONTROLLERS)
    wait_until(lambda: ask(extremes), 120)


def test_a_retraction_reads_beside_a_load_and_takes_its_facts_too(large):
    large.create(
        'table = "labs"\nentity = "patient bigint"\nmeasures = ["cost bigint"]\n'
        'groups = [["place"]]\n[dimensions]\nplace = ["site text"]\nkind = ["kind integer"]'
    )
    paths = [large.folder / f"labs-{number}.parquet" for number in range(3)]
    for number, path in enumerate(paths):  # The later two have labels that the first lacks.
        columns = f"n % 997 patient, n AS cost, 's' || n % {5 + 10 * number} site, n % 11 kind"
        duckdb.sql(
            f"COPY (SELECT {columns} FROM range({900 if number else 600_000}) t(n)) TO '{path}'"
        )
    large.load("labs", "first", paths[0])
    questions = [
        f"SELECT {keys}, count(*), sum(cost) FROM labs GROUP BY {keys} ORDER BY {keys}"
        for keys in ("site", "site, kind")
    ]
    with large.connect(options="-c shellcube.result_cache=off") as session:
        for _ in range(30):
            session.execute(questions[1])
    large.run("optimize", "--table", "labs")

    words = "--table", "labs", "--batch", "next", "--listen", f"127.0.0.1:{free_port()}"
    loading = large.spawn("load", *words, "--part=1/2", paths[1])
    wait_until(lambda: "next" in str(large.status()["changes"]))
    command = large.command("retract", "--table", "labs", "--where", "site >= 's1' AND site < 's2'")
    verbose = os.environ | {"SHELLCUBE_LOG_LEVEL": "info"}
    with subprocess.Popen(command, env=verbose, stderr=subprocess.PIPE, text=True) as retracting:
        before_lock = list(itertools.takewhile(lambda line: "busy" not in line, retracting.stderr))
        large.run("load", *words, "--part=2/2", paths[2])
        under_lock = retracting.stderr.read()
    loading.communicate(timeout=60)
    assert (loading.returncode, retracting.returncode) == (0, 0), under_lock
    assert "chose builders" in "".join(before_lock)
    assert "chose builders" not in under_lock

    left = f"(FROM read_parquet({list(map(str, paths))}) WHERE site NOT LIKE 's1%')"
    with large.connect(options="-c shellcube.result_cache=off") as session:
        for sql in questions:
            wait_until(
                lambda q=sql: "Path: cube" in str(list(session.execute(f"EXPLAIN ANALYZE {q}")))
            )
        for use_cubes, sql in itertools.product(["on", "off"], questions):
            session.execute(f"SET shellcube.use_cubes = {use_cubes}")
            expected = duckdb.sql(sql.replace("labs", left)).fetchall()
            assert session.execute(sql).fetchall() == expected
