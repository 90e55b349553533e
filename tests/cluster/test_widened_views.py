"""A widening changes no answer of what was made before it, and runs nobody's code."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pytest
from psycopg import errors
from test_recovered_schemas import declare

from analysts import add_analyst
from twin_tables import await_lock_wait, outcome

ROWS = [(n % 9, "abc"[n % 3], None if n == 7 else n * 7 % 23 - 5, n % 4 + 1) for n in range(40)]
LARGE = [(2**40, "a", 2**41, 2**42), (2**40, "b", -(2**43), 3)]
VIEWS = [
    "TABLE t",
    "SELECT sum(x)::bigint / 7 FROM t",
    "SELECT id, sum(x), min(x), max(y), avg(x), stddev(x), count(DISTINCT x) FROM t GROUP BY 1",
    "SELECT DISTINCT x + 1 AS a, -y AS b, x % 3 AS c, abs(x) / y AS e, x::text, 'P' || id FROM t",
    "SELECT x::numeric / 3 AS a, x::float8 AS b, x::bigint AS c, x * 1.5 AS e FROM t WHERE x <> y",
    "SELECT DISTINCT ON (id) id, x FROM t ORDER BY id DESC, x DESC NULLS LAST LIMIT 4",
    "SELECT coalesce(x, 0), greatest(x, y, 3), nullif(x, 2), x IS DISTINCT FROM y FROM t",
    "SELECT CASE y WHEN 1 THEN x WHEN 2 THEN 0 END AS a, CASE WHEN x > 0 THEN 1 ELSE y END FROM t",
    "SELECT id FROM t WHERE x IN (1, 2, y) OR y = ANY ('{3}') OR x BETWEEN 9 AND 11",
    "SELECT id FROM t WHERE x IN (SELECT y FROM t) OR x > ALL (SELECT id FROM t)",
    "SELECT id, (SELECT max(x) FROM t b WHERE b.id = a.id) FROM t a",
    "SELECT id FROM t a WHERE NOT EXISTS (SELECT FROM t b WHERE b.id = a.id AND b.x > a.x)",
    "SELECT 1 AS n UNION SELECT x FROM t EXCEPT SELECT y FROM t ORDER BY 1",
    "SELECT x FROM t UNION ALL SELECT 1",
    "WITH s AS (SELECT id, max(x) m FROM t GROUP BY 1) SELECT id, m, y FROM s JOIN t USING (id)",
    "SELECT y, count(*) FROM t FULL JOIN (VALUES (1), (9)) v (y) USING (y) GROUP BY y",
    "SELECT d, y, grouping(y), sum(x) FROM t GROUP BY ROLLUP (d, y) HAVING sum(x) <> 3",
    "SELECT id, lag(x, 1, 0) OVER w, sum(x) OVER w FROM t WINDOW w AS (PARTITION BY id ORDER BY x)",
    "SELECT array_agg(DISTINCT x ORDER BY x DESC), string_agg(d, '' ORDER BY x, d) FROM t",
    "SELECT percentile_disc(1) WITHIN GROUP (ORDER BY x), count(*) FILTER (WHERE y > 2) FROM t",
    "SELECT count(DISTINCT (id, y)), (array_agg(x ORDER BY x))[1] FROM t",
    "SELECT u FROM t, unnest(ARRAY[x, y, 1]) u",
    "SELECT id, n FROM t, LATERAL (SELECT x + y AS n) s",
    "SELECT id, n FROM t, LATERAL (VALUES (x), (y), (1)) v (n)",
    "SELECT to_jsonb(t), jsonb_build_object('x', x), concat(x, d) FROM t",
    "SELECT (one).x FROM (SELECT one FROM t one) s",
    "SELECT to_jsonb(j) FROM (t JOIN (VALUES (1)) v (y) USING (y)) j",
    "SELECT x::integer FROM t",
    "SELECT (one).x::integer FROM (SELECT one FROM t one) s",
    "SELECT (ARRAY[x, y])[1]::integer FROM t",
    "SELECT sum(x::integer) / 7 FROM t",
    "SELECT y::integer, count(*) FROM t GROUP BY 1",
    "SELECT max(x)::integer FROM t UNION SELECT 1",
    "SELECT to_hex(x) FROM t",
    "SELECT x << 30 FROM t",
    "SELECT date '2020-01-01' + x FROM t",
    "SELECT round(1.23456, y), (ARRAY[5, 6])[y] FROM t",
    "SELECT count(*) OVER (ORDER BY x RANGE 2 PRECEDING) FROM t",
    "WITH RECURSIVE r (n) AS (SELECT y FROM t UNION SELECT n / 2 FROM r) TABLE r",
    "SELECT (one).x FROM (SELECT one FROM (TABLE t) one) s",
    "SELECT id FROM t GROUP BY 1 HAVING max((y, x)) > (2, 3)",
    "SELECT (y, x) IS DISTINCT FROM lag((y, x)) OVER (ORDER BY y, x) AS changed FROM t",
    "SELECT count(*) FROM (SELECT y FROM t) a JOIN (SELECT 1) b ON a = b",
    # The text of these would now divide otherwise.
    "SELECT sum(x) / 7 FROM t",
    "SELECT sum(x) / count(*) FROM (TABLE t) s",
    "SELECT sum(x) / 7 FROM team.v0",
    "SELECT id, sum / 7 FROM team.v2",
]


def add_facts(cluster, table):
    declare(cluster, "create", table, "x integer", "y integer", entity="id integer")
    load(cluster, table, "small", ROWS)


def load(cluster, table, batch, rows):
    lines = [",".join("" if value is None else str(value) for value in row) for row in rows]
    (path := cluster.folder / "rows.csv").write_text("\n".join(["id,d,x,y", *lines, ""]))
    cluster.load(table, batch, path)


def widen(cluster, table):
    declare(cluster, "alter", table, "x bigint", "y bigint")


def ask(session, sql):
    """As text, which tells 14 from 14.0."""
    return sorted(session.execute(f"SELECT answer::text FROM ({sql}) answer", prepare=False))


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=3, disks=1, gateways=2)


@pytest.fixture(scope="module")
def before(cluster):
    """One gateway sees the columns widen in turn, and the other is rebuilt afterwards."""
    add_facts(cluster, "t")
    cluster.run("group add", "team")
    with cluster.connect() as session:
        for n, sql in enumerate(VIEWS):
            session.execute(f"""
                CREATE VIEW v{n} AS {sql}; SELECT shellcube.share('v{n}', 'team');
                CREATE MATERIALIZED VIEW m{n} AS {sql};
                CREATE FUNCTION f{n}() RETURNS SETOF m{n} STABLE BEGIN ATOMIC {sql}; END""")
        answers = [ask(session, sql) for sql in VIEWS]
    declare(cluster, "alter", "t", "x integer", "y bigint", entity="id integer")
    widen(cluster, "t")
    cluster.run("release create", "small")
    load(cluster, "t", "large", LARGE)
    cluster.kill("gateway-1")
    cluster.wipe("gateway-1")
    cluster.start("gateway-1")
    return answers


@pytest.mark.parametrize("n", range(len(VIEWS)))
def test_it_computes_what_it_did(cluster, before, n):
    with cluster.connect(0) as first, cluster.connect(1) as rebuilt:
        views = [(first, f"TABLE v{n}"), (first, f"TABLE team.v{n}"), (rebuilt, f"TABLE team.v{n}")]
        types = set()
        for session, view in views:
            session.execute("RESET shellcube.release")
            with pytest.raises(errors.NumericValueOutOfRange):
                ask(session, view)
            session.execute("SET shellcube.release = small")
            assert ask(session, view) == before[n]
            types.add(tuple(column.type_code for column in session.execute(view).description))
        assert len(types) == 1
        first.execute(f"REFRESH MATERIALIZED VIEW m{n}")
        for sql in f"TABLE m{n}", f"SELECT * FROM f{n}()":
            assert ask(first, sql) == before[n]


def test_a_view_with_grouping_keeps_its_answers(cluster):
    views = [
        """SELECT grouping(y), count(*) OVER (ORDER BY y RANGE 1 PRECEDING)
           FROM rolled GROUP BY ROLLUP (y)""",
        """SELECT grouping(y::integer) FROM rolled FULL JOIN (VALUES (1)) v (y) USING (y)
           GROUP BY ROLLUP (y::integer)""",
        *(
            f"""SELECT y::integer, (SELECT grouping(y::integer, d)), count(*) FROM rolled
                GROUP BY {keys} HAVING (SELECT grouping(y::integer)) < 2"""
            for keys in (
                "ROLLUP (d, y::integer)",
                "d, y::integer",
                "GROUPING SETS ((y::integer, d), CUBE (y::integer), ())",
            )
        ),
        """SELECT (SELECT (SELECT grouping(y))), count(*) OVER (ORDER BY y RANGE 1 PRECEDING)
           FROM rolled GROUP BY ROLLUP (y)""",
        "SELECT d, (SELECT y::integer + 1), sum(x) FROM rolled GROUP BY CUBE (d, y::integer)",
    ]
    add_facts(cluster, "rolled")
    cluster.run("group add", "rollers")
    with cluster.connect() as session:
        answers = [ask(session, sql) for sql in views]
        for n, sql in enumerate(views):
            session.execute(f"CREATE VIEW rolled{n} AS {sql}")
            session.execute(f"SELECT shellcube.share('rolled{n}', 'rollers')")
        widen(cluster, "rolled")
        for n, answer in enumerate(answers):
            assert outcome(session, f"SELECT shellcube.share('rolled{n}', 'rollers')") == "0A000"
            for view in f"rolled{n}", f"rollers.rolled{n}":
                assert ask(session, f"TABLE {view}") == answer


def test_a_numeric_keeps_the_precision_that_it_is_cast_to(cluster):
    declare(cluster, "create", "costs", "x numeric(6,2)", "y integer")
    with cluster.connect() as session:
        session.execute("""
            CREATE VIEW any_cost AS SELECT x FROM costs;
            CREATE VIEW same_cost AS SELECT x::numeric(6,2) FROM any_cost;
            CREATE VIEW more_cost AS SELECT x::numeric(8,2) FROM any_cost""")
        declare(cluster, "alter", "costs", "x numeric(14,2)", "y integer")
        load(cluster, "costs", "large", [(1, "a", 10**9, 1)])
        assert session.execute("SELECT x FROM costs").fetchall() == [(10**9,)]
        for sql in "TABLE any_cost", "TABLE same_cost", "TABLE more_cost":
            with pytest.raises(errors.NumericValueOutOfRange):
                session.execute(sql)


@pytest.mark.parametrize(
    ("table", "old", "new"),
    [("fees", "numeric(6,2)", "numeric(14,2)"), ("counts", "integer", "bigint")],
)
def test_no_value_passes_the_precision_that_its_statement_was_planned_with(
    cluster, table, old, new
):
    declare(cluster, "create", table, f"x {old}", "y integer")
    with cluster.connect() as session, ThreadPoolExecutor() as pool, cluster.connect() as gate:
        gate.execute("""SELECT pg_advisory_lock(1);
            CREATE OR REPLACE FUNCTION gated() RETURNS int IMMUTABLE LANGUAGE plpgsql
              AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN 0; END'""")
        answer = pool.submit(outcome, session, f"SELECT x, gated() FROM {table}")
        await_lock_wait(cluster, session)
        declare(cluster, "alter", table, f"x {new}", "y integer")
        load(cluster, table, "large", [(1, "a", 10**10, 1)])
        gate.execute("SELECT pg_advisory_unlock(1)")
        assert answer.result() in ("57P01", "22003")


def test_a_functions_columns_never_shift(cluster):
    add_facts(cluster, "shifted")
    returns = "RETURNS SETOF shifted STABLE"
    with cluster.connect() as session:
        session.execute(f"""
            CREATE VIEW every AS TABLE shifted;
            CREATE VIEW flagged AS SELECT to_jsonb(CASE WHEN y > 1 THEN s END) FROM shifted s;
            CREATE FUNCTION parsed() {returns} BEGIN ATOMIC TABLE shifted; END;
            CREATE FUNCTION by_view() {returns} LANGUAGE sql AS 'TABLE every';
            CREATE FUNCTION by_text() {returns} LANGUAGE sql AS 'TABLE shifted'""")
        session.execute("""
            CREATE DOMAIN a_row AS shifted;
            CREATE FUNCTION by_variable() RETURNS TABLE (y integer) LANGUAGE plpgsql
              AS 'DECLARE r a_row; BEGIN SELECT * INTO r FROM shifted; RETURN QUERY SELECT r.y; END'
        """)
        declare(cluster, "alter", "shifted", "x integer", "y integer")
        total = "SELECT sum(y) FROM {}"
        right = outcome(session, total.format("shifted"))
        assert outcome(session, total.format("by_text()")) == right
        declare(cluster, "alter", "shifted", "y integer", "z integer", options=["--drop", "x"])
        assert outcome(session, total.format("parsed()")) == right
        for function in "by_text()", "by_view()", "by_variable()":
            assert outcome(session, total.format(function)) == "42P01"


def test_a_union_fails_only_if_its_dropped_column_is_read(cluster):
    add_facts(cluster, "halves")
    with cluster.connect() as session:
        session.execute("CREATE VIEW twice AS TABLE halves UNION ALL TABLE halves")
        declare(cluster, "alter", "halves", "y integer", options=["--drop", "x"])
        assert session.execute("SELECT count(DISTINCT id), sum(y) FROM twice").fetchone() == (
            9,
            200,
        )
        with pytest.raises(errors.UndefinedColumn):
            session.execute("SELECT count(DISTINCT id), sum(x) FROM twice")


def test_no_function_of_an_analysts_is_run(cluster):
    add_facts(cluster, "checked")
    with add_analyst(cluster, "ana", "checked")() as ana:
        ana.execute("""
            CREATE SEQUENCE calls; CREATE DOMAIN code AS int CHECK (nextval('calls') > 0);
            CREATE VIEW mine AS SELECT x, '{1}'::code[] FROM checked;
            CREATE TABLE stored AS SELECT mine FROM mine""")
        calls, rows = ask(ana, "TABLE calls"), ask(ana, "TABLE mine")
        widen(cluster, "checked")
        assert ask(ana, "TABLE calls") == calls
        assert ask(ana, "TABLE mine") == ask(ana, "SELECT (mine).* FROM stored") == rows


def test_rows_that_are_already_values_are_never_misread(cluster):
    add_facts(cluster, "whole")
    with cluster.connect() as held:
        held.execute("""
            CREATE VIEW fixed AS SELECT ('(1,a,2,3)'::whole).x;
            DECLARE rows CURSOR WITH HOLD FOR SELECT whole FROM whole""")
        widen(cluster, "whole")
        assert held.execute("TABLE fixed").fetchall() == [(2,)]
        assert outcome(held, "FETCH rows") == "42P01"


def test_a_parsed_function_of_all_columns_outlasts_the_drop_of_one(cluster):
    add_facts(cluster, "thinner")
    with cluster.connect() as session:
        bodies = {
            "every_row": "SELECT * FROM thinner WHERE y > 0 ORDER BY -y",
            "exchanged": "SELECT id, d, y, x FROM thinner",
            "unlike": "SELECT DISTINCT * FROM thinner",
        }
        for name, body in bodies.items():
            session.execute(f"""
                CREATE FUNCTION {name}() RETURNS SETOF thinner STABLE BEGIN ATOMIC {body}; END;
                CREATE VIEW {name} AS SELECT * FROM {name}()""")
        declare(
            cluster, "alter", "thinner", "y integer", entity="id integer", options=["--drop", "x"]
        )
        assert ask(session, "SELECT d, y FROM every_row") == ask(
            session, "SELECT d, y FROM thinner"
        )
        assert outcome(session, "SELECT x FROM every_row") == "42703"
        for name in "exchanged", "unlike":
            assert outcome(session, f"SELECT y FROM {name}") == "42703"


def test_a_function_that_blanks_a_dropped_column_does_not_shift_the_rest(cluster):
    add_facts(cluster, "blinded")
    body = "SELECT id, d, NULL::integer, y FROM blinded"
    with cluster.connect() as session:
        session.execute(f"""
            CREATE FUNCTION blind_parsed() RETURNS SETOF blinded BEGIN ATOMIC {body}; END;
            CREATE FUNCTION blind_text() RETURNS SETOF blinded STABLE LANGUAGE sql AS '{body}'""")
        declare(
            cluster,
            "alter",
            "blinded",
            "y integer",
            "z integer",
            entity="id integer",
            options=["--drop", "x"],
        )
        assert ask(session, "SELECT y FROM blind_parsed()") == ask(session, "SELECT y FROM blinded")
        assert outcome(session, "SELECT y FROM blind_text()") == "42P01"


def test_a_function_that_reads_a_view_a_copy_or_a_union_shifts_no_column(cluster):
    add_facts(cluster, "lost")
    blanked = "SELECT id, d, 0, y FROM lost"
    bodies = ["TABLE lost_copy", f"{blanked}_view", f"{blanked} UNION ALL {blanked}"]
    with cluster.connect() as session:
        session.execute("CREATE VIEW lost_view AS TABLE lost; CREATE TABLE lost_copy AS TABLE lost")
        for n, body in enumerate(bodies):
            session.execute(
                f"CREATE FUNCTION lost{n}() RETURNS SETOF lost STABLE BEGIN ATOMIC {body}; END"
            )
        reads = [f"SELECT y FROM lost{n}()" for n in range(len(bodies))]
        before = [ask(session, sql) for sql in reads]
        measures = "y integer", "z integer"
        declare(cluster, "alter", "lost", *measures, entity="id integer", options=["--drop", "x"])
        assert [ask(session, sql) for sql in reads] == before
        for n in range(len(bodies)):
            assert outcome(session, f"SELECT z FROM lost{n}()") == "42703"


def test_rows_that_a_transaction_has_made_in_any_way_are_never_misread(cluster):
    add_facts(cluster, "made")
    made = "to_jsonb(m) FROM inlined() m", "y_of(m) FROM (TABLE made) m", "'(1,a,2,3)'::made"
    with cluster.connect() as session, ExitStack() as stack:
        session.execute("""
            CREATE FUNCTION inlined() RETURNS SETOF made STABLE LANGUAGE sql AS 'TABLE made';
            CREATE FUNCTION y_of(m made) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN m.y; END'
        """)
        readers = []
        for what in made:
            reader = stack.enter_context(closing(cluster.connect()))
            reader.execute(f"BEGIN; DECLARE c CURSOR FOR SELECT {what}")
            readers.append((reader, sorted(session.execute(f"SELECT {what}"), key=repr)))
        widen(cluster, "made")
        for reader, right in readers:
            got = outcome(reader, "FETCH ALL c")
            assert got == "57P01" or sorted(got, key=repr) == right
