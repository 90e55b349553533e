"""EXPLAIN's estimates, the wording of refusals, and errors that only pushed work would raise."""

import duckdb
import pytest
from psycopg import errors

import sql_table

PEOPLE, FACTS = 400_000, 4_000_000  # More than an estimate's sample.
LARGE = """
table = "large"
entity = "pid bigint"
measures = ["n integer"]
[dimensions]
kind = ["kind integer"]
"""


@pytest.fixture(scope="module")
def facts(make_module_cluster, tmp_path_factory):
    cluster = sql_table.fill(make_module_cluster(nodes=3, disks=1))
    path = tmp_path_factory.mktemp("large") / "large.parquet"
    columns = f"range % {PEOPLE} pid, range::int n, (hash(range) % 50)::int kind"
    duckdb.sql(f"SELECT {columns} FROM range({FACTS})").to_parquet(str(path))
    cluster.create(LARGE)
    cluster.load("large", "all", path)
    return cluster


@pytest.fixture
def session(facts):
    with facts.connect() as connection:
        yield connection


def scan_of(session, sql):
    [[[report]]] = session.execute(f"EXPLAIN (FORMAT json) {sql}")
    node = report["Plan"]
    while "Table" not in node:
        node = node["Plans"][-1]
    return node


@pytest.mark.parametrize(
    ("sql", "rows"),
    [
        ("SELECT * FROM large", FACTS),
        ("SELECT pid FROM large WHERE kind = 3", FACTS / 50),
        ("SELECT pid FROM large WHERE kind = 99", 0),
        ("SELECT pid FROM large ORDER BY n LIMIT 7", 7),
        ("SELECT n FROM large WHERE pid IN (SELECT pid FROM large WHERE n < 40000)", FACTS / 10),
        ("SELECT n FROM large WHERE kind IN (SELECT generate_series(1, 5))", FACTS / 10),
        (
            "SELECT k % 7, count(*) FROM large JOIN (VALUES (1), (2), (8)) v (k) ON kind = k "
            "GROUP BY 1",
            2,
        ),
        ("SELECT count(*) FROM large", 1),
        ("SELECT kind, count(*) FROM large GROUP BY ROLLUP (kind)", 51),
        ("SELECT n, count(*) FROM large GROUP BY n", FACTS),
        ("SELECT pid, count(*) FROM large GROUP BY pid", PEOPLE),
        ("SELECT pid FROM large GROUP BY pid HAVING min(n) < 50000", 50_000),
        ("SELECT xmlagg(xmltext(dx)) FROM visits WHERE year > 0", 3000),
    ],
)
def test_explain_estimates_the_rows_that_reach_the_gateway(session, sql, rows):
    scan = scan_of(session, sql)
    assert scan["Estimated Rows to Gateway"] == scan["Plan Rows"] == pytest.approx(rows, rel=0.05)


def test_explain_says_what_it_could_not_estimate_and_raises_no_data_error(session):
    scan = scan_of(session, "SELECT pid FROM visits WHERE age > (SELECT max(kind) FROM large)")
    assert scan["Estimated Rows to Gateway"] == 3000 and "Estimate Ignores" in scan
    pairs = "SELECT a.dx FROM visits a JOIN visits b USING (pid) WHERE b.age = 5"
    scan = scan_of(session, f"{pairs} AND a.year > (SELECT min(kind) FROM large)")
    assert scan["Estimated Rows to Gateway"] == session.execute(pairs).rowcount
    for condition in ("1 / age > 0", "age > (SELECT max(1 / age) FROM plain.visits)"):
        assert scan_of(session, f"SELECT pid FROM visits WHERE {condition}")["Table"] == "visits"


def test_explain_runs_nothing_that_has_effects(session):
    session.execute("CREATE TEMPORARY SEQUENCE s")
    assert "Estimate Ignores" in scan_of(
        session, "SELECT FROM visits WHERE age > (SELECT nextval('s'))"
    )
    assert session.execute("SELECT nextval('s')").fetchall() == [(1,)]


@pytest.mark.parametrize(
    ("sql", "construct"),
    [
        ("SELECT (SELECT xmlagg(xmltext(dx)) FROM visits)", "xmlagg"),
        ("WITH v AS MATERIALIZED (SELECT *, random() FROM visits) SELECT count(*) FROM v", '"v"'),
        ("SELECT count(*) FROM (SELECT dx FROM visits OFFSET random()) v", "LIMIT|OFFSET|random"),
        ("SELECT lab FROM visits EXCEPT ALL SELECT lab FROM plain.visits", "EXCEPT"),
        ("SELECT pid FROM visits WHERE nextval('s') = 5", "nextval"),
        ("SELECT 1 WHERE 'x' IN (SELECT dx || random() FROM visits)", "subquery"),
        (
            "SELECT max((SELECT xmlagg(xmltext(dx))::text FROM visits WHERE age <> n)) "
            "FROM generate_series(1, 2) n",
            "xmlagg",
        ),
    ],
)
def test_a_short_answer_is_not_told_to_add_a_limit(session, sql, construct):
    session.execute("CREATE TEMPORARY SEQUENCE s; SET shellcube.max_streamed_rows = 100")
    with pytest.raises(
        errors.ProgramLimitExceeded, match=f"cannot compute.*({construct})"
    ) as raised:
        session.execute(sql)
    assert "LIMIT" not in raised.value.diag.message_hint


NEVER = "(SELECT max(100 / age) AS m FROM visits) g JOIN visits v ON v.age > m AND 1 / NULL > 0"


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT count(*) FROM {NEVER}",
        f"SELECT 1 UNION ALL SELECT count(*) FROM {NEVER}",
        "SELECT FROM visits a, LATERAL (SELECT min(100 / (b.age - a.age)) FROM visits b) m LIMIT 2",
        "SELECT count(*) FROM (SELECT 100 / age FROM visits GROUP BY 1 HAVING false) g",
        "SELECT FROM (SELECT 2147483647 + 1 n FROM visits GROUP BY ROLLUP (pid)) g "
        "WHERE 1 = 0 GROUP BY n",
    ],
)
def test_a_part_that_postgres_never_runs_raises_no_error(session, sql):
    right = session.execute(sql.replace("visits", "plain.visits")).fetchall()
    assert session.execute(sql).fetchall() == right


def test_a_statement_that_falls_back_writes_once(session):
    session.execute("CREATE TEMPORARY TABLE log (n bigint); CREATE TEMPORARY TABLE other (n int)")
    done = session.execute(
        "WITH w AS (INSERT INTO other VALUES (1)) "
        f"INSERT INTO log SELECT 7 UNION ALL SELECT count(*) FROM {NEVER} RETURNING n"
    )
    assert (done.statusmessage, done.fetchall()) == ("INSERT 0 2", [(7,), (0,)])
    assert session.execute("TABLE log UNION ALL TABLE other").fetchall() == [(7,), (0,), (1,)]


@pytest.mark.parametrize("total", ["sum((big + big)::numeric)", "avg(2 * big + cost)"])
def test_a_sum_that_is_regrouped_still_overflows(session, total):
    for table in ("plain.visits", "visits"):
        with pytest.raises(errors.NumericValueOutOfRange):
            session.execute(f"SELECT {total} FROM {table}")


def test_a_joined_key_that_fails_is_not_taken_for_null(session):
    session.execute("CREATE TEMP TABLE codes (dx, n) AS VALUES ('A1', NULL), ('A1', 'none')")
    with pytest.raises(errors.InvalidTextRepresentation):
        session.execute("SELECT n::int, count(*) FROM visits JOIN codes USING (dx) GROUP BY 1")


@pytest.mark.parametrize("limit", [-1, 100])
def test_a_true_error_stands_however_many_facts_come_before_it(session, limit):
    session.execute(f"SET shellcube.max_streamed_rows = {limit}")
    for last in (7, FACTS - 1):
        with pytest.raises(errors.DivisionByZero):
            session.execute(f"SELECT sum(1 / (n - {last})) FROM large")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT CASE WHEN true THEN cost ELSE 0 END FROM {} GROUP BY 1",
        "SELECT DISTINCT coalesce(NULL, cost) FROM {}",
        "SELECT c FROM (SELECT coalesce(NULL, cost) c FROM {}) v ORDER BY c LIMIT 3",
    ],
)
def test_a_folded_choice_keeps_its_type_modifier(session, sql):
    for table in ("plain.visits", "visits"):
        assert session.execute(sql.format(table)).description[0].type_display == "numeric(12,2)"


def test_a_column_that_is_newer_than_the_snapshot_is_null(facts, session, tmp_path):
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT shellcube.epoch()")
    (tmp_path / "wider.toml").write_text(LARGE + 'diet = ["diet text"]')
    facts.run("alter", tmp_path / "wider.toml")
    sql = "SELECT upper(diet), count(*), count(diet) FROM large WHERE diet IS NULL GROUP BY 1"
    assert session.execute(sql).fetchall() == [(None, FACTS, 0)]
    assert session.execute("SELECT diet FROM (TABLE large LIMIT 1) l").fetchall() == [(None,)]
