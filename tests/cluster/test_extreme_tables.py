"""One participant with very many facts, and a level that once had very many labels."""

import duckdb
import pytest

from harness import wait_until

SCHEMA = """
table = "{}"
entity = "id bigint"
measures = ["n integer"]
[dimensions]
d = ["site text"]
"""


def load(cluster, table, batch, site, rows, *options):
    path = cluster.folder / f"{table}-{batch}.parquet"
    duckdb.sql(f"COPY (SELECT 1 id, n, {site} site FROM range({rows}) r(n)) TO '{path}'")
    cluster.load(table, batch, *options, path)


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=3, disks=1)


def test_a_join_to_the_next_number_ends(cluster):
    cluster.create(SCHEMA.format("readings"))
    load(cluster, "readings", "first", "'a'", 400_000)
    sql = "SELECT count(*) FROM readings a JOIN readings b ON a.id = b.id AND a.n = b.n + 1"
    with cluster.connect(options="-c statement_timeout=10s") as session:
        assert session.execute(sql).fetchall() == [(399_999,)]


def test_the_labels_of_a_retracted_batch_no_longer_count(cluster):
    cluster.create(SCHEMA.format("visits"))
    load(cluster, "visits", "first", "'a'", 10)
    load(cluster, "visits", "barcodes", "hex(n)", 13_000_000)
    cluster.run("retract", "--table", "visits", "--batch", "barcodes")
    assert cluster.query("SELECT max(site) FROM visits") == [("a",)]
    load(cluster, "visits", "later", "'b' || n", 4_000_000)
    cluster.run("retract", "--table", "visits", "--batch", "later")
    wait_until(lambda: cluster.status()["purged"], 180)
    assert cluster.query("SELECT max(site) FROM visits") == [("a",)]
    load(cluster, "visits", "last", "['', chr(1) || '7', 'z'][n + 1]", 3)
    for sql, expected in {
        "SELECT min(site), max(site) FROM visits": [("", "z")],
        "SELECT min(site), max(site) FROM visits WHERE site > '' AND site < 'z'": [("\x017", "a")],
        "SELECT site, count(*) FROM visits GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2": [
            ("a", 10),
            ("", 1),
        ],
        "SELECT DISTINCT site FROM visits ORDER BY 1 DESC LIMIT 2": [("z",), ("a",)],
        "SELECT upper(site) FROM visits GROUP BY 1 ORDER BY 1": [("",), ("\x017",), ("A",), ("Z",)],
    }.items():
        assert cluster.query(sql) == expected, sql


def test_retracted_labels_do_not_count_before_their_purge(cluster):
    cluster.create(SCHEMA.format("tubes"))
    load(cluster, "tubes", "first", "'a'", 10)
    load(cluster, "tubes", "barcodes", "hex(n)", 13_000_000)
    cluster.run("release create", "keeps-them")
    try:
        cluster.run("retract", "--table", "tubes", "--batch", "barcodes")
        for sql in (
            "SELECT max(site) FROM tubes GROUP BY id HAVING count(*) > 0",
            "SELECT DISTINCT lower(site) FROM tubes",
            "SELECT site FROM tubes ORDER BY site DESC LIMIT 1",
            "SELECT m FROM (SELECT min(site) m FROM tubes GROUP BY id) p GROUP BY m",
            "SELECT max(site) FROM (SELECT site, rank() OVER (PARTITION BY id ORDER BY site) r"
            " FROM tubes) w WHERE r = 1",
        ):
            assert cluster.query(sql) == [("a",)], sql
        with cluster.connect(options="-c shellcube.release=keeps-them") as session:
            assert session.execute("SELECT min(site) FROM tubes").fetchall() == [("0",)]
    finally:
        cluster.run("release drop", "keeps-them")
        cluster.run("drop", "--table", "tubes")


def test_a_replaced_batchs_labels_no_longer_count(cluster):
    cluster.create(SCHEMA.format("samples"))
    load(cluster, "samples", "barcodes", "n::text", 1000)
    load(cluster, "samples", "corrected", "'b' || n", 2**24, "--replace", "barcodes")
    assert cluster.query("SELECT count(*) FROM samples WHERE site IN ('7', 'b7')") == [(1,)]


def test_labels_keep_their_order_around_a_few_that_are_gone(cluster):
    cluster.create(SCHEMA.format("codes"))
    load(cluster, "codes", "first", "['a', 'm5', 'z'][n + 1]", 3)
    load(cluster, "codes", "many", "'m' || 10 * n", 100_000)
    load(cluster, "codes", "wrong", "'zz' || n", 100)
    load(cluster, "codes", "last", "'b'", 1)
    for batch in ("first", "wrong"):
        cluster.run("retract", "--table", "codes", "--batch", batch)
    sql = "SELECT min(site), max(site), max(upper(site)), count(DISTINCT left(site, 1)) FROM codes"
    assert cluster.query(sql) == [("b", "m999990", "M999990", 2)]
