"""Choices and unions sort and group by their own collation, and not by their labels'."""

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
OWN = """CREATE COLLATION pg_temp.caseless
        (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
    CREATE TEMPORARY TABLE names (year integer, name text COLLATE "und-x-icu");
    INSERT INTO names VALUES (2020, 'oslo'), (2021, 'Berlin')"""
JOINED = "FROM {t} LEFT JOIN names USING (year)"
NAMED = "SELECT name FROM {t} JOIN names USING (year)"
STATEMENTS = {
    "a union with a joined column": f"""SELECT max(city)
        FROM (SELECT city FROM {{t}} UNION ALL {NAMED}) s""",
    "a union with COLLATE": """SELECT max(city), min(city) FROM (SELECT city FROM {t}
        UNION ALL SELECT city COLLATE "und-x-icu" FROM {t} WHERE city = 'oslo') s""",
    "a choice that folds": f"SELECT max(CASE WHEN true THEN city ELSE name END) {JOINED}",
    "nullif of a joined column": f"SELECT max(nullif(city, name)) {JOINED}",
    "a top": f"SELECT nullif(city, name), count(*) {JOINED} GROUP BY 1 ORDER BY 1 LIMIT 1",
    "different values": """SELECT count(DISTINCT nullif(city, days::text COLLATE pg_temp.caseless))
        FROM {t}""",
    "case": """SELECT max(CASE WHEN days > 5 THEN city ELSE NULL::text COLLATE "und-x-icu" END)
        FROM {t}""",
    "lag": """SELECT max(before) FROM (SELECT lag(city, 1, NULL::text COLLATE "und-x-icu")
        OVER (PARTITION BY pid ORDER BY serial) before FROM {t}) s""",
    "control: coalesce": f"SELECT max(coalesce(city, name)) {JOINED}",
    "control: no collation": f'SELECT max(nullif(city, name COLLATE "C")) {JOINED}',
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
