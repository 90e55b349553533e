"""The gateway changes columns by DDL, and what was made before goes on reading the facts."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors
from test_column_histories import alter, ask, rebuild
from test_widened_views import add_facts

from analysts import add_analyst
from harness import BIN, LATEST, PREVIOUS, wait_until
from needs import needs_latest, needs_previous
from points import point

WIDER = ["x bigint", "y integer"]
EARLIER = "SELECT FROM pg_class WHERE relname LIKE '{} (earlier%'"
HIDDEN = """SELECT attname FROM pg_attribute JOIN pg_foreign_table ON ftrelid = attrelid
            JOIN pg_depend ON (refobjid, refobjsubid) = (attrelid, attnum) WHERE attisdropped"""
CHECKED = """
    CREATE FUNCTION row_of(p bigint) RETURNS {0} STABLE LANGUAGE sql AS 'SELECT * FROM {0} LIMIT 1';
    CREATE TABLE checked (id bigint CHECK ((row_of(id)).y > 500));
    CREATE TABLE filled (id bigint, y int DEFAULT (row_of(1)).y)"""


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=3, disks=1, gateways=2)


def check_that_no_field_is_taken_for_null(session):
    with pytest.raises((errors.UndefinedTable, errors.InvalidFunctionDefinition)):
        session.execute("INSERT INTO checked VALUES (1)")
    with (
        pytest.raises((errors.UndefinedTable, errors.InvalidFunctionDefinition)),
        session.cursor().copy("COPY filled (id) FROM stdin") as lines,
    ):
        lines.write("1\n")


def test_a_check_or_default_never_takes_a_dropped_column_for_null(cluster):
    add_facts(cluster, "tested")
    with cluster.connect() as session:
        session.execute(CHECKED.format("tested"))
        alter(cluster, "tested", ["x integer"], "--drop", "y")
        check_that_no_field_is_taken_for_null(session)
        assert not ask(session, HIDDEN)


def test_a_dropped_column_is_never_taken_for_a_constant(cluster):
    add_facts(cluster, "keyed")
    readers = [
        "SELECT count(*) FROM {} GROUP BY y",
        "SELECT count(*) FROM {} GROUP BY ROLLUP (d, y)",
        "SELECT count(*) FROM (SELECT DISTINCT d, y FROM {}) s",
        "SELECT DISTINCT ON (y) 1 AS one FROM {}",
        "SELECT x FROM {} ORDER BY y LIMIT 3",
        "SELECT x FROM {} WHERE y IS NULL",
        "SELECT count(*) OVER (PARTITION BY id, y) FROM {}",
        "SELECT rank() OVER (ORDER BY y) FROM {}",
        "SELECT array_agg(x ORDER BY y) FROM {}",
        "SELECT count(DISTINCT y) FROM {}",
        "SELECT count(*) FROM {0} a JOIN {0} b USING (id, y)",
        "SELECT count(*) FROM {} WHERE random() < 2 GROUP BY y",
        "SELECT count(*) FROM (SELECT d, y FROM {0} INTERSECT SELECT d, x FROM {0}) s",
        "WITH s AS MATERIALIZED (TABLE {}) SELECT count(*) FROM s GROUP BY y",
        "SELECT 1 WHERE 1 IN (SELECT y FROM {})",
        "SELECT count(to_jsonb(j)) FROM ({} JOIN (VALUES (1)) v (x) USING (x)) j",
        "SELECT n FROM {}, LATERAL (SELECT y + 1 AS n) s",
        "SELECT count(*) FROM {}, generate_series(1, y)",
        "SELECT count(*) FROM (SELECT generate_series(1, y) FROM {}) s",
        "SELECT count(x) FROM (SELECT x FROM {0} UNION ALL SELECT y FROM {0}) s",
        "SELECT d FROM {} GROUP BY 1 HAVING sum(y) > 0",
    ]
    others = [
        "WITH s AS MATERIALIZED (TABLE {}) SELECT sum(x) FROM s",
        "SELECT x FROM {0} a WHERE EXISTS (SELECT * FROM {0} b WHERE b.x = a.id)",
        "SELECT x FROM (SELECT x, sum(y) OVER (ORDER BY x) FROM {}) s",
        "SELECT d, sum(x), count(DISTINCT id) FROM {} GROUP BY 1",
        "SELECT x FROM (SELECT * FROM {} ORDER BY x LIMIT 3) s",
        "SELECT s FROM (SELECT d, sum(x) s, sum(y) FROM {} GROUP BY 1) g",
        "SELECT count(*) FROM {0} a JOIN {0} b USING (id)",
    ]
    cluster.run("group add", "keys")
    with cluster.connect() as session:
        session.execute("CREATE VIEW keys AS TABLE keyed; SELECT shellcube.share('keys', 'keys')")
        alter(cluster, "keyed", ["x integer"], "--drop", "y")
        for view in "keys", "keys.keys":
            assert [sql for sql in readers if ask(session, sql.format(view)) != "42703"] == []
            for sql in others:
                right = ask(session, sql.replace("sum(y)", "min(x)").format("keyed"))
                assert ask(session, sql.format(view)) == right


def test_an_old_view_is_under_todays_grants_and_policies(cluster):
    add_facts(cluster, "guarded")
    connect = add_analyst(cluster, "ana")
    rights = "--user", "ana", "--table", "guarded"
    cluster.run("grant", *rights, "--columns", "d,x")
    with connect() as ana:
        ana.execute("""
            CREATE VIEW mine AS SELECT d, count(x) FROM guarded GROUP BY 1;
            CREATE VIEW beyond AS SELECT sum(y) FROM guarded;
            CREATE VIEW whole AS SELECT to_jsonb(g) FROM guarded g""")
        before = ask(ana, "TABLE mine")
        alter(cluster, "guarded", WIDER)
        alter(cluster, "guarded", ["x bigint", "y bigint"])
        assert ask(ana, "TABLE mine") == before
        assert ask(ana, "TABLE beyond") == ask(ana, "TABLE whole") == "42501"
        cluster.run("policy add", "p", *rights, "--where", "d=a")
        assert ask(ana, "TABLE mine") == before[:1]
        cluster.run("revoke", *rights)
        assert ask(ana, "TABLE mine") == "42501"
        assert len(cluster.query(EARLIER.format("guarded"))) == 1
        ana.execute("DROP VIEW mine, beyond, whole")
    cluster.run("user remove", "ana")
    wait_until(lambda: not cluster.query(EARLIER.format("guarded")))


def test_a_shared_view_needs_grants_only_on_what_it_reads(cluster):
    add_facts(cluster, "lent")
    connect = add_analyst(cluster, "bo")
    cluster.run("group add", "team", "bo")
    cluster.run("grant", "--group", "team", "--table", "lent", "--columns", "x")
    with connect() as bo:
        bo.execute("""CREATE VIEW third AS SELECT sum(c) / 7 FROM lent l (a, b, c);
                      SELECT shellcube.share('third', 'team')""")
        before = ask(bo, "TABLE team.third")
    alter(cluster, "lent", ["x bigint"], "--drop", "y")
    rebuild(cluster, "gateway-1")
    for gateway in 0, 1:
        with connect(gateway) as bo:
            assert ask(bo, "TABLE team.third") == before != "42501"


def test_what_was_given_in_sql_passes_to_the_new_table(cluster):
    add_facts(cluster, "noted")
    with cluster.connect() as admin:
        admin.execute("""
            CREATE ROLE robot; GRANT SELECT (y) ON noted TO robot;
            COMMENT ON FOREIGN TABLE noted IS 'all'; COMMENT ON COLUMN noted.y IS 'y'""")
        alter(cluster, "noted", ["z integer"], "--drop", "x", "--rename", "y=z")
        assert admin.execute("""
            SELECT obj_description('noted'::regclass), col_description('noted'::regclass, 3),
              has_column_privilege('robot', 'noted', 'z', 'SELECT'),
              has_column_privilege('robot', 'noted', 'd', 'SELECT')""").fetchall() == [
            ("all", "y", True, False)
        ]


def test_a_transaction_has_a_grace_and_later_readers_wait(cluster):
    add_facts(cluster, "busy")
    waiting = "SELECT FROM pg_locks WHERE relation = 'busy'::regclass AND NOT granted"
    with (
        cluster.connect() as brief,
        cluster.connect() as idle,
        cluster.connect() as later,
        cluster.connect() as elsewhere,
        ThreadPoolExecutor() as pool,
    ):
        rows = ask(brief, "SELECT x FROM busy")
        elsewhere.execute("BEGIN; SELECT 1")
        for session in brief, idle:
            session.execute("BEGIN; DECLARE c CURSOR FOR SELECT x FROM busy")
        altering = pool.submit(alter, cluster, "busy", WIDER)
        wait_until(lambda: cluster.query(waiting))
        answer = pool.submit(ask, later, "SELECT x FROM busy")
        assert ask(brief, "FETCH ALL c") == rows
        brief.execute("COMMIT")
        altering.result()
        assert answer.result() == rows
        assert ask(idle, "FETCH c") == "57P01"
        assert ask(brief, "SELECT x FROM busy") == ask(elsewhere, "SELECT x FROM busy") == rows


def test_readers_beside_changes_all_get_their_answers(cluster):
    add_facts(cluster, "crowded")
    connect = add_analyst(cluster, "di", "crowded")
    cluster.run("group add", "crowd", "di")
    sql = "SELECT d, count(x) FROM crowded GROUP BY 1"
    with connect() as di, ThreadPoolExecutor() as pool:
        di.execute(f"CREATE VIEW mine AS {sql}; SELECT shellcube.share('mine', 'crowd')")
        right, is_over = ask(di, sql), False

        def read(statement):
            wrong = set()
            with connect() as session:
                while not is_over:
                    if (answer := ask(session, statement)) != right:
                        wrong.add(str(answer))
            return wrong

        readers = [pool.submit(read, one) for one in (sql, "TABLE mine", "TABLE crowd.mine")]
        try:
            alter(cluster, "crowded", ["x integer", "z integer"], "--rename", "y=z")
            alter(cluster, "crowded", ["x integer", "z integer", "w integer"])
            alter(cluster, "crowded", ["x integer", "z bigint", "w integer"])
            alter(cluster, "crowded", ["x integer", "w integer"], "--drop", "z")
        finally:
            is_over = True
        assert [reader.result() for reader in readers] == [set()] * 3


@pytest.mark.parametrize("step", ["before", "after"])
def test_a_gateway_that_is_killed_in_a_change_finishes_it(cluster, step):
    add_facts(cluster, table := f"killed_{step}")
    connect = add_analyst(cluster, step, table)
    cluster.run("group add", f"{step}s", step)
    with connect(1) as own:
        own.execute(f"""CREATE VIEW mine AS SELECT sum(x) / 7 FROM {table};
                        SELECT shellcube.share('mine', '{step}s')""")
        right = ask(own, "TABLE mine")
    victim = cluster.pid("gateway-1")
    with (
        ThreadPoolExecutor() as pool,
        point(f"mirror.{step}_columns_commit", when=lambda pid: pid == victim) as changing,
    ):
        altering = pool.submit(alter, cluster, table, ["x bigint"], "--drop", "y")
        changing.reached()
        cluster.kill("gateway-1")
        altering.result()
    cluster.start("gateway-1")
    with connect(1) as own:
        assert ask(own, "TABLE mine") == ask(own, f"TABLE {step}s.mine") == right
        described = own.execute(f"TABLE {table}").description
        assert [(one.name, one.type_display) for one in described][2:] == [("x", "int8")]


@needs_latest
def test_hidden_columns_of_an_earlier_release_keep_working(make_cluster):
    cluster = make_cluster(start=False)
    cluster.program = LATEST / "bin/shellcube"
    cluster.up("--nodes", 3, "--disks", 1)
    for table in "read", "unread":
        add_facts(cluster, table)
    with cluster.connect() as session:
        session.execute("CREATE VIEW every AS TABLE read;" + CHECKED.format("read"))
        right = ask(session, "SELECT sum(x) FROM read")
    for table in "read", "unread":
        alter(cluster, table, ["x integer"], "--drop", "y")
    with cluster.connect() as session:
        session.execute("""
            CREATE VIEW whole AS SELECT to_jsonb(u) FROM unread u;
            CREATE FUNCTION every() RETURNS SETOF unread STABLE LANGUAGE sql AS 'TABLE unread'""")
        rows = ask(session, "TABLE whole")
    cluster.down()
    cluster.program = BIN / "shellcube"
    cluster.up()
    with cluster.connect() as session:
        assert not ask(session, HIDDEN)
        check_that_no_field_is_taken_for_null(session)
        for _ in range(2):
            for source in "read", "every", "unread", "every()":
                assert ask(session, f"SELECT sum(x) FROM {source}") == right
            assert ask(session, "SELECT y FROM every") == "42703"
            assert ask(session, "TABLE whole") == rows
            assert len(session.execute("TABLE read").description) == 3
            for table in "read", "unread":
                alter(cluster, table, ["x bigint"])


@needs_previous
@pytest.mark.parametrize("is_dropped_first", [False, True])
def test_work_on_a_shared_view_that_an_earlier_release_widened_goes_on(
    make_cluster, is_dropped_first
):
    cluster = make_cluster(start=False)
    cluster.program = PREVIOUS / "bin/shellcube"
    cluster.up("--nodes", 3, "--disks", 1)
    cluster.run("group add", "team")
    add_facts(cluster, "t")
    with cluster.connect() as session:
        session.execute("CREATE VIEW xs AS SELECT x FROM t; CREATE VIEW every AS TABLE t")
        session.execute("SELECT shellcube.share('xs', 'team')")
        session.execute("CREATE VIEW own AS SELECT sum(x) FROM team.xs")
        right = ask(session, "TABLE own")
    alter(cluster, "t", WIDER)
    if is_dropped_first:
        alter(cluster, "t", ["x bigint"], "--drop", "y")
    cluster.down()
    cluster.program = BIN / "shellcube"
    cluster.up()
    if not is_dropped_first:
        alter(cluster, "t", ["x bigint"], "--drop", "y")
    with cluster.connect() as session, session.transaction():
        assert ask(session, "TABLE own") == right
        cluster.run("group add", "other")  # The gateway doesn't try again, and so ends no reader.
        assert ask(session, "TABLE own") == right
