"""Epochs, cursors, cancelling, limits, EXPLAIN and the views, as an SQL client meets them."""

import json
import threading

import psycopg
import pytest
from psycopg import errors

import sql_table
from harness import wait_until

READ = "SELECT shellcube.epoch(), count(*) FROM visits"


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    return sql_table.fill(make_module_cluster(nodes=3, disks=1))


@pytest.fixture
def session(facts):
    with facts.connect() as connection:
        connection.execute("SET shellcube.result_cache = off")
        yield connection


def one(session, sql, parameters=None):
    return session.execute(sql, parameters).fetchone()


def load_row(cluster, label="x"):
    """Commits one more fact, and returns the epoch."""
    name = f"batch-{cluster.status()['epoch']}"
    path = cluster.folder / f"{name}.csv"
    values = ["1", label] + [""] * (len(sql_table.COLUMNS) - 2)
    path.write_text(f"{sql_table.HEADER}\n{','.join(values)}\n")
    return cluster.load("visits", name, "--again", path)


def scan_of(session, sql, options="COSTS false"):
    plan = one(session, f"EXPLAIN ({options}, FORMAT json) {sql}")[0][0]["Plan"]
    while "Path" not in plan:
        plan = plan["Plans"][0]
    return plan


def test_each_statement_reads_the_newest_epoch(facts, session):
    with session.transaction():
        _, rows = one(session, READ)
        epoch = load_row(facts)
        assert one(session, READ) == (epoch, rows + 1)


@pytest.mark.parametrize("first", [READ, "SELECT shellcube.epoch()"])
def test_repeatable_read_keeps_the_epoch_of_its_first_read(facts, session, first):
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    epoch = load_row(facts)
    before = facts.query(READ)[0]
    session.execute(f"SAVEPOINT early; {first}; ROLLBACK TO early")
    load_row(facts)
    assert one(session, READ) == before == (epoch, before[1])
    session.execute("COMMIT")
    assert one(session, READ) == (epoch + 1, before[1] + 1)


@pytest.mark.parametrize("kind", ["CURSOR", "SCROLL CURSOR WITH HOLD"])
def test_a_cursor_keeps_the_epoch_of_its_declaration(facts, session, kind):
    before = one(session, READ)
    session.execute(f"BEGIN; DECLARE open {kind} FOR {READ}")
    epoch = load_row(facts)
    assert one(session, READ)[0] == epoch
    if "HOLD" in kind:
        session.execute("COMMIT")
    assert one(session, "FETCH open") == before


def test_a_function_reads_the_epoch_of_the_statement_that_calls_it(facts, session):
    session.execute(
        "CREATE FUNCTION pg_temp.later() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN "
        "PERFORM pg_advisory_lock(7); RETURN (SELECT count(*) FROM visits); END $$"
    )
    waiting = "SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"
    with facts.connect() as holder:
        holder.execute("SELECT pg_advisory_lock(7)")
        session.pgconn.send_query(b"SELECT count(*), pg_temp.later() FROM visits")
        wait_until(lambda: holder.execute(waiting).rowcount)
        load_row(facts)
    result = session.pgconn.get_result()
    session.pgconn.get_result()
    assert result.get_value(0, 0) == result.get_value(0, 1)


def test_a_kept_plan_finds_members_that_came_later(facts, session):
    session.execute("PREPARE new AS SELECT count(*) FROM visits WHERE upper(region) = 'NEW'")
    assert one(session, "EXECUTE new") == (0,)
    load_row(facts, "new")
    assert one(session, "EXECUTE new") == (1,)


def test_a_kept_plan_notices_that_a_joined_table_has_gained_repeats(session):
    session.execute("CREATE TEMPORARY TABLE codes AS SELECT 'A1' AS code, 2 AS weight")
    session.execute("PREPARE joined AS SELECT sum(weight) FROM visits JOIN codes ON dx = code")
    (once,) = one(session, "EXECUTE joined")
    session.execute("INSERT INTO codes TABLE codes")
    assert one(session, "EXECUTE joined") == (2 * once,)


def test_timeouts_and_cancels_stop_a_request_and_leave_the_session_usable(make_cluster):
    """The watcher needs a quorum of witnesses, so only one run's holders are paused."""
    facts = sql_table.fill(make_cluster(nodes=7, disks=1))
    facts.kill("controller-0", "controller-1", "controller-2")
    runs = sorted(facts.folder.glob("data/node-*/*/files-v1/1-1-*"))
    digest = runs[0].name.split("-")[3]
    nodes = {run.parts[-4] for run in runs if run.name.split("-")[3] == digest}
    hard = "SELECT count(DISTINCT pid) FROM visits WHERE cost > 1"
    running = "SELECT user_name IS NOT NULL, table_name, query FROM shellcube.queries"
    with facts.connect() as session, facts.connect() as watcher:
        session.execute("SET shellcube.result_cache = off")
        expected = one(session, hard)
        for connection in session, watcher:
            connection.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {READ}; SAVEPOINT kept")
        facts.pause(*nodes)
        try:
            with pytest.raises(errors.QueryCanceled, match="timeout"):
                session.execute(f"SET LOCAL statement_timeout = 200; {hard}")
            session.execute("ROLLBACK TO kept")
            wait_until(lambda: not watcher.execute(running).fetchall())

            def cancel_once_seen():
                wait_until(lambda: watcher.execute(running).fetchall())
                session.cancel()

            threading.Thread(target=cancel_once_seen).start()
            with pytest.raises(errors.QueryCanceled, match="user request"):
                session.execute(hard)
            wait_until(lambda: not watcher.execute(running).fetchall())
        finally:
            facts.resume(*nodes)
        session.execute("ROLLBACK TO kept")
        assert one(session, hard) == expected


@pytest.mark.parametrize(
    ("sql", "named"),
    [
        ("SELECT string_agg(dx, ',') FROM visits", r"string_agg\(dx"),
        ("SELECT count(*) FROM visits WHERE clock_timestamp() > day", r"clock_timestamp\(\)"),
        ("SELECT array_agg(dx) FROM (SELECT * FROM visits) v GROUP BY sex", r"array_agg\(dx\)"),
        ("SELECT count(*) FROM visits a JOIN visits b USING (cost)", "a join of facts to facts"),
        ("SELECT pid FROM visits", r"needs 3\d\d\d rows"),
        ("SELECT pid FROM visits LIMIT 101", "the limit is 100"),
    ],
)
def test_streaming_past_the_limit_names_the_obstacle(session, sql, named):
    session.execute("SET shellcube.max_streamed_rows = 100")
    with pytest.raises(errors.ProgramLimitExceeded, match=named):
        session.execute(sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM visits LIMIT 100",
        "SELECT * FROM visits ORDER BY day, pid LIMIT 20",
        "SELECT * FROM visits ORDER BY cost * minutes DESC NULLS LAST LIMIT 20",
        "SELECT * FROM (SELECT * FROM visits ORDER BY big) v WHERE smoker LIMIT 20 OFFSET 5",
        "SELECT * FROM visits LEFT JOIN (VALUES ('A1', 1)) c (dx) USING (dx) ORDER BY big LIMIT 9",
        "SELECT * FROM (SELECT * FROM visits ORDER BY cost) wrapped LIMIT 20",
        "SELECT * FROM visits WHERE dx = 'A1' AND smoker",
        "SELECT * FROM visits JOIN people ON pid = id",
        "SELECT id, cost FROM people LEFT JOIN visits ON id = pid",
        "SELECT string_agg(dx, '') FROM visits WHERE pid IN "
        "(SELECT pid FROM visits GROUP BY 1 HAVING count(*) = 1)",
    ],
)
def test_only_the_facts_that_matter_are_streamed(session, sql):
    session.execute("CREATE TEMPORARY TABLE people AS SELECT 680 AS id UNION SELECT 1380")
    session.execute("SET shellcube.max_streamed_rows = 100")
    assert session.execute(sql).fetchall()


def test_explain_shows_what_is_pushed_and_the_path(session):
    sql = "SELECT region, sum(cost) FROM visits WHERE clinic = 'c1' GROUP BY ROLLUP (1)"
    scan = scan_of(session, sql)
    assert scan["Pushed Filter"] == ["(clinic = 'c1'::text)"]
    assert (scan["Pushed Keys"], scan["Pushed Aggregates"]) == (["region"], ["sum(cost)"])
    assert scan["Pushed Sets"] == ["()", "(region)"]
    assert scan["Path"] == "cube" and "Nodes Asked" not in scan
    session.execute("SET shellcube.use_cubes = off")
    scan = scan_of(session, sql, "ANALYZE")
    assert scan["Path"] == "assembly" and scan["Epoch"] == one(session, READ)[0]
    assert scan["Nodes Asked"] > 0 and scan["Fragments Read"] > 0 and scan["Gather Time"] > 0
    assert {"Fragments Skipped", "Hedges", "Backend Time", "Finish Time"} <= scan.keys()


@pytest.mark.parametrize(
    ("sql", "most"),
    [
        (
            "SELECT pid, day, sum(cost) FROM visits GROUP BY 1, 2 ORDER BY 3 LIMIT 5",
            9,
        ),
        ("SELECT pid, avg(lab) FROM visits GROUP BY 1 ORDER BY 2 LIMIT 5", 9),
        ("SELECT day FROM visits GROUP BY 1 HAVING count(*) > 7", 20),
        ("SELECT pid FROM visits GROUP BY 1 HAVING count(*) * 2 > 60", 20),
        ("SELECT * FROM (SELECT dx, count(*) FROM visits GROUP BY 1) d WHERE dx < 'A2'", 2),
    ],
)
def test_groups_that_cannot_be_in_the_result_stay_out_of_postgres(session, sql, most):
    scan = scan_of(session, sql, "ANALYZE")
    assert 0 < scan["Actual Rows"] + scan.get("Rows Removed by Filter", 0) <= most


def test_views_describe_the_cluster(session):
    def rows(sql):
        return session.execute(sql).fetchall()

    assert rows("SELECT * FROM shellcube.tables") == [("visits", one(session, READ)[1])]
    assert rows("SELECT levels FROM shellcube.dimensions WHERE dimension = 'time'") == [
        (["year", "day"],)
    ]
    assert rows("SELECT depth, data_type FROM shellcube.levels WHERE level = 'day'") == [
        (2, "date")
    ]
    assert rows("SELECT count(*) FROM shellcube.columns WHERE role = 'measure'") == [(5,)]
    assert rows("SELECT DISTINCT unnest(dimensions) FROM shellcube.groups ORDER BY 1") == rows(
        "SELECT dimension FROM shellcube.dimensions ORDER BY 1"
    )
    members = "SELECT path, facts FROM shellcube.members WHERE level = 'clinic' ORDER BY 1"
    assert rows(members) == rows(
        "SELECT ARRAY[region, clinic], count(*) FROM visits GROUP BY 1 ORDER BY 1"
    )
    first = "SELECT facts, retracted, committed_at > now() - interval '1 hour' "
    assert rows(f"{first} FROM shellcube.batches WHERE batch = 'first'") == [(3000, False, True)]
    assert rows("SELECT node FROM shellcube.nodes ORDER BY 1") == [(f"node-{i}",) for i in range(3)]


@pytest.fixture(scope="module")
def analyst(facts):
    password = facts.run("user add", "ana").stdout.strip()
    facts.run("grant", "--user", "ana", "--table", "visits", "--columns", "pid,sex,clinic")
    with facts.connect(user="ana", password=password) as connection:
        connection.execute("CREATE TEMPORARY TABLE codes AS SELECT 'A1' AS code")
        yield connection


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) FROM visits WHERE {} = 'A1'",
        "SELECT count(*) FILTER (WHERE {} = 'A1') FROM visits",
        "SELECT count(*) FROM visits GROUP BY ROLLUP ({})",
        "SELECT count(*) FROM (SELECT {} FROM visits) unused",
        "SELECT count(*) FROM visits WHERE pid IN (SELECT pid FROM visits WHERE {} = 'A1')",
        "SELECT count(*) FROM visits v WHERE EXISTS (SELECT {} FROM visits WHERE pid = v.pid)",
        "SELECT pid FROM visits EXCEPT SELECT pid FROM visits WHERE {} = 'A1'",
        "WITH c AS (SELECT max({}) m FROM visits GROUP BY pid) SELECT count(m) FROM c",
        "SELECT count(*) FROM visits JOIN codes ON {} = code",
        "SELECT count(*) FROM (SELECT DISTINCT pid, {0} FROM visits) p GROUP BY {0}",
        "SELECT count(pid) FROM codes LEFT JOIN visits ON {} = code",
        "SELECT count(*) FROM (SELECT sex FROM visits UNION ALL SELECT {} FROM visits) both_ways",
        "SELECT DISTINCT ON (pid) sex FROM visits ORDER BY pid, {}",
        "SELECT sex FROM visits ORDER BY {} LIMIT 1",
        "SELECT (SELECT count(*) FROM visits WHERE {} = code) FROM codes WHERE false",
        "EXPLAIN SELECT count(*) FROM visits WHERE {}::int > 0",
    ],
)
def test_column_grants_hold_under_every_rewrite(analyst, sql):
    analyst.execute(sql.format("clinic"))
    with pytest.raises(errors.InsufficientPrivilege):
        analyst.execute(sql.format("dx"))


def test_a_view_is_checked_as_itself_and_its_table_as_its_owner(session, analyst):
    session.execute("CREATE VIEW public.costs AS SELECT sex, cost, lab FROM visits WHERE smoker")
    session.execute("GRANT SELECT (cost) ON costs TO ana")
    analyst.execute("PREPARE total AS SELECT sum(cost) FROM costs")
    assert one(analyst, "EXECUTE total") == one(
        session, "SELECT sum(cost) FROM visits WHERE smoker"
    )
    with pytest.raises(errors.InsufficientPrivilege):
        analyst.execute("SELECT sum(lab) FROM costs")
    session.execute("REVOKE SELECT (cost) ON costs FROM ana")
    with pytest.raises(errors.InsufficientPrivilege):
        analyst.execute("EXECUTE total")


def test_planning_reads_no_table_through_a_view_that_is_not_granted(session, analyst):
    session.execute("CREATE TABLE public.secret AS SELECT 'A1' AS code, 'classified' AS note")
    session.execute("CREATE VIEW public.noted AS SELECT * FROM visits JOIN secret ON dx = code")
    with pytest.raises(errors.InsufficientPrivilege):
        analyst.execute("SELECT stddev(cost) FROM noted WHERE date_trunc(note, now()) < now()")


def test_views_show_an_analyst_only_what_is_granted(analyst):
    def column(sql):
        return {value for (value,) in analyst.execute(sql)}

    assert column("SELECT column_name FROM shellcube.columns") == {"pid", "sex", "clinic"}
    assert column("SELECT unnest(dimensions) FROM shellcube.groups") == {"geography", "sex"}
    assert column("SELECT cardinality(path) FROM shellcube.members") == {1}
    with pytest.raises(psycopg.Error):
        analyst.execute("SELECT * FROM shellcube.list_members('visits', 'diagnosis', 'dx')")


def test_the_audit_log_has_each_statement_with_its_user_and_epoch(facts, session, analyst):
    (epoch,) = one(analyst, "SELECT shellcube.epoch()")
    analyst.execute('SELECT count(*) AS "audited" FROM visits WHERE sex = %s', ['"\nF'])
    analyst.execute("SELECT 'audited'; SET application_name = 'audited'")
    with pytest.raises(errors.InsufficientPrivilege):
        analyst.execute("SELECT dx AS audited FROM visits")
    session.execute("CREATE ROLE audited PASSWORD 'hush-hush'")

    text = "".join(path.read_text() for path in sorted(facts.folder.glob("logs/*/audit-*.jsonl")))
    records = [json.loads(line) for line in text.splitlines() if "audited" in line]
    assert [(r["user"] == "ana", r.get("epoch"), r.get("error")) for r in records] == [
        (True, epoch, None),
        (True, None, None),
        (True, None, None),
        (True, None, "42501"),
        (False, None, None),
    ]
    assert records[0]["parameters"] == "$1 = '\"\nF'"
    assert "hush" not in text


@pytest.mark.parametrize("columns", ["", "(sex, cost)"])
def test_copy_takes_a_table_by_name(session, columns):
    def lines(source):
        with session.cursor().copy(f"COPY {source} TO STDOUT (FORMAT csv, HEADER)") as copy:
            return sorted(map(bytes, copy))

    assert lines(f"visits {columns}") == lines(f"(SELECT {columns[1:-1] or '*'} FROM visits)")


def test_long_lists_work_and_deep_expressions_are_refused(session):
    everyone = one(session, "SELECT count(*) FROM visits")
    ids = "SELECT i FROM generate_series(-20, 500000) i"
    assert one(session, f"SELECT count(*) FROM visits WHERE pid IN ({ids})") == everyone
    assert one(session, f"SELECT count(*) FROM visits JOIN ({ids}) ids ON i = pid") == everyone
    for terms in 90, 900:
        with pytest.raises(errors.ProgramLimitExceeded, match="nested too deeply"):
            session.execute(f"SELECT sum({' + '.join(['cost'] * terms)}) FROM visits")
    assert one(session, "SELECT count(*) FROM visits") == everyone
