"""Each of the planner's passes does its job, and turning it off changes the plan but no answer."""

import pytest
from psycopg.errors import InvalidParameterValue

import sql_table

SETUP = """
CREATE TEMPORARY TABLE codes AS SELECT unnest('{A1,A1,B2}'::text[]) code;
CREATE FUNCTION pg_temp.smokers() RETURNS SETOF bigint STABLE LANGUAGE sql
  AS 'SELECT pid FROM visits WHERE smoker';
"""
COHORT = "SELECT count(*) FROM visits WHERE pid IN (SELECT pid FROM visits WHERE dx = 'A1')"
FIRSTS = """SELECT count(*) FROM (
  SELECT row_number() OVER (PARTITION BY pid ORDER BY day) n FROM visits) w WHERE n = 1"""
SORTED = "SELECT count(*) FROM (SELECT * FROM visits ORDER BY day) s"
PAIRS = "SELECT max(dx) FROM (SELECT DISTINCT pid, dx FROM visits) d"
CODED = "SELECT count(*) FROM visits JOIN codes ON dx = code"
CONTACTS = """SELECT count(DISTINCT b.pid) FROM visits a JOIN visits b USING (dx, age)
  WHERE a.pid = 1"""

NEEDS = {
    "inline_functions": "SELECT count(*) FROM pg_temp.smokers()",
    "inline_with": "WITH v AS MATERIALIZED (SELECT * FROM visits) SELECT count(*) FROM v",
    "recursion": """WITH RECURSIVE r AS (SELECT pid, age FROM visits UNION ALL
                    SELECT pid, age + 1 FROM r WHERE age < 3) SELECT count(*) FROM r""",
    "share_limit": """SELECT * FROM (SELECT dx, day, count(*) n FROM visits GROUP BY 1, 2) g
                      ORDER BY n DESC, dx, day LIMIT 3""",
    "group_limits": "SELECT DISTINCT ON (dx) dx, day FROM visits ORDER BY dx, day",
    "count_entities": "SELECT dx, count(*) FROM (SELECT DISTINCT pid, dx FROM visits) d GROUP BY 1",
    "partial_groups": "SELECT count(*) FROM visits JOIN generate_series(1, 3) n ON age > n",
    "narrow_joins": "SELECT code, cost FROM codes LEFT JOIN visits ON dx = code",
    "entity_having": "SELECT pid FROM visits GROUP BY 1 HAVING max(day) - min(day) > 850",
    "decorrelate": """SELECT count(*) FROM visits a WHERE pid < 9
                      AND cost > (SELECT avg(cost) FROM visits b WHERE b.dx = a.dx)""",
    "gather_tables": CONTACTS,
    "filter_gathered": CONTACTS,
    "first_rows": FIRSTS,
    "rank_cutoffs": """SELECT sum(b) FROM (SELECT rank() OVER (PARTITION BY sex ORDER BY cost) a,
        sum(age) OVER (PARTITION BY dx ORDER BY cost) b FROM visits) r WHERE a < 9""",
    "tie_entities": COHORT,
    "repartition": "SELECT count(DISTINCT b.pid) FROM visits a JOIN visits b USING (day, age)",
    "split_windows": "SELECT sum(n) FROM (SELECT sum(age) OVER (ORDER BY lab) n FROM visits) w",
    "idle_sorts": SORTED,
    "idle_repeats": PAIRS,
    "flat_joins": CODED,
    "entity_aggregates": COHORT,
    "entity_steps": FIRSTS.replace("n = 1", "n = 2"),
    "semi_joins": """SELECT count(DISTINCT b.day) FROM visits a JOIN visits b USING (pid, dx)
                     WHERE a.cost < b.cost""",
    "offer_limit": "SELECT day, count(*) FROM visits GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
}


@pytest.fixture(scope="module")
def filled(make_module_cluster):
    return sql_table.fill(make_module_cluster(nodes=3, disks=1))


@pytest.fixture
def session(filled):
    with filled.connect() as connection:
        connection.execute(SETUP)
        yield connection


def plan_and_answer(session, sql):
    plan = session.execute(f"EXPLAIN (COSTS OFF) {sql}").fetchall()
    return [line for [line] in plan if "Path" not in line], sorted(session.execute(sql), key=repr)


@pytest.mark.parametrize("name", NEEDS)
def test_a_pass_changes_the_plan_and_not_the_answer(session, name):
    if name in ("rank_cutoffs", "repartition", "split_windows"):
        session.execute("SET shellcube.repartition_rows = 100")
    plan, answer = plan_and_answer(session, NEEDS[name])
    session.execute(f"SET shellcube.disabled_passes = {name}")
    plan_without, answer_without = plan_and_answer(session, NEEDS[name])
    assert plan != plan_without
    assert answer == answer_without


def test_an_unknown_pass_is_refused_with_the_known_ones(session):
    with pytest.raises(InvalidParameterValue) as refusal:
        session.execute("SET shellcube.disabled_passes = first_rows, no_such_pass")
    assert refusal.value.diag.message_hint.endswith(f": {' '.join(NEEDS)}.")


@pytest.mark.parametrize(
    ("sql", "step"),
    [
        (COHORT, "bind: Join(Facts) with Join(Derived(Join(Facts)))"),
        (FIRSTS, "first_rows: Join(Derived(First(Window(Join(Facts)))))"),
        (SORTED, "idle_sorts: Join(Derived(Derived(Join(Facts))))"),
        (PAIRS, "idle_repeats: Join(Derived(Derived(Join(Facts))))"),
        (CODED, "flat_joins: Join(Facts, FlatGathered)"),
        (
            "SELECT count(*) FROM visits a WHERE pid IN (SELECT a.pid FROM visits b)",
            "refused: a subquery that is correlated by more than the entity",
        ),
    ],
)
def test_what_each_step_leaves(session, sql, step):
    steps = []
    session.add_notice_handler(lambda notice: steps.append(notice.message_primary))
    session.execute(f"SET client_min_messages = debug1; EXPLAIN {sql}")
    assert step in steps
