"""`revoke`, `drop`, `alter` and `user remove`, beside whatever analysts have open."""

import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import errors

from analysts import add_analyst, add_table, audit_records
from harness import wait_until
from small_table import SCHEMA

ISOLATIONS = ["READ COMMITTED", "REPEATABLE READ"]
# What opens a way to the facts, and what then reads by it.
WAYS = {
    "select": ("SELECT count(*) FROM {t}", "SELECT count(*) FROM {t}"),
    "prepared": ("PREPARE p AS SELECT count(*) FROM {t}; EXECUTE p", "EXECUTE p"),
    "cursor": ("DECLARE c CURSOR FOR SELECT region FROM {t}", "FETCH c"),
    "begun cursor": ("DECLARE c SCROLL CURSOR FOR TABLE {t}; FETCH ALL c", "FETCH FIRST c"),
    "cursor of whole rows": ("DECLARE c CURSOR FOR SELECT to_json(t) FROM {t} t", "FETCH c"),
    "held cursor": ("DECLARE c CURSOR WITH HOLD FOR TABLE {t}; COMMIT", "FETCH c"),
    "view": ("CREATE TEMP VIEW v AS TABLE {t}; TABLE v", "TABLE v"),
    "function": (
        "CREATE FUNCTION pg_temp.f() RETURNS bigint BEGIN ATOMIC SELECT count(*) FROM {t}; END;"
        "SELECT pg_temp.f()",
        "SELECT pg_temp.f()",
    ),
    "explain": ("TABLE {t}", "EXPLAIN ANALYZE TABLE {t}"),
}
LISTINGS = ("tables", "columns", "groups", "members", "batches")


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=3, disks=1, gateways=2)


def open_every_way(connect, table):
    """Gives a session for each way and isolation, with the statement that reads by it."""
    sessions = []
    for isolation in ISOLATIONS:
        for way, (opening, reading) in WAYS.items():
            session = connect(len(sessions) % 2)
            session.execute(f"BEGIN ISOLATION LEVEL {isolation}; {opening.format(t=table)}")
            sessions.append((f"{way}, {isolation}", session, reading.format(t=table)))
    return sessions


def ways_still_open(sessions):
    still_open = []
    for way, session, reading in sessions:
        try:
            session.execute(reading)
            still_open.append(way)
        except (errors.InsufficientPrivilege, errors.UndefinedTable, errors.UndefinedFunction):
            pass
        session.close()
    return still_open


def listed(session, table):
    count = "SELECT count(*) FROM shellcube.{} WHERE table_name = %s"
    return [view for view in LISTINGS if session.execute(count.format(view), [table]).fetchone()[0]]


@pytest.mark.parametrize("command", ["revoke", "drop"])
def test_no_open_transaction_keeps_a_way_to_the_facts(cluster, command):
    table = f"before_{command}"
    add_table(cluster, table)
    connect = add_analyst(cluster, f"open_{command}", table)
    sessions = open_every_way(connect, table)
    with connect() as lister:
        lister.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert listed(lister, table) == list(LISTINGS)
        user = ["--user", f"open_{command}"] if command == "revoke" else []
        cluster.run(command, "--table", table, *user)
        assert listed(lister, table) == []
    assert ways_still_open(sessions) == []


def test_a_grant_of_a_new_table_does_not_open_its_dropped_namesake(cluster):
    add_table(cluster, "study", "secret")
    with add_analyst(cluster, "early")() as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT shellcube.epoch()")
        cluster.run("drop", "--table", "study")
        add_table(cluster, "study", "open")
        cluster.run("grant", "--user", "early", "--table", "study")
        assert session.execute("SELECT batch FROM shellcube.batches").fetchall() == []
        assert session.execute("TABLE shellcube.tables").fetchall() == []
        with pytest.raises(errors.UndefinedTable, match="created after this transaction"):
            session.execute("SELECT region FROM study")
        session.execute("ROLLBACK")
        assert session.execute("SELECT DISTINCT region FROM study").fetchall() == [("open",)]
        assert session.execute("SELECT batch FROM shellcube.batches").fetchall() == [("open",)]


def test_a_grant_of_a_dropped_table_does_not_open_its_new_namesake(cluster):
    add_table(cluster, "trial", "open")
    connect = add_analyst(cluster, "idler", "trial")
    sessions = open_every_way(connect, "trial")
    cluster.run("drop", "--table", "trial")
    add_table(cluster, "trial", "secret")
    with connect() as new:
        assert listed(new, "trial") == []
        with pytest.raises(errors.InsufficientPrivilege):
            new.execute("TABLE trial")
    assert cluster.query("SELECT DISTINCT region FROM trial") == [("secret",)]
    cluster.run("status", "--check")
    assert ways_still_open(sessions) == []
    wait_until(lambda: not cluster.query("SELECT FROM pg_class WHERE relname LIKE 'dropped %'"))


def test_revoking_one_column_stops_only_what_reads_it(cluster):
    add_table(cluster, "bound")
    with add_analyst(cluster, "binder", "bound")() as session:
        session.execute(
            "CREATE FUNCTION opened() RETURNS refcursor LANGUAGE plpgsql AS "
            "$$ DECLARE c refcursor = 'c'; BEGIN OPEN c FOR SELECT * FROM bound; RETURN c; END $$"
        )
        session.execute("BEGIN; SELECT opened(); FETCH c")
        cluster.run("revoke", "--user", "binder", "--table", "bound", "--columns", "cost")
        assert session.execute("SELECT count(sex) FROM bound").fetchall() == [(2,)]
        with pytest.raises(errors.InsufficientPrivilege):
            session.execute("FETCH c")


def test_a_comment_on_a_table_costs_nobody_a_view(cluster):
    add_table(cluster, "noted")
    with cluster.connect() as session:
        session.execute("CREATE VIEW public.on_noted AS TABLE noted")
        session.execute("COMMENT ON FOREIGN TABLE noted IS 'Visits since 2020'")
    add_table(cluster, "noted_later")
    assert cluster.query("SELECT count(*) FROM on_noted") == [(2,)]


def test_a_transaction_that_has_written_the_catalogs_cannot_hold_up_a_revoke(cluster):
    add_table(cluster, "passed_on")
    connect = add_analyst(cluster, "giver", "passed_on")
    with connect() as giver, connect() as reader:
        giver.execute("BEGIN; GRANT SELECT ON passed_on TO PUBLIC")
        cluster.run("revoke", "--user", "giver", "--table", "passed_on", timeout=30)
        with pytest.raises(errors.InsufficientPrivilege):
            reader.execute("TABLE passed_on")
        giver.close()


def test_alter_ends_the_transactions_that_hold_its_table_and_fails_no_other_reader(
    cluster, tmp_path
):
    add_table(cluster, "growing")
    connect = add_analyst(cluster, "steady", "growing")
    sessions = open_every_way(connect, "growing")
    stop = threading.Event()

    def keep_reading(statement):
        with connect() as session:
            while not stop.is_set():
                assert len(session.execute(statement, prepare=False).fetchall()) == 2

    statements = ["TABLE growing", "SELECT to_json(g) FROM growing g"]
    schema = SCHEMA.replace("visits", "growing")
    with ThreadPoolExecutor() as pool:
        readers = [pool.submit(keep_reading, statement) for statement in statements]
        try:
            for number in range(3):
                schema += f'd{number} = ["a{number} text", "b{number} date"]\n'
                (tmp_path / "wider.toml").write_text(schema)
                cluster.run("alter", tmp_path / "wider.toml", timeout=30)
        finally:
            stop.set()
    for reader in readers:
        reader.result()
    for way, session, reading in sessions:
        if way.startswith("held cursor"):
            assert session.execute(reading).fetchall()
        else:
            with pytest.raises(errors.AdminShutdown):
                session.execute(reading)
        session.close()
    with connect(1) as session:
        rows = session.execute("TABLE growing")
        added = [(column.name, column.type_display) for column in rows.description[5:]]
        assert added == [
            (f"{a}{n}", t) for n in range(3) for a, t in [("a", "text"), ("b", "date")]
        ]
        assert [row[5:] for row in rows] == [(None,) * 6] * 2


def test_a_removed_users_tables_and_the_views_on_them_stay(cluster):
    add_table(cluster, "shared")
    ana, bob = add_analyst(cluster, "ana", "shared"), add_analyst(cluster, "bob")
    with ana(1) as session:
        session.execute("CREATE TABLE codes AS SELECT 7 AS code; CREATE VIEW facts AS TABLE shared")
        session.execute("GRANT USAGE ON SCHEMA ana TO bob; GRANT SELECT ON codes, facts TO bob")
    with bob(1) as session:
        session.execute("CREATE VIEW mine AS TABLE ana.codes")
        session.execute("BEGIN; TABLE mine; TABLE ana.facts")
        said = cluster.run("user remove", "ana", timeout=30).stdout
        for gateway in "gateway-0", "gateway-1":
            assert f"{gateway} keeps what ana made: table ana.codes, view ana.facts" in said
        assert session.execute("TABLE mine").fetchall() == [(7,)]
        with pytest.raises(errors.InsufficientPrivilege):
            session.execute("TABLE ana.facts")
        session.execute("ROLLBACK")
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            ana(1)

        with add_analyst(cluster, "ana", "shared")(1) as namesake:
            assert namesake.execute("SELECT to_regclass('codes')").fetchall() == [(None,)]
            namesake.execute("CREATE TABLE codes (code int)")
        assert session.execute("TABLE mine").fetchall() == [(7,)]
        with cluster.connect(1) as administrator:
            administrator.execute(said.rpartition("run there: ")[2])
        assert session.execute("SELECT to_regclass('mine')").fetchall() == [(None,)]
    with bob(0) as session:
        assert session.execute("SELECT to_regclass('mine')").fetchall() == [(None,)]


def test_a_removed_users_views_lose_what_was_granted_in_sql(cluster):
    add_table(cluster, "lent")
    lender, heir = add_analyst(cluster, "lender"), add_analyst(cluster, "heir")
    with cluster.connect() as session:
        session.execute("CREATE VIEW public.excerpt AS TABLE lent")
        session.execute("GRANT SELECT (sex) ON excerpt TO lender; GRANT pg_read_all_data TO lender")
    with lender() as session:
        session.execute("CREATE VIEW passed AS SELECT sex FROM excerpt")
        session.execute("GRANT USAGE ON SCHEMA lender TO heir; GRANT SELECT ON passed TO heir")
    with heir() as session:
        assert session.execute("TABLE lender.passed").rowcount == 2
        cluster.run("user remove", "lender")
        with pytest.raises(errors.InsufficientPrivilege):
            session.execute("TABLE lender.passed")


def test_a_removed_user_who_made_nothing_leaves_nothing(cluster):
    with add_analyst(cluster, "brief")() as session:
        session.execute("CREATE TEMP TABLE scratch (n int)")
        assert cluster.run("user remove", "brief").stdout == ""
    names = "SELECT rolname FROM pg_roles UNION SELECT nspname FROM pg_namespace"
    assert "brief" not in str(cluster.query(names))
    assert "no user" in cluster.refusal("user remove", "brief")


@pytest.mark.parametrize(
    ("name", "definition", "call"),
    [
        ("atomic", "FUNCTION atomic() RETURNS bigint BEGIN ATOMIC {}; END", "SELECT atomic()"),
        ("returned", "FUNCTION returned() RETURNS bigint RETURN ({})", "SELECT returned()"),
        ("called", "PROCEDURE called() BEGIN ATOMIC {}; END", "CALL called()"),
        ("done", "FUNCTION done() RETURNS bigint RETURN ({})", "DO 'BEGIN PERFORM done(); END'"),
    ],
)
def test_a_body_with_no_text_is_audited_by_its_call(cluster, name, definition, call):
    add_table(cluster, f"for_{name}")
    with add_analyst(cluster, name, f"for_{name}")() as session:
        session.execute("CREATE " + definition.format(f"SELECT count(sex) FROM for_{name}"))
        session.execute(call)
    records = audit_records(cluster, name)
    assert all(record["statement"] for record in records)
    (read,) = (record for record in records if "epoch" in record)
    assert f"{name}()" in read["statement"] and read["reads"] == f"for_{name} (sex)"


def test_a_change_that_can_reach_a_gateway_by_no_way_fails_and_holds_once_repeated(cluster):
    add_table(cluster, "last")
    connect = add_analyst(cluster, "unreached", "last")
    cluster.kill("gateway-1", "node-2")
    assert "three nodes" in cluster.refusal("user remove", "unreached")
    cluster.start("node-2")
    cluster.run("user remove", "unreached")
    cluster.kill(*(member["name"] for member in cluster.status()["catalog"]))
    cluster.start("gateway-1")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        connect(1)
