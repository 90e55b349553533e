"""A backend's memory for one statement is small, or is drawn from its gateway's account."""

import contextlib
import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import pytest
from psycopg.errors import OperationalError, OutOfMemory, QueryCanceled

from harness import wait_until
from query_facts import metric
from ruin.lab import limit_gateway

pytestmark = pytest.mark.quiet

MEMORY_MIB = 512
LABELS = 1_000_000
WIDE_ROWS, MEASURES = 150_000, 380


def load(cluster, name, entity, measures, level, select):
    path = cluster.folder / f"{name}.parquet"
    duckdb.sql(f"COPY ({select}) TO '{path}'")
    cluster.create(
        f'table = "{name}"\n{entity}\nmeasures = {measures}\n[dimensions]\nd = ["{level}"]'
    )
    cluster.load(name, "all", path)


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1, options=["--memory-mib", MEMORY_MIB])
    labelled = f"SELECT i AS id, i % 1000 AS m, 'label ' || i AS label FROM range({LABELS}) r(i)"
    load(cluster, "labelled", 'entity = "id bigint"', ["m bigint"], "label text", labelled)
    names = [f"m{n}" for n in range(MEASURES - 2)]
    values = ", ".join(f"(i + {n}) % 7 AS {name}" for n, name in enumerate(names))
    wide = f"SELECT i - 9 AS id, 0 AS d, {values} FROM range({WIDE_ROWS}) r(i)"
    measures = [f"{name} bigint" for name in names]
    load(cluster, "wide", 'entity = "id bigint"', measures, "d int", wide)
    load(
        cluster,
        "anonymous",
        "",
        ["id bigint", *measures[:40]],
        "d int",
        f"SELECT id, d, {', '.join(names[:40])} FROM ({wide})",
    )
    limit_gateway(cluster.folder, MEMORY_MIB)
    cluster.restart("gateway-0")
    return cluster


def peak_mib(session):
    """Mapped dictionaries count too."""
    status = Path(f"/proc/{session.info.backend_pid}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1024


def test_patterns_joined_by_or_keep_nothing_for_each_label(cluster):
    ends = [str(n) for n in range(100, 125)]
    test = " OR ".join(f"label LIKE '%{end}'" for end in ends)
    with cluster.connect() as session:
        [count] = session.execute(f"SELECT count(*) FROM labelled WHERE {test}").fetchone()
        assert count == len(ends) * LABELS // 1000
        assert peak_mib(session) < 128


@pytest.mark.parametrize("test", ["m = {m} AND id = {i}", "id = {i}"])
def test_twenty_thousand_tests_joined_by_or(cluster, test):
    tests = " OR ".join(f"({test.format(i=i, m=i % 1000)})" for i in range(0, 60_000, 3))
    with cluster.connect() as session:
        sql = f"SELECT count(*) FROM labelled WHERE id < 3000 AND ({tests})"
        assert session.execute(sql).fetchone() == (1000,)
        assert peak_mib(session) < 192


def test_what_can_never_fit_is_refused_and_frees_its_memory(cluster):
    calls = [f"max(label || '{n}')" for n in range(12)]
    with cluster.connect() as session:
        with pytest.raises(OutOfMemory, match=r"expressions over members(.|\n)*memory_mib"):
            session.execute(f"SELECT {', '.join(calls)} FROM labelled")
        assert peak_mib(session) < MEMORY_MIB
        longest = session.execute("SELECT max(length(label)) FROM labelled").fetchone()
        assert longest == (len(f"label {LABELS - 1}"),)


def test_statements_wait_for_memory_that_another_holds(cluster):
    sql = "SELECT max(length(label)), max(length(label) + 1) FROM labelled"
    with cluster.connect() as holder, cluster.connect() as waiter, ThreadPoolExecutor() as pool:
        with holder.transaction():
            holder.execute(f"DECLARE c CURSOR FOR {sql}; FETCH c")
            small = "SELECT count(*) FROM labelled WHERE label LIKE '%999'"
            assert waiter.execute(small).fetchone() == (1000,)
            waiter.execute("SET statement_timeout = 1000")
            with pytest.raises(QueryCanceled):
                waiter.execute(sql)
            waiter.execute("RESET statement_timeout")
            answer = pool.submit(lambda: waiter.execute(sql).fetchone())
        assert answer.result() == (12, 13)


@pytest.mark.parametrize("ending", ["commit", "crash"])
def test_the_gateway_accounts_for_what_a_backend_holds(cluster, ending):
    def held_mib():
        return metric(cluster, "gateway-0", "backend_memory_bytes") / 2**20

    def answers():
        with contextlib.suppress(OperationalError):
            return cluster.query("SELECT count(*) FROM labelled") == [(LABELS,)]

    with contextlib.closing(cluster.connect()) as session:
        session.execute("BEGIN; DECLARE c CURSOR FOR SELECT max(length(label)) FROM labelled")
        session.execute("FETCH c")
        assert held_mib() > 50
        assert metric(cluster, "gateway-0", "memory_held_bytes") > 50 * 2**20
        if ending == "commit":
            session.execute("COMMIT")
        else:
            os.kill(session.info.backend_pid, signal.SIGKILL)
        wait_until(lambda: held_mib() == 0)
    wait_until(answers)


@pytest.mark.parametrize(
    ("source", "rows"),
    [
        ("wide LIMIT 130000", 130_000),
        ("wide WHERE id < 99991", 100_000),
        ("wide WHERE id IN (SELECT id FROM wide WHERE m0 = 0)", len(range(0, WIDE_ROWS, 7))),
        ("wide ORDER BY id LIMIT 50000", 50_000),
        ("anonymous", WIDE_ROWS),
    ],
)
def test_many_wide_rows_come_in_pieces(cluster, source, rows):
    with cluster.connect() as session:
        empty = session.execute(f"SELECT * FROM {source.split()[0]} LIMIT 0")
        names = [column.name for column in empty.description]
        key, measure, ids = names.index("id"), names.index("m3"), []
        with session.cursor().copy(f"COPY (SELECT * FROM {source}) TO STDOUT") as copy:
            for line in copy:
                fields = bytes(line).split(b"\t", max(key, measure) + 1)
                ids.append(int(fields[key]))
                assert int(fields[measure]) == (ids[-1] + 12) % 7
        assert len(ids) == len(set(ids)) == rows
        assert "ORDER" not in source or ids == list(range(-9, rows - 9))
        assert peak_mib(session) < MEMORY_MIB // 2


def test_a_cursor_fetches_later_pieces_from_its_own_epoch(cluster, tmp_path):
    with cluster.connect() as session, session.transaction():
        session.execute("DECLARE c NO SCROLL CURSOR FOR SELECT * FROM wide WHERE id < 20000")
        assert session.execute("MOVE 10 IN c").rowcount == 10
        duckdb.sql(f"COPY (FROM '{cluster.folder}/wide.parquet' LIMIT 9) TO '{tmp_path}/w.parquet'")
        cluster.load("wide", "more", tmp_path / "w.parquet")
        assert session.execute("MOVE ALL IN c").rowcount == 20_009 - 10
