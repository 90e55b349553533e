"""At the edges of PostgreSQL's rules, a fact table answers as an ordinary table does."""

import re
from pathlib import Path

import pytest

from drawn_tables import declare, draw
from twin_tables import add_twins, alike, outcome

NAN_AT_2 = "CASE days WHEN 2 THEN 'NaN' ELSE days::float8 END"
OPEN_DATE = "CASE WHEN days < 2 THEN 'infinity' ELSE date '2026-01-10' + days END"
LATEST = "(SELECT * FROM visits ORDER BY id, days / 3 DESC, days DESC) s"


def nested(form, depth):
    expression = "days"
    for level in range(depth):
        expression = form.format(expression, level)
    return f"SELECT sum({expression}) FROM visits"


STATEMENTS = {
    "a series beside DISTINCT ON": """SELECT n, count(*) FROM (SELECT DISTINCT ON (id) id,
        generate_series(1, 3) n FROM visits ORDER BY id, days) s GROUP BY 1 ORDER BY 1""",
    "a top by a correlated scale": """SELECT days, round(avg(12.4 - days * 0.05),
        (SELECT CASE WHEN v.days = 4 THEN 1 ELSE 0 END)) FROM visits v
        GROUP BY days ORDER BY 2 DESC LIMIT 1""",
    "a cast from text in a hash": """SELECT count(*), sum(id) FROM visits
        WHERE md5(concat(('00' || id)::bigint, 'salt')) < '8'""",
    "a cast to oid in a hash": "SELECT count(*) FROM visits WHERE md5(concat((-days)::oid)) < '8'",
    "a number as salt": "SELECT count(*) FROM visits WHERE md5(concat(id, 42)) < '8'",
    "a correlation with NaN": f"""SELECT count(r), count(q) FROM (SELECT corr({NAN_AT_2}, id) r,
        regr_r2({NAN_AT_2}, id) q FROM visits GROUP BY id) p""",
    "tiles that begin with NULL": """SELECT count(t) FROM (SELECT ntile(nullif(days, 0))
        OVER (PARTITION BY id ORDER BY days) t FROM visits) x""",
    "a frame of infinite dates": f"""SELECT sum(n) FROM (SELECT count(*) OVER (PARTITION BY id
        ORDER BY {OPEN_DATE} RANGE BETWEEN interval '1 day' FOLLOWING
        AND interval '30 days' FOLLOWING) n FROM visits) x""",
    "elements of two arrays": """SELECT count(*) FROM (SELECT tied[1] a, other[1] b, tied[2] c
           FROM (SELECT array_agg(days ORDER BY days / 2) tied,
                        array_agg(days ORDER BY days DESC) other
                 FROM visits GROUP BY id) p GROUP BY 1, 2, 3) g WHERE a = c AND b >= 0""",
    "the first of a sorted subquery": f"""SELECT sum(days)
        FROM (SELECT DISTINCT ON (id) days FROM {LATEST}) f""",
    "nested LEAST": nested("least({}, days + {} * 1)", 10),
}


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    return add_twins(make_module_cluster(nodes=3, disks=1))


@pytest.mark.parametrize("sql", STATEMENTS.values(), ids=STATEMENTS)
def test_the_answer_is_postgresqls(facts, sql):
    assert isinstance(alike(facts, lambda session: outcome(session, sql)), list)


def test_facts_have_no_ctid(facts):
    with facts.connect() as session:
        assert outcome(session, "SELECT count(DISTINCT ctid) FROM visits") == "0A000"


@pytest.mark.parametrize(
    "sql",
    [
        """SELECT DISTINCT coalesce(nothing, cost)
           FROM (SELECT NULL::numeric nothing, days::numeric(12,2) cost FROM visits) v""",
        """WITH v AS (SELECT 1 one, days::numeric(12,2) cost FROM visits)
           SELECT CASE one WHEN 1 THEN cost ELSE 0 END, count(*) FROM v GROUP BY 1""",
        "SELECT DISTINCT coalesce(NULL, code::varchar(5)) FROM visits",
    ],
)
def test_a_choice_that_folds_keeps_its_type_modifier(facts, sql):
    assert "(" in alike(facts, lambda session: session.execute(sql).description[0].type_display)


@pytest.mark.parametrize(
    "sql",
    [
        nested("least({}, id - {})", 40),
        nested("coalesce(nullif({}, {}), id)", 20),
        nested("nullif({}, -{} - 1)", 40),
        nested("CASE {} WHEN 1 THEN id WHEN {} THEN 2 ELSE days END", 10),
        nested("({} IS DISTINCT FROM id % ({} + 1))::integer", 30),
        nested("round({} / 3.0 + {}, 2)", 30),
        nested("greatest({}, id % ({} + 1))", 30).replace("sum(", "count(*) FILTER (WHERE 9 < "),
        f"SELECT max(sum) FROM ({nested('least({}, id - {})', 30)} GROUP BY id) p",
    ],
    ids=range(8),
)
def test_nested_choices_do_not_multiply(facts, sql):
    def steps(session):
        session.execute("SET shellcube.max_streamed_rows = 0; SET statement_timeout = '50s'")
        return outcome(session, sql)

    assert isinstance(alike(facts, steps), list)


def test_a_case_of_cases_does_not_double_for_ever(facts):
    sql = nested("CASE {} WHEN 1 THEN id WHEN {} THEN 2 ELSE days END", 40)
    assert isinstance(alike(facts, lambda session: outcome(session, sql)), list)


def test_a_join_key_does_not_fail_for_rows_that_have_no_partner(facts):
    sql = """SELECT count(*) FROM visits a JOIN visits b ON a.id = b.id
             AND a.days = b.days * (b.id::integer / 1000 * 2000000000 + 1) WHERE a.id < 1000"""
    with facts.connect() as session:
        session.execute("SET shellcube.max_streamed_rows = 0")  # So it has no fallback.
        assert outcome(session, sql) == [(5000,)]


@pytest.mark.parametrize(
    "reader",
    [
        "SELECT n, count(*) FROM ({}) w GROUP BY 1 ORDER BY 1",
        "SELECT n, (SELECT count(*) FROM visits v WHERE v.id = w.id) FROM ({}) w ORDER BY n",
    ],
)
def test_a_column_may_be_recoded_many_times(facts, reader):
    rows = "SELECT id, days * 9 AS n FROM visits WHERE id < 50"
    for step in range(25):
        rows = f"SELECT id, CASE WHEN n > {step} THEN n - 1 ELSE n END n FROM ({rows}) s OFFSET 0"
    assert isinstance(alike(facts, lambda session: outcome(session, reader.format(rows))), list)


def test_a_condition_may_read_both_a_label_and_its_row_of_a_long_map(facts):
    declare(facts, "coded", "pid bigint", ["n integer"], ["code text"])
    draw(facts, "coded", 60_000, "i % 9001 pid, 'c' || i % 12000 code, i n")
    sql = """SELECT sum(gap) FROM (SELECT n - lag(n) OVER (PARTITION BY pid ORDER BY n) gap
             FROM {} v JOIN map m ON m.code = v.code
             WHERE CASE WHEN v.code LIKE 'c1%' THEN 'heart' ELSE m.category END = 'heart') s"""
    with facts.connect() as session:
        session.execute("""
            CREATE TEMP TABLE map AS SELECT 'c' || n code, left('heart', n % 6) category
              FROM generate_series(1, 6000) n;
            CREATE TEMP TABLE copied AS TABLE coded; ANALYZE map""")
        assert outcome(session, sql.format("coded")) == outcome(session, sql.format("copied"))
        status = Path(f"/proc/{session.info.backend_pid}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+)", status)[1]) < 1_000_000
