"""An analyst's own table reaches the nodes once, and never gives a stale answer."""

import psycopg
import pytest

from harness import wait_until
from joined_facts import PEOPLE, JoinedFacts
from query_facts import metric

SIZE = 60_000  # Half of it is still too large to go with each request.
JOIN = (
    "SELECT count(*), sum(c.since), count(v.day) FROM {} c "
    "LEFT JOIN visits v ON v.person = c.person AND v.day > c.since"
)
ROWS = f"SELECT g::int8 AS person, (g % 400)::int AS since FROM generate_series(1, {SIZE}) AS s(g)"


@pytest.fixture(scope="module")
def facts(shared_cluster):
    facts = JoinedFacts(shared_cluster)
    facts.create("visits")
    facts.load("visits", "first", 8000)
    return facts


@pytest.fixture
def session(facts):
    """It has a table `cohort`, as DuckDB does."""
    with facts.cluster.connect() as connection:
        both(facts, connection, f"CREATE TABLE cohort AS {ROWS}")
        yield connection
        connection.execute("ROLLBACK")
        connection.execute("DROP TABLE cohort CASCADE")
        facts.oracle.execute("DROP TABLE cohort")


def both(facts, connection, sql):
    connection.execute(sql)
    facts.oracle.execute(sql)


def read_bytes(facts):
    return metric(facts.cluster, "gateway-0", "supplied_bytes_total")


def check(facts, connection, table="cohort"):
    """The answer must be that over the rows which the connection sees there."""
    listing = f"SELECT json_agg(json_build_array(person, since))::text FROM {table}"
    facts.oracle.execute(
        "CREATE OR REPLACE TABLE seen AS "
        "SELECT r[1] AS person, r[2] AS since FROM unnest($1::text::json::int8[][]) AS s(r)",
        connection.execute(listing).fetchone(),
    )
    [expected] = facts.expected([JOIN.format("seen")]).values()
    for _ in range(2):
        assert connection.execute(JOIN.format(table)).fetchall() == expected


def test_an_unchanged_table_is_read_once_and_each_node_gets_only_its_share(facts, session):
    fetched = facts.on_nodes("node_supplied_rows_total")
    facts.check([JOIN.format("cohort")])
    read = read_bytes(facts)
    assert read > 0
    session.execute("CREATE TEMP TABLE unrelated AS SELECT 1")
    session.execute("ANALYZE cohort")
    for _ in range(10):
        facts.check([JOIN.format("cohort")])
    assert read_bytes(facts) == read
    assert SIZE <= facts.on_nodes("node_supplied_rows_total") - fetched <= 3 * SIZE


def test_every_kind_of_change_shows(facts, session):
    changes = [
        "UPDATE cohort SET since = 0 WHERE person < 500",
        "DELETE FROM cohort WHERE person % 3 = 0",
        "INSERT INTO cohort VALUES (7, 1), (7, 1), (NULL, 5), (NULL, NULL), (8, NULL)",
        "MERGE INTO cohort USING (SELECT 10 AS p) s ON person = p WHEN MATCHED THEN DELETE",
        "ALTER TABLE cohort ALTER since TYPE int USING since / 2",
        "TRUNCATE cohort",
        f"INSERT INTO cohort {ROWS}",
    ]
    with facts.cluster.connect() as other:
        for change in changes:
            check(facts, other)
            session.execute(change)
        check(facts, other)


def test_each_transaction_sees_its_own_version(facts, session):
    with facts.cluster.connect() as old, facts.cluster.connect() as other:
        old.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        check(facts, old)
        for step in [
            "BEGIN",
            "UPDATE cohort SET since = since + 1",
            "SAVEPOINT s",
            "DELETE FROM cohort WHERE person < 900",
            "ROLLBACK TO s",
            "UPDATE cohort SET since = since + 1",
            "COMMIT",
            "BEGIN",
            "DELETE FROM cohort WHERE person < 700",
            "ROLLBACK",
        ]:
            session.execute(step)
            for connection in (session, other, old):
                check(facts, connection)


def test_a_table_made_in_an_open_transaction_is_read_once_too(facts, session):
    session.execute("BEGIN")
    session.execute(f"CREATE TEMP TABLE own AS {ROWS} WHERE g % 2 = 0")
    check(facts, session, "own")
    read = read_bytes(facts)
    check(facts, session, "own")
    assert read_bytes(facts) == read


def test_changes_show_through_views_partitions_functions_and_triggers(facts, session):
    session.execute(
        f"""CREATE TEMP TABLE parts (person int8, since int) PARTITION BY RANGE (person);
        CREATE TEMP TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (30000);
        CREATE TEMP TABLE high PARTITION OF parts DEFAULT;
        INSERT INTO parts {ROWS};
        CREATE FUNCTION pg_temp.shift(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
          AS 'BEGIN RETURN $1; END';
        CREATE TEMP VIEW shifted AS SELECT person, pg_temp.shift(since) AS since FROM parts;
        CREATE FUNCTION pg_temp.copy() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO cohort VALUES (1, 1); RETURN NULL; END';
        CREATE TRIGGER copy AFTER INSERT ON low EXECUTE FUNCTION pg_temp.copy()"""
    )
    for change in [
        "SELECT",
        "INSERT INTO parts VALUES (5, 5)",
        "INSERT INTO low VALUES (6, 6)",
        "ALTER TABLE parts DETACH PARTITION high",
        "CREATE OR REPLACE FUNCTION pg_temp.shift(int) RETURNS int IMMUTABLE LANGUAGE plpgsql "
        "AS 'BEGIN RETURN $1 + 9; END'",
    ]:
        session.execute(change)
        for table in ("parts", "low", "shifted", "cohort"):
            check(facts, session, table)


def test_columns_of_any_type_keep_their_values(facts, session):
    both(
        facts,
        session,
        f"""CREATE TEMP TABLE typed AS SELECT g::int AS person, 'arm ' || g % 3 AS arm,
          DATE '2020-01-01' + (g % 900)::int AS since, (g % 50 / 4.0)::numeric(6, 2) AS dose,
          g::float8 / 8 AS score, nullif(g % 3, 0) = 1 AS flag
        FROM generate_series(-9, {SIZE}) AS s(g)""",
    )
    facts.check(
        [
            "SELECT arm, flag, count(*), max(since), sum(dose), sum(score) FROM typed t WHERE NOT "
            "EXISTS (SELECT 1 FROM visits v WHERE v.person = t.person AND v.day < t.dose * 30) "
            "GROUP BY 1, 2 ORDER BY 1, 2"
        ],
        session,
    )
    # Only the last row shows that these numbers have no one scale.
    session.execute(
        f"""CREATE TEMP TABLE scales AS SELECT g AS person, (g % 2)::numeric AS dose
        FROM generate_series(1, {SIZE}) AS s(g) UNION ALL VALUES ({SIZE + 1}, 0.125)"""
    )
    sql = f"""SELECT DISTINCT dose::text FROM scales s WHERE s.person > {PEOPLE} AND NOT EXISTS
        (SELECT FROM visits v WHERE v.person = s.person AND v.day > s.person % 9) ORDER BY 1"""
    assert session.execute(sql).fetchall() == [("0",), ("0.125",), ("1",)]


def test_a_kept_table_is_no_way_round_its_grants(facts, session):
    check(facts, session)
    session.execute("BEGIN; CREATE ROLE outsider; GRANT SELECT ON visits TO outsider")
    session.execute("SET LOCAL ROLE outsider")
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="cohort"):
        session.execute(JOIN.format("cohort"))


def test_a_node_that_restarts_fetches_its_share_again(facts, session):
    facts.check([JOIN.format("cohort")])
    read = read_bytes(facts)
    facts.cluster.kill("node-0", "node-1")
    facts.check([JOIN.format("cohort")])
    facts.cluster.up()
    facts.check([JOIN.format("cohort")])
    assert read_bytes(facts) == read


def test_a_withdrawal_drops_what_the_nodes_and_the_gateway_keep(facts, session):
    facts.check([JOIN.format("cohort")])
    assert facts.on_nodes("node_supplied_bytes") > 0
    facts.cluster.run("withdraw", "--table", "visits", "--allow-unknown", *range(30))
    facts.oracle.execute("DELETE FROM visits WHERE person < 30")
    wait_until(lambda: facts.cluster.status()["purged"])
    assert facts.on_nodes("node_supplied_bytes") == 0
    wait_until(lambda: metric(facts.cluster, "gateway-0", "supplies_kept") == 0)
    facts.check([JOIN.format("cohort")])


def test_a_long_transaction_does_not_pile_up_cohorts(facts, session):
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    before = metric(facts.cluster, "gateway-0", "supplies_kept")
    for step in range(8):
        # A stable function leaves the rows without a key, so only this transaction holds them.
        shifted = f"since + {step} + 0 * pg_backend_pid()"
        session.execute(JOIN.format(f"(SELECT person, {shifted} AS since FROM cohort)"))
    assert 0 < metric(facts.cluster, "gateway-0", "supplies_kept") <= before + 1
