"""What only one gateway has follows a saved object that is changed through another."""

import pytest

from harness import wait_until
from saved_schemas import new_analyst, outcome, two_gateways

# Its text has an id, so it isn't saved.
ONE = "FROM visits, t WHERE participant_id = 4"
SWAP = "ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME x TO b"


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return two_gateways(make_module_cluster)


@pytest.fixture
def sessions(cluster):
    _, connect = new_analyst(cluster, "visits")
    with connect(0) as here, connect(1) as there:
        here.execute(
            "CREATE TABLE t AS SELECT 1 AS a, 2 AS b, 3 AS c; ALTER TABLE t ADD UNIQUE (a)"
        )
        yield here, there


def formers(cluster):
    sql = "SELECT count(*) FROM pg_depend WHERE refobjid = '\"shellcube former\"'::regnamespace"
    with cluster.connect(0) as administrator:
        return outcome(administrator, sql)[0][0]


@pytest.mark.parametrize(
    "change",
    [
        SWAP,
        "ALTER TABLE t RENAME TO u; CREATE TABLE t AS SELECT 7 AS a, 8 AS b",
        "ALTER TABLE t DROP c; ALTER TABLE t RENAME b TO c; ALTER TABLE t ADD b int DEFAULT 9",
        "DO $$BEGIN EXECUTE format('CREATE SCHEMA %1$s_x; "
        "ALTER TABLE t SET SCHEMA %1$s_x', user); END$$",
    ],
)
def test_a_view_keeps_its_meaning(cluster, sessions, change):
    here, there = sessions
    before = formers(cluster)
    here.execute(f"CREATE VIEW one AS SELECT DISTINCT a, b {ONE}; CREATE VIEW two AS TABLE one")
    there.execute(change)
    assert outcome(here, "TABLE one") == outcome(here, "TABLE two") == [(1, 2)]
    assert formers(cluster) == before


def test_columns_that_are_named_by_place_are_followed(sessions):
    here, there = sessions
    here.execute(
        "CREATE VIEW one AS SELECT DISTINCT y FROM visits, t AS q (x, y) WHERE participant_id = 4"
    )
    there.execute("ALTER TABLE t DROP a")
    assert outcome(here, "TABLE one") == [(2,)]


def test_a_gateway_that_missed_several_changes_follows_them_all(cluster):
    _, connect = new_analyst(cluster, "visits")
    with connect(0) as here:
        here.execute("CREATE TABLE t AS SELECT 1 AS a, 2 AS b")
        here.execute(f"CREATE VIEW one AS SELECT DISTINCT a {ONE}")
    cluster.kill("gateway-0")
    with connect(1) as there:
        for change in SWAP, "ALTER TABLE t RENAME TO u", "UPDATE u SET b = 5":
            there.execute(change)
    cluster.start("gateway-0")
    with connect(0) as here:
        assert outcome(here, "TABLE one") == [(5,)]


@pytest.mark.parametrize(
    "change",
    [
        "DROP TABLE t; CREATE TABLE t AS SELECT 7 AS b",
        "ALTER TABLE t DROP b; ALTER TABLE t ADD b int DEFAULT 7",
    ],
)
def test_a_view_whose_source_has_gone_stays_and_gives_no_answer(cluster, sessions, change):
    here, there = sessions
    before = formers(cluster)
    here.execute(f"CREATE VIEW one AS SELECT DISTINCT b {ONE}")
    here.execute(f"CREATE MATERIALIZED VIEW kept AS SELECT DISTINCT b {ONE}")
    there.execute(change)
    there.execute("CREATE TABLE later AS SELECT 1")
    assert outcome(here, "TABLE one") == outcome(here, "REFRESH MATERIALIZED VIEW kept") == "42P01"
    assert "participant_id = 4" in outcome(here, "SELECT pg_get_viewdef('one')")[0][0]
    assert outcome(here, "SELECT * FROM kept, later") == [(2, 1)]
    here.execute("DROP VIEW one; DROP MATERIALIZED VIEW kept")
    there.execute("DROP TABLE later")
    assert formers(cluster) == before


def test_materialized_views_and_tables_keep_their_rows(sessions):
    here, there = sessions
    here.execute("""
        CREATE TYPE mood AS ENUM ('sad', 'glad');
        CREATE FUNCTION twice(n int) RETURNS int RETURN 2 * n;
        CREATE MATERIALIZED VIEW drawn AS
          SELECT random(), max(b) AS b, string_agg(participant_id::text, ',') FROM visits, t;
        CREATE TABLE lists (id serial, a int REFERENCES t (a), m mood,
                            n int DEFAULT twice(2), ids text);
        SECURITY LABEL FOR shellcube ON COLUMN lists.ids IS 'hidden ids';
        INSERT INTO lists (a, m) VALUES (1, 'sad')""")
    assert outcome(there, "TABLE drawn") == outcome(there, "TABLE lists") == "42P01"
    drawn = outcome(here, "TABLE drawn")
    there.execute(f"""
        {SWAP}; UPDATE t SET a = 6;
        ALTER TYPE mood RENAME VALUE 'sad' TO 'low'; ALTER TYPE mood RENAME VALUE 'glad' TO 'sad';
        CREATE OR REPLACE FUNCTION twice(n int) RETURNS int RETURN 3 * n;
        ALTER FUNCTION twice RENAME TO thrice""")
    assert outcome(here, "TABLE drawn") == drawn
    here.execute("REFRESH MATERIALIZED VIEW drawn; INSERT INTO lists (a) VALUES (1)")
    assert outcome(here, "SELECT b FROM drawn") == [(6,)]
    assert outcome(here, "SELECT id, m::text, n FROM lists") == [(1, "low", 4), (2, None, 6)]
    assert outcome(here, "INSERT INTO lists (a) VALUES (6)") == "23503"
    assert outcome(there, "TABLE lists") == "42P01"


def test_a_local_view_holds_up_no_purge(cluster, sessions):
    here, there = sessions
    here.execute("CREATE TABLE people AS SELECT 5 AS participant_id UNION SELECT 6")
    here.execute("SECURITY LABEL FOR shellcube ON COLUMN people.participant_id IS 'visits'")
    here.execute("CREATE TABLE gone AS TABLE people")
    for name in "people", "gone":
        here.execute(f"""CREATE MATERIALIZED VIEW of_{name} AS
                         SELECT string_agg(participant_id::text, ',') FROM {name}
                         WHERE participant_id > 5""")
    there.execute("CREATE INDEX ON people (participant_id); DROP TABLE gone")
    cluster.run("withdraw", "--table", "visits", "5")
    wait_until(lambda: cluster.status()["purged"], timeout=120)
    assert outcome(here, "TABLE people") == outcome(there, "TABLE people") == [(6,)]
    assert outcome(here, "TABLE of_people") == outcome(here, "TABLE of_gone") == [("6",)]


def test_the_administrators_objects_follow_too(cluster, sessions):
    here, there = sessions
    [(name,)] = outcome(here, "SELECT user")
    with cluster.connect(0) as administrator:
        administrator.execute(f"""
            CREATE VIEW public.v AS SELECT a FROM {name}.t; GRANT SELECT ON v TO {name};
            CREATE FUNCTION public.f() RETURNS int RETURN (SELECT a FROM v)""")
        there.execute(f"{SWAP}; UPDATE t SET b = 5")
        assert outcome(administrator, "SELECT a, f() FROM v") == [(5, 5)]
        assert outcome(here, "TABLE v") == [(5,)]
        administrator.execute("DROP VIEW v CASCADE")


def test_what_cannot_be_made_again_stays_and_holds_up_nothing(sessions):
    here, there = sessions
    here.execute("""
        CREATE TYPE pair AS (a int, b int); CREATE TABLE pairs (p pair, ids text);
        SECURITY LABEL FOR shellcube ON COLUMN pairs.ids IS 'hidden ids';
        INSERT INTO pairs VALUES ((1, 2));
        CREATE TEMP TABLE passing AS SELECT t FROM t;
        CREATE FUNCTION near(a int, b int) RETURNS boolean RETURN a = b;
        CREATE OPERATOR === (LEFTARG = int, RIGHTARG = int, FUNCTION = near)""")
    there.execute("""
        CREATE INDEX ON t (b); INSERT INTO t VALUES (4);
        ALTER TYPE pair DROP ATTRIBUTE a, ADD ATTRIBUTE c int;
        CREATE OR REPLACE FUNCTION near(a int, b int) RETURNS boolean RETURN abs(a - b) < 2""")
    assert outcome(here, "SELECT count(*), near(1, 2) FROM t") == [(2, True)]
    assert outcome(here, "SELECT (t).b, (p).b FROM passing, pairs") == [(2, 2)]
    assert outcome(here, "SELECT 1 === 2") == "42883"


def test_a_view_follows_a_derived_table_that_turns_ordinary(sessions):
    here, there = sessions
    here.execute("CREATE TABLE d AS SELECT DISTINCT participant_id, 1 AS a, 2 AS b FROM visits")
    here.execute("""CREATE VIEW one AS SELECT DISTINCT a FROM visits v JOIN d USING (participant_id)
                    WHERE v.participant_id = 4""")
    there.execute("ALTER TABLE d RENAME a TO x; ALTER TABLE d RENAME b TO a; UPDATE d SET x = 5")
    assert outcome(here, "TABLE one") == [(5,)]


def test_a_dropped_derived_table_that_a_view_needs_leaves_its_schema(sessions):
    here, there = sessions
    here.execute("CREATE TABLE d AS SELECT DISTINCT region FROM visits")
    here.execute("CREATE VIEW one AS SELECT count(*) FROM visits, d WHERE participant_id = 4")
    there.execute("DROP TABLE d")
    assert outcome(here, "TABLE one") == "42P01"
    listing = "SELECT tablename FROM pg_tables WHERE schemaname = user"
    wait_until(lambda: outcome(here, listing) == [("t",)])


def test_no_rename_passes_a_saved_view_that_its_gateway_lacks(sessions):
    here, there = sessions
    here.execute(
        f"CREATE VIEW one AS SELECT count(*) {ONE}; CREATE VIEW two AS SELECT a FROM one, t"
    )
    assert outcome(there, SWAP) == "2BP01"
    there.execute("ALTER TABLE t ADD d int; INSERT INTO t VALUES (4)")
    here.execute(SWAP)
    assert outcome(here, "TABLE two ORDER BY 1") == [(1,), (4,)]


@pytest.mark.parametrize(
    "children",
    [
        """p (k int, ids text) PARTITION BY LIST (k);
           CREATE TABLE mid PARTITION OF p DEFAULT PARTITION BY LIST (k);
           CREATE TABLE child PARTITION OF mid DEFAULT""",
        "p (k int, ids text); CREATE TABLE mid () INHERITS (p); "
        "CREATE TABLE child () INHERITS (mid)",
    ],
    ids=["partitions", "children"],
)
def test_no_gateway_shows_a_parent_without_a_local_child(sessions, children):
    here, there = sessions
    label = "SECURITY LABEL FOR shellcube ON COLUMN child.ids IS {}".format
    here.execute(f"CREATE TABLE {children}; INSERT INTO child VALUES (1)")
    here.execute(label("'hidden ids'"))
    here.execute("INSERT INTO p VALUES (2)")
    assert outcome(there, "TABLE p") == outcome(there, "TABLE mid") == "42P01"
    here.execute(label("NULL"))
    for session in sessions:
        assert outcome(session, "SELECT k FROM p ORDER BY 1") == [(1,), (2,)]
