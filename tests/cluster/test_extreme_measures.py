"""Measures whose values lie near the ends of 64 bits, beside NULL."""

import pytest

from twin_tables import alike

MOST = 2**63 - 1
VALUES = {
    "sentinels": [-MOST, 0, MOST],
    "even": [-7 * 10**18, 0, 7 * 10**18],
    "many_steps": [step * 2**56 for step in range(-128, 128)],
    "least": [-MOST - 1, -MOST, -MOST + 5],
    "least_in_steps": [-MOST - 1, -MOST + 9, -MOST + 19],
    "greatest": [MOST - 3, MOST - 1, MOST],
    "ends": [-MOST - 1, MOST],
    "ends_in_steps": [-MOST - 1, -MOST - 1 + (2**64 - 1) // 3, MOST],
}
STATEMENTS = [
    "SELECT count(*) FROM extremes WHERE {n} IS NULL",
    "SELECT count(*) FROM extremes WHERE {n} > 0",
    "SELECT count(*) FROM extremes WHERE {n} <= -9223372036854775807 OR {n} IS NULL",
    "SELECT count(*) FROM extremes WHERE {n} NOT IN (0, 9223372036854775807)",
    "SELECT count({n}), count(DISTINCT {n}), min({n}), max({n}), sum({n}) FROM extremes",
    "SELECT sum({n} * 2.0), sum({n} + 1.0) FROM extremes",
    "SELECT site, min({n}), max({n}), sum({n}) FROM extremes GROUP BY 1 ORDER BY 1",
    "SELECT {n}, count(*) FROM extremes GROUP BY 1 ORDER BY 1",
]


@pytest.fixture(scope="module")
def twins(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    measures = [f"{name} bigint" for name in VALUES]
    cluster.create(f'table = "extremes"\nmeasures = {measures}\n[dimensions]\nsite = ["site text"]')
    lines = [",".join(["site", *VALUES])]
    for row in range(20_000):
        cells = ([*values, ""][row % (len(values) + 1)] for values in VALUES.values())
        lines.append(",".join([f"s{row % 5}", *map(str, cells)]))
    (path := cluster.folder / "extremes.csv").write_text("\n".join(lines))
    cluster.load("extremes", "first", path)
    with cluster.connect() as session:
        session.execute(
            f"CREATE SCHEMA plain CREATE TABLE extremes (site text, {', '.join(measures)})"
        )
        with session.cursor().copy("COPY plain.extremes FROM stdin CSV HEADER") as copy:
            copy.write(path.read_text())
    return cluster


@pytest.mark.parametrize("column", VALUES)
def test_filters_and_totals_are_postgresqls(twins, column):
    def answers(session):
        session.execute("SET shellcube.use_cubes = off")
        return [session.execute(sql.format(n=column)).fetchall() for sql in STATEMENTS]

    alike(twins, answers)
