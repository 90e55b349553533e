"""COPY, cursors, CREATE TABLE AS and `shellcube export` stream any number of rows at one epoch.

Small pieces stand in for a large table.
"""

import datetime
import json
import os
import resource
import signal
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from psycopg import errors

import sql_table
from harness import wait_until

SMALL_PIECES = "-c shellcube.piece_values=200"
IN_PIECES = os.environ | {"PGOPTIONS": SMALL_PIECES}
EXTRACTS = [
    "SELECT * FROM {}",
    "SELECT dx, cost FROM {} WHERE smoker",
    "SELECT pid, big FROM {} WHERE age > 80 AND dx = 'A1'",
    "SELECT pid, upper(region) || dx AS code, cost * 2 AS twice, day + 1 AS next FROM {}",
    "SELECT pid, day FROM {0} WHERE pid IN (SELECT pid FROM {0} WHERE dx = 'B2')",
    "SELECT pid, min(day) AS first, count(*) AS n, sum(lab) AS lab FROM {} GROUP BY pid",
    "SELECT pid, year, max(dx) AS dx FROM {} GROUP BY pid, year HAVING count(*) > 1",
    "SELECT DISTINCT pid, day FROM {}",
    "SELECT dx, count(DISTINCT pid) AS people FROM {} GROUP BY dx",
    "SELECT pid, cost FROM {} ORDER BY cost, pid LIMIT 900",
    # Only the last participants' values pass 64 bits.
    "SELECT pid, sum(CASE WHEN pid > 3400 THEN big::numeric + big END) AS n FROM {} GROUP BY pid",
    "SELECT * FROM {} WHERE false",
]


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    return sql_table.fill(make_module_cluster(nodes=3, disks=1))


@pytest.fixture
def session(facts):
    with facts.connect(options=SMALL_PIECES) as connection:
        yield connection


def comparable(rows):
    """NaN then equals itself, and -0 differs from 0."""
    return Counter(tuple(repr(v) if isinstance(v, float) else v for v in row) for row in rows)


def right_rows(session, sql):
    return comparable(session.execute(sql.format("plain.visits")))


def rows_in(path):
    return comparable(zip(*pq.read_table(path).to_pydict().values(), strict=True))


def copied(session, sql):
    with session.cursor().copy(f"COPY ({sql}) TO STDOUT") as copy:
        return Counter(map(bytes, copy))


@pytest.mark.parametrize("sql", EXTRACTS)
def test_every_kind_of_extract_has_each_row_once(facts, session, sql, tmp_path):
    right, ours = right_rows(session, sql), sql.format("visits")
    for strategy in ("exchange", "auto"):
        session.execute(f"SET shellcube.strategy = {strategy}")
        assert copied(session, ours) == copied(session, sql.format("plain.visits"))
    session.execute(f"CREATE TEMPORARY TABLE kept AS {ours}")
    assert comparable(session.execute("TABLE kept")) == right
    with session.transaction(), session.cursor("rows") as cursor:
        assert comparable(cursor.execute(ours)) == right
    facts.run("export", "-c", ours, "--to", tmp_path / "out", "--connections", 3, env=IN_PIECES)
    assert rows_in(tmp_path / "out") == right


def test_a_cursor_fetches_only_what_is_read_and_keeps_its_epoch(make_cluster, tmp_path):
    cluster = sql_table.fill(make_cluster(nodes=4, disks=1))
    with cluster.connect(options=SMALL_PIECES) as session:
        right = right_rows(session, "SELECT * FROM {}")
        with session.transaction(), session.cursor("rows") as cursor:
            first = cursor.execute("SELECT * FROM visits").fetchmany(100)
            cluster.load(
                "visits", "more", sql_table.write_facts(tmp_path / "more.csv", 500, seed=2)
            )
            second = cursor.fetchmany(1000)
            cluster.kill("node-0", "node-1")
            assert comparable(first + second + cursor.fetchall()) == right
        explain = "EXPLAIN (ANALYZE, FORMAT json) SELECT * FROM visits WHERE random() < 2 LIMIT 30"
        [[[report]]] = session.execute(explain)
        assert 30 <= report["Plan"]["Plans"][0]["Rows to Gateway"] < 100


def test_only_a_plain_select_has_a_limit_unless_one_is_set(make_cluster, tmp_path):
    cluster, rows = make_cluster(nodes=3, disks=1), 5_000_001
    cluster.create('table = "many"\nmeasures = ["n integer"]\n[dimensions]\nd = ["d integer"]')
    duckdb.sql(f"SELECT range::int n, 0 d FROM range({rows})").to_parquet(
        str(tmp_path / "n.parquet")
    )
    cluster.load("many", "all", tmp_path / "n.parquet")
    with cluster.connect() as session:
        with pytest.raises(errors.ProgramLimitExceeded, match="add a LIMIT, or run it in COPY"):
            session.execute("SELECT n FROM many")
        with session.transaction():
            session.execute("DECLARE facts CURSOR FOR SELECT n FROM many")
            assert session.execute("MOVE ALL IN facts").statusmessage == f"MOVE {rows}"
    cluster.run("export", "--table", "many", "--columns", "n", "--to", tmp_path / "out")
    totals = duckdb.read_parquet(str(tmp_path / "out")).aggregate("count(DISTINCT n), count(*)")
    assert totals.fetchall() == [(rows, rows)]


def add_analyst(cluster, name, *grant):
    password = cluster.run("user add", name).stdout.strip()
    cluster.run("grant", "--user", name, "--table", "visits", *grant)
    return psycopg.conninfo.make_conninfo(cluster.url(), user=name, password=password)


def test_an_analyst_cannot_lift_the_administrators_limit(facts, session, tmp_path):
    url = add_analyst(facts, "capped")
    session.execute("ALTER ROLE capped SET shellcube.max_extract_rows = 1000")
    with psycopg.connect(url, autocommit=True) as analyst:
        analyst.execute("SET shellcube.max_streamed_rows = 9000")
        with pytest.raises(errors.InsufficientPrivilege):
            analyst.execute("SET shellcube.max_extract_rows = -1")
        with pytest.raises(errors.ProgramLimitExceeded, match="ask an administrator"):
            copied(analyst, "SELECT pid FROM visits")
    export = ("export", "--url", url, "--table", "visits", "--to", tmp_path / "out")
    assert "the limit is 1000" in facts.refusal(*export)


def test_an_export_is_under_the_analysts_grants_and_in_the_audit_log(facts, session, tmp_path):
    url = add_analyst(facts, "ana", "--columns", "region,cost")
    export = ("export", "--url", url, "--table", "visits", "--to", tmp_path / "out")
    assert "permission denied" in facts.refusal(*export)
    assert not any(tmp_path.iterdir())
    assert "3000 rows" in facts.run(*export, "--columns", "region,cost").stdout.replace(",", "")
    assert rows_in(tmp_path / "out") == right_rows(session, "SELECT region, cost FROM {}")
    epoch = int(pq.read_metadata(tmp_path / "out").metadata[b"shellcube.epoch"])
    logs = facts.folder.rglob("audit-*.jsonl")
    records = [json.loads(line) for log in logs for line in log.read_text().splitlines()]
    assert any(
        (record["user"], record.get("epoch")) == ("ana", epoch)
        and 'SELECT "region", "cost" FROM "visits"' in record["statement"]
        for record in records
    )


def test_a_revoke_ends_an_extract_that_is_running(facts, session):
    session.execute("SELECT pg_advisory_lock(2)")
    url = add_analyst(facts, "leaver")
    with psycopg.connect(url, options=SMALL_PIECES) as analyst, ThreadPoolExecutor() as pool:
        extract = pool.submit(copied, analyst, "SELECT *, pg_advisory_lock(2) FROM visits")
        wait_until(lambda: session.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount)
        facts.run("revoke", "--user", "leaver", "--table", "visits")
        session.execute("SELECT pg_advisory_unlock(2)")
        assert isinstance(extract.exception(), errors.InsufficientPrivilege)


def test_an_export_makes_do_with_the_connections_that_it_may_have(facts, session, tmp_path):
    url = add_analyst(facts, "single")
    session.execute("ALTER ROLE single CONNECTION LIMIT 2")
    options = ("--url", url, "--table", "visits", "--to", tmp_path / "out", "--connections", 8)
    facts.run("export", *options, env=IN_PIECES)
    assert rows_in(tmp_path / "out") == right_rows(session, "SELECT * FROM {}")


def test_an_export_keeps_types_and_has_only_its_own_labels(facts, tmp_path):
    utc = datetime.UTC
    values = {
        "true": (pa.bool_(), True),
        "-2::smallint": (pa.int32(), -2),
        "1.5::real": (pa.float64(), 1.5),
        "(-1.25)::numeric(4,2)": (pa.decimal128(4, 2), Decimal("-1.25")),
        "1e25::numeric(30,1)": (pa.decimal128(30, 1), Decimal("1e25")),
        "1 / 8.0": (pa.decimal128(38, 18), Decimal("0.125")),
        "date '1900-02-03'": (pa.date32(), datetime.date(1900, 2, 3)),
        "timestamp '1969-01-01 02:00'": (pa.timestamp("us"), datetime.datetime(1969, 1, 1, 2)),
        "timestamptz '2020-01-01 05:00+02'": (
            pa.timestamp("us", "UTC"),
            datetime.datetime(2020, 1, 1, 3, tzinfo=utc),
        ),
        "ARRAY['é', NULL]": (pa.string(), "{é,NULL}"),
        "NULL::text": (pa.string(), None),
        "NULL::numeric": (pa.decimal128(38, 18), None),
    }
    targets = ", ".join(f"{value} AS c{i}" for i, value in enumerate(values))
    facts.run("export", "-c", f"SELECT {targets};", "--to", tmp_path / "types")
    table = pq.read_table(tmp_path / "types")
    assert [(column.type, column[0].as_py()) for column in table] == list(values.values())

    sql = "SELECT region, age FROM visits WHERE region = 'south' -- and no other"
    facts.run("export", "-c", sql, "--to", tmp_path / "south")
    [labels] = pq.read_table(tmp_path / "south", read_dictionary=["region"])["region"].chunks
    assert labels.dictionary.to_pylist() == ["south"]
    ages = pq.read_metadata(tmp_path / "south").row_group(0).column(1).statistics
    assert (ages.min, ages.max) == (0, 85)


@pytest.mark.parametrize(
    ("value", "scale"),
    [
        ("sum(age)::numeric(60, 40) + 0", 18),
        ("-100::numeric", 18),
        ("avg((age > 40)::int)", 20),
        ("CASE WHEN pid = 3410 THEN -1e-25 ELSE pid END", 25),
        ("CASE WHEN pid = 3410 THEN 1e-38 ELSE 0 END", 38),
        ("CASE WHEN pid = 3410 THEN 1e30 ELSE 0.5 END", 7),
        ("CASE WHEN pid = 3410 THEN 1 - 1e38 END", 0),
        ("CASE WHEN pid = 3410 THEN 1e20 ELSE 1e-20 END", None),
        ("CASE WHEN pid = 3410 THEN 1e38 END", None),
    ],
)
def test_an_export_rounds_no_numeric(facts, session, tmp_path, value, scale):
    sql = f"SELECT pid, {value} AS n FROM {{}} GROUP BY pid"
    words = "-c", sql.format("visits"), "--to", tmp_path / "out", "--connections", 3
    said = facts.run("export", *words, env=IN_PIECES).stderr
    table = pq.read_table(tmp_path / "out")
    right = session.execute(sql.format("plain.visits")).fetchall()
    ours = ((row["pid"], row["n"] and Decimal(row["n"])) for row in table.to_pylist())
    assert Counter(ours) == Counter(right)
    assert table["n"].type == (pa.string() if scale is None else pa.decimal128(38, scale))
    assert ("n is written as" in said) == (scale != 18)


def test_an_export_that_runs_again_has_its_effects_once(facts, session, tmp_path):
    session.execute("""CREATE TABLE calls (n int); CREATE FUNCTION third() RETURNS numeric
        LANGUAGE sql AS 'INSERT INTO calls VALUES (1) RETURNING n / 3.0'""")
    facts.run("export", "-c", "SELECT third()", "--to", tmp_path / "out")
    assert pq.read_table(tmp_path / "out")["third"].to_pylist() == [Decimal("0." + "3" * 20)]
    assert session.execute("TABLE calls").fetchall() == [(1,)]
    assert [path.name for path in tmp_path.iterdir()] == ["out"]


@pytest.mark.parametrize(
    ("sql", "cause"),
    [
        ("SELECT 1 / (pid - 3410) AS n FROM visits", "division by zero"),
        ("SELECT odd::numeric FROM visits", "Cast the column"),
        ("SELECT numeric 'infinity' AS n", "Cast the column"),
        # PostgreSQL doesn't hold a record's fields to the precision and scale that are declared.
        *(
            (f"SELECT n FROM unnest(ARRAY[ROW({n})]) t(n numeric(3, 1))", f"has the value {n},")
            for n in ("100.0", "-100.0", "1.25")
        ),
        ("SELECT date 'infinity'", "Replace the value"),
        ("SELECT pid, pid FROM visits", 'two columns named "pid"'),
        ("DELETE FROM plain.visits RETURNING *", "only a SELECT"),
        ("SELECT 1; SELECT 2", "syntax error"),
    ],
)
def test_an_export_that_fails_leaves_what_was_there(facts, session, tmp_path, sql, cause):
    assert session.execute("SELECT FROM visits WHERE pid = 3410").rowcount
    (tmp_path / "out").write_text("earlier")
    export = ("export", "-c", sql, "--to", tmp_path / "out")
    assert "--overwrite" in facts.refusal(*export)
    assert cause in facts.refusal(*export, "--overwrite", env=IN_PIECES)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["earlier"]


@pytest.mark.parametrize(("options", "timeout"), [("", "0"), ("-c statement_timeout=1h", "1h")])
def test_an_export_has_no_timeout_but_its_callers(facts, tmp_path, options, timeout):
    sql = "SELECT current_setting('statement_timeout') AS timeout"
    facts.run(
        "export", "-c", sql, "--to", tmp_path / "out", env=os.environ | {"PGOPTIONS": options}
    )
    assert rows_in(tmp_path / "out") == comparable([(timeout,)])


def test_an_export_that_is_cut_off_leaves_no_file(facts, session, tmp_path):
    session.execute("SELECT pg_advisory_lock(1)")  # The export waits for it, after a row group.
    sql = (
        "SELECT n, CASE WHEN n = 0 THEN pg_advisory_lock(1) END FROM generate_series(-1500000, 0) n"
    )
    export = facts.spawn("export", "-c", sql, "--to", tmp_path / "out")
    wait_until(lambda: any(path.stat().st_size for path in tmp_path.iterdir()))
    assert not (tmp_path / "out").exists()
    with pytest.raises(pa.ArrowInvalid):
        pq.read_metadata(next(tmp_path.iterdir()))
    session.execute(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity "
        "WHERE application_name = 'shellcube export'"
    )
    export.communicate()
    assert export.returncode == 1 and not any(tmp_path.iterdir())


def test_an_export_that_cannot_be_written_leaves_no_file(facts, tmp_path):
    def limit_files():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (10_000, 10_000))

    export = ("export", "--table", "visits", "--to", tmp_path / "out")
    assert "cannot write" in facts.refusal(*export, preexec_fn=limit_files)
    assert not any(tmp_path.iterdir())
