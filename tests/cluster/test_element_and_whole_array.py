"""Whichever way the ties of an array_agg fall, an element is that of the whole array."""

import random

import pytest

SCHEMA = """
table = "visits"
entity = "pid bigint"
measures = ["cost integer"]
[dimensions]
time = ["year integer"]
drug = ["drug integer"]
"""


def arrays(first="year", second="cost"):
    return f"""SELECT pid, array_agg(drug ORDER BY {first}) a, array_agg(drug ORDER BY {second}) b
        FROM visits GROUP BY pid"""


TIED = {"tied": arrays(), "control: no ties": arrays("year, drug", "cost, drug")}


@pytest.fixture(scope="module")
def session(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    draw = random.Random(1).randrange
    lines = [f"{draw(200)},{2020 + draw(3)},{i},{draw(4)}" for i in range(2000)]
    (cluster.folder / "facts.csv").write_text("\n".join(["pid,year,drug,cost", *lines]))
    cluster.create(SCHEMA)
    cluster.load("visits", "first", cluster.folder / "facts.csv")
    with cluster.connect() as connection:
        yield connection


@pytest.mark.parametrize("lists", TIED.values(), ids=TIED)
def test_an_element_is_that_of_the_array_beside_it(session, lists):
    rows = session.execute(
        f"SELECT b[1], a[1], a, b, count(*) FROM ({lists}) p GROUP BY 1, 2, 3, 4"
    )
    assert [row for row in rows if (row[0], row[1]) != (row[3][0], row[2][0])] == []


@pytest.mark.parametrize("order", ["year", "year, drug"], ids=TIED)
def test_readers_of_a_with_query_agree(session, order):
    sql = f"""WITH p AS (SELECT pid, array_agg(drug ORDER BY {order}) a FROM visits GROUP BY pid)
        SELECT (SELECT sum(a[1]) FROM p),
               (SELECT sum(drug) FROM p, unnest(a) WITH ORDINALITY u(drug, n) WHERE n = 1)"""
    first, second = session.execute(sql).fetchone()
    assert first == second
