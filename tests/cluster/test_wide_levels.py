"""A few rows can be read, though one run's levels together pass a statement's memory."""

import pytest

from drawn_tables import declare, draw

LEVELS = [f"l{n}" for n in range(140)]
OTHERS = ["rare", "same"]  # They are stored in other ways.


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1, options=["--memory-mib", 128, "--threads", 2])
    declare(cluster, "w", "id bigint", ["i integer"], [f"{n} bigint" for n in LEVELS + OTHERS])
    levels = (f"(hash(i, {n}) % 60000 * 1000003)::bigint l{n}" for n in range(len(LEVELS)))
    others = "CASE WHEN i % 97 = 0 THEN i END rare, 5::bigint same"
    oracle = draw(cluster, "w", 120_000, f"7 id, i::int i, {', '.join(levels)}, {others}")
    return cluster, oracle


def test_a_few_rows_are_read(facts):
    cluster, oracle = facts
    for remainder in range(4):
        sql = f"SELECT id, i, {', '.join(LEVELS)} FROM w WHERE i % 50 = {remainder}"
        assert sorted(cluster.query(sql)) == sorted(oracle.execute(sql).fetchall())


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT {all} FROM w WHERE i % 200 = 0 AND l139 < 30000000000",
        "SELECT {all}, l138 + l137 FROM w WHERE i BETWEEN 70000 AND 70500",
        "SELECT {all}, count(*) FILTER (WHERE l139 > 30000000000), max(l138) FROM w"
        " WHERE i % 500 = 0 GROUP BY {all}",
    ],
)
def test_the_last_levels_are_read_in_every_way(facts, sql):
    cluster, oracle = facts
    sql = sql.format(all=", ".join(LEVELS + OTHERS))
    assert sorted(cluster.query(sql)) == sorted(oracle.execute(sql).fetchall())
