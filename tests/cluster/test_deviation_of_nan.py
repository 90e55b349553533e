"""A participant's deviation of numerics is NaN, and not NULL, if one of them isn't finite."""

import pytest

SCHEMA = """
table = "labs"
entity = "pid bigint"
measures = ["value double precision"]
[dimensions]
test = ["test text"]
"""
FACTS = "pid,test,value\n1,a,1\n1,a,NaN\n2,a,1\n2,a,Infinity\n3,a,1\n3,a,4\n4,a,2\n"
EACH = "SELECT {call} s FROM {table} GROUP BY pid"
OVER = "SELECT {call} OVER (PARTITION BY pid) s FROM {table}"


@pytest.fixture(scope="module")
def session(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    (cluster.folder / "facts.csv").write_text(FACTS)
    cluster.create(SCHEMA)
    cluster.load("labs", "first", cluster.folder / "facts.csv")
    with cluster.connect() as connection:
        connection.execute("CREATE TEMPORARY TABLE plain AS SELECT * FROM labs")
        yield connection


@pytest.mark.parametrize("form", [EACH, OVER], ids=["group", "window"])
@pytest.mark.parametrize("name", ["stddev", "stddev_pop", "variance"])  # The last is the control.
def test_it_is_counted_and_is_the_greatest(session, name, form):
    sql = f"SELECT count(s), max(s)::text FROM ({form}) each_one"
    got, wanted = (
        session.execute(sql.format(call=f"{name}(value::numeric)", table=table)).fetchall()
        for table in ("labs", "plain")
    )
    assert got == wanted
