"""Looking up each row of a list keeps the order of what is looked up, as well as the list's."""

import random

import pytest

SCHEMA = """
table = "visits"
entity = "pid bigint"
measures = ["days integer"]
[dimensions]
time = ["year integer", "serial integer"]
"""
LATEST = "LATERAL (SELECT serial FROM {t} v WHERE v.pid = s.pid ORDER BY serial DESC) l"
EACH = f"SELECT pid, serial FROM unnest(ARRAY[3, 5, 9]) s(pid), {LATEST}"
STATEMENTS = {
    "each one's history": EACH,
    "the latest": f"SELECT serial FROM (VALUES (5)) s(pid), {LATEST} LIMIT 1",
    "the latest of each": f"SELECT DISTINCT ON (pid) * FROM ({EACH}) q",
    "lists": f"SELECT pid, array_agg(serial) FROM ({EACH}) q GROUP BY 1 ORDER BY 1",
    "a sorted list": f"""SELECT pid, serial FROM (SELECT g pid FROM generate_series(1, 9) g
        ORDER BY g DESC) s LEFT JOIN {LATEST} ON true LIMIT 4""",
    "groups": """SELECT * FROM unnest(ARRAY[5, 3]) s(pid), LATERAL (SELECT year, count(*)
        FROM {t} v WHERE v.pid = s.pid GROUP BY 1 ORDER BY 1 DESC) l""",
    "the latest few": f"{EACH.replace('DESC', 'DESC LIMIT 4')} LIMIT 10",
    "a sorted view": """SELECT pid, serial FROM unnest(ARRAY[5, 3]) s(pid), LATERAL (SELECT serial
        FROM (SELECT * FROM {t} ORDER BY serial DESC) v WHERE v.pid = s.pid) l""",
    "control: the order above": f"{EACH} ORDER BY pid, serial DESC",
}


@pytest.fixture(scope="module")
def session(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    draw = random.Random(1).randrange
    lines = [f"{draw(200)},{2020 + draw(3)},{i},{draw(90)}" for i in range(2000)]
    (cluster.folder / "facts.csv").write_text("\n".join(["pid,year,serial,days", *lines]))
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
