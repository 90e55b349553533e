"""Statements that are split between the nodes and PostgreSQL answer as one whole."""

import pytest

from twin_tables import add_twins, alike, outcome


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    return add_twins(make_module_cluster(nodes=3, disks=1))


def test_a_sum_of_doubles_is_rounded_once(facts):
    facts.create('table = "labs"\nmeasures = ["x double precision"]\n[dimensions]\nd = ["d text"]')
    (facts.folder / "labs.csv").write_text("d,x\na,1e16\na,1\nb,-1e16\n")
    facts.load("labs", "first", facts.folder / "labs.csv")
    sides = "SELECT x FROM labs WHERE d = 'a' UNION ALL SELECT x FROM labs WHERE d = 'b'"
    assert facts.query(f"SELECT sum(x) FROM ({sides}) u") == [(1,)]


@pytest.mark.xfail(strict=True, reason="a cursor has no fallback")
def test_a_cursor_raises_no_error_of_a_group_that_is_never_read(facts):
    def steps(session):
        session.execute("BEGIN; SET enable_hashagg = off")
        sql = "SELECT days, sum(100 / (4 - days)) FROM visits GROUP BY days ORDER BY days LIMIT 1"
        return outcome(session, f"DECLARE c CURSOR FOR {sql}"), outcome(session, "FETCH 1 FROM c")

    alike(facts, steps)
