"""A value that can't be sorted is no error where PostgreSQL wouldn't sort it."""

import pytest

from twin_tables import add_twins, alike, outcome

LAG = "SELECT count(l) FROM (SELECT lag({}) OVER (PARTITION BY id ORDER BY days) l FROM visits) s"
STATEMENTS = {
    "a row with json": LAG.format("ROW(code, to_json(days))"),
    "a count of such rows": "SELECT count(ROW(code, point(days, 1))) FROM visits",
    "json_each": """SELECT count(x)
        FROM (SELECT json_each(json_build_object('a', days)) x FROM visits) s""",
    "two collations": """SELECT count(a || b) FROM (SELECT code COLLATE "C" a,
        code COLLATE "und-x-icu" b FROM visits) s""",
    "control: json alone": LAG.format("to_json(days)"),
    "control: a row with jsonb": LAG.format("ROW(code, to_jsonb(days))"),
}


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    return add_twins(make_module_cluster(nodes=3, disks=1))


@pytest.mark.parametrize("sql", STATEMENTS.values(), ids=STATEMENTS)
def test_the_answer_is_postgresqls(facts, sql):
    assert isinstance(alike(facts, lambda session: outcome(session, sql)), list)


def test_a_value_that_must_be_sorted_is_still_an_error(facts):
    sql = STATEMENTS["two collations"].replace("count", "max")
    assert alike(facts, lambda session: outcome(session, sql)) == "42P22"
