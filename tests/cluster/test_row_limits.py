"""Limits on the rows that reach the gateway hold for groups, and an extract has no default one."""

import pytest
from psycopg import errors

from twin_tables import EACH, PEOPLE, add_twins, outcome


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    return add_twins(make_module_cluster(nodes=3, disks=1))


@pytest.mark.parametrize("piece_values", [2_000_000, 60])
@pytest.mark.parametrize("setting", ["max_extract_rows", "max_streamed_rows"])
def test_groups_count_in_an_extract(facts, setting, piece_values):
    sql = "CREATE TEMP TABLE taken AS SELECT DISTINCT * FROM visits"
    with facts.connect() as session:
        session.execute(f"SET shellcube.piece_values = {piece_values}")
        session.execute(f"SET shellcube.{setting} = {PEOPLE * EACH - 1}")
        assert outcome(session, sql) == "54000"
        session.execute(f"SET shellcube.{setting} = {PEOPLE * EACH}")
        assert session.execute(sql).rowcount == PEOPLE * EACH


@pytest.mark.parametrize(
    "sql", ["SELECT DISTINCT * FROM visits", "SELECT sum(pg_temp.seen(id, days)) FROM visits"]
)
def test_the_administrators_limit_bounds_any_scan(facts, sql):
    with facts.connect() as session:
        session.execute("""SET shellcube.max_extract_rows = 100;
            CREATE FUNCTION pg_temp.seen(int8, int) RETURNS int IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN 1; END'""")
        with pytest.raises(errors.ProgramLimitExceeded, match="the limit is 100"):
            session.execute(sql)
        assert len(session.execute("SELECT code, count(*) FROM visits GROUP BY 1").fetchall()) == 7


def test_an_extract_through_a_function_has_no_default_limit(facts):
    rows = 5_000_001
    facts.create('table = "large"\nentity = "id bigint"\n[dimensions]\nd = ["d integer"]\n')
    path = facts.folder / "large.csv"
    path.write_text("id,d\n" + "".join(f"{n // 100},1\n" for n in range(rows)))
    facts.load("large", "first", path)
    with facts.connect() as session:
        session.execute("""CREATE FUNCTION pg_temp.many() RETURNS SETOF int LANGUAGE plpgsql
            AS 'BEGIN RETURN QUERY SELECT d FROM large; END'""")
        assert outcome(session, "SELECT count(*) FROM pg_temp.many()") == "54000"
        session.execute("CREATE TEMP TABLE taken AS SELECT count(*) FROM pg_temp.many()")
        assert outcome(session, "TABLE taken") == [(rows,)]
