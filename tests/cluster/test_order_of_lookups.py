"""Looking up each row's facts keeps the order of the rows, and so what a LIMIT takes."""

import random

import pytest

SCHEMA = """
table = "visits"
entity = "pid bigint"
measures = ["days integer"]
[dimensions]
time = ["year integer", "serial integer"]
place = ["city text"]
"""
CITIES = ("athens", "Athens", "Berlin", "oslo", "Zurich", "Évora")
OWN = """CREATE TEMPORARY TABLE scores AS
    SELECT g::bigint pid, g * 37 % 200 score FROM generate_series(0, 199) g"""
RANKED = "SELECT pid, sum(days) FROM {t} GROUP BY 1 ORDER BY 2 DESC, 1"
BY_SCORE = "(SELECT * FROM scores ORDER BY score DESC) s"
BY_BAND = "(SELECT *, pid % 3 band FROM scores ORDER BY band, score) s"
LATEST = "(SELECT max(serial) FROM {t} v WHERE v.pid = s.pid)"
STATEMENTS = {
    "the top ten": f"WITH s AS ({RANKED} LIMIT 10) SELECT *, {LATEST} FROM s",
    "the first of a ranking": f"SELECT *, {LATEST} FROM ({RANKED}) s LIMIT 5",
    "the first of an own table": f"SELECT pid, {LATEST} FROM {BY_SCORE} LIMIT 5",
    "the first that pass": f"SELECT pid FROM {BY_SCORE} WHERE {LATEST} > 1900 LIMIT 5",
    "the first not in a cohort": f"""SELECT * FROM ({RANKED}) s
        WHERE pid NOT IN (SELECT pid FROM {{t}} WHERE days = 3) LIMIT 5""",
    "a list": f"SELECT array_agg(pid) FROM {BY_SCORE} WHERE {LATEST} > 1900",
    "numbered": f"SELECT row_number() OVER (), pid, {LATEST} FROM {BY_SCORE} LIMIT 5",
    "lateral": f"SELECT pid, max FROM {BY_SCORE}, LATERAL {LATEST} l LIMIT 5",
    "an array mapped": f"SELECT ARRAY(SELECT {LATEST} FROM unnest(ARRAY[5, 3, 9, 1, 7]) s(pid))",
    "a list of look-ups": f"SELECT array_agg(n) FROM (SELECT {LATEST} n FROM {BY_SCORE}) l",
    "listed values": f"SELECT pid, {LATEST} FROM (VALUES (5), (3), (9), (1), (7)) s(pid)",
    "the first of each band": f"SELECT DISTINCT ON (band) pid, {LATEST} FROM {BY_BAND}",
    "ties of a limit": f"SELECT pid, {LATEST} FROM {BY_BAND} ORDER BY band LIMIT 5",
    "ties of a window": f"""SELECT sum(pid * n) FROM (SELECT pid,
        row_number() OVER (ORDER BY band) n FROM {BY_BAND} WHERE {LATEST} > 1900) w""",
    "an outer WITH": f"""WITH s AS (SELECT * FROM scores ORDER BY score),
        first AS (SELECT pid, {LATEST} FROM s LIMIT 3)
        SELECT *, (SELECT count(*) FROM s) FROM first""",
    "tiles in a subquery": f"""SELECT tile, max(score) FROM (SELECT score, ntile(4) OVER () tile
        FROM {BY_SCORE} WHERE {LATEST} > 1900) w GROUP BY 1 ORDER BY 1""",
    "any_value": f"SELECT any_value(pid) FROM {BY_SCORE} WHERE {LATEST} > 1900",
    "any_value of each": """SELECT pid, any_value(serial)
        FROM (TABLE plain ORDER BY pid, serial DESC) s
        WHERE EXISTS (SELECT FROM {t} v WHERE v.pid = s.pid) GROUP BY 1 ORDER BY 1""",
    "any_value through a subquery": f"""WITH s AS (TABLE plain ORDER BY pid, serial DESC),
        e AS (SELECT * FROM s WHERE {LATEST} > 1900)
        SELECT pid, any_value(serial), (SELECT count(*) FROM s) FROM e GROUP BY 1 ORDER BY 1""",
    "the first listed of each": f"""SELECT DISTINCT ON (k) pid, {LATEST}
        FROM (VALUES (1, 50), (1, 3), (1, 20), (2, 70), (2, 1), (3, 2), (3, 90)) s (k, pid)""",
    "control: no look-up": f"SELECT * FROM ({RANKED}) s LIMIT 5",
    "control: the order above": f"SELECT pid, {LATEST} FROM {BY_SCORE} ORDER BY score DESC LIMIT 5",
    "control: by another column": "SELECT pid, (SELECT max(serial) FROM {t} WHERE days = score) "
    f"FROM {BY_SCORE} LIMIT 5",
}


@pytest.fixture(scope="module")
def session(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    draw = random.Random(1).randrange
    lines = [f"{draw(200)},{2020 + draw(3)},{i},{CITIES[draw(6)]},{draw(90)}" for i in range(2000)]
    (cluster.folder / "facts.csv").write_text("\n".join(["pid,year,serial,city,days", *lines]))
    cluster.create(SCHEMA)
    cluster.load("visits", "first", cluster.folder / "facts.csv")
    with cluster.connect() as connection:
        connection.execute("CREATE TEMPORARY TABLE plain AS SELECT * FROM visits")
        connection.execute(OWN)
        yield connection


@pytest.mark.parametrize("name", STATEMENTS)
def test_the_answer_is_postgresqls(session, name):
    got, wanted = (
        session.execute(STATEMENTS[name].format(t=table)).fetchall()
        for table in ("visits", "plain")
    )
    assert got == wanted


def test_no_exchange_deals_out_a_list_whose_first_row_is_wanted(session):
    sql = f"""SELECT sum((SELECT serial FROM (TABLE plain ORDER BY serial DESC) s
        WHERE s.days = a.days AND {LATEST} > 1800 LIMIT 1)) FROM {{t}} a WHERE serial < 60"""
    with session.transaction():
        session.execute("SET LOCAL shellcube.repartition_rows = 0")
        got, wanted = (session.execute(sql.format(t=t)).fetchall() for t in ("visits", "plain"))
    assert got == wanted


@pytest.mark.parametrize(
    "name",
    [
        "the top ten",
        "the first of an own table",
        "an array mapped",
        "the first of each band",
        "ties of a limit",
        "an outer WITH",
    ],
)
def test_the_rows_are_still_looked_up_together(session, name):
    plan = session.execute("EXPLAIN " + STATEMENTS[name].format(t="visits")).fetchall()
    assert "Own Table By Entity" in str(plan)
