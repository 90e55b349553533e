"""Each statement in shapes/ gives the text, types and errors that an ordinary table gives."""

import math
import re
from pathlib import Path

import psycopg
import pytest

import sql_table
from sql_grammar import STRUCTURES, random_statement

SHAPES = Path(__file__).parent / "shapes"
FLOAT8 = 701
FEW_ROWS = 60


def statements(path):
    return [" ".join(text.split()) for text in path.read_text().split(";\n") if text.strip()]


CASES = [
    pytest.param(path.stem, sql, id=f"{path.stem}-{number}")
    for path in sorted(SHAPES.glob("*.sql"))
    if path.stem != "setup"
    for number, sql in enumerate(statements(path), 1)
]


@pytest.fixture(scope="module")
def sessions(make_module_cluster):
    cluster = sql_table.fill(make_module_cluster(nodes=3, disks=1))
    with cluster.connect() as ours, cluster.connect() as ordinary:
        ours.execute("SET shellcube.result_cache = off; SET plan_cache_mode = force_generic_plan")
        ordinary.execute("SET search_path = plain")
        for session in ours, ordinary:
            session.execute((SHAPES / "setup.sql").read_text())
        yield ours, ordinary


def outcome(session, sql):
    """The types and the rows as PostgreSQL prints them, or else the SQLSTATE."""
    try:
        result = session.execute(sql, prepare=False).pgresult
    except (psycopg.DataError, psycopg.errors.CardinalityViolation) as error:
        return error.sqlstate
    columns = range(result.nfields)
    rows = [[result.get_value(row, i) for i in columns] for row in range(result.ntuples)]
    if not re.search(r"ORDER BY [^()]*$", sql):
        rows.sort(key=repr)
    return [(result.fname(i), result.ftype(i), result.fmod(i)) for i in columns], rows


def is_close(ours, theirs):
    """PostgreSQL rounds a float sum or moment at every row, and we do so once."""
    return (
        None not in (ours, theirs) and float(ours) != 0 and math.isclose(float(ours), float(theirs))
    )


def compare(sessions, sql):
    """Returns whether there is an answer, and not an error."""
    ours, expected = (outcome(session, sql) for session in sessions)
    if isinstance(expected, str) or isinstance(ours, str):
        assert ours == expected, sql
        return False
    (columns, rows), (expected_columns, expected_rows) = ours, expected
    assert (columns, len(rows)) == (expected_columns, len(expected_rows)), sql
    for row, expected_row in zip(rows, expected_rows, strict=True):
        for (name, oid, _), value, wanted in zip(columns, row, expected_row, strict=True):
            assert value == wanted or (oid == FLOAT8 and is_close(value, wanted)), (name, sql)
    return True


def scans_of(plan):
    if "Path" in plan:
        yield plan
    for child in plan.get("Plans", []):
        yield from scans_of(child)


def check(sessions, sql, kind):
    """Only "streamed" streams facts. "spellings" and "steps" send little but their answers."""
    if not compare(sessions, sql) or kind == "any_plan":
        return
    [[[explained]]] = sessions[0].execute(f"EXPLAIN (ANALYZE, VERBOSE, FORMAT JSON) {sql}")
    plan = explained["Plan"]
    scans = list(scans_of(plan))
    assert any(scan["Path"] == "streamed rows" for scan in scans) == (kind == "streamed"), plan
    if kind in ("spellings", "steps"):
        sent = sum(scan["Actual Rows"] * scan["Actual Loops"] for scan in scans)
        assert sent <= max(FEW_ROWS, 3 * plan["Actual Rows"]), plan


@pytest.mark.parametrize(("kind", "sql"), CASES)
def test_matches_an_ordinary_table(sessions, kind, sql):
    check(sessions, sql, kind)


@pytest.mark.parametrize(
    "kind", ["any_plan", "cohorts", "finished_above", "spellings", "subqueries"]
)
def test_steps_alone_give_the_same_answers(sessions, kind):
    with sessions[0].transaction(force_rollback=True):
        sessions[0].execute("SET shellcube.disabled_passes = entity_aggregates")
        for sql in statements(SHAPES / f"{kind}.sql"):
            with sessions[0].transaction(force_rollback=True):
                compare(sessions, sql)


def test_a_subquery_in_the_select_list_takes_one_request(sessions):
    sql = "SELECT id, (SELECT max(day) FROM visits WHERE pid = id AND day < since) FROM arms"
    assert compare(sessions, sql)
    assert "Requests: 1'" in str(sessions[0].execute(f"EXPLAIN ANALYZE {sql}").fetchall())


def test_a_large_table_goes_to_its_slices_though_a_with_query_reads_it_twice(sessions):
    sql = """WITH e AS (SELECT id, since FROM everyone)
             SELECT count(*) FROM e a JOIN e b USING (id)
             JOIN visits ON pid = id AND day > b.since"""
    assert compare(sessions, sql)
    assert "Arguments" not in str(sessions[0].execute(f"EXPLAIN {sql}").fetchall())


def test_the_gateway_takes_over_what_outgrows_steps(sessions):
    sql = """SELECT q, count(*) FROM (
               SELECT ntile(100) OVER (PARTITION BY day ORDER BY cost) q
               FROM visits, generate_series(1, 3)
             ) t GROUP BY 1"""
    assert compare(sessions, sql)
    planned, run = (
        str(sessions[0].execute(f"EXPLAIN {how} {sql}").fetchall()) for how in ("", "ANALYZE")
    )
    assert "streamed rows" not in planned and "streamed rows" in run


@pytest.mark.parametrize("zone", ["Asia/Kolkata", "<+03>-3", "America/Sao_Paulo"])
def test_computed_dates_follow_the_time_zone(sessions, zone):
    sql = """SELECT date_trunc('year', d), min(date_trunc('month', d) + interval '1 day 2 hours'),
                    sum(extract(month FROM age(d, day))), count(s)
             FROM (SELECT day, day - 30 * minutes d FROM visits) v,
                  generate_series(d, d + 1, '1 day') s
             GROUP BY 1"""
    with sessions[0].transaction(force_rollback=True), sessions[1].transaction(force_rollback=True):
        for session in sessions:
            session.execute("SELECT set_config('timezone', %s, true)", [zone])
        assert compare(sessions, sql)


@pytest.mark.parametrize("test", ["cost > mean", "mean >= cost", "cost >= mean", "mean > minutes"])
def test_a_fact_is_compared_with_its_participants_average_in_one_request(sessions, test):
    sql = f"""SELECT count(*) FROM (SELECT *, avg(cost) OVER (PARTITION BY pid) mean FROM visits) w
              WHERE {test}"""
    assert compare(sessions, sql)
    assert "Requests: 1'" in str(sessions[0].execute(f"EXPLAIN ANALYZE {sql}").fetchall())


@pytest.mark.parametrize("hundred", range(3))
def test_random_expressions_match_an_ordinary_table(sessions, hundred):
    for seed in range(100 * hundred, 100 * (hundred + 1)):
        check(sessions, random_statement(seed), "random")


def test_random_joins_and_subqueries_match_an_ordinary_table(sessions):
    """The longest statements take PostgreSQL seconds on the ordinary table."""
    for sql in (random_statement(seed, STRUCTURES) for seed in range(150)):
        if len(sql) < 600:
            compare(sessions, sql)
