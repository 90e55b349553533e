"""An analyst's rows and views stay tied to the table and the owner that they came from."""

import pytest

from analysts import add_analyst
from backed_up import drop
from harness import wait_until
from saved_schemas import new_analyst, outcome, replace_gateway
from xfails import open_bug

LABEL = "SECURITY LABEL FOR shellcube ON COLUMN {} IS '{}'".format
SCHEMA = (
    'table = "{}"\nentity = "pid bigint"\nmeasures = ["n integer"]\n[dimensions]\nd = ["d text"]'
)


def add_facts(cluster, table, people):
    cluster.create(SCHEMA.format(table))
    path = cluster.folder / f"{table}.csv"
    path.write_text("pid,d,n\n" + "".join(f"{n},a,{n}\n" for n in people))
    cluster.load(table, "one", path)


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    """Each test has participants of its own."""
    cluster = make_module_cluster(nodes=3, disks=1)
    for table in "labs", "visits":
        add_facts(cluster, table, range(1, 7))
    cluster.run("group add", "team")
    return cluster


def member(cluster, *tables):
    name, connect = new_analyst(cluster, *tables)
    cluster.run("group join", "team", name)
    return connect()


@pytest.fixture
def ana(cluster):
    with member(cluster, "visits") as session:
        yield session


def count(session, table):
    return session.execute(f"SELECT count(*) FROM {table}").fetchone()[0]


@open_bug("new-label-misses-partitions", "the row was deleted")
def test_a_new_label_reaches_partitions(cluster, ana):
    ana.execute("""CREATE TABLE t (n bigint, k int) PARTITION BY LIST (k);
                   CREATE TABLE part PARTITION OF t DEFAULT""")
    ana.execute(LABEL("t.n", "visits"))
    ana.execute("INSERT INTO t VALUES (1, 0)")
    ana.execute(LABEL("t.n", "no ids"))
    cluster.run("withdraw", "--table", "visits", 1)
    assert count(ana, "t") == 1, "the row was deleted"


@open_bug("retyped-column-keeps-its-label", "the row was deleted")
def test_retyping_a_derived_column_keeps_every_row(cluster, ana):
    cluster.run("withdraw", "--table", "visits", 2)
    ana.execute("CREATE TABLE t AS SELECT pid AS subject, n FROM visits WHERE pid = 3")
    assert count(ana, "t") == 1
    ana.execute("ALTER TABLE t ALTER subject TYPE integer USING n - 1")
    assert count(ana, "t") == 1, "the row was deleted"


@open_bug("shared-cohort-names-the-wrong-table", "the row was deleted")
def test_leaving_one_table_spares_a_copy_of_anothers_cohort(cluster, ana):
    ana.execute("CREATE TABLE treated AS SELECT DISTINCT pid FROM visits WHERE pid = 4")
    ana.execute("SELECT shellcube.share('treated', 'team')")
    ana.execute("CREATE TABLE mine AS SELECT pid AS patient FROM team.treated ORDER BY 1")
    assert count(ana, "mine") == 1
    cluster.run("withdraw", "--table", "labs", "--only", 4)
    assert count(ana, "mine") == 1, "the row was deleted"


@open_bug("moved-rows-lose-their-labels", "the row stayed")
def test_a_withdrawal_finds_a_row_that_changed_partition(cluster, ana):
    ana.execute("""CREATE TABLE t (patient bigint, stage text) PARTITION BY LIST (stage);
                   CREATE TABLE fresh PARTITION OF t FOR VALUES IN ('new')""")
    ana.execute("INSERT INTO t SELECT pid, 'new' FROM visits WHERE pid = 5")
    ana.execute(LABEL("fresh.patient", "visits"))
    ana.execute("CREATE TABLE done PARTITION OF t FOR VALUES IN ('done')")
    ana.execute("UPDATE t SET stage = 'done'")
    failed = cluster.run("withdraw", "--table", "visits", 5, check=False).returncode
    assert failed or count(ana, "t") == 0, "the row stayed"


@open_bug("deferred-trigger-copies-hidden-rows", "the copy was read")
def test_a_deferred_triggers_copy_is_hidden_like_its_source(cluster, ana):
    ana.execute("""
        CREATE TABLE team.t (n int); CREATE TABLE team.history (n int);
        CREATE FUNCTION team.keep() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO team.history VALUES (NEW.*); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER keep AFTER INSERT ON team.t INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION team.keep()""")
    ana.execute("INSERT INTO team.t SELECT n FROM visits WHERE pid = 6")
    with member(cluster) as colleague:
        assert outcome(colleague, "TABLE team.history") == "42501", "the copy was read"


@open_bug("namesake-blocks-writes-to-old-tables", "the write was refused")
def test_a_namesake_does_not_block_writes_to_a_removed_users_table(cluster):
    name, connect = new_analyst(cluster)
    with add_analyst(cluster, "cy")() as cy:
        cy.execute(f"""
            CREATE TABLE o (v int);
            CREATE FUNCTION g() RETURNS bigint BEGIN ATOMIC SELECT count(*) FROM cy.o; END;
            GRANT USAGE ON SCHEMA cy TO {name}; GRANT ALL ON o TO {name}""")
    with connect() as colleague:
        colleague.execute("CREATE VIEW v AS TABLE cy.o")
    cluster.run("user remove", "cy")
    with add_analyst(cluster, "cy")() as namesake:
        namesake.execute("CREATE TABLE o (w text)")
    with connect() as colleague:
        assert outcome(colleague, "INSERT INTO v VALUES (1)") is None, "the write was refused"


@open_bug("view-of-a-recreated-table-differs", "the gateways differ")
def test_a_view_of_a_recreated_table_is_the_same_on_a_new_gateway(cluster):
    add_facts(cluster, "scans", [7])
    name, connect = new_analyst(cluster, "scans")
    with connect() as session:
        session.execute("CREATE VIEW total AS SELECT sum(n) FROM scans")
    drop(cluster, "scans")
    add_facts(cluster, "scans", [7])
    cluster.run("grant", "--user", name, "--table", "scans")
    with connect() as session:
        before = outcome(session, "TABLE total")
    replace_gateway(cluster, 0)
    with connect() as session:
        wait_until(lambda: outcome(session, "SELECT 'total'::regclass::text") == [("total",)])
        assert outcome(session, "TABLE total") == before, "the gateways differ"
