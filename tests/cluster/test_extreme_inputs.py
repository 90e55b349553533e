"""Values and expressions at the far ends of what cubes and estimates meet."""

import pytest

from drawn_tables import declare, draw


@pytest.fixture(scope="module")
def three(make_module_cluster):
    return make_module_cluster(3, disks=1, options=["--threads", 2, "--memory-mib", 512])


@pytest.mark.parametrize(
    ("table", "sites", "odd"),
    [
        ("one_nan", 30, "WHEN i = 29 THEN 'NaN'::double"),
        ("two_infinite", 60, "WHEN i IN (3, 40) THEN 'Infinity'::double"),
        ("two_tiny", 268, "WHEN i IN (0, 5) THEN 1e-40"),
    ],
)
def test_a_cell_that_a_filter_excludes_leaves_a_cubes_sums_alone(three, table, sites, odd):
    declare(three, table, "id bigint", ["p double precision"], ["site integer"])
    value = f"CASE {odd} ELSE (hash(i) % 1000 + 1)::double / 1000 END"
    draw(three, table, 60_000, f"i AS id, (i % {sites})::int AS site, {value} AS p")
    with three.connect() as connection:
        connection.execute("SET shellcube.result_cache = off")
        for test in ["= 5", "< 3", "BETWEEN 1 AND 20", "> 27"]:
            sql = f"SELECT site, sum(p)::text FROM {table} WHERE site {test} GROUP BY 1 ORDER BY 1"
            connection.execute("SET shellcube.use_cubes = off")
            scanned = connection.execute(sql).fetchall()
            connection.execute("SET shellcube.use_cubes = on")
            assert "cube" in str(connection.execute(f"EXPLAIN {sql}").fetchall()).replace(
                "hellcube", ""
            )
            assert connection.execute(sql).fetchall() == scanned


def test_a_top_by_a_key_that_names_a_measure_eighty_times(three):
    sizes = {"site": 500, "day": 2000, "code": 3000, "payer": 200, "drug": 80}
    declare(three, "doses", "id bigint", ["dose integer"], [f"{name} integer" for name in sizes])
    # Each prescription is refilled a few times.
    columns = [
        f"(hash(hash(i) % 100000, '{name}') % {size})::int AS {name}"
        for name, size in (sizes | {"id": 20000, "dose": 50000}).items()
    ]
    oracle = draw(three, "doses", 300_000, ", ".join(columns))
    arms = " ".join(f"WHEN drug = {i} THEN dose * {i + 2}" for i in range(80))
    sql = f"""SELECT {", ".join(sizes)}, CASE {arms} END, count(*) FROM doses
              GROUP BY 1, 2, 3, 4, 5, 6 ORDER BY 7 DESC, 1, 2, 3, 4, 5, 6 LIMIT 10"""
    with three.connect() as connection:
        connection.execute("SET statement_timeout = '60s'")
        for strategy in ["auto", "prune", "hashes", "passes"]:
            connection.execute(f"SET shellcube.strategy = {strategy}")
            assert connection.execute(sql).fetchall() == oracle.execute(sql).fetchall()


def test_a_wide_number_leaves_other_arithmetic_on_the_nodes(three):
    measures = ["cost numeric(12,2)", "paid numeric(12,2)", "weight numeric(18,10)"]
    declare(three, "claims", "id bigint", measures, ["large bigint"])
    columns = """i AS id, if(i = 7, 2000000, i / 100)::numeric(12,2) AS cost,
        (hash(i) % 400000 / 100)::numeric(12,2) AS paid, (i % 5 + 50)::numeric(18,10) AS weight,
        if(i = 7, 4000000000000, 1) AS large"""
    oracle = draw(three, "claims", 2_200_000, columns)
    # The second of each has more different inputs than PostgreSQL may be asked for.
    for wide, other in [
        ("sum(cost * weight)", "max(cost - paid)"),
        ("max(large + weight)", "max(id * 3 - id % 7)"),
        ("sum(cost * weight)", "max(cost * paid)"),
        ("max(large + weight)", "max(cost - paid)"),
    ]:
        sql = f"SELECT {wide}, {other} FROM claims"
        exact = sql.replace("weight", "weight::numeric(25,10)")
        assert three.query(sql) == oracle.execute(exact).fetchall()
