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
        if kind == "VIEW":
            ana.execute(f"SELECT shellcube.unshare('chosen', '{group}')")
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


def offer_view(session, group, columns):
    session.execute(f"""
        CREATE VIEW given AS SELECT {columns};
        SELECT shellcube.share('given', '{group}'); DROP VIEW given""")


def reorder(session, group):
    with pytest.raises(errors.InvalidTableDefinition):
        offer_view(session, group, "60 AS kg, 170 AS cm")
    session.execute(f"SELECT shellcube.unshare('given', '{group}')")
    offer_view(session, group, "60 AS kg, 170 AS cm")


def test_a_view_with_dependents_only_gains_columns_at_its_end(cluster):
    with add_team(cluster, "growing")() as ana:
        offer_view(ana, "growing", "2 AS b, 1 AS a")
        offer_view(ana, "growing", "1 AS a")
        ana.execute("""
            CREATE VIEW mine AS SELECT a FROM growing.given;
            CREATE FUNCTION given() RETURNS SETOF growing.given
              LANGUAGE sql AS 'TABLE growing.given'""")
        offer_view(ana, "growing", "3 AS a, 2 AS b")
        for columns in "4 AS a", "2 AS b, 4 AS a", "4 AS a, 2.5 AS b", "4 AS a, 2 AS c":
            with pytest.raises(errors.InvalidTableDefinition, match="other objects depend"):
                offer_view(ana, "growing", columns)
        assert outcome(ana, "TABLE mine") == [(3,)]
        assert outcome(ana, "SELECT * FROM given()") == [(3, 2)]


def test_work_comes_back_after_a_view_has_had_other_columns_or_more_decimals(cluster):
    both = "1::numeric(8,2) AS dose, 2 AS days"
    with add_team(cluster, "doses")() as ana:
        offer_view(ana, "doses", both)
        ana.execute("CREATE MATERIALIZED VIEW mine AS SELECT dose FROM doses.given")
        for columns in "1::numeric(8,2) AS dose", "0.0049::numeric(8,4) AS dose, 2 AS days":
            with pytest.raises(errors.InvalidTableDefinition):
                offer_view(ana, "doses", columns)
            ana.execute("SELECT shellcube.unshare('given', 'doses')")
            offer_view(ana, "doses", columns)
            assert outcome(ana, "REFRESH MATERIALIZED VIEW mine") == "42P01"
            offer_view(ana, "doses", both)
            ana.execute("REFRESH MATERIALIZED VIEW mine")
            assert outcome(ana, "TABLE mine") == [(1,)]


def test_a_view_that_a_transaction_holds_is_replaced_for_everybody(cluster):
    connect = add_team(cluster, "busy")
    with connect() as ana, connect() as holder:
        offer_view(ana, "busy", "1 AS a")
        ana.execute(
            "CREATE VIEW above AS TABLE busy.given; SELECT shellcube.share('above', 'busy')"
        )
        ana.execute("DROP VIEW above")
        holder.execute("BEGIN; TABLE busy.above")
        offer_view(ana, "busy", "2 AS a")
        for session in ana, holder:
            assert outcome(session, "TABLE busy.given") == [(2,)]
            assert outcome(session, "TABLE busy.above") == [(2,)]
        # An analyst's own view can follow only if it is replaced in place.
        ana.execute("CREATE VIEW mine AS TABLE busy.given")
        offer_view(ana, "busy", "3 AS a")
        for view in "mine", "busy.given", "busy.above":
            assert outcome(ana, f"TABLE {view}") == [(3,)]
        assert outcome(holder, "SELECT 1") == "57P01"


def test_no_function_exchanges_the_columns_of_a_reordered_view(cluster):
    reads = ["(r).cm FROM one()", "(r).cm FROM many()", "(list())[1].cm", "(paired()).r.cm"]
    reads.append("cm FROM every()")
    with add_team(cluster, "nested")() as ana:
        offer_view(ana, "nested", "170 AS cm, 60 AS kg")
        ana.execute("""
            CREATE FUNCTION every() RETURNS SETOF nested.given LANGUAGE sql AS 'TABLE nested.given';
            CREATE FUNCTION one(OUT r nested.given, OUT n int) LANGUAGE plpgsql
              AS 'BEGIN SELECT * INTO r FROM nested.given; END';
            CREATE FUNCTION many() RETURNS TABLE (r nested.given, n int) LANGUAGE plpgsql
              AS 'BEGIN FOR r IN TABLE nested.given LOOP RETURN NEXT; END LOOP; END';
            CREATE FUNCTION list() RETURNS nested.given[] LANGUAGE plpgsql
              AS 'BEGIN RETURN ARRAY(SELECT t FROM nested.given t); END';
            CREATE TYPE pair AS (r nested.given, n int);
            CREATE FUNCTION paired() RETURNS pair LANGUAGE plpgsql
              AS 'DECLARE p pair; BEGIN p.r := (SELECT t FROM nested.given t); RETURN p; END'""")
        assert [outcome(ana, f"SELECT {read}") for read in reads] == [[(170,)]] * len(reads)
        reorder(ana, "nested")
        assert [outcome(ana, f"SELECT {read}") for read in reads] == ["42P01"] * len(reads)


def test_nor_does_one_that_holds_those_rows_in_a_variable(cluster):
    with add_team(cluster, "holding")() as ana:
        offer_view(ana, "holding", "170 AS cm, 60 AS kg")
        ana.execute("""CREATE DOMAIN sized AS holding.given;
            CREATE FUNCTION height() RETURNS int LANGUAGE plpgsql
              AS 'DECLARE r sized; BEGIN SELECT * INTO r FROM holding.given; RETURN r.cm; END'""")
        reorder(ana, "holding")
        assert outcome(ana, "SELECT height()") == "42P01"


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
        command = cluster.spawn("withdraw", "--table", "visits", "--allow-unknown", participant)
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
        cluster.run("withdraw", "--table", "visits", "--allow-unknown", 250)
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
        # Its reader must try again while the gateway is taking the withdrawal up.
        assert wait_until(lambda: {count(ana, "baseline")} - {"40001"}) == {rows - 1}
        assert answers(ana) == [rows - 1, rows - 1, rows - 1, rows]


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
