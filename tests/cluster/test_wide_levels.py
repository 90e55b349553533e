"""A few rows can be read, though one run's levels together pass a statement's memory."""

import pytest

from drawn_tables import declare, draw

LEVELS = [f"l{n}" for n in range(140)]


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1, options=["--memory-mib", 128, "--threads", 2])
    declare(cluster, "w", "id bigint", ["i integer"], [f"{name} bigint" for name in LEVELS])
    levels = (f"(hash(i, {n}) % 60000 * 1000003)::bigint l{n}" for n in range(len(LEVELS)))
    oracle = draw(cluster, "w", 120_000, f"7 id, i::int i, {', '.join(levels)}")
    return cluster, oracle


@pytest.mark.xfail(strict=False, reason="levels are copied whole, and the scans' timing decides")
def test_a_few_rows_are_read(facts):
    cluster, oracle = facts
    for remainder in range(4):
        sql = f"SELECT id, i, {', '.join(LEVELS)} FROM w WHERE i % 50 = {remainder}"
        assert sorted(cluster.query(sql)) == sorted(oracle.execute(sql).fetchall())
