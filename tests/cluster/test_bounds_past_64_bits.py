"""Numeric arithmetic is compared rightly with a bound that passes 64 bits at the result's scale."""

import random

import pytest

SCHEMA = """
table = "visits"
entity = "pid bigint"
measures = ["cost numeric(12,2)", "dose numeric(18,9)", "weight numeric(18,9)", "large bigint"]
[dimensions]
time = ["serial integer"]
"""
THIRD = "cost * 0.3333333333333333"
PEOPLE = "SELECT count(*) FROM (SELECT FROM {t} GROUP BY pid HAVING %s) p"
STATEMENTS = {
    "a factor": f"SELECT count(*) FROM {{t}} WHERE {THIRD} > 100",
    "two measures": "SELECT count(*) FROM {t} WHERE dose * weight > 10",
    "a range": f"SELECT count(*) FROM {{t}} WHERE {THIRD} BETWEEN 100 AND 200",
    "below": f"SELECT count(*) FROM {{t}} WHERE -{THIRD} < -100",
    "equal": "SELECT count(*) FROM {t} WHERE dose * 2.000000000 = 10",
    "a filter": f"SELECT count(*) FILTER (WHERE {THIRD} > 100) FROM {{t}}",
    "a band": f"""SELECT CASE WHEN {THIRD} > 100 THEN 'high' ELSE 'low' END, count(*)
        FROM {{t}} GROUP BY 1 ORDER BY 1""",
    "a participant's sum": PEOPLE % f"sum({THIRD}) > 1000",
    "a participant's sum of integers": PEOPLE % "sum(large) > 1e19",
    "above the mean": """SELECT count(*) FROM {t}
        WHERE dose * weight > (SELECT avg(dose * weight) FROM {t})""",
    "not false": "SELECT count(*) FROM {t} WHERE (dose * weight <= 10) IS NOT FALSE",
    "distinct": "SELECT count(*) FROM {t} WHERE dose * weight IS DISTINCT FROM 12",
    "a list": "SELECT count(*) FROM {t} WHERE dose * weight IN (12, 24)",
    "a subquery": "SELECT count(*) FROM {t} WHERE dose * weight IN (SELECT 12.0 UNION SELECT 24)",
    "a join": """SELECT count(*) FROM {t} JOIN (VALUES (10, 50)) b (low, high)
        ON dose * weight BETWEEN low AND high""",
    "a constant quotient": "SELECT count(*) FROM {t} WHERE cost * (10 / 3.0) > 1000",
    "times a mean": """SELECT count(*) FROM {t}
        WHERE cost * (SELECT avg(serial % 90) FROM {t}) > 1000""",
    "rounded": "SELECT count(*) FROM {t} WHERE round(cost, 18) > 10",
    "a participant's mean": PEOPLE % "avg(large) > 1000000000000000000.123",
    "a participant's variance": PEOPLE % "variance(large) > 1e32",
    "not in a list": "SELECT count(*) FROM {t} WHERE dose * weight NOT IN (12, 24)",
    "a join by equality": """SELECT count(*) FROM {t} JOIN (VALUES (12), (24)) b (n)
        ON dose * weight = n""",
    "an outer join": """SELECT count(n) FROM {t} LEFT JOIN (VALUES (12), (24)) b (n)
        ON dose * weight = n""",
    "merged tests": PEOPLE % "sum(large) <= 1e19 OR sum(large) IS NULL",
    "groups": "SELECT pid FROM {t} GROUP BY 1 HAVING sum(large) > 1e19 ORDER BY 1",
    "a window": """SELECT count(*) FROM (SELECT sum(large) OVER (PARTITION BY pid) s FROM {t}) w
        WHERE s > 1e19""",
    "control: a stored column": "SELECT count(*) FROM {t} WHERE cost < 1e30 AND NOT cost > 1e30",
    "control: a bound that fits": f"SELECT count(*) FROM {{t}} WHERE {THIRD} > 9",
    "control: a shorter factor": "SELECT count(*) FROM {t} WHERE cost * 0.3333 > 100",
}


@pytest.fixture(scope="module")
def session(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    draw = random.Random(1).randrange
    lines = [
        f"{draw(200)},{i},{draw(99999) / 100},{draw(9)},{draw(90)},{draw(2 * 10**18)}"
        for i in range(2000)
    ]
    header = "pid,serial,cost,dose,weight,large"
    (cluster.folder / "facts.csv").write_text("\n".join([header, *lines]))
    cluster.create(SCHEMA)
    cluster.load("visits", "first", cluster.folder / "facts.csv")
    with cluster.connect() as connection:
        connection.execute("CREATE TEMPORARY TABLE plain AS SELECT * FROM visits")
        yield connection


@pytest.mark.parametrize("name", STATEMENTS)
def test_the_answer_is_postgresqls(session, name):
    got, wanted = (
        session.execute(STATEMENTS[name].format(t=table)).fetchall()
        for table in ("visits", "plain")
    )
    assert got == wanted
