"""Where a fact table may differ from an ordinary one, PostgreSQL differs from itself."""

import pytest

from twin_tables import outcome

ROWS = "SELECT n, n % 2 k, round(1, n % 3) one FROM generate_series(0, 5) n"
WAYS = [
    (order, switches)
    for order in ("n", "n DESC")
    for switches in ("sort nestloop", "hashagg nestloop hashjoin", "hashjoin mergejoin")
]


@pytest.fixture(scope="module")
def session(make_module_cluster):
    with make_module_cluster(nodes=3, disks=1).connect() as connection:
        yield connection


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT n, count(*) OVER (PARTITION BY k) FROM t",
        "SELECT n FROM t WHERE k = 0 UNION ALL SELECT n FROM t LIMIT 1",
        """WITH RECURSIVE r (n) AS (SELECT 5 UNION ALL SELECT n - 1 FROM r WHERE n > 0)
           SELECT n FROM r WHERE EXISTS (SELECT FROM t WHERE t.n = r.n)""",
        "SELECT one::text FROM t GROUP BY t.one",
        "SELECT k, sum(1 / (1 - k)) FROM t GROUP BY k ORDER BY k LIMIT 1",
        "SELECT EXISTS (SELECT FROM t WHERE 10 / n > 0)",
    ],
)
def test_an_ordinary_table_has_several_outcomes(session, sql):
    outcomes = set()
    for order, switches in WAYS:
        settings = "".join(f"SET LOCAL enable_{switch} = off;" for switch in switches.split())
        session.execute(f"BEGIN; CREATE TEMP TABLE t AS {ROWS} ORDER BY {order}; {settings}")
        outcomes.add(str(outcome(session, sql, prepare=False)))
        session.execute("ROLLBACK")
    assert len(outcomes) > 1, outcomes


@pytest.mark.parametrize(("hindrance", "wanted"), [("", 1), ("SECURITY DEFINER", 7)])
def test_inlining_decides_which_definition_a_cursor_calls(session, hindrance, wanted):
    define = f"CREATE OR REPLACE FUNCTION weight() RETURNS int STABLE {hindrance} RETURN"
    with session.transaction(force_rollback=True):
        session.execute(f"{define} 1; DECLARE c CURSOR FOR SELECT weight(); {define} 7")
        assert outcome(session, "FETCH c") == [(wanted,)]


def test_a_second_sort_settles_ties_by_its_method(session):
    sql = "SELECT n FROM (SELECT (r).* FROM (SELECT r FROM t r ORDER BY k, n) x) s ORDER BY k"
    with session.transaction(force_rollback=True):
        session.execute("CREATE TEMP TABLE t AS SELECT n, n % 2 k FROM generate_series(0, 99) n")
        assert session.execute(f"{sql} LIMIT 5").fetchall() != session.execute(sql).fetchmany(5)
