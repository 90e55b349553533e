"""Whatever becomes of a shared object or a fact table, what analysts have built on it stays."""

import json
from contextlib import contextmanager

import pytest
from psycopg import errors
from test_held_shares import add_team, count
from test_shared_tables import share

from analysts import add_analyst, add_table
from harness import wait_until
from twin_tables import outcome

ROWS = 150_000
IDS = {"participant_id": "visits"}
LARGE = f"SELECT n AS participant_id, md5(n::text) FROM generate_series(1, {ROWS}) n"


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    add_table(cluster, "visits")
    return cluster


def build_on(session, relation):
    session.execute(f"""
        CREATE VIEW mine AS SELECT participant_id FROM {relation};
        CREATE MATERIALIZED VIEW baseline AS TABLE mine;
        CREATE FUNCTION ids() RETURNS SETOF bigint
          BEGIN ATOMIC SELECT participant_id FROM {relation}; END;
        CREATE TABLE whole AS SELECT one FROM {relation} one""")


def answers(session):
    """First of those that read it, and then of those that hold copies."""
    sources = "mine", "ids()", "baseline", "whole WHERE (one).participant_id > 0"
    return [count(session, source) for source in sources]


def let_it_clear_away(cluster):
    cluster.run("group add", "passing")
    cluster.run("group remove", "passing")


@pytest.mark.parametrize("kind", ["TABLE", "VIEW"])
def test_work_outlasts_other_columns_and_an_unshare(cluster, kind):
    group = f"{kind.lower()}s"
    with add_team(cluster, group)() as ana:

        def offer(columns, rows):
            ana.execute(f"""
                CREATE {kind} chosen AS SELECT {columns} FROM generate_series(1, {rows}) n;
                SELECT shellcube.share('chosen', '{group}'); DROP {kind} chosen""")
            let_it_clear_away(cluster)

        offer("n AS participant_id", 5)
        build_on(ana, f"{group}.chosen")
        offer("true AS treated, n AS participant_id", 6)
        assert answers(ana) == ["42P01", "42P01", 5, 5]
        offer("n AS participant_id", 7)
        assert answers(ana) == [7, 7, 5, 5]
        ana.execute(f"SELECT shellcube.unshare('chosen', '{group}')")
        let_it_clear_away(cluster)
        assert answers(ana) == ["42P01", "42P01", 5, 5]
        offer("n AS participant_id", 8)
        assert answers(ana) == [8, 8, 5, 5]

        for name in "chosen", "cohort":
            ana.execute(f"SELECT shellcube.unshare('{name}', '{group}')")
        cluster.run("group remove", group)
        cluster.run("group add", group, f"{group}_ana")
        offer("n AS participant_id", 9)
        assert answers(ana) == ["42501", "42501", 5, 5]
        ana.execute("DROP VIEW mine CASCADE; DROP FUNCTION ids; DROP TABLE whole")
    wait_until(lambda: f"{group}_removed" not in str(cluster.query("SELECT rolname FROM pg_roles")))


def test_work_comes_back_after_a_view_has_had_fewer_columns_or_more_decimals(cluster):
    with add_team(cluster, "doses")() as ana:

        def offer(columns):
            ana.execute(f"""
                CREATE VIEW given AS SELECT {columns};
                SELECT shellcube.share('given', 'doses'); DROP VIEW given""")

        offer(both := "1::numeric(8,2) AS dose, 2 AS days")
        ana.execute("CREATE MATERIALIZED VIEW mine AS SELECT dose FROM doses.given")
        for columns in "1::numeric(8,2) AS dose", "0.0049::numeric(8,4) AS dose, 2 AS days":
            offer(columns)
            with pytest.raises(errors.UndefinedTable):
                ana.execute("REFRESH MATERIALIZED VIEW mine")
            offer(both)
            ana.execute("REFRESH MATERIALIZED VIEW mine")


def test_work_comes_back_after_a_view_has_had_more_columns(cluster):
    with add_team(cluster, "longer")() as ana:
        for number, columns in enumerate(["1 AS dose", "1 AS dose, 2 AS days", "1 AS dose"]):
            ana.execute(f"""
                CREATE VIEW given AS SELECT {columns};
                SELECT shellcube.share('given', 'longer'); DROP VIEW given""")
            ana.execute(f"CREATE VIEW mine{number} AS SELECT dose FROM longer.given")
        assert ana.execute("TABLE mine0").fetchall() == [(1,)]


def test_work_follows_a_view_whenever_it_begins_with_the_old_columns(cluster):
    with add_team(cluster, "growing")() as ana:

        def offer(columns, rows):
            ana.execute(f"""
                CREATE VIEW given AS
                  SELECT n AS participant_id {columns} FROM generate_series(1, {rows}) n;
                SELECT shellcube.share('given', 'growing'); DROP VIEW given""")
            let_it_clear_away(cluster)

        offer("", 5)
        build_on(ana, "growing.given")
        offer(", 2 AS days", 6)
        ana.execute(
            "CREATE VIEW later AS SELECT days FROM growing.given JOIN mine USING (participant_id)"
        )
        for rows, columns in enumerate(["", ", 2 AS days", "", ", 'x' AS days", ", 3 AS days"], 7):
            offer(columns, rows)
            assert answers(ana) == [rows, rows, 5, 5]
            assert count(ana, "later") == (rows if rows in (8, 11) else "42P01")
        ana.execute("REFRESH MATERIALIZED VIEW baseline")
        assert count(ana, "baseline") == 11


def offer_view(session, group, columns):
    session.execute(f"""
        CREATE VIEW given AS SELECT {columns};
        SELECT shellcube.share('given', '{group}'); DROP VIEW given""")


def test_views_of_whole_rows_come_back_unless_they_need_the_type(cluster):
    values = {
        "to_jsonb(t)": [({"a": 3},)],
        "t::text": [("(3)",)],
        "count(t)": [(1,)],
        "json_agg(t)": [([{"a": 3}],)],
        "t IS NULL": [(False,)],
        "t": "42P01",
        "array_agg(t)": "42P01",
    }
    with add_team(cluster, "rowed")() as ana:
        offer_view(ana, "rowed", "1 AS a")
        for n, value in enumerate(values):
            ana.execute(f"CREATE VIEW rowed{n} AS SELECT {value} AS v FROM rowed.given t")
        offer_view(ana, "rowed", "2 AS a, 2 AS b")
        ana.execute("CREATE VIEW of_both AS SELECT to_jsonb(t) FROM rowed.given t")
        offer_view(ana, "rowed", "3 AS a")
        got = [outcome(ana, f"TABLE rowed{n}") for n in range(len(values))]
        assert got == list(values.values())
        assert outcome(ana, "TABLE of_both") == "42P01"


def function_after_shares(session, group, first, *later):
    """It returns the rows of the view as that was first shared."""
    for number, columns in enumerate([first, *later]):
        offer_view(session, group, columns)
        if number == 0:
            session.execute(f"""CREATE FUNCTION given() RETURNS SETOF {group}.given
                LANGUAGE sql AS 'TABLE {group}.given'""")
    return session.execute("SELECT * FROM given()").fetchall()


def test_a_function_does_not_exchange_the_columns_of_a_reordered_view(cluster):
    with (
        add_team(cluster, "turned")() as ana,
        pytest.raises(errors.UndefinedTable, match="returns the rows"),
    ):
        function_after_shares(ana, "turned", "170 AS cm, 60 AS kg", "60 AS kg, 170 AS cm")


def test_nor_does_one_that_gives_those_rows_inside_its_results(cluster):
    reads = ["(r).cm FROM one()", "(r).cm FROM many()", "(list())[1].cm", "(paired()).r.cm"]
    with add_team(cluster, "nested")() as ana:
        offer_view(ana, "nested", "170 AS cm, 60 AS kg")
        ana.execute("""
            CREATE FUNCTION one(OUT r nested.given, OUT n int) LANGUAGE plpgsql
              AS 'BEGIN SELECT * INTO r FROM nested.given; END';
            CREATE FUNCTION many() RETURNS TABLE (r nested.given, n int) LANGUAGE plpgsql
              AS 'BEGIN FOR r IN TABLE nested.given LOOP RETURN NEXT; END LOOP; END';
            CREATE FUNCTION list() RETURNS nested.given[] LANGUAGE plpgsql
              AS 'BEGIN RETURN ARRAY(SELECT t FROM nested.given t); END';
            CREATE TYPE pair AS (r nested.given, n int);
            CREATE FUNCTION paired() RETURNS pair LANGUAGE plpgsql
              AS 'DECLARE p pair; BEGIN p.r := (SELECT t FROM nested.given t); RETURN p; END'""")
        assert [outcome(ana, f"SELECT {read}") for read in reads] == [[(170,)]] * 4
        offer_view(ana, "nested", "60 AS kg, 170 AS cm")
        assert [outcome(ana, f"SELECT {read}") for read in reads] == ["42P01"] * 4


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^a weight is given as a height"),
    reason="journal/bugs/functions-rows-in-the-wrong-columns.md",
)
def test_nor_does_one_that_holds_those_rows_in_a_variable(cluster):
    with add_team(cluster, "holding")() as ana:
        offer_view(ana, "holding", "170 AS cm, 60 AS kg")
        ana.execute("""CREATE DOMAIN sized AS holding.given;
            CREATE FUNCTION height() RETURNS int LANGUAGE plpgsql
              AS 'DECLARE r sized; BEGIN SELECT * INTO r FROM holding.given; RETURN r.cm; END'""")
        offer_view(ana, "holding", "60 AS kg, 170 AS cm")
        assert outcome(ana, "SELECT height()") != [(60,)], "a weight is given as a height"


@pytest.mark.xfail(
    strict=True,
    raises=errors.UndefinedTable,
    reason="journal/bugs/gateway-dropped-analysts-views.md",
)
def test_a_function_of_whole_rows_comes_back_after_a_view_has_had_more_columns(cluster):
    with add_team(cluster, "wholes")() as ana:
        assert function_after_shares(ana, "wholes", "1 AS a", "1 AS a, 2 AS b", "1 AS a") == [(1,)]


def test_work_outlasts_a_fact_table_and_a_shared_view_of_it(cluster):
    add_table(cluster, "pilot")
    with add_team(cluster, "trial")() as ana, add_analyst(cluster, "bo", "pilot")() as bo:
        cluster.run("grant", "--group", "trial", "--table", "pilot")
        ana.execute("CREATE VIEW seen AS TABLE pilot; SELECT shellcube.share('seen', 'trial')")
        build_on(ana, "trial.seen")
        build_on(bo, "pilot")
        cluster.run("drop", "--table", "pilot")
        let_it_clear_away(cluster)
        assert answers(ana) == answers(bo) == ["42P01", "42P01", 2, 2]
        listed = "SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace"
        assert "dropped" not in str(cluster.query(listed))
        with pytest.raises(errors.FeatureNotSupported, match="has been dropped"):
            ana.execute("SELECT shellcube.share('seen', 'trial')")
        add_table(cluster, "pilot")
        cluster.run("grant", "--group", "trial", "--table", "pilot")
        assert answers(ana) == [2, 2, 2, 2]


@contextmanager
def stalled_withdrawal(cluster, table, participant):
    """The gateway stops between deleting the table's old rows and reading its new ones."""
    with cluster.connect() as admin:
        admin.execute(f"""
            CREATE TABLE IF NOT EXISTS gate (); INSERT INTO gate DEFAULT VALUES;
            CREATE OR REPLACE FUNCTION stall() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS
              'BEGIN WHILE EXISTS (TABLE public.gate) LOOP PERFORM pg_sleep(0.05); END LOOP;
               RETURN NULL; END';
            CREATE OR REPLACE TRIGGER stall AFTER DELETE ON {table} EXECUTE FUNCTION stall()""")
        command = cluster.spawn("withdraw", "--table", "visits", participant)
        try:
            asleep = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
            wait_until(lambda: admin.execute(asleep).fetchall())
            yield command
        finally:
            admin.execute("DELETE FROM gate")


def test_a_fill_holds_up_only_its_own_tables_readers(cluster):
    connect, outsider = add_team(cluster, "slow"), add_analyst(cluster, "cy", "visits")
    with connect() as ana, outsider() as cy:
        share(ana, "scores", LARGE, "slow", IDS)
        with stalled_withdrawal(cluster, "slow.scores", 200) as command:
            assert count(cy, "visits") == 2
            assert count(ana, "slow.cohort") == 299
            cluster.run("revoke", "--user", "cy", "--table", "visits")
            assert count(cy, "visits") == "42501"
            share(ana, "others", LARGE, "slow", IDS)
            assert count(ana, "slow.others") == ROWS - 1
            ana.execute("SET statement_timeout = 300")
            assert count(ana, "slow.scores") == "57014"
            assert command.poll() is None
            assert not cluster.status()["purged"]
    with connect() as ana:
        assert count(ana, "slow.scores") == ROWS - 1
        assert command.wait() == 0
        with stalled_withdrawal(cluster, "slow.scores", 201) as command:
            ana.execute("SELECT shellcube.unshare('scores', 'slow')")
            assert command.wait() == 0
        assert count(ana, "slow.scores") == "42P01"


def test_the_rows_of_a_table_that_stays_for_a_view_go(cluster):
    connect = add_team(cluster, "kept")
    with connect() as ana, connect() as holder, cluster.connect() as admin:
        ana.execute("CREATE VIEW mine AS TABLE kept.cohort")
        [(table,)] = admin.execute("SELECT 'kept.cohort'::regclass::oid")
        holder.execute("BEGIN; TABLE mine")
        ana.execute("SELECT shellcube.unshare('cohort', 'kept')")
        cluster.run("withdraw", "--table", "visits", 250)
        wait_until(lambda: cluster.status()["purged"], timeout=120)
        deleted = (
            f"SELECT pg_stat_get_tuples_deleted({table}) = pg_stat_get_tuples_inserted({table})"
        )
        wait_until(lambda: admin.execute(deleted).fetchone() == (True,))
        holder.execute("COMMIT")
        wait_until(lambda: admin.execute(f"SELECT pg_relation_size({table})").fetchone() == (0,))


def test_work_outlasts_a_fill_that_fails(cluster):
    connect = add_team(cluster, "large")
    with connect() as ana:
        share(ana, "scores", LARGE, "large", IDS)
        build_on(ana, "large.scores")
        rows = count(ana, "mine")
    nodes = [node["name"] for node in cluster.status()["nodes"]]
    with stalled_withdrawal(cluster, "large.scores", 1000) as command:
        cluster.kill(*nodes)
    failed = "SELECT 1 FROM pg_stat_activity WHERE query ~ '^ROLLBACK TO part'"
    wait_until(lambda: "large.scores" in cluster.log("gateway-0") or cluster.query(failed))
    cluster.up()
    command.wait()
    cluster.wait_until_healthy()
    with connect() as ana:
        wait_until(lambda: count(ana, "large.scores") == rows - 1)
        assert answers(ana) == [rows - 1, rows - 1, rows, rows]


def test_a_table_that_cannot_be_filled_is_not_read(cluster):
    with add_team(cluster, "stuck")() as ana, cluster.connect() as admin:
        share(ana, "scores", LARGE, "stuck", IDS)
        build_on(ana, "stuck.scores")
        rows = count(ana, "mine")
        admin.execute("ALTER TABLE stuck.scores ADD CONSTRAINT no_room CHECK (false) NOT VALID")
        ana.execute("DROP TABLE scores")
        share(ana, "scores", f"{LARGE} WHERE n > 1", "stuck", IDS)
        assert answers(ana) == ["08006", "08006", rows, rows]
        wait_until(lambda: "stuck.scores" in str(cluster.status()["problems"]))
        admin.execute("ALTER TABLE stuck.scores DROP CONSTRAINT no_room")
        wait_until(lambda: answers(ana) == [rows - 1, rows - 1, rows, rows])


def test_a_large_tables_rows_go_only_to_a_file_that_a_purge_would_find_after_a_crash(cluster):
    with add_team(cluster, "fresh")() as ana, cluster.connect() as admin:
        admin.execute(f"""
            CREATE TABLE makers (maker xid8);
            CREATE FUNCTION note_maker() RETURNS event_trigger SECURITY DEFINER LANGUAGE plpgsql AS
              'BEGIN INSERT INTO public.makers VALUES (pg_current_xact_id()); END';
            CREATE TABLE scores AS {LARGE};
            CREATE EVENT TRIGGER made ON ddl_command_end WHEN tag IN ('CREATE TABLE', 'GRANT')
              EXECUTE FUNCTION note_maker()""")
        admin.execute("SELECT shellcube.share('scores', 'fresh', %s)", [json.dumps(IDS)])
        admin.execute("DROP EVENT TRIGGER made")
        # The grant is in the transaction that has the rows.
        assert admin.execute("SELECT count(*), count(DISTINCT maker) FROM makers").fetchone() == (
            2,
            2,
        )
        assert count(ana, "fresh.scores WHERE participant_id > 5000") == ROWS - 5000
