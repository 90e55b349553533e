"""A text level with nearly as many values as it may have."""

import pytest

from drawn_tables import declare, draw


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    declare(cluster, "samples", "id bigint", ["n bigint"], ["site text"])
    draw(cluster, "samples", 13_000_000, "1::bigint AS id, i AS n, hex(i) AS site")
    return cluster


def test_the_greatest_of_them(cluster):
    assert cluster.query("SELECT max(site) FROM samples") == [("FFFFF",)]


def test_the_greatest_in_some_groups(cluster):
    sql = "SELECT id, max(site) FROM samples GROUP BY 1 HAVING count(*) > 1"
    assert cluster.query(sql) == [(1, "FFFFF")]


def test_both_extremes_in_the_first_groups(cluster):
    sql = "SELECT n % 2, min(site), max(site) FROM samples GROUP BY 1 ORDER BY 3 DESC LIMIT 1"
    assert cluster.query(sql) == [(1, "1", "FFFFF")]


@pytest.mark.parametrize(("function", "size"), [("min", 4096 * 16), ("max", 256)])
def test_extremes_that_are_spread_over_them_all(cluster, function, size):
    first, end = 0x100000, 0xC00000  # These have six digits each.
    sql = f"SELECT {function}(site) FROM samples WHERE n >= {first} AND n < {end}"
    expected = [(f"{n:X}",) for n in range(first + (size - 1) * (function == "max"), end, size)]
    assert sorted(cluster.query(f"{sql} GROUP BY n / {size}")) == expected
