"""One participant with very many facts, and a level that once had very many labels."""

import duckdb
import psycopg
import pytest

SCHEMA = """
table = "{}"
entity = "id bigint"
measures = ["n integer"]
[dimensions]
d = ["site text"]
"""


def load(cluster, table, batch, site, rows):
    path = cluster.folder / f"{table}-{batch}.parquet"
    duckdb.sql(f"COPY (SELECT 1 id, n, {site} site FROM range({rows}) r(n)) TO '{path}'")
    cluster.load(table, batch, path)


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=3, disks=1)


@pytest.mark.xfail(
    strict=True, raises=psycopg.errors.QueryCanceled, reason="every pair of rows is tested"
)
def test_a_join_to_the_next_number_ends(cluster):
    cluster.create(SCHEMA.format("readings"))
    load(cluster, "readings", "first", "'a'", 400_000)
    sql = "SELECT count(*) FROM readings a JOIN readings b ON a.id = b.id AND a.n = b.n + 1"
    with cluster.connect(options="-c statement_timeout=10s") as session:
        assert session.execute(sql).fetchall() == [(399_999,)]


@pytest.mark.xfail(
    strict=True, raises=psycopg.errors.ProgramLimitExceeded, reason="dead labels are still ranked"
)
def test_the_labels_of_a_retracted_batch_no_longer_count(cluster):
    cluster.create(SCHEMA.format("visits"))
    load(cluster, "visits", "first", "'a'", 10)
    load(cluster, "visits", "barcodes", "hex(n)", 13_000_000)
    cluster.run("retract", "--table", "visits", "--batch", "barcodes")
    assert cluster.query("SELECT max(site) FROM visits") == [("a",)]
