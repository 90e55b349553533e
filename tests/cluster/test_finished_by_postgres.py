"""Statements that are split between the nodes and PostgreSQL answer as one whole."""

import duckdb
import pytest

from twin_tables import add_twins, alike, outcome

FALSE_ERROR = pytest.RaisesExc(AssertionError, match=r"^(got \(\[\], |assert )'22012'")
MISSED_ERROR = pytest.RaisesExc(AssertionError, match=r"^got \[.*PostgreSQL gives 220")


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    return add_twins(make_module_cluster(nodes=3, disks=1))


def test_a_sum_of_doubles_is_rounded_once(facts):
    facts.create('table = "labs"\nmeasures = ["x double precision"]\n[dimensions]\nd = ["d text"]')
    (facts.folder / "labs.csv").write_text("d,x\na,1e16\na,1\nb,-1e16\n")
    facts.load("labs", "first", facts.folder / "labs.csv")
    sides = "SELECT x FROM labs WHERE d = 'a' UNION ALL SELECT x FROM labs WHERE d = 'b'"
    assert facts.query(f"SELECT sum(x) FROM ({sides}) u") == [(1,)]


@pytest.mark.parametrize(
    "value",
    [
        "substr(code, 1, CASE days WHEN 0 THEN -1 END)",
        "split_part(code, 'x', days)",
        "date_trunc(code, timestamp '2020-01-01')::text",
    ],
)
def test_an_option_from_a_column_fails_only_where_it_is_used(facts, value):
    # PostgreSQL tests the cheaper condition first, and no fact passes it.
    sql = f"""SELECT count(*) FROM visits WHERE code LIKE lower(left({value}, 1)) || '%'
              AND starts_with(code, to_char(id, 'S9999'))"""
    assert alike(facts, lambda session: outcome(session, sql)) == [(0,)]


def test_a_cursor_raises_no_error_of_a_group_that_is_never_read(facts):
    def steps(session):
        session.execute("BEGIN; SET enable_hashagg = off")
        sql = "SELECT days, sum(100 / (4 - days)) FROM visits GROUP BY days ORDER BY days LIMIT 1"
        return outcome(session, f"DECLARE c CURSOR FOR {sql}"), outcome(session, "FETCH 1 FROM c")

    alike(facts, steps)


@pytest.mark.parametrize(
    ("rest", "wanted"),
    [
        ("sum({}) FROM visits", "22003"),
        ("count(*) FROM visits WHERE {} > 0", "22003"),
        ("sum({}) FROM visits WHERE days < 4", [(None,)]),
        ("sum(CASE WHEN days < 4 THEN {} END) FROM visits", [(None,)]),
    ],
)
def test_an_operand_beside_a_null_subquery_still_fails(facts, rest, wanted):
    sql = "SELECT " + rest.format("(SELECT NULL::integer) + days * 700000000")
    assert alike(facts, lambda session: outcome(session, sql)) == wanted


@pytest.mark.xfail(strict=True, raises=MISSED_ERROR, reason="the nodes compute only what is needed")
@pytest.mark.parametrize(
    "sql",
    [
        "WITH w AS (SELECT id, 1 / days FROM visits) SELECT count(*) FROM w a JOIN w b USING (id)",
        "WITH w AS MATERIALIZED (SELECT id, 1 / days FROM visits) SELECT count(*) FROM w",
        """SELECT count(*) FROM (SELECT FROM visits GROUP BY id
           HAVING count(*) > 0 OR sum(1 / days) > 0) s""",
        "WITH w AS MATERIALIZED (SELECT *, 1 / days n FROM visits) SELECT n FROM w WHERE days > 9",
        "SELECT sum(1 / days) FROM visits GROUP BY id HAVING count(*) > 9",
    ],
)
def test_an_error_in_a_value_that_nothing_needs_is_raised(facts, sql):
    alike(facts, lambda session: outcome(session, sql))


def test_no_volatile_value_is_tried(facts):
    def steps(session):
        session.execute("""CREATE TEMP SEQUENCE drawn; SELECT FROM visits WHERE id < 9
            GROUP BY id HAVING count(*) > 0 OR sum(days + nextval('drawn')) > 0""")
        return outcome(session, "SELECT last_value FROM drawn")

    assert alike(facts, steps) == [(45,)]


@pytest.fixture(scope="module")
def large(facts):
    facts.create("""table = "large"
        entity = "id bigint"
        measures = ["n integer"]
        [dimensions]
        d = ["d integer"]""")
    path = facts.folder / "large.parquet"
    duckdb.sql(f"COPY (SELECT n // 10 id, n, n % 5 d FROM range(1100000) r(n)) TO '{path}'")
    facts.load("large", "first", path)


@pytest.mark.parametrize(
    "rows",
    [
        "(SELECT id FROM large GROUP BY 1 HAVING count(*) > 0 OR sum(n / id) > 0) s WHERE id > 0",
        "(SELECT FROM large GROUP BY id HAVING id > 0 AND count(*) > 0 AND sum(n / id) > 0) s",
    ],
)
@pytest.mark.usefixtures("large")
def test_no_value_is_tried_that_a_condition_on_keys_excludes(facts, rows):
    assert facts.query(f"SELECT count(*) FROM {rows}") == [(109_999,)]


@pytest.mark.usefixtures("large")
def test_no_value_is_tried_behind_a_false_guard(facts):
    sql = """WITH w AS MATERIALIZED (SELECT id, 1 / n FROM large)
             SELECT count(*) FROM w WHERE (SELECT min(n) FROM large) > 0"""
    assert facts.query(sql) == [(0,)]


@pytest.mark.usefixtures("large")
def test_no_operand_is_tried_before_a_later_guard(facts):
    sql = "SELECT count(*) FROM large WHERE 1.5 / (n - d) > (SELECT NULL::int) AND n - d <> 0"
    assert facts.query(sql) == [(0,)]


@pytest.mark.xfail(
    strict=True, raises=FALSE_ERROR, reason="PostgreSQL's own plan may read only a million facts"
)
@pytest.mark.usefixtures("large")
def test_a_large_table_raises_no_error_of_a_group_that_is_never_read(facts):
    sql = "SELECT d, sum(100 / (4 - d + 0 * n)) FROM large GROUP BY d ORDER BY d LIMIT 1"
    with facts.connect(options="-c enable_hashagg=off") as session:
        assert outcome(session, sql) == [(0, 25 * 220_000)]


def test_a_grouping_key_that_folds_to_a_constant_is_selected_twice(facts):
    sql = """SELECT coalesce(1::bigint, c), coalesce(1::bigint, c)
             FROM (SELECT 1::bigint AS c FROM visits) s
             GROUP BY CUBE (coalesce(1::bigint, c)) ORDER BY 1"""
    alike(facts, lambda session: outcome(session, sql))
