"""A text level with nearly as many values as it may have."""

import psycopg
import pytest

from drawn_tables import declare, draw


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    declare(cluster, "samples", "id bigint", levels=["site text"])
    draw(cluster, "samples", 13_000_000, "1::bigint AS id, hex(i) AS site")
    return cluster


def test_the_greatest_of_them(cluster):
    assert cluster.query("SELECT max(site) FROM samples") == [("FFFFF",)]


@pytest.mark.xfail(
    strict=True,
    raises=psycopg.errors.ProgramLimitExceeded,
    reason="a statement that cuts its groups sends every label's rank",
)
def test_the_greatest_in_some_groups(cluster):
    sql = "SELECT id, max(site) FROM samples GROUP BY 1 HAVING count(*) > 1"
    assert cluster.query(sql) == [(1, "FFFFF")]
