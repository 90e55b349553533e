"""One dead, paused or half-connected member holds up only what needs it."""

import concurrent.futures
import contextlib
from types import SimpleNamespace

import psycopg
import pytest

from drawn_tables import declare, draw
from harness import BIN, Cluster, wait_until
from history.faults import _cut
from history.lab import Lab
from own_network import run_scenario, run_script
from query_facts import metric

NODES = [f"node-{n}" for n in range(5)]
WIDE = "SELECT site, code, sum(cost) FROM {} GROUP BY 1, 2 ORDER BY 3, 1, 2 LIMIT 20"


@pytest.fixture(scope="module")
def five(make_module_cluster):
    return make_module_cluster(gateways=2, options=["--threads", 1, "--memory-mib", 512])


def costs(cluster, table, people=None):
    declare(cluster, table, "id bigint", ["cost integer"], ["site integer", "code integer"])
    if people is None:
        return None
    drawn = [f"(hash(i, '{name}') % 3000)::int AS {name}" for name in ("site", "code", "cost")]
    oracle = draw(cluster, table, 50_000, f"i % {people} AS id, {', '.join(drawn)}")
    return oracle.execute(WIDE.format(table)).fetchall()


def in_shares(cluster, table, strategy="exchange"):
    with cluster.connect() as connection:
        connection.execute(
            f"""SET shellcube.strategy = {strategy}; SET shellcube.result_cache = off;
                SET shellcube.use_cubes = off"""
        )
        return connection.execute(WIDE.format(table)).fetchall()


def test_a_table_with_no_facts_has_no_shares_to_merge(five):
    costs(five, "empty")
    assert in_shares(five, "empty") == in_shares(five, "empty", "passes") == []


def test_a_paused_gateway_holds_up_no_other_gateways_cohort(five):
    declare(five, "people", "id bigint", levels=["region integer"])
    draw(five, "people", 50_000, "i AS id, (i % 3)::int AS region")
    sql = "SELECT count(*), sum(arm) FROM people JOIN cohort USING (id)"
    cohort = """CREATE TEMPORARY TABLE cohort AS SELECT g::bigint AS id, {} AS arm
                FROM generate_series(0, {}) g; ANALYZE cohort"""

    def fetched():
        return sum(metric(five, node, "node_supplied_rows_total") for node in NODES)

    with (
        concurrent.futures.ThreadPoolExecutor() as pool,
        five.connect(0) as stalled,
        five.connect(1) as other,
    ):
        stalled.execute(cohort.format(3, 3_000_000))
        other.execute(cohort.format(2, 100_000))
        before = fetched()
        joining = pool.submit(stalled.execute, sql)
        while not joining.done() and fetched() == before:
            pass
        five.pause("gateway-0")
        try:
            other.execute("SET statement_timeout = '40s'")  # A node gives up a fetch after 60.
            assert other.execute(sql).fetchall() == [(50_000, 100_000)]
        finally:
            five.resume("gateway-0")
        with contextlib.suppress(psycopg.Error):
            joining.result()


def test_shares_outlive_the_first_holder_of_a_tables_only_parcel(five):
    expected = costs(five, "one_person", people=1)
    assert in_shares(five, "one_person") == expected
    wait_until(lambda: five.status()["healthy"])
    merger = max(NODES, key=lambda node: metric(five, node, "node_query_shares_total"))
    # With no controller, nothing gives the parcel another first holder.
    five.kill(merger, *[member["name"] for member in five.status()["controllers"]])
    assert in_shares(five, "one_person") == expected


def merge_beside_a_node_that_can_call_no_other(folder):
    with Lab(BIN / "shellcube", folder / "cluster", isolated=True) as lab:
        (cluster := Cluster(lab.cluster)).status()
        expected = costs(cluster, "costs", people=5000)
        one, rest = lab.named("node")[:1], lab.named("node")[1:]
        aim = SimpleNamespace(lab=lab)
        with _cut(aim, (one, rest, "original")):
            assert in_shares(cluster, "costs") == expected
        assert not aim.missed


def test_shares_go_round_a_node_that_can_call_no_other(tmp_path):
    assert run_script(__file__, tmp_path) == 0


if __name__ == "__main__":
    run_scenario(merge_beside_a_node_that_can_call_no_other)
