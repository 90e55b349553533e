"""What a gateway keeps of an analyst's object, besides its rows, never sets it apart."""

import pytest

from saved_schemas import new_analyst, outcome, two_gateways


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return two_gateways(make_module_cluster)


def test_a_sequence_with_a_cache_gives_no_value_twice(cluster):
    _, connect = new_analyst(cluster)
    with connect(0) as first, connect(1) as second:
        first.execute("CREATE TABLE t (k bigint GENERATED ALWAYS AS IDENTITY (CACHE 10), n int)")
        first.execute("BEGIN; INSERT INTO t (n) VALUES (0); ROLLBACK")
        second.execute("INSERT INTO t (n) VALUES (1), (2), (3)")
        first.execute("INSERT INTO t (n) VALUES (4)")
        assert outcome(first, "SELECT count(DISTINCT k) FROM t") == [(4,)]


def test_xml_keeps_its_declaration(cluster):
    _, connect = new_analyst(cluster)
    text = '<?xml version="1.0"?>\n\n<a/>'
    with connect(0) as first, connect(1) as second:
        first.execute(f"CREATE TABLE t AS SELECT 1 AS n, '{text}'::xml AS x")
        first.execute("UPDATE t SET n = 2")
        assert outcome(second, "SELECT n, x::text FROM t") == [(2, text)]
