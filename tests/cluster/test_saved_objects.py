"""What an analyst makes in their schema is on every gateway once the statement has returned."""

import random
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from analysts import add_table
from points import point
from saved_schemas import dump, new_analyst, outcome, replace_gateway, two_gateways
from small_table import SCHEMA

# The statements of each go to the two gateways in turn.
SCRIPTS = {
    "rows": r"""
        CREATE TABLE codes (code text PRIMARY KEY, dose numeric(5, 2) CHECK (dose > 0), seen
          timestamptz)
        INSERT INTO codes VALUES ('a', 1.5, now()), (E'tab\there\\', NULL, NULL), ('', 2,
          '-infinity')
        SET TimeZone = 'Asia/Tokyo'; SET DateStyle = 'SQL, DMY'; UPDATE codes SET dose = 3 WHERE
          code = 'a'
        INSERT INTO codes VALUES ('a', 9), ('b', 1) ON CONFLICT (code) DO UPDATE SET dose =
          excluded.dose
        DELETE FROM codes WHERE code = ''
        BEGIN; INSERT INTO codes VALUES ('c'); SAVEPOINT s; DELETE FROM codes; ROLLBACK TO s; COMMIT
        BEGIN; DELETE FROM codes; ROLLBACK
        MERGE INTO codes USING (VALUES ('b')) v (code) ON v.code = codes.code WHEN MATCHED THEN
          DELETE
        CREATE TABLE twins AS SELECT 1 AS n, random() AS r, '{"a": [1]}'::json FROM
          generate_series(1, 3)
        INSERT INTO twins SELECT * FROM twins
        DELETE FROM twins WHERE ctid = (SELECT min(ctid) FROM twins)
        BEGIN; TRUNCATE codes; INSERT INTO codes VALUES ('z'); COMMIT
        DO $$BEGIN INSERT INTO codes VALUES ('x'); COMMIT; INSERT INTO codes VALUES ('y'); END$$
    """,
    "alterations": """
        CREATE TABLE t AS SELECT g AS a, g::text AS b FROM generate_series(1, 50) g
        CREATE VIEW v AS SELECT a FROM t WHERE a < 5 WITH CHECK OPTION
        ALTER TABLE t ADD c float8 DEFAULT random()
        ALTER TABLE t DROP b
        ALTER TABLE t RENAME a TO n
        ALTER TABLE t RENAME TO u
        CREATE UNIQUE INDEX CONCURRENTLY by_n ON u (n) WHERE n > 0
        ALTER TABLE u ALTER c TYPE numeric(4, 2), ADD CHECK (n < 10) NOT VALID
        UPDATE v SET a = a - 10
        CREATE STATISTICS pairs ON n, c FROM u
        COMMENT ON COLUMN u.n IS 'it''s n'; COMMENT ON INDEX by_n IS 'unique'
        COMMENT ON COLUMN u.n IS NULL
        VACUUM FULL u
        DROP INDEX by_n
        CREATE TABLE t (z int); ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t; ALTER TABLE x
          RENAME TO u
        CREATE OR REPLACE VIEW v AS SELECT n AS a, c FROM t
        DROP TABLE t CASCADE
    """,
    "keys": """
        CREATE TABLE arms (id serial PRIMARY KEY, name text NOT NULL UNIQUE)
        CREATE TABLE doses (id int GENERATED ALWAYS AS IDENTITY, arm int REFERENCES arms ON DELETE
          CASCADE, mg int DEFAULT 5, grams numeric GENERATED ALWAYS AS (mg / 1000.0) STORED, twice
          int GENERATED ALWAYS AS (mg * 2))
        INSERT INTO arms (name) VALUES ('a'), ('b')
        INSERT INTO arms (name) VALUES ('c'); INSERT INTO doses (arm) SELECT id FROM arms
        INSERT INTO doses (arm) VALUES (1)
        DELETE FROM arms WHERE id = 1
        ALTER TABLE arms ADD note text
        CREATE SEQUENCE tickets START 7
        SELECT nextval('tickets')
        SELECT nextval('tickets')
        TRUNCATE arms RESTART IDENTITY CASCADE
    """,
    "code": """
        CREATE TYPE mood AS ENUM ('sad', 'glad')
        CREATE DOMAIN dose AS int CHECK (VALUE > 0) DEFAULT 1; CREATE TYPE pair AS (a dose, b text)
        CREATE TYPE span AS RANGE (SUBTYPE = float8); CREATE COLLATION plain (LOCALE = 'C')
        CREATE FUNCTION twice(n int) RETURNS int IMMUTABLE RETURN 2 * n
        CREATE TABLE t (m mood, p pair, s span, w text COLLATE plain, n int); CREATE INDEX ON t
          (twice(n))
        CREATE TABLE log (n int)
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO log VALUES
          (NEW.n); RETURN NEW; END$$
        CREATE TRIGGER noting AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION note()
        INSERT INTO t VALUES ('sad', (1, 'x'), '[1,2)', 'w', 4), ('glad', NULL, NULL, NULL, 5)
        ALTER TYPE mood RENAME VALUE 'sad' TO 'low'
        ALTER TYPE pair ADD ATTRIBUTE c int
        DELETE FROM t WHERE m = 'glad'
        CREATE OR REPLACE FUNCTION twice(n int) RETURNS int IMMUTABLE RETURN n + n
        ALTER FUNCTION twice RENAME TO doubled
        CREATE AGGREGATE total(int) (SFUNC = int4pl, STYPE = int, INITCOND = 0)
        CREATE PROCEDURE forget() BEGIN ATOMIC DELETE FROM log; END
        CALL forget()
        CREATE RULE kept AS ON DELETE TO t DO INSTEAD NOTHING
        ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON t USING (n < 5)
        GRANT SELECT (n) ON t TO PUBLIC; REVOKE EXECUTE ON FUNCTION doubled FROM PUBLIC
        DROP TYPE mood CASCADE
    """,
    "cycles": """
        CREATE TABLE t (k int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'a')
        CREATE VIEW by_key AS SELECT k, v, count(*) FROM t GROUP BY k
        CREATE FUNCTION few() RETURNS boolean RETURN (SELECT count(*) < 5 FROM t)
        ALTER TABLE t ADD CHECK (few())
        CREATE FUNCTION a(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'
        CREATE FUNCTION b(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT a($1)'
        ALTER TABLE t ADD g int GENERATED ALWAYS AS (b(k)) STORED
        CREATE DOMAIN d AS int; CREATE TABLE u AS SELECT (-1)::d
        ALTER DOMAIN d ADD CHECK (VALUE > 0) NOT VALID
    """,
    "corners": """
        CREATE FUNCTION f(n int) RETURNS int IMMUTABLE RETURN 1
        CREATE OR REPLACE FUNCTION f(n int) RETURNS int IMMUTABLE RETURN CASE WHEN n < 1 THEN 1
          ELSE n * f(n - 1) END
        CREATE FUNCTION g(n int) RETURNS int BEGIN ATOMIC SELECT f(n); END
        CREATE OR REPLACE FUNCTION f(n int) RETURNS int RETURN CASE n WHEN 0 THEN 0 ELSE g(0) END
        CREATE TYPE e AS ENUM ('a'); CREATE TABLE t (v e); REVOKE USAGE ON TYPE e FROM PUBLIC,
          CURRENT_USER
        CREATE TYPE ty AS (a int); CREATE TABLE typed OF ty; INSERT INTO typed VALUES (1)
        ALTER TYPE ty ADD ATTRIBUTE b int CASCADE
        DO $$BEGIN EXECUTE format('DROP SCHEMA %I CASCADE', user); END$$
        CREATE TABLE t AS SELECT 1
    """,
    "partitions": """
        CREATE TABLE p (k int PRIMARY KEY, v text CHECK (v <> '')) PARTITION BY RANGE (k)
        CREATE TABLE low PARTITION OF p FOR VALUES FROM (0) TO (10)
        CREATE TABLE rest PARTITION OF p DEFAULT
        INSERT INTO p SELECT g, 'v' FROM generate_series(5, 14) g
        UPDATE p SET k = 1 WHERE k = 12
        ALTER TABLE p ADD w int DEFAULT 3
        ALTER TABLE p ADD id int NOT NULL DEFAULT 0; ALTER TABLE p ALTER id DROP DEFAULT
        ALTER TABLE p ALTER id ADD GENERATED ALWAYS AS IDENTITY
        INSERT INTO low (k) VALUES (2)
        ALTER TABLE p DETACH PARTITION rest
        DROP TABLE p
    """,
    "facts": """
        CREATE VIEW regions AS SELECT region, count(*) FROM visits GROUP BY 1
        CREATE FUNCTION people(place text) RETURNS bigint STABLE RETURN (SELECT count(DISTINCT
          participant_id) FROM visits WHERE region = place)
        CREATE TABLE places AS VALUES ('r1'), ('r2')
        CREATE MATERIALIZED VIEW drawn AS SELECT column1, random() FROM places WITH NO DATA
        REFRESH MATERIALIZED VIEW drawn
        CREATE UNIQUE INDEX ON drawn (column1)
        REFRESH MATERIALIZED VIEW CONCURRENTLY drawn
    """,
    # The steps by which dbt replaces a table, and then a view on it.
    "dbt": """
        CREATE TABLE model AS (SELECT 1 AS n); CREATE VIEW report AS (SELECT * FROM model)
        BEGIN; CREATE TABLE model__dbt_tmp AS (SELECT 2 AS n); ALTER TABLE model RENAME TO
          model__dbt_backup; ALTER TABLE model__dbt_tmp RENAME TO model; COMMIT
        DROP TABLE IF EXISTS model__dbt_backup CASCADE
        BEGIN; CREATE VIEW report__dbt_tmp AS (SELECT * FROM model); ALTER TABLE report__dbt_tmp
          RENAME TO report; COMMIT
    """,
}


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return two_gateways(make_module_cluster)


@pytest.mark.parametrize("script", SCRIPTS)
def test_both_gateways_dump_alike_after_each_statement(cluster, script):
    name, connect = new_analyst(cluster, "visits")
    with connect(0) as first, connect(1) as second:
        for at, statement in enumerate(re.split(r"\n {8}(?! )", SCRIPTS[script].strip())):
            (first, second)[at % 2].execute(statement)
            assert dump(cluster, name, 0) == dump(cluster, name, 1), statement
            assert outcome(first, "TABLE shellcube.unmade") == [], statement
            assert outcome(second, "TABLE shellcube.unmade") == [], statement
        if script == "facts":
            for sql in "TABLE drawn ORDER BY 1", "TABLE regions ORDER BY 1", "SELECT people('r1')":
                assert first.execute(sql).fetchall() == second.execute(sql).fetchall() != []


def test_a_large_copy_and_many_changes_match_a_model(cluster):
    _, connect = new_analyst(cluster)
    draw = random.Random(59)
    model = {k: f"{draw.getrandbits(256):x}" for k in range(60_000)}
    with connect(0) as first, connect(1) as second:
        first.execute("CREATE TABLE t (k int PRIMARY KEY, v text)")
        with second.cursor().copy("COPY t FROM STDIN") as copy:
            for row in model.items():
                copy.write_row(row)
        for step in range(45):
            writer, k = draw.choice([first, second]), draw.randrange(60_000)
            if step % 2:
                writer.execute(f"DELETE FROM t WHERE k = {k}")
                model.pop(k, None)
            else:
                writer.execute(
                    f"INSERT INTO t VALUES ({k}, 'n') ON CONFLICT (k) DO UPDATE SET v = 'n'"
                )
                model[k] = "n"
            for reader in first, second:
                assert dict(outcome(reader, f"SELECT * FROM t WHERE k = {k}")).get(k) == model.get(
                    k
                )
        assert dict(outcome(first, "TABLE t")) == dict(outcome(second, "TABLE t")) == model


def test_writers_on_one_gateway_never_conflict_and_those_on_two_lose_nothing(cluster):
    _, connect = new_analyst(cluster)

    def add(gateway):
        with connect(gateway) as session:
            return [outcome(session, "UPDATE counter SET n = n + 1") for _ in range(10)]

    with connect(0) as session, ThreadPoolExecutor() as pool:
        session.execute("CREATE TABLE counter AS SELECT 0 AS n")
        assert sum(pool.map(add, [0, 0, 0]), []) == [None] * 30
        outcomes = sum(pool.map(add, [0, 1, 0, 1]), [])
        assert set(outcomes) <= {None, "40001"} and None in outcomes
    for gateway in 0, 1:
        with connect(gateway) as session:
            assert outcome(session, "TABLE counter") == [(30 + outcomes.count(None),)]


def test_two_gateways_make_different_tables_at_once(cluster):
    name, connect = new_analyst(cluster)

    def make(writer):
        with connect(writer % 2) as session:
            for n in range(5):
                session.execute(f"CREATE TABLE t{writer}_{n} AS SELECT {n} AS n")

    with ThreadPoolExecutor() as pool:
        list(pool.map(make, range(4)))
    lines = dump(cluster, name, 0)
    assert lines == dump(cluster, name, 1)
    assert sum(line.startswith("CREATE TABLE") for line in lines) == 20


def test_grants_hold_everywhere_and_reach_no_namesake(cluster):
    ana, connect_ana = new_analyst(cluster)
    bo, connect_bo = new_analyst(cluster)
    with connect_ana(0) as owner, connect_bo(1) as colleague:
        owner.execute("CREATE TABLE t AS SELECT 1 AS n")
        assert outcome(colleague, f"TABLE {ana}.t") == "42501"
        owner.execute(f"GRANT USAGE ON SCHEMA {ana} TO {bo}; GRANT SELECT ON t TO {bo}")
        colleague.execute(f"CREATE VIEW v AS TABLE {ana}.t")
        owner.execute("ALTER TABLE t RENAME TO u; ALTER TABLE u ADD m int")
        assert outcome(colleague, "TABLE v") == [(1,)]
        owner.execute(f"REVOKE SELECT ON u FROM {bo}")
        assert outcome(colleague, "TABLE v") == "42501"
        owner.execute(f"GRANT SELECT ON u TO {bo}")
    cluster.run("user remove", bo)
    password = cluster.run("user add", bo).stdout.strip()
    replace_gateway(cluster, 1)
    with cluster.connect(1, user=bo, password=password) as namesake, connect_ana(1) as owner:
        assert outcome(namesake, f"TABLE {ana}.u") == "42501"
        assert outcome(namesake, "CREATE VIEW v AS SELECT 2") is None
        assert outcome(owner, "TABLE u") == [(1, None)]


def test_an_owners_code_runs_with_no_more_rights_as_it_is_copied(cluster):
    name, connect = new_analyst(cluster, "visits")
    with connect(0) as first, connect(1) as second:
        first.execute(f"""
            CREATE FUNCTION is_own() RETURNS boolean LANGUAGE plpgsql AS $$
            BEGIN
              IF session_user = '{name}' THEN RETURN true; END IF;
              BEGIN RESET ROLE; RETURN false; EXCEPTION WHEN insufficient_privilege THEN END;
              BEGIN PERFORM count(*) FROM visits; RETURN false;
                EXCEPTION WHEN insufficient_privilege THEN END;
              RETURN current_user = '{name}';
            END$$;
            CREATE TABLE t (n int CHECK (is_own())); INSERT INTO t VALUES (1)""")
        validity = "SELECT convalidated FROM pg_constraint WHERE conrelid = 't'::regclass"
        assert outcome(second, validity) == [(True,)]


def test_what_cannot_be_saved_stays_and_says_so(cluster):
    _, connect = new_analyst(cluster, "visits")
    with connect(0) as first, connect(1) as second:
        warnings = []
        first.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        first.execute("CREATE TEMP TABLE passing AS SELECT 1")
        assert not warnings and outcome(second, "TABLE passing") == "42P01"
        first.execute("CREATE TABLE a (); CREATE TABLE oids AS SELECT ARRAY['a'::regclass]")
        assert "oids is only on this gateway" in warnings.pop()
        first.execute("CREATE OPERATOR === (LEFTARG = int, RIGHTARG = int, FUNCTION = int4eq)")
        assert "only on this gateway" in warnings.pop()
        first.execute("CREATE VIEW v AS SELECT 1 === 1")
        assert "other gateways can't make all of view" in warnings.pop()
        [(unmade, problem)] = outcome(second, "TABLE shellcube.unmade")
        assert unmade.endswith(".v") and "operator does not exist" in problem
        second.execute("CREATE VIEW v AS SELECT 2")
        assert outcome(first, "TABLE v") == [(2,)]


def test_a_new_gateway_reads_the_columns_that_a_view_was_made_on(cluster):
    add_table(cluster, "stays")
    _, connect = new_analyst(cluster, "stays")
    with connect(0) as session:
        session.execute("CREATE VIEW v AS SELECT region, sum(cost) FROM stays GROUP BY 1")
        expected = outcome(session, "TABLE v")
    schema = cluster.folder / "stays.toml"
    for names, renaming in (
        ('"area text", "clinic text"', "region=area"),
        ('"area text", "region text"', "clinic=region"),
    ):
        schema.write_text(
            SCHEMA.replace("visits", "stays").replace('"region text", "clinic text"', names)
        )
        cluster.run("alter", schema, "--rename", renaming)
    replace_gateway(cluster, 1)
    with connect(0) as first, connect(1) as second:
        assert outcome(second, "TABLE v") == expected == [("north", 3)]
        second.execute("ALTER VIEW v RENAME TO w")
        assert outcome(first, "TABLE w") == expected


def test_a_team_works_in_a_further_schema_of_one_of_them(cluster):
    ana, connect_ana = new_analyst(cluster)
    bo, connect_bo = new_analyst(cluster)
    marts = f"{ana}_marts"
    cluster.run("group add", "team", ana, bo)
    with connect_ana(0) as owner, connect_bo(1) as member:
        for refused in (
            "marts",
            f"{bo}_marts",
            f"{marts} AUTHORIZATION {bo}",
            f"{marts} CREATE TABLE t ()",
        ):
            assert outcome(owner, f"CREATE SCHEMA {refused}") == "42501"
        owner.execute(f"CREATE SCHEMA {marts}; GRANT USAGE, CREATE ON SCHEMA {marts} TO team")
        member.execute(f"""CREATE SCHEMA IF NOT EXISTS {marts};
                           ALTER DEFAULT PRIVILEGES IN SCHEMA {marts}
                           GRANT ALL ON TABLES TO team""")
    with connect_bo(0) as member, connect_ana(1) as owner:
        member.execute(f"CREATE TABLE {marts}.t (n int PRIMARY KEY)")
        owner.execute(f"INSERT INTO {marts}.t VALUES (1)")
    cluster.run("group leave", "team", bo)
    replace_gateway(cluster, 1)
    assert dump(cluster, marts, 0) == dump(cluster, marts, 1)
    with connect_ana(0) as first, connect_ana(1) as second, connect_bo(1) as leaver:
        assert outcome(second, f"TABLE {marts}.t") == [(1,)]
        assert outcome(leaver, f"TABLE {marts}.t") == "42501"
        second.execute(f"DROP SCHEMA {marts} CASCADE")
        assert outcome(first, f"SELECT to_regnamespace('{marts}')") == [(None,)]


def test_serializable_transactions_on_unrelated_tables_do_not_conflict(cluster):
    connects = [new_analyst(cluster)[1] for _ in range(2)]
    with connects[0](0) as first, connects[1](0) as second, ThreadPoolExecutor() as pool:
        for session in first, second:
            session.execute("CREATE TABLE t (n int)")
        for session in first, second:
            session.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO t VALUES (1)")
        with point("save.after_cluster_commit") as committed:
            commits = [pool.submit(outcome, session, "COMMIT") for session in (first, second)]
            committed.reached(), committed.reached()
        assert [commit.result() for commit in commits] == [None, None]


def test_a_commit_past_the_quota_changes_nothing(cluster):
    name, connect = new_analyst(cluster)
    fill = "INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, {})"
    cluster.run("user quota", name, "1MiB")
    with connect(0) as first, connect(1) as second:
        first.execute("CREATE TABLE t (v text);" + fill.format(600))
        for rows in 600, 6000:
            assert outcome(first, fill.format(rows)) == "53400"
        assert outcome(first, "SELECT count(*) FROM t") == [(600,)]
        cluster.run("user quota", name, "1KiB")
        second.execute("DELETE FROM t WHERE ctid < '(1,1)'")
        cluster.run("user quota", name, "1GiB")
        second.execute(fill.format(6000))
