"""What an analyst makes from facts lives on the nodes, and acts as an ordinary table does."""

import psycopg
import pytest
from psycopg import errors

from derived import EPISODES, new_analyst, on_nodes, rows, value
from harness import wait_until
from small_table import ROWS, TOTALS, fill

LARGE = "SELECT participant_id, clinic, n FROM visits, generate_series(1, 100) n"


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return fill(make_module_cluster(nodes=4, disks=1, gateways=2))


@pytest.fixture
def ana(cluster):
    return new_analyst(cluster, "visits")


def same(session, first, second):
    """Also in how each value is written."""
    written = "SELECT t::text FROM ({}) t ORDER BY 1"
    return rows(session, written.format(first)) == rows(session, written.format(second))


def test_it_is_on_every_gateway_with_its_provenance(cluster, ana):
    statement = f"CREATE TABLE episodes AS {EPISODES}"
    with ana(0) as first, ana(1) as second:
        assert first.execute(f"SELECT 1; {statement}").nextset()
        assert same(second, "TABLE episodes", EPISODES)
        assert rows(
            second,
            "SELECT table_name, author, statement, epoch, sources FROM shellcube.derived_tables",
        ) == [("episodes", ana.name, statement, cluster.status()["epoch"], ["visits"])]
        assert value(first, "SELECT pg_relation_size('episodes')") == 0
        assert rows(second, "SELECT table_name FROM shellcube.tables") == [("visits",)]

        added = second.execute(f"INSERT INTO episodes {EPISODES} HAVING region = 'r1'").rowcount
        assert value(first, "SELECT count(*) FROM episodes") == ROWS + added > ROWS
        second.execute("ALTER TABLE episodes RENAME TO spells; COMMENT ON TABLE spells IS 'Mine'")
        assert value(first, "SELECT obj_description('spells'::regclass)") == "Mine"
        first.execute("TRUNCATE spells")
        assert rows(second, "TABLE spells") == []
        first.execute("DROP TABLE spells")
        assert rows(second, "SELECT to_regclass('spells'), to_regclass('episodes')") == [
            (None,) * 2
        ]
        assert on_nodes(second) == set()


def test_it_joins_the_facts_on_the_nodes(cluster, ana):
    joined = """SELECT v.sex, count(*), sum(t.n) FROM visits v JOIN {} t
                ON t.person = participant_id WHERE t.n % 7 = 1 GROUP BY 1"""
    with ana() as session:
        for name, query in ("small", f"{LARGE} WHERE n < 3 AND region = 'r1'"), ("large", LARGE):
            session.execute(f"CREATE TABLE {name} (person) AS {query}")
            session.execute(f"CREATE TABLE {name}_twin (person) USING heap AS {query}")
            assert same(session, joined.format(name), joined.format(f"{name}_twin"))
            plan = str(rows(session, "EXPLAIN ANALYZE " + joined.format(name)))
            assert "Rows to Gateway: 2" in plan, plan
        assert on_nodes(session) == {"small", "large"}
    cluster.wait_until_healthy()


@pytest.mark.parametrize(
    "query",
    [
        "SELECT DISTINCT participant_id FROM visits",
        "SELECT region, count(DISTINCT participant_id) FROM visits GROUP BY ROLLUP (1)",
        "SELECT count(*) FROM visits",
        "SELECT * FROM visits WHERE false",
        "SELECT DISTINCT ON (participant_id) * FROM visits ORDER BY participant_id, clinic",
        """SELECT cost, participant_id::int, nullif(region, 'r1') r, '' e, sex = 'F' f,
             null::numeric n,
             date '0001-01-01' + participant_id::int d, 'NaN'::float8 nan, -0::float8 z,
             timestamptz 'infinity' t, timestamp '2020-02-29 12:00:00.5' u, cost * cost squared,
             participant_id % 10 fold, (-9223372036854775807 - 1)::bigint lowest FROM visits""",
        """SELECT participant_id, a.clinic, b.sex FROM (SELECT * FROM visits WHERE region = 'r0') a
           FULL JOIN (SELECT * FROM visits WHERE region = 'r3') b USING (participant_id)""",
        """SELECT participant_id FROM visits
           EXCEPT SELECT participant_id FROM visits WHERE sex = 'F'""",
    ],
)
def test_the_nodes_hold_it_exactly(ana, query):
    with ana(0) as session, ana(1) as other:
        session.execute(f"CREATE TABLE t AS {query}")
        session.execute(f"CREATE TEMP TABLE twin AS {query}")
        assert on_nodes(session) == {"t"}
        written = "SELECT whole::text FROM {} whole ORDER BY 1"
        expected = rows(session, written.format("twin"))
        assert rows(session, written.format("t")) == rows(other, written.format("t")) == expected
        types = """SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute
                   WHERE attrelid = '{}'::regclass AND attnum > 0 ORDER BY attnum"""
        assert rows(other, types.format("t")) == rows(session, types.format("twin"))


@pytest.mark.parametrize(
    "query",
    [
        "SELECT region, array_agg(DISTINCT sex) FROM visits GROUP BY 1",
        "SELECT region::varchar(9) FROM visits",
        "SELECT DISTINCT clinic FROM visits ORDER BY 1",
        # Values that only the rows show.
        "SELECT participant_id, CASE participant_id WHEN 500 THEN 'NaN' ELSE cost END FROM visits",
        "SELECT participant_id, round(cost, participant_id::int % 3) FROM visits",
        "SELECT participant_id, repeat('x', 5000 * (participant_id = 9)::int) FROM visits",
        "SELECT participant_id, count(*) FROM visits GROUP BY ROLLUP (1)",
        # Ids that no withdrawal could find.
        "SELECT md5(participant_id::text) FROM visits",
        "SELECT region, min(participant_id) FROM visits GROUP BY 1",
        "SELECT participant_id, lag(participant_id) OVER (ORDER BY participant_id) FROM visits",
        """WITH v AS (SELECT DISTINCT participant_id FROM visits WHERE participant_id < 9)
           SELECT a.participant_id, b.participant_id AS control FROM v a, v b""",
        """SELECT id FROM (SELECT array_agg(participant_id) ids FROM visits) a, unnest(ids) id""",
    ],
)
def test_what_the_nodes_cannot_hold_is_an_ordinary_table(ana, query):
    with ana() as session:
        session.execute(f"CREATE TABLE t AS {query}")
        assert on_nodes(session) == set()
        assert same(session, "TABLE t", query)


SCRIPTS = [
    "UPDATE t SET cost = cost * 2 WHERE region = 'r1'",
    "INSERT INTO t TABLE t; DELETE FROM t a USING t b WHERE a = b AND a.ctid > b.ctid",
    "DELETE FROM v WHERE region > 'r1'",
    "WITH gone AS (DELETE FROM t WHERE region = 'r0' RETURNING *) INSERT INTO t TABLE gone",
    "CREATE INDEX ON t (participant_id); ANALYZE t",
    """ALTER TABLE t ADD PRIMARY KEY (participant_id, region);
       INSERT INTO t TABLE t ON CONFLICT DO NOTHING""",
    "ALTER TABLE t ADD note jsonb DEFAULT '{}'",
    "ALTER TABLE t RENAME visits TO n",
    """ALTER TABLE t SET ACCESS METHOD heap;
       MERGE INTO t USING (SELECT 7 id) s ON participant_id = id WHEN MATCHED THEN DELETE""",
    "LOCK TABLE t; SELECT FROM t FOR UPDATE",
    "CREATE TABLE child () INHERITS (t); INSERT INTO child TABLE t",
    "INSERT INTO t VALUES (5000, 'new', 1.5, 1), (NULL, NULL, NULL, NULL)",
    "INSERT INTO t SELECT participant_id, region, cost, participant_id + 1 FROM t",
    "INSERT INTO t (visits) SELECT participant_id FROM t",
    "DO $$ BEGIN FOR n IN 1..70 LOOP INSERT INTO t VALUES (n, 'r', 1.00, n); END LOOP; END $$",
    """DO $$ DECLARE one record; BEGIN FOR one IN SELECT * FROM t WHERE participant_id < 30 LOOP
         UPDATE t SET visits = visits + 1 WHERE participant_id = one.participant_id;
       END LOOP; END $$""",
    """DO $$ BEGIN TRUNCATE t; INSERT INTO t VALUES (1, 'a', 1.00, 1);
         BEGIN INSERT INTO t TABLE t; PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN END;
         INSERT INTO t SELECT participant_id, 'b', cost, count(*) OVER () FROM t; END $$""",
    "SAVEPOINT s; DROP TABLE t CASCADE; ROLLBACK TO s; INSERT INTO v VALUES (1, 'é', 2.00, 3)",
    "SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; ANALYZE t",
    "DROP TABLE t CASCADE; CREATE TABLE t AS " + EPISODES + "; CREATE VIEW v AS TABLE t",
    "ALTER TABLE t RENAME TO old; SELECT * INTO t FROM old WHERE region = 'r2'",
]


@pytest.mark.parametrize("script", SCRIPTS, ids=range(len(SCRIPTS)))
def test_it_takes_what_an_ordinary_table_does(cluster, script):
    def look(session):
        return [sorted(map(str, rows(session, f"TABLE {name}"))) for name in "tv"]

    def outcomes(method):
        ana = new_analyst(cluster, "visits")
        with ana(0) as session, ana(1) as other:
            session.execute(f"CREATE TABLE t {method} AS {EPISODES}; CREATE VIEW v AS TABLE t")
            assert on_nodes(session) == (set() if method else {"t"})
            for isolation, end in ("SERIALIZABLE", "ROLLBACK"), ("READ COMMITTED", "COMMIT"):
                session.execute(f"BEGIN ISOLATION LEVEL {isolation}")
                yield look(session)
                session.execute(script)
                yield look(session)
                session.execute(end)
                yield look(session), look(other)

    assert list(outcomes("")) == list(outcomes("USING heap"))


def test_copy_appends_on_the_nodes(ana):
    with ana(0) as session, ana(1) as other:
        session.execute(f"CREATE TABLE t AS {EPISODES} WITH NO DATA")
        with session.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write("1\ta\t1.5\t2\n2\t\\N\t\\N\t3\n")
        with other.cursor().copy("COPY t TO STDOUT") as copy:
            assert sorted(map(bytes, copy)) == [b"1\ta\t1.5\t2\n", b"2\t\\N\t\\N\t3\n"]
        assert on_nodes(other) == {"t"}


def test_a_model_is_replaced_in_one_commit(ana):
    """As dbt does it."""
    with ana(0) as session, ana(1) as other:
        session.execute("CREATE TABLE model AS SELECT DISTINCT sex FROM visits")
        session.execute(
            """BEGIN; CREATE TABLE model__tmp AS (SELECT DISTINCT region FROM visits);
               ALTER TABLE model RENAME TO model__backup; ALTER TABLE model__tmp RENAME TO model"""
        )
        assert value(session, "SELECT count(*) FROM model") == 4
        assert value(other, "SELECT count(*) FROM model") == 2 and on_nodes(other) == {"model"}
        session.execute("COMMIT; DROP TABLE IF EXISTS model__backup, missing CASCADE")
        assert value(other, "SELECT count(*) FROM model") == 4 and on_nodes(other) == {"model"}
        listed = "SELECT tablename FROM pg_tables WHERE schemaname = current_user"
        assert rows(other, listed) == [("model",)]


def test_a_cursor_and_a_repeatable_read_keep_their_rows(ana):
    with ana(0) as session, ana(1) as other:
        session.execute("CREATE TABLE t AS SELECT DISTINCT sex FROM visits")
        session.execute("BEGIN; DECLARE before CURSOR FOR TABLE t; INSERT INTO t VALUES ('X')")
        assert len(rows(session, "FETCH ALL before")) == 2
        other.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t")
        session.execute("COMMIT")
        other.execute("CREATE TABLE copied AS TABLE t")
        assert len(rows(other, "TABLE t")) == len(rows(other, "TABLE copied")) == 2
        other.execute("COMMIT")
        assert len(rows(other, "TABLE t")) == 3


def test_of_two_rivals_the_later_fails_whole(ana):
    with ana(0) as session, ana(1) as other:
        session.execute("BEGIN; CREATE TABLE t AS SELECT DISTINCT sex FROM visits")
        session.execute("CREATE TABLE beside AS TABLE t")
        other.execute("CREATE TABLE t AS SELECT DISTINCT region FROM visits")
        with pytest.raises(errors.DuplicateTable):
            session.execute("COMMIT")
        wait_until(lambda: value(session, "SELECT to_regclass('t')"))
        assert len(rows(session, "TABLE t")) == 4 and on_nodes(session) == {"t"}

        session.execute("BEGIN; UPDATE t SET region = upper(region)")
        other.execute("INSERT INTO t VALUES ('more')")
        with pytest.raises(errors.SerializationFailure):
            session.execute("COMMIT")
        assert ("more",) in rows(session, "TABLE t")


def test_writing_keeps_the_answers_about_other_tables(cluster, ana):
    ranked = """SELECT count(*) FROM (SELECT row_number() OVER (PARTITION BY participant_id) n
                FROM visits) v WHERE n = 2"""
    own = "SELECT count(*) FROM t"

    def is_cached(sql):
        return "result cache" in str(rows(session, f"EXPLAIN ANALYZE {sql}"))

    with ana() as session:
        session.execute(f"CREATE TABLE t AS {EPISODES}")
        wait_until(lambda: [is_cached(sql) for sql in (TOTALS, ranked, own)] == [True] * 3)
        session.execute("INSERT INTO t TABLE t")
        assert [is_cached(sql) for sql in (TOTALS, ranked, own)] == [True, True, False]
        assert value(session, own) == 2 * ROWS


def test_a_release_is_read_beside_it(cluster, ana):
    cluster.run("release create", "spring")
    with ana() as session:
        session.execute("SET shellcube.release = spring")
        session.execute(
            "CREATE TABLE t AS SELECT DISTINCT participant_id FROM visits WHERE sex = 'F'"
        )
        assert on_nodes(session) == {"t"}
        assert value(session, "SELECT count(*) FROM visits JOIN t USING (participant_id)") == 1500


def test_its_owner_cannot_point_it_at_other_rows(cluster, ana):
    with ana() as session:
        session.execute("CREATE TABLE t AS SELECT DISTINCT sex FROM visits")
        for statement in (
            "ALTER FOREIGN TABLE t OPTIONS (SET shellcube_id '1')",
            "ALTER TABLE t OPTIONS (SET shellcube_id '1')",
            "CREATE FOREIGN TABLE f () SERVER shellcube_derived",
        ):
            with pytest.raises(psycopg.ProgrammingError):
                session.execute(statement)
        assert on_nodes(session) == {"t"}


def test_it_takes_the_name_of_an_ordinary_table_on_every_gateway(ana):
    with ana(0) as first, ana(1) as second:
        for name in "abcd":
            first.execute(f"CREATE TABLE was_{name} AS SELECT -1")
            second.execute(
                f"BEGIN; DROP TABLE was_{name};"
                f"CREATE TABLE was_{name} AS SELECT count(*) FROM visits; COMMIT"
            )
            counted = first.execute("SELECT count(*) FROM visits").fetchall()
            assert first.execute(f"TABLE was_{name}").fetchall() == counted
