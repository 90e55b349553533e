"""A statement that passes on a sample says how near it came to being refused."""

import pytest

import sql_table
from analysts import add_analyst

STREAMED = "SELECT length(json_agg(lab)::text) FROM visits"


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return sql_table.fill(make_module_cluster(nodes=3, disks=1))


def notices_of(session, sql, most_rows):
    notices = []
    session.add_notice_handler(lambda n: notices.append(f"{n.message_primary}. {n.message_hint}"))
    session.execute(f"SET shellcube.max_streamed_rows = {most_rows}")
    session.execute(sql)
    return notices


def test_explain_counts_the_inputs_that_postgresql_evaluates(cluster):
    with cluster.connect() as session:
        session.execute("""CREATE FUNCTION pg_temp.odd(bigint, integer) RETURNS boolean IMMUTABLE
                           LANGUAGE plpgsql AS 'BEGIN RETURN $1 % 2 = $2 % 2; END'""")
        [[[explained]]] = session.execute(
            "EXPLAIN (ANALYZE, FORMAT json) SELECT count(*) FROM visits WHERE pg_temp.odd(big, age)"
        )
    [[inputs]] = cluster.query("SELECT count(DISTINCT (big, age)) FROM plain.visits")
    scan = explained["Plan"]
    assert scan["Rows to Gateway"] == 1
    assert scan["Rows of Extra Requests"] >= inputs > 2000
    assert min(scan["Bytes of Answers"], scan["Bytes of Requests"]) > 4 * inputs
    assert f"{inputs} of 2000000 different inputs (0%)" in scan["Limits Used"]


def test_a_tenth_of_a_limit_gets_a_notice_that_names_the_obstacle(cluster):
    with cluster.connect() as session:
        assert notices_of(session, STREAMED, 30_000) == []
    with cluster.connect() as session:
        [notice] = notices_of(session, STREAMED, 20_000)
    assert "3000 of 20000 streamed rows (15%)" in notice and "json_agg" in notice


def test_there_is_none_under_a_policy(cluster):
    connect = add_analyst(cluster, "ana", "visits")
    cluster.run("policy add", "p", "--user", "ana", "--table", "visits", "--where", "sex=F")
    with connect() as session:
        assert notices_of(session, STREAMED, 3000) == []
