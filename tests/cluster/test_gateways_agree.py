"""Once a statement has returned, no other gateway gives another answer about what it saved."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import wait_until
from points import point
from saved_schemas import new_analyst, outcome
from xfails import open_bug

INNER = "CREATE OR REPLACE FUNCTION rate() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN {}; END'"
OUTER = "CREATE FUNCTION price() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN rate(); END'"


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=3, disks=1, gateways=2)


@open_bug("text-that-reads-back-otherwise", "the gateways differ")
@pytest.mark.parametrize(
    ("value", "reading"),
    [
        ("""ARRAY['<?xml version="1.0"?><a/>'::xml]""", "v[1]::text"),
        ("'a & (b & c)'::tsquery", "v = 'a & (b & c)'"),
    ],
    ids=["xml", "tsquery"],
)
def test_a_value_is_the_same_on_every_gateway(cluster, value, reading):
    _, connect = new_analyst(cluster)
    sql = f"SELECT {reading} FROM t"
    with connect(0) as first, connect(1) as second:
        first.execute(f"CREATE TABLE t AS SELECT {value} AS v")
        wait_until(lambda: outcome(second, "SELECT count(*) FROM t") == [(1,)])
        assert second.execute(sql).fetchall() == outcome(first, sql), "the gateways differ"


@open_bug("lagging-gateway-runs-an-old-function", "it ran the old function")
def test_a_gateway_that_was_paused_runs_no_replaced_function_inside_another(cluster):
    def price():
        found = outcome(reader, "SELECT price()")
        return isinstance(found, list) and found

    _, connect = new_analyst(cluster)
    with connect(0) as writer, connect(1) as reader, ThreadPoolExecutor() as pool:
        writer.execute(f"{INNER.format(1)}; {OUTER}")
        assert wait_until(price) == [(1,)]
        with point("mirror.before_saved_commit", cluster.pid("gateway-1").__eq__) as copying:
            cluster.pause("gateway-1")
            try:
                writer.execute(INNER.format(2))
            finally:
                cluster.resume("gateway-1")
            copying.reached()
            reading = pool.submit(wait_until, price, 120)
            wait([reading], timeout=60)  # It may rightly wait for the copy.
        assert reading.result() == [(2,)], "it ran the old function"
