"""DISTINCT ON over a sorted subquery takes the rows that PostgreSQL takes."""

import random

import pytest

SCHEMA = """
table = "visits"
entity = "pid bigint"
measures = ["days integer", "cost numeric(12,2)"]
[dimensions]
time = ["year integer", "serial integer"]
"""
LATEST = "(SELECT * FROM {table} ORDER BY pid, year DESC, serial DESC) s"
STATEMENTS = {
    "plain": f"SELECT DISTINCT ON (pid) pid, days FROM {LATEST}",
    "sorted by the key": f"SELECT DISTINCT ON (pid) pid, days FROM {LATEST} ORDER BY pid",
    "summed": f"SELECT sum(days) FROM (SELECT DISTINCT ON (pid) days FROM {LATEST}) f",
    "a prefix of the order": f"SELECT sum(days) FROM (SELECT DISTINCT ON (pid) days FROM {LATEST} "
    "ORDER BY pid, year DESC) f",
    "two keys": f"SELECT sum(cost) FROM (SELECT DISTINCT ON (pid, year) cost FROM {LATEST} "
    "ORDER BY pid, year DESC) f",
    "row_number": "SELECT sum(days * n) FROM (SELECT days, row_number() OVER "
    f"(PARTITION BY pid ORDER BY year DESC) n FROM {LATEST}) f",
    "a frame of rows": "SELECT sum(days * n) FROM (SELECT days, sum(days) OVER "
    f"(PARTITION BY pid ORDER BY year DESC ROWS 1 PRECEDING) n FROM {LATEST}) f",
    "nested": f"SELECT DISTINCT ON (pid) pid, days FROM (SELECT pid, days FROM {LATEST}) t",
    "control: a numeric": f"SELECT DISTINCT ON (pid) pid, cost FROM {LATEST}",
    "control: one ORDER BY": "SELECT DISTINCT ON (pid) pid, days FROM {table} "
    "ORDER BY pid, year DESC, serial DESC",
}


@pytest.fixture(scope="module")
def session(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    draw = random.Random(1).randrange
    lines = [f"{draw(200)},{2020 + draw(3)},{i},{draw(90)},{draw(999)}" for i in range(2000)]
    (cluster.folder / "facts.csv").write_text("\n".join(["pid,year,serial,days,cost", *lines]))
    cluster.create(SCHEMA)
    cluster.load("visits", "first", cluster.folder / "facts.csv")
    with cluster.connect() as connection:
        connection.execute("CREATE TEMPORARY TABLE plain AS SELECT * FROM visits")
        yield connection


@pytest.mark.parametrize("name", STATEMENTS)
def test_the_first_row_is_the_subquerys(session, name):
    got, wanted = (
        sorted(session.execute(STATEMENTS[name].format(table=table)))
        for table in ("visits", "plain")
    )
    assert got == wanted


@pytest.mark.parametrize("name", [*STATEMENTS][:6])
def test_the_nodes_take_on_its_order(session, name):
    sql = STATEMENTS[name].format(table="visits")
    with session.transaction():
        session.execute("SET LOCAL shellcube.max_streamed_rows = 500")
        assert session.execute(sql).fetchall()
