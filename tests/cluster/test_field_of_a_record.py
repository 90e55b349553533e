"""Naming an obstacle doesn't fail a statement that reads a field of a record."""

import pytest

from twin_tables import add_twins, alike, outcome

PAIRS = "(SELECT g::bigint id, jsonb_each('{\"a\": 1}') pair FROM generate_series(0, 3) g) p"
JOINED = f"FROM visits JOIN {PAIRS} USING (id)"
STATEMENTS = {
    "a list": f"SELECT string_agg((pair).key, ',') {JOINED}",
    "control: a count": f"SELECT count((pair).key) {JOINED}",
}


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    return add_twins(make_module_cluster(nodes=3, disks=1))


@pytest.mark.parametrize("sql", STATEMENTS.values(), ids=STATEMENTS)
def test_the_answer_is_postgresqls(facts, sql):
    assert isinstance(alike(facts, lambda session: outcome(session, sql)), list)


def test_explain_answers(facts):
    sql = """EXPLAIN SELECT count(value) FROM
        (SELECT (jsonb_each(jsonb_build_object('a', days))).value FROM visits) s"""
    with facts.connect() as session:
        assert isinstance(outcome(session, sql), list)
