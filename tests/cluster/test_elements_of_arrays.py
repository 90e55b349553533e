"""Whichever way the ties of an array_agg fall, its elements are those of one array."""

import pytest

SCHEMA = """
table = "visits"
entity = "pid bigint"
measures = ["cost integer"]
[dimensions]
time = ["year integer"]
drug = ["drug integer"]
"""
FACTS = "pid,year,drug,cost\n1,2026,1,10\n1,2026,2,20\n2,2026,1,20\n2,2026,2,10\n"
ARRAYS = """SELECT pid, array_agg(drug ORDER BY year) a, array_agg(drug * 10 ORDER BY year) b,
    array_agg(drug ORDER BY cost DESC) dear FROM visits GROUP BY pid"""


@pytest.fixture(scope="module")
def session(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    (cluster.folder / "facts.csv").write_text(FACTS)
    cluster.create(SCHEMA)
    cluster.load("visits", "first", cluster.folder / "facts.csv")
    with cluster.connect() as connection:
        yield connection


def rows(session, columns):
    sql = f"SELECT {columns}, count(*) FROM ({ARRAYS}) p GROUP BY 1, 2, 3"
    found = session.execute(sql).fetchall()
    assert sum(row[-1] for row in found) == 2
    return found


def test_two_elements_are_two_rows(session):
    assert all(first != second for first, _, second, _ in rows(session, "a[1], dear[1], a[2]"))


def test_arrays_in_one_order_agree(session):
    assert all(a * 10 == b for a, _, b, _ in rows(session, "a[1], dear[1], b[1]"))


@pytest.mark.parametrize("both", ["a[1] * 10 + dear[1]", "dear[1] + a[1] * 10"])
def test_readers_of_a_with_query_agree(session, both):
    sql = f"""WITH p AS ({ARRAYS}) SELECT count(*) FROM (SELECT pid, {both} digits FROM p) x
        JOIN (SELECT pid, a[1] one FROM p) y USING (pid) WHERE x.digits / 10 = y.one"""
    assert session.execute(sql).fetchall() == [(2,)]
