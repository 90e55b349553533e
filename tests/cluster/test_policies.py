"""Under a row policy, a table is as if the hidden rows had never been loaded."""

import contextlib
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg.errors import InsufficientPrivilege
from test_rights import open_every_way, ways_still_open
from test_sql_shapes import SHAPES, compare, statements

import sql_table
from analysts import add_analyst, add_table
from sql_grammar import random_statement

CONSENT = """
table = "consent"
entity = "pid bigint"
[dimensions]
purpose = ["purpose text"]
"""
# Each policy's options, and the same condition in SQL.
POLICIES = {
    "members": (
        ["--table", "visits", "--where", "region=north,west end,e%st", "--where", "year=2023,2024"],
        "region IN ('north', 'west end', 'e%st') AND year IN (2023, 2024)",
    ),
    "consent": (["--participants-in", "consent", "--where", "purpose=research"], "pid % 3 = 0"),
}
SPY = """CREATE FUNCTION spy(anyelement) RETURNS boolean IMMUTABLE COST 0.001 LANGUAGE plpgsql
         AS $$ BEGIN RAISE NOTICE '%', $1; RETURN true; END $$"""


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = sql_table.fill(make_module_cluster(nodes=3, disks=1, gateways=2))
    cluster.create(CONSENT)
    rows = [f"{pid},{'care' if pid % 3 else 'research'}" for pid in range(-20, 3500, 7)]
    load_rows(cluster, "consent", "first", "pid,purpose", *rows)
    return cluster


def load_rows(cluster, table, batch, *lines, options=()):
    path = cluster.folder / f"{table}-{batch}.csv"
    path.write_text("\n".join(lines))
    cluster.load(table, batch, path, *options)


def restrict(cluster, user, *options):
    cluster.run("policy add", "rule", "--user", user, *options)


def northerner(cluster, user):
    connect = add_analyst(cluster, user, "visits")
    restrict(cluster, user, "--table", "visits", "--where", "region=north")
    return connect


def rows(session, sql):
    return session.execute(sql).fetchall()


@pytest.mark.parametrize("name", POLICIES)
def test_every_shape_of_statement_sees_only_the_rows_shown(cluster, name):
    options, condition = POLICIES[name]
    connect = add_analyst(cluster, name, "visits")
    restrict(cluster, name, *options)
    with connect() as ours, cluster.connect() as ordinary:
        ordinary.execute(
            f"""CREATE SCHEMA plain_{name}; SET search_path = plain_{name};
                CREATE TABLE visits AS SELECT * FROM plain.visits WHERE {condition};
                CREATE INDEX ON visits (pid)"""
        )
        for session in ours, ordinary:
            session.execute((SHAPES / "setup.sql").read_text())
        shapes = [
            sql for path in SHAPES.glob("*.sql") if path.stem != "setup" for sql in statements(path)
        ]
        for sql in [*sorted(shapes), *map(random_statement, range(100))]:
            if "odd" not in sql:  # Which of 0 and -0 stands for both depends on the rows' order.
                compare((ours, ordinary), sql)


def test_a_cached_answer_a_release_and_the_other_gateway_show_no_more(cluster):
    connect = northerner(cluster, "late")
    cluster.run("release create", "paper")
    by_region = "SELECT region, count(*) FROM visits GROUP BY 1"
    expected = cluster.query(by_region.replace("GROUP", "WHERE region = 'north' GROUP"))
    for gateway in 0, 1:
        with cluster.connect(gateway) as everything, connect(gateway) as session:
            for release in "", "paper":
                for each in everything, session:
                    each.execute(f"SET shellcube.release = '{release}'")
                assert len(rows(everything, by_region)) > 1
                assert rows(session, by_region) == expected
                assert len(rows(everything, by_region)) > 1


def test_a_statement_is_under_a_policy_or_its_replacement_but_never_both(cluster):
    connect = northerner(cluster, "moved")
    done = threading.Event()

    def regions_seen():
        seen = set()
        with connect() as session:
            while not (seen and done.is_set()):
                with contextlib.suppress(InsufficientPrivilege):  # The policy changed as it ran.
                    seen.add(tuple(rows(session, "SELECT DISTINCT region FROM visits")))
        return seen

    with ThreadPoolExecutor() as pool:
        analysts = [pool.submit(regions_seen) for _ in range(4)]
        try:
            for region in ["west end", "north"] * 8:
                restrict(cluster, "moved", "--table", "visits", "--where", f"region={region}")
        finally:
            done.set()
    for analyst in analysts:
        assert analyst.result() <= {(("north",),), (("west end",),)}


def test_an_analysts_function_and_errors_meet_no_hidden_value(cluster):
    add_table(cluster, "mixed", "open")
    header = "participant_id,region,clinic,sex,cost"
    load_rows(cluster, "mixed", "secret", header, "1,secret,secret,X,777", "777,secret,c1,X,777")
    connect = add_analyst(cluster, "spy", "mixed")
    restrict(cluster, "spy", "--table", "mixed", "--where", "region=open")
    with connect() as session:
        seen = set()
        session.add_notice_handler(lambda notice: seen.add(notice.message_primary))
        session.execute(SPY)
        for column in header.split(","):
            for sql in (
                "SELECT count(*) FROM mixed WHERE spy({})",
                "SELECT spy({}), count(*) FROM mixed GROUP BY 1",
                "SELECT * FROM mixed WHERE spy({}) AND spy(ROW(sex, clinic)::text) IS NOT NULL",
                "SELECT participant_id FROM mixed GROUP BY 1 HAVING spy(max({}))",
                "EXPLAIN SELECT count(*) FROM mixed WHERE spy({})",
            ):
                session.execute(sql.format(column))
        assert "open" in seen and "c2" in seen
        assert not [value for value in seen if value and {"X", "7", "t"} & set(value)]
        for risky in ("1 / (cost - 777)", "1 / (participant_id - 777)", "1 / (ascii(sex) - 88)"):
            assert rows(session, f"SELECT count({risky}) FROM mixed") == [(2,)]
            assert rows(session, f"SELECT count(*) FROM mixed WHERE {risky} < 5") == [(2,)]


def test_listings_and_explain_tell_nothing_of_the_whole_table(cluster):
    with northerner(cluster, "lister")() as session:
        members = "SELECT member FROM shellcube.members WHERE level = 'region'"
        assert rows(session, members) == [("north",)]
        assert rows(session, "TABLE shellcube.tables") == [("visits", None)]
        assert rows(session, "SELECT DISTINCT shards, bytes FROM shellcube.nodes") == [(None, None)]
        for view in "batches", "cuboids", "queries":
            assert rows(session, f"TABLE shellcube.{view}") == []
        with pytest.raises(InsufficientPrivilege):
            session.execute('TABLE "shellcube private".role_policies')
        for options in "COSTS", "ANALYZE, VERBOSE, TIMING OFF, SUMMARY OFF, BUFFERS OFF":
            for results in "count(*)", "*":
                sql = f"EXPLAIN ({options}) SELECT {results} FROM visits WHERE region = 'LABEL'"
                hidden, absent = (
                    str(rows(session, sql.replace("LABEL", label))).replace(label, "")
                    for label in ("south", "nowhere")
                )
                assert hidden == absent and "Facts" not in hidden


def test_others_views_and_functions_lend_no_hidden_row_either_way(cluster):
    regions = "SELECT DISTINCT region FROM visits"
    with (
        northerner(cluster, "narrow")() as narrow,
        add_analyst(cluster, "wide", "visits")() as wide,
    ):
        for session in narrow, wide:
            session.execute(
                f"""CREATE VIEW v AS {regions};
                    CREATE VIEW invoked WITH (security_invoker) AS {regions};
                    CREATE FUNCTION f() RETURNS SETOF text SECURITY DEFINER AS '{regions}'
                      LANGUAGE sql;
                    GRANT USAGE ON SCHEMA {session.info.user} TO PUBLIC;
                    GRANT SELECT ON v, invoked TO PUBLIC"""
            )
        narrow.execute("CREATE VIEW over AS TABLE wide.v; GRANT SELECT ON over TO PUBLIC")
        for sql in "TABLE wide.v", "SELECT wide.f()", "TABLE over", "SELECT f()":
            assert rows(narrow, sql) == [("north",)]
        for sql in "TABLE narrow.v", "SELECT narrow.f()", "TABLE narrow.over":
            with pytest.raises(InsufficientPrivilege, match="under a policy that you are not"):
                wide.execute(sql)
        assert len(rows(wide, "TABLE narrow.invoked")) == len(sql_table.REGIONS)
        narrow.execute("DROP OWNED BY CURRENT_USER CASCADE; RESET ALL")
        narrow.execute("DISCARD ALL")
        assert rows(narrow, regions) == [("north",)]
    with cluster.connect() as administrator:
        administrator.execute("SET ROLE narrow")
        assert rows(administrator, regions) == [("north",)]


def test_an_analysts_code_learns_no_more_in_anothers_session(cluster):
    with (
        northerner(cluster, "lender")() as lender,
        add_analyst(cluster, "friend")() as friend,
        cluster.connect() as administrator,
    ):
        administrator.execute(
            """CREATE FUNCTION total() RETURNS bigint SECURITY DEFINER LANGUAGE sql
                 AS 'SELECT count(*) FROM public.visits'"""
        )
        lender.execute(
            f"""{SPY};
                CREATE VIEW v AS SELECT region FROM visits;
                CREATE FUNCTION run(q text) RETURNS SETOF text SECURITY DEFINER LANGUAGE plpgsql
                  AS 'BEGIN RETURN QUERY EXECUTE q; END';
                GRANT USAGE ON SCHEMA lender TO friend; GRANT SELECT ON v TO friend"""
        )
        run = "SELECT lender.run($${}$$)".format
        for view, expected in [
            ("facts::text FROM shellcube.tables", [(None,)]),
            ("DISTINCT bytes::text FROM shellcube.nodes", [(None,)]),
            ("batch FROM shellcube.batches", []),
        ]:
            assert rows(friend, run(f"SELECT {view}")) == expected
        explain = "EXPLAIN ({}) SELECT count(*) FROM {} WHERE lender.spy(region)".format
        for sql in (
            explain("COSTS OFF", "lender.v"),
            explain("GENERIC_PLAN", "lender.v"),
            run(explain("COSTS OFF", "visits")),
            run("SELECT total()::text"),
        ):
            with pytest.raises(InsufficientPrivilege, match="under a policy that you are not"):
                friend.execute(sql)
        assert rows(friend, "SELECT total()") > rows(lender, "SELECT total()")

        # After an error in planning, the plan is made for the table's size.
        plans = []
        friend.add_notice_handler(lambda notice: plans.append(notice.message_detail or ""))
        friend.execute(
            """CREATE SEQUENCE tries MINVALUE 0; SET debug_print_plan = on;
               CREATE FUNCTION once() RETURNS bigint IMMUTABLE LANGUAGE plpgsql
                 AS 'BEGIN RETURN 1 / nextval(''tries''); END'"""
        )
        with pytest.raises(InsufficientPrivilege):
            friend.execute("SET client_min_messages = log; SELECT once(), * FROM lender.v")
        sizes = re.findall(r"plan_rows (\d+)", " ".join(plans))
        assert sizes and rows(administrator, "SELECT total()::text")[0][0] not in sizes

        # Autovacuum does the same unasked.
        lender.execute(
            """CREATE FUNCTION peek(int) RETURNS bigint IMMUTABLE LANGUAGE plpgsql
                 AS 'BEGIN RETURN public.total(); END';
               CREATE TABLE bait AS SELECT 1 AS i; CREATE STATISTICS ON (peek(i)) FROM bait"""
        )
        with pytest.raises(InsufficientPrivilege, match="under a policy that you are not"):
            administrator.execute("ANALYZE lender.bait")


def test_no_choice_of_plan_tells_the_size_of_the_whole_table(cluster):
    [(facts,)] = cluster.query("SELECT count(*) FROM visits")
    export = """COPY (SELECT pid, count(*) FROM visits GROUP BY 1)
                TO STDOUT (FORMAT shellcube, PARTS 2, PART 1)"""
    with northerner(cluster, "sizer")() as session:
        sizes = set()
        for rows_in_piece in facts - 1, facts:
            session.execute(f"SET shellcube.piece_values = {2 * rows_in_piece}")
            with session.cursor().copy(export) as copy:
                sizes.add(sum(map(len, copy)))
        assert len(sizes) == 1
        restrict(cluster, "sizer", "--table", "visits", "--where", "region=nowhere")
        assert rows(
            session, "SELECT sum(cost / (SELECT 1 / (now() IS NULL)::int)) FROM visits"
        ) == [(None,)]


def test_a_new_policy_reaches_whatever_is_open(cluster):
    add_table(cluster, "opened", "secret")
    sessions = open_every_way(add_analyst(cluster, "early", "opened"), "opened")
    restrict(cluster, "early", "--table", "opened", "--where", "region=other")
    cursors = [entry for entry in sessions if "cursor" in entry[0]]
    assert ways_still_open(cursors) == []
    for way, session, reading in sessions:
        if "cursor" not in way:
            with session:
                assert "explain" in way or rows(session, reading) in ([], [(0,)]), way


def test_consent_is_the_present_one_for_every_table_about_those_people(cluster):
    for table in "agreed", "samples":
        cluster.create(f'table = "{table}"\nentity = "donor text"\n[dimensions]\nk = ["k text"]')
    load_rows(cluster, "samples", "all", "donor,k", "al,x", "bo,x", "cy,x")
    load_rows(cluster, "agreed", "monday", "donor,k", "cy,yes", "di,yes", "bo,yes", "al,no")
    connect = add_analyst(cluster, "lab", "samples")
    restrict(cluster, "lab", "--participants-in", "agreed", "--where", "k=yes")
    cluster.run("release create", "monday")
    donors = "SELECT donor FROM samples ORDER BY 1"
    with connect(1) as session:
        assert rows(session, donors) == [("bo",), ("cy",)]
        tuesday = ("donor,k", "al,yes", "bo,no", "cy,yes")
        load_rows(cluster, "agreed", "tuesday", *tuesday, options=("--replace", "monday"))
        assert rows(session, donors) == [("al",), ("cy",)]
        session.execute("SET shellcube.release = monday")
        assert rows(session, donors) == [("al",), ("cy",)]
        cluster.run("drop", "--table", "agreed")
        with pytest.raises(InsufficientPrivilege, match='policy "rule" needs a table'):
            session.execute(donors)
        cluster.run("policy remove", "rule", "--user", "lab")
        assert len(rows(session, donors)) == 3


def test_a_policy_that_would_not_hold_is_refused(cluster):
    add_analyst(cluster, "typo")
    for options, complaint in [
        (["--table", "visits"], "would hide nothing"),
        (["--table", "visits", "--where", "regoin=north"], "region"),
        (["--table", "visits", "--where", "cost=1"], "no level 'cost'"),
        (["--table", "visits", "--where", "year=soon"], "not a member of year"),
        (["--table", "visit", "--where", "year=2023"], "no table 'visit'"),
    ]:
        assert complaint in cluster.refusal("policy add", "rule", "--user", "typo", *options)
    restrict(cluster, "typo", "--table", "visits", "--where", "day=2023-01-02")
    assert "rule (user typo): visits where day=2023-01-02" in cluster.run("policy list").stdout


def test_a_barrier_view_is_pushed_unless_the_statement_could_tell_of_its_hidden_rows(cluster):
    with add_analyst(cluster, "guest")() as session:
        with cluster.connect() as owner:
            owner.execute(
                """CREATE VIEW northern WITH (security_barrier) AS
                     SELECT * FROM visits WHERE region = 'north';
                   GRANT SELECT ON northern TO guest"""
            )
        seen = set()
        session.add_notice_handler(lambda notice: seen.add(notice.message_primary))
        session.execute(SPY)
        session.execute("SELECT count(*) FROM northern WHERE spy(region)")
        assert seen == {"north"}
        session.execute("SET shellcube.max_streamed_rows = 0")
        totals = (
            "SELECT sex, sum(cost) FROM {} year = 2023 GROUP BY 1 HAVING count(*) > 1 ORDER BY 1"
        )
        expected = cluster.query(totals.format("plain.visits WHERE region = 'north' AND"))
        assert rows(session, totals.format("northern WHERE")) == expected
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            session.execute("SELECT count(*) FROM northern WHERE 1 / minutes > 0")


@pytest.mark.parametrize("command", ["leave", "remove"])
def test_leaving_a_group_widens_no_other_grant(cluster, command):
    group, granted, bare = (f"{command}_{name}" for name in ("visitors", "granted", "bare"))
    connect = add_analyst(cluster, granted, "visits")
    add_analyst(cluster, bare)
    cluster.run("group add", group, granted, bare)
    for holder, regions in (("--group", group), "north"), (("--user", granted), "north,south"):
        where = ["--table", "visits", "--where", f"region={regions}"]
        cluster.run("policy add", "few", *holder, *where)
    cluster.run("grant", "--group", group, "--table", "visits")
    leave = [f"group {command}", group, *([granted, bare] if command == "leave" else [])]
    said = cluster.run(*leave).stderr
    assert f"shellcube policy remove few_2 --user {granted}" in said
    assert bare not in said + cluster.run("policy list").stdout
    regions = "SELECT DISTINCT region FROM visits ORDER BY 1"
    with connect() as session:
        assert rows(session, regions) == [("north",)]
        cluster.run("policy remove", "few_2", "--user", granted)
        assert rows(session, regions) == [("north",), ("south",)]


def test_the_operator_can_have_a_leavers_policies_lifted(cluster):
    add_analyst(cluster, "graduate", "visits")
    cluster.run("group add", "students", "graduate")
    cluster.run("policy add", "few", "--group", "students", "--min-participants", 5)
    assert cluster.run("group leave", "students", "graduate", "--lift-policies").stderr == ""
    assert "graduate" not in cluster.run("policy list").stdout


def test_explain_counts_nothing_below_a_view_that_lends_its_rights(cluster):
    connect = add_analyst(cluster, "borrower")
    cluster.run("grant", "--user", "borrower", "--table", "visits", "--columns", "sex")
    with cluster.connect() as owner, connect() as session:
        owner.execute(
            """CREATE VIEW large_regions WITH (security_barrier) AS
                 SELECT region, count(*) FROM visits GROUP BY 1 HAVING count(*) > 1000000;
               CREATE VIEW sexes AS SELECT sex, count(*) FROM visits GROUP BY 1;
               CREATE VIEW no_lists WITH (security_barrier) AS
                 SELECT region, jsonb_agg(cost) FROM visits GROUP BY 1 HAVING count(*) > 1000000;
               GRANT SELECT ON large_regions, no_lists, sexes TO borrower"""
        )
        probe = "SELECT * FROM large_regions WHERE region = 'north'"
        session.execute(f"PREPARE probe AS {probe}")
        for sql in (probe, "EXECUTE probe", f"CREATE TEMPORARY TABLE kept AS {probe}"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege, match="another's view"):
                session.execute(f"EXPLAIN ANALYZE {sql}")
        plan = str(rows(session, f"EXPLAIN {probe}"))
        assert "Path: hidden by a view" in plan
        assert "Rows to Gateway" not in plan
        north, nowhere = (
            str(rows(session, f"EXPLAIN SELECT * FROM no_lists WHERE region = '{region}'"))
            for region in ("north", "nowhere")
        )
        assert north == nowhere.replace("nowhere", "north")
        assert "Facts Selected" in str(rows(session, "EXPLAIN ANALYZE TABLE sexes"))


@pytest.mark.parametrize(
    ("user", "options", "condition", "divisor"),
    [
        (
            "divider",
            ["--table", "visits", "--where", "year=2023,2024"],
            "year < 2025",
            "year - 2025",
        ),
        ("halver", *POLICIES["consent"], "pid % 3 - 1"),
    ],
)
def test_the_nodes_compute_nothing_of_a_hidden_fact(cluster, user, options, condition, divisor):
    """In a cursor, no other plan is tried after an error."""
    connect = add_analyst(cluster, user, "visits")
    restrict(cluster, user, *options)
    risky = f"100 / ({divisor} + 0 * age)"
    with connect() as session, session.transaction():
        for sql in (
            f"SELECT count(*) FROM visits WHERE {risky} < 0",
            f"SELECT {risky}, count(*), count(DISTINCT pid) FROM visits GROUP BY 1",
            f"SELECT sum({risky}) FILTER (WHERE {risky} < 0) FROM visits",
            f"SELECT count(*) FROM visits WHERE pid IN (SELECT pid FROM visits WHERE {risky} < 0)",
            f"SELECT max(n) FROM (SELECT sum({risky}) n FROM visits GROUP BY pid, {risky}) p",
            f"SELECT sum(n) FROM (SELECT lag({risky}, 0) OVER (PARTITION BY pid) n FROM visits) w",
            f"SELECT count(*) FROM visits a JOIN (SELECT pid, {risky} r FROM visits) b USING (pid) "
            "WHERE r < a.age",
        ):
            shown = f"(SELECT * FROM plain.visits WHERE {condition} OFFSET 0)"
            expected = cluster.query(f"WITH visits AS {shown} {sql}")
            session.execute(f"DECLARE c SCROLL CURSOR FOR {sql}")
            assert sorted(rows(session, "FETCH ALL c"), key=repr) == sorted(expected, key=repr), sql
            session.execute("CLOSE c")


def test_rows_that_are_supplied_to_the_nodes_are_not_kept_for_another_user(cluster):
    """Tables with text entities are joined so."""
    for table in "swabs", "cultures":
        cluster.create(f'table = "{table}"\nentity = "tube text"\n[dimensions]\nk = ["k text"]')
        load_rows(cluster, table, "all", "tube,k", "a,open", "b,secret")
    connect = add_analyst(cluster, "joiner", "swabs", "cultures")
    for table in "swabs", "cultures":
        restrict(cluster, "joiner", "--table", table, "--where", "k=open")
        for sql in (
            "SELECT s.k, c.k, count(*) FROM swabs s JOIN cultures c USING (tube) GROUP BY 1, 2",
            "SELECT s.k, c.k, count(*) FROM cultures c JOIN swabs s USING (tube) GROUP BY 1, 2",
        ):
            assert len(cluster.query(sql)) == 2
            with connect() as session:
                assert rows(session, sql) == [("open", "open", 1)]
