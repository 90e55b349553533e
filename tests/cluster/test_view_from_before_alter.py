"""A view that was made before `alter` added a column answers as it did."""

import pytest

SCHEMA = """
table = "visits"
entity = "pid bigint"
measures = ["days integer"]
[dimensions]
time = ["year integer"]
"""
LIMIT = "SET shellcube.max_streamed_rows = 100"  # It stands for the default of 5 million.
BANDS = "FROM visits JOIN bands ON year BETWEEN low AND high GROUP BY band"
VIEWS = {
    "counts": f"SELECT band, count(*) {BANDS}",
    "sums": f"SELECT band, sum(days), max(days) {BANDS}",
    "pairs": "SELECT a.year, count(*) FROM visits a JOIN visits b USING (year) GROUP BY 1",
    "control_plain": "SELECT year, count(*), sum(days) FROM visits GROUP BY 1",
}


@pytest.fixture(scope="module")
def altered(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    lines = [f"{i % 200},{2020 + i % 5},{i % 7}" for i in range(1000)]
    (cluster.folder / "facts.csv").write_text("\n".join(["pid,year,days", *lines]))
    cluster.create(SCHEMA)
    cluster.load("visits", "first", cluster.folder / "facts.csv")
    with cluster.connect() as session:
        session.execute("CREATE TABLE bands (band text, low integer, high integer)")
        session.execute("INSERT INTO bands VALUES ('early', 2020, 2022), ('late', 2022, 2024)")
        session.execute(LIMIT)
        before = {}
        for name, sql in VIEWS.items():
            session.execute(f"CREATE VIEW {name} AS {sql}")
            before[name] = sorted(session.execute(f"TABLE {name}"))
    (cluster.folder / "wider.toml").write_text(SCHEMA + 'ward = ["ward bigint"]\n')
    cluster.run("alter", cluster.folder / "wider.toml")
    return cluster, before


@pytest.mark.parametrize("name", VIEWS)
def test_a_view_keeps_its_answer(altered, name):
    cluster, before = altered
    with cluster.connect() as session:
        session.execute(LIMIT)
        assert sorted(session.execute(VIEWS[name])) == before[name]  # The control: its own text.
        assert sorted(session.execute(f"TABLE {name}")) == before[name]
