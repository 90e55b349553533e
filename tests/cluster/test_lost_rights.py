"""What a group gave, and rows that lie in cursors, once the right to them has gone."""

import contextlib
import os
import socket
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import errors

from analysts import add_analyst
from harness import wait_until
from small_table import ROWS, SCHEMA, fill

WHERE = ["--table", "visits", "--where"]
REGIONS = "SELECT string_agg(DISTINCT region, ' ' ORDER BY region) FROM {}"
# What opens a way to the rows, and what then reads by it.
WAYS = {
    "prepared": ("PREPARE p AS TABLE {t}; EXECUTE p", "EXECUTE p"),
    "copy": ("TABLE {t}", "CREATE TEMP TABLE copied AS TABLE {t}"),
    "cursor": ("DECLARE c CURSOR FOR TABLE {t}", "FETCH c"),
    "begun cursor": ("DECLARE c CURSOR FOR TABLE {t}; FETCH c", "FETCH c"),
    "held cursor": ("DECLARE c CURSOR WITH HOLD FOR TABLE {t}; COMMIT", "FETCH c"),
    "held, in a function": ("DECLARE c CURSOR WITH HOLD FOR TABLE {t}; COMMIT", "SELECT next('c')"),
    "held, as XML": (
        "DECLARE c CURSOR WITH HOLD FOR TABLE {t}; COMMIT",
        "SELECT cursor_to_xml('c', 1, true, true, '')",
    ),
    "cursor on a function": ("DECLARE c CURSOR FOR SELECT * FROM every('{t}'); FETCH c", "FETCH c"),
    "held on a function": (
        "DECLARE c CURSOR WITH HOLD FOR SELECT * FROM every('{t}'); COMMIT",
        "FETCH c",
    ),
    "into": ("SELECT first('{t}')", "SELECT first('{t}')"),
}
FUNCTIONS = """
    CREATE FUNCTION public.next(c refcursor) RETURNS text LANGUAGE plpgsql
      AS $$ DECLARE r record; BEGIN FETCH c INTO r; RETURN r; END $$;
    CREATE FUNCTION public.every(t text) RETURNS SETOF text LANGUAGE plpgsql
      AS $$ BEGIN RETURN QUERY EXECUTE format('SELECT t::text FROM %s t', t); END $$;
    CREATE FUNCTION public.first(t text) RETURNS text LANGUAGE plpgsql
      AS $$ DECLARE r record; BEGIN EXECUTE 'TABLE ' || t INTO r; RETURN r; END $$"""


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = fill(make_module_cluster(nodes=3, disks=1))
    with cluster.connect() as administrator:
        administrator.execute(FUNCTIONS)
    return cluster


def ask(session, sql, **options):
    """The first value, or the error's SQLSTATE."""
    try:
        cursor = session.execute(sql, **options)
        return cursor.fetchone()[0] if cursor.description else None
    except psycopg.Error as error:
        return error.sqlstate


def add_guest(cluster, group):
    """A member with no grant. A colleague's view, function and cohort are open to the group."""
    host, guest = (
        add_analyst(cluster, f"{group}_host", "visits"),
        add_analyst(cluster, f"{group}_cy"),
    )
    cluster.run("group add", group, f"{group}_host", f"{group}_cy")
    with host() as session:
        session.execute(
            f"""CREATE VIEW v AS TABLE visits;
                CREATE FUNCTION f() RETURNS SETOF visits LANGUAGE plpgsql SECURITY DEFINER
                  AS 'BEGIN RETURN QUERY TABLE public.visits; END';
                CREATE TABLE cohort AS SELECT generate_series(1, 9) participant_id;
                SELECT shellcube.share('cohort', '{group}');
                REVOKE ALL ON FUNCTION f FROM PUBLIC; GRANT EXECUTE ON FUNCTION f TO {group};
                GRANT USAGE ON SCHEMA {group}_host TO PUBLIC;
                GRANT SELECT ON v, cohort TO {group}"""
        )
    cluster.run("group leave", group, f"{group}_host")
    return guest


@contextlib.contextmanager
def wire(connect, opening):
    """Sends Bind and Execute with a row limit, as JDBC does, and gives the rows or the SQLSTATE."""

    def message(kind, body):
        return kind + struct.pack("!i", len(body) + 4) + body

    def execute(portal, limit, statement=None):
        bind = message(b"B", b"%s\0%s\0" % (portal, statement) + bytes(6)) if statement else b""
        run = message(b"E", portal + b"\0" + struct.pack("!i", limit))
        link.sendall(bind + run + message(b"S", b""))
        seen, kind = [], None
        while kind != b"Z":
            kind, size = struct.unpack("!ci", reader.read(5))
            body = reader.read(size - 4)
            if kind in b"DE":
                seen.append(body[6:] if kind == b"D" else body.split(b"\0C")[1][:5])
        return [value.decode() for value in seen]

    with contextlib.closing(connect(sslmode="disable")) as session:
        session.execute(opening)
        with socket.socket(fileno=os.dup(session.pgconn.socket)) as link:
            link.setblocking(True)
            with link.makefile("rb") as reader:
                yield execute


def plain_login(cluster, user):
    password = cluster.run("user password", user).stdout.strip()
    return lambda **options: cluster.connect(user=user, password=password, **options)


@contextlib.contextmanager
def answers_meanwhile(connect, sql):
    """Gives the set of answers that sessions get, in and out of transactions, while it is open."""
    answers, stop = set(), threading.Event()

    def keep_asking(autocommit):
        with connect() as session:
            session.autocommit = autocommit
            while not stop.is_set():
                answers.add(answer := ask(session, sql))
                if answer == "42501":
                    session.rollback()

    with ThreadPoolExecutor() as pool:
        readers = [pool.submit(keep_asking, autocommit) for autocommit in (True, True, False)]
        try:
            yield answers
        finally:
            stop.set()
    for reader in readers:
        reader.result()


@pytest.mark.parametrize(
    ("group", "source"),
    [("a", "a_host.v"), ("b", "b.cohort"), ("c", "c_host.cohort"), ("d", "visits")],
)
def test_no_way_to_what_a_group_gave_outlasts_leaving_it(cluster, group, source):
    connect = add_guest(cluster, group)
    if source == "visits":
        cluster.run("grant", "--group", group, "--table", "visits")
    with contextlib.ExitStack() as stack:
        sessions = {way: stack.enter_context(contextlib.closing(connect())) for way in WAYS}
        for way, (opening, _) in WAYS.items():
            sessions[way].execute("BEGIN;" + opening.format(t=source))
        for way in "held, in a function", "held, as XML", "held on a function":
            sessions[way].execute(WAYS[way][1])
        cluster.run("group leave", group, f"{group}_cy")
        answers = {way: ask(sessions[way], WAYS[way][1].format(t=source)) for way in WAYS}
    assert answers == dict.fromkeys(WAYS, "42501")


def test_a_leaver_gets_nothing_by_a_fetch_size(cluster):
    add_guest(cluster, "sized")
    connect = plain_login(cluster, "sized_cy")
    cluster.run("policy add", "p", "--group", "sized", *WHERE, "region=r1")
    regions = "BEGIN; PREPARE q AS SELECT DISTINCT region FROM sized_host."
    held = "DECLARE h CURSOR WITH HOLD FOR SELECT region FROM sized_host.v"
    with (
        wire(connect, regions + "v") as by_view,
        wire(connect, regions + "f()") as by_function,
        wire(connect, held) as from_store,
        connect() as unfetched,
    ):
        assert by_view(b"", 100, b"q") == by_function(b"", 100, b"q") == ["r1"]
        assert from_store(b"h", 1) == ["r1"]
        unfetched.execute("BEGIN; DECLARE c CURSOR FOR SELECT region FROM sized_host.f()")
        cluster.run("group leave", "sized", "sized_cy")
        answers = by_view(b"", 100, b"q"), by_function(b"", 100, b"q"), from_store(b"h", 1)
        assert answers == (["42501"],) * 3
        assert ask(unfetched, "FETCH c") == "42501"


def test_a_leaver_gets_nothing_from_a_schema_that_was_the_groups_only_gate(cluster):
    connect = add_guest(cluster, "gated")
    cluster.run("policy add", "p", "--group", "gated", *WHERE, "region=r1")
    with cluster.connect() as session:
        session.execute(
            """GRANT SELECT ON gated_host.v TO PUBLIC; GRANT ALL ON FUNCTION gated_host.f TO PUBLIC;
               REVOKE ALL ON SCHEMA gated_host FROM PUBLIC;
               GRANT USAGE ON SCHEMA gated_host TO gated"""
        )
    with connect() as by_view, connect() as by_function, connect() as by_cursor:
        reads = {by_view: "gated_host.v", by_function: "gated_host.f()"}
        for session, source in reads.items():
            session.execute("BEGIN")
            assert ask(session, REGIONS.format(source), prepare=True) == "r1"
        by_cursor.execute("BEGIN; DECLARE c CURSOR FOR " + REGIONS.format("gated_host.f()"))
        cluster.run("group leave", "gated", "gated_cy")
        answers = [ask(one, REGIONS.format(source), prepare=True) for one, source in reads.items()]
        assert [*answers, ask(by_cursor, "FETCH c")] == ["42501"] * 3


def test_a_cursor_outlives_changes_that_take_nothing_from_it(cluster):
    connect = add_analyst(cluster, "kept", "visits")
    with connect() as session:
        session.execute(
            """CREATE TABLE own AS SELECT 7 n; DECLARE mine CURSOR WITH HOLD FOR TABLE own;
               DECLARE facts CURSOR WITH HOLD FOR SELECT count(*) FROM every('visits')"""
        )
        session.execute("DROP TABLE own")
        add_analyst(cluster, "newcomer", "visits")
        assert [ask(session, f"FETCH {name}") for name in ("mine", "facts")] == [7, ROWS]


def test_a_groups_policy_lasts_as_long_as_the_membership(cluster):
    connect = add_guest(cluster, "guests")
    cluster.run("policy add", "p", "--group", "guests", *WHERE, "region=r1")
    with (
        answers_meanwhile(connect, REGIONS.format("guests_host.v")) as by_view,
        answers_meanwhile(connect, REGIONS.format("guests_host.f()")) as by_function,
    ):
        wait_until(lambda: by_view and by_function)
        for command in ["group leave", "group join"] * 8 + ["group leave"]:
            cluster.run(command, "guests", "guests_cy")
        wait_until(lambda: "42501" in by_view & by_function)
    assert by_view == by_function == {"r1", "42501"}


def test_a_policy_is_replaced_in_one_step_beside_other_changes(cluster):
    connect = add_analyst(cluster, "ana")
    cluster.run("user add", "other")
    cluster.run("policy add", "p", "--user", "ana", *WHERE, "region=r0,r1")
    cluster.run("grant", "--user", "ana", "--table", "visits")
    with answers_meanwhile(connect, REGIONS.format("visits")) as answers:
        for command, regions in [("grant", "r1,r2"), ("revoke", "r0,r1")] * 8:
            other = cluster.spawn(command, "--user", "other", "--table", "visits")
            cluster.run("policy add", "p", "--user", "ana", *WHERE, f"region={regions}")
            assert other.communicate() and other.returncode == 0
            wait_until(lambda regions=regions: regions.replace(",", " ") in answers)
    assert answers - {"42501"} == {"r0 r1", "r1 r2"}


def test_one_statements_functions_read_under_one_policy(cluster):
    connect = add_analyst(cluster, "slow", "visits")
    cluster.run("policy add", "p", "--user", "slow", *WHERE, "region=r0")
    both = "SELECT ARRAY[first('visits'), pg_advisory_xact_lock(1)::text, first('visits')]"
    with connect() as session, cluster.connect() as gate, ThreadPoolExecutor() as pool:
        gate.execute("SELECT pg_advisory_lock(1)")
        answer = pool.submit(ask, session, both)
        wait_until(lambda: ask(gate, "SELECT count(*) FROM pg_locks WHERE NOT granted"))
        cluster.run("policy add", "p", "--user", "slow", *WHERE, "region=r1")
        gate.execute("SELECT pg_advisory_unlock(1)")
        assert answer.result() == "42501"


def test_a_change_rewrites_only_the_rights_that_differ(cluster):
    cluster.create(SCHEMA.replace("visits", "wide"))
    members = [add_analyst(cluster, name) for name in ("m0", "m1")]
    cluster.run("group add", "many", "m0")
    cluster.run("grant", "--group", "many", "--table", "wide", "--columns", "geography,sex")
    versions = """SELECT xmin::text FROM pg_attribute WHERE attrelid = 'wide'::regclass
                  UNION ALL SELECT xmin::text FROM pg_authid WHERE rolname = 'm0' ORDER BY 1"""
    before = cluster.query(versions)
    cluster.run("group join", "many", "m1")
    with members[1]() as session:
        assert [ask(session, f"SELECT count({one}) FROM wide") for one in ("sex", "cost")] == [
            0,
            "42501",
        ]
    cluster.run("user password", "m1")
    cluster.restart("gateway-0")
    assert cluster.query(versions) == before


def test_a_removed_user_passes_nothing_on(cluster):
    owner = add_analyst(cluster, "owner", "visits")
    middle, gone, heir = (add_analyst(cluster, name) for name in ("middle", "gone", "heir"))
    cluster.run("policy add", "p", "--user", "gone", *WHERE, "region=r1")
    with owner() as session:
        session.execute(
            """CREATE VIEW passed AS TABLE visits; CREATE VIEW open AS TABLE visits;
               CREATE FUNCTION f() RETURNS bigint SECURITY DEFINER
                 RETURN (SELECT count(*) FROM visits);
               REVOKE ALL ON FUNCTION f FROM PUBLIC; GRANT EXECUTE ON FUNCTION f TO gone;
               GRANT USAGE ON SCHEMA owner TO PUBLIC; GRANT SELECT ON open TO PUBLIC;
               GRANT SELECT ON passed TO middle WITH GRANT OPTION"""
        )
    cluster.run("group add", "circle")
    with middle() as session:
        session.execute("GRANT SELECT ON owner.passed TO gone, circle")
    with gone() as session:
        session.execute(
            """CREATE VIEW a AS TABLE owner.passed; CREATE VIEW b AS TABLE owner.open;
               CREATE FUNCTION f() RETURNS bigint SECURITY DEFINER RETURN owner.f();
               GRANT USAGE ON SCHEMA gone TO heir; GRANT SELECT ON a, b TO heir"""
        )
    cluster.run("user remove", "gone")
    with heir() as session:
        reads = "TABLE gone.a", "TABLE gone.b", "SELECT gone.f()"
        assert [ask(session, sql) for sql in reads] == ["42501"] * 3
    cluster.run("group remove", "circle", timeout=50)
    lists = "SELECT relacl::text FROM pg_class UNION SELECT proacl::text FROM pg_proc"
    assert "gone" not in str(
        cluster.query(f"SELECT * FROM ({lists}) l WHERE relacl ~ '/(owner|middle)'")
    )
    wait_until(lambda: not cluster.query("SELECT FROM pg_roles WHERE rolname ~ 'circle'"))


def test_masks_are_those_of_the_present_role_and_policy(cluster):
    connect = add_analyst(cluster, "masked", "visits")
    cluster.run("policy add", "few", "--user", "masked", "--min-participants", 5000)
    count = "SELECT count(*) FROM visits"
    with cluster.connect() as session:
        session.execute(
            f"""CREATE FUNCTION counted() RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER
                AS 'BEGIN RETURN ({count}); END'"""
        )
        for role, expected in [("masked", None), ("NONE", ROWS), ("masked", None)]:
            session.execute(f"SET ROLE {role}")
            assert ask(session, count, prepare=True) == expected
            assert ask(session, "SELECT counted()", prepare=True) == expected
    with connect() as session:
        session.execute("BEGIN")
        assert ask(session, count, prepare=True) is None
        cluster.run("policy remove", "few", "--user", "masked")
        assert ask(session, count, prepare=True) in (ROWS, "42501")
        session.execute("ROLLBACK")
        assert ask(session, count, prepare=True) == ROWS


def test_a_gateway_that_cannot_learn_of_changes_gives_nothing_that_was_shared(cluster):
    connect = add_guest(cluster, "far")
    with connect() as session:
        assert ask(session, "SELECT count(*) FROM far.cohort") == 9
    cluster.kill("node-0", "node-1", "node-2")
    for sql in "TABLE far.cohort", "COPY far.cohort TO STDOUT":
        with connect() as session, pytest.raises(errors.OperationalError):
            session.execute(sql)
