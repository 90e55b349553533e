"""Joins and windows on keys other than the participant stay on the nodes."""

import itertools
import re
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest
from psycopg import errors

import sql_table
from analysts import add_analyst, audit_records
from harness import wait_until
from points import point
from query_facts import metric

PEOPLE = """WITH p AS (SELECT pid, min(sex) sex, min(age) age, bool_or(dx = 'A1') ill
                       FROM visits GROUP BY 1),
  n AS (SELECT *, row_number() OVER (PARTITION BY sex, age, ill ORDER BY pid) n FROM p)"""
MATCHED = "FROM n a JOIN n b USING (sex, age) WHERE a.ill AND NOT b.ill AND (b.n + 1) / 2 = a.n"
CONTACTS = """SELECT a.sex, count(DISTINCT b.pid), count(*), sum(b.cost)
  FROM visits a JOIN visits b USING (clinic, day) WHERE a.pid <> b.pid GROUP BY 1"""
NEAR = "FROM visits b WHERE b.clinic = a.clinic AND b.day BETWEEN a.day + 1 AND a.day + 2"
EXCHANGED = [
    CONTACTS,
    """SELECT b.dx, count(DISTINCT b.pid), max(b.cost) FROM visits a JOIN visits b USING (age, sex)
       WHERE a.cost > 2 * b.cost AND a.pid <> b.pid GROUP BY 1""",
    f"{PEOPLE} SELECT a.pid, b.pid {MATCHED}",
    f"{PEOPLE} SELECT sex, count(*), sum(b.pid) {MATCHED} GROUP BY ROLLUP (1)",
    """SELECT count(*), count(b.pid) FROM visits a LEFT JOIN visits b
         ON b.day = a.day + 1 AND b.dose = a.dose AND b.smoker""",
    """SELECT count(a.pid), count(b.pid) FROM visits a FULL JOIN visits b
         ON a.minutes = b.age AND a.lab = b.lab""",
    """SELECT count(*), sum(b.pid) FROM visits a JOIN visits b
         ON a.odd = b.odd AND a.cost = b.lab::numeric AND a.day = b.day""",
    """SELECT count(DISTINCT b.pid) FROM visits a
         JOIN (SELECT pid FROM visits GROUP BY 1 HAVING count(*) > 3) c USING (pid)
         JOIN visits b ON b.day = a.day AND b.dx = a.dx
       WHERE a.pid IN (SELECT pid FROM visits WHERE smoker)""",
    f"SELECT sex, count(*) FROM visits a WHERE NOT EXISTS (SELECT {NEAR}) GROUP BY 1",
    f"SELECT sum((SELECT max(cost) {NEAR})) FROM visits a",
    """SELECT n % 7, sum(pid) FROM (SELECT pid, row_number() OVER (ORDER BY sum(cost), pid) n
         FROM visits GROUP BY 1) r GROUP BY 1""",
    """SELECT region, percentile_cont(0.5) WITHIN GROUP (ORDER BY gap) FROM (
         SELECT region, day - lag(day) OVER (PARTITION BY region, clinic ORDER BY day) gap
         FROM visits) g GROUP BY 1""",
    """SELECT dx, n, count(*) FROM (SELECT dx, rank() OVER (PARTITION BY dx ORDER BY cost) n
         FROM visits) r GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 5""",
]
DAILY = "(SELECT clinic, day, count(*) n, max(pid) pid FROM visits GROUP BY 1, 2)"
CONTROLS = f"""{PEOPLE} SELECT dx, count(*), count(DISTINCT pid) FROM visits
  WHERE pid IN (SELECT b.pid {MATCHED}) GROUP BY 1"""
RANKS = """SELECT pid, dx, rank() OVER (PARTITION BY clinic ORDER BY cost) a,
  rank() OVER (PARTITION BY dx ORDER BY lab) b FROM visits"""
PAIRS = "SELECT clinic, dx, age FROM visits WHERE smoker {} SELECT clinic, dx, age + 1 FROM visits"
EXCHANGED += [
    f"SELECT n, count(*) FROM {DAILY} d GROUP BY 1",
    f"SELECT m, count(*) FROM (SELECT day, sum(n) m FROM {DAILY} d GROUP BY 1) s GROUP BY 1",
    CONTROLS,
    f"SELECT a % 5, sum(b) FROM ({RANKS}) r GROUP BY 1",
    f"SELECT r.pid, v.dx, a, b FROM ({RANKS}) r JOIN visits v USING (pid) WHERE a < b",
    # Rows go back to participants who have no facts, and to none.
    f"""SELECT count(d.n), count(v.pid) FROM {DAILY} d
        FULL JOIN visits v ON v.pid = nullif(d.n, 1)""",
    f"""SELECT count(*), sum(n) FROM visits a JOIN {DAILY} d USING (clinic, day)
        JOIN visits b ON b.pid = d.pid JOIN visits c ON c.dx = b.dx AND c.day = a.day""",
    f"""SELECT k, sum(n) FROM (SELECT clinic k, n FROM {DAILY} d UNION ALL
        SELECT dx, age FROM visits) u GROUP BY 1""",
    """SELECT sum(b.pid) FROM visits a, LATERAL (SELECT pid FROM visits b WHERE b.dx = a.dx
         AND b.clinic = a.clinic AND b.pid <> a.pid ORDER BY abs(b.age - a.age), pid LIMIT 1) b""",
    f"""SELECT sum(n), sum((SELECT count(*) + a.n FROM {DAILY} b WHERE b.day = a.day + 1))
        FROM {DAILY} a WHERE n >= (SELECT avg(n) FROM {DAILY} b WHERE b.clinic = a.clinic)""",
    f"""SELECT count(*), count(n), count(g) FROM generate_series(0, 9) g
        FULL JOIN {DAILY} d ON d.n = g + 2""",
    f"SELECT g, count(n) FROM generate_series(0, 9) g LEFT JOIN {DAILY} d ON d.n = g GROUP BY 1",
    f"SELECT sum(n) FROM (VALUES (1), (2), (70) EXCEPT SELECT n FROM {DAILY} d) s (n)",
    """SELECT dx, max(count(*)) OVER (PARTITION BY dx) FROM visits GROUP BY dx, day
       ORDER BY 2 DESC, 1 LIMIT 9""",
    PAIRS.format("INTERSECT"),
    *(
        f"SELECT dx, count(*) FROM ({PAIRS.format(o)}) s GROUP BY 1"
        for o in ("UNION", "EXCEPT ALL")
    ),
]
# These read the facts twice, and exchange nothing.
LOOKED_UP = [
    """SELECT count(*) FROM visits a
       WHERE cost > (SELECT avg(cost) FROM visits b WHERE b.dx = a.dx)""",
    """SELECT avg(cost / mean) FROM visits
       JOIN (SELECT sex, avg(cost) mean FROM visits GROUP BY 1) m USING (sex)""",
    "SELECT DISTINCT ON (dx) dx, cost FROM visits WHERE cost > 0 ORDER BY dx, cost DESC",
]


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return sql_table.fill(make_module_cluster(nodes=3, disks=1, options=("--memory-mib", 256)))


def ordinary(cluster, sql, table="plain.visits"):
    return sorted(
        cluster.query(f"WITH visits AS (SELECT * FROM {table}) SELECT * FROM ({sql}) s"), key=repr
    )


def exchanged(session, sql, least_rows=0):
    session.execute(
        f"SET shellcube.repartition_rows = {least_rows}; SET shellcube.result_cache = off"
    )
    plan = str(session.execute(f"EXPLAIN (COSTS off) {sql}").fetchall())
    assert "Exchange" in plan or least_rows, plan
    return sorted(session.execute(sql), key=repr)


@pytest.mark.parametrize("sql", EXCHANGED, ids=range(len(EXCHANGED)))
def test_it_equals_an_ordinary_table(cluster, sql):
    with cluster.connect() as session:
        assert exchanged(session, sql) == ordinary(cluster, sql)
        session.execute("SET shellcube.piece_values = 100")
        assert exchanged(session, sql) == ordinary(cluster, sql)


@pytest.mark.parametrize("partition", ["", "PARTITION BY smoker"])
@pytest.mark.parametrize(
    "order", ["day DESC", "big NULLS FIRST", "odd", "dx DESC NULLS LAST", "md5(pid::text)", "cost"]
)
def test_a_window_with_few_partitions_is_split_into_ranges(cluster, partition, order):
    rest = ", ".join(sql_table.COLUMNS)
    sql = f"""SELECT pid, count(lab) OVER w, sum(cost) FILTER (WHERE age = 5) OVER w, rank() OVER w,
                avg(minutes) OVER w, percent_rank() OVER w, cume_dist() OVER w,
                sum(age) OVER (w RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING),
                row_number() OVER r, sum(minutes) OVER r, ntile(170) OVER r, ntile(5000) OVER r,
                dense_rank() OVER w, max(day) OVER w, min(cost) OVER r, lag(dx) OVER r,
                (lead(odd, 1, 0.5) OVER r)::text, lag(cost) OVER r, lead(day) OVER r
              FROM visits WINDOW w AS ({partition} ORDER BY {order}),
                r AS ({partition} ORDER BY {order}, {rest} ROWS UNBOUNDED PRECEDING)"""
    sql = f"SELECT * FROM ({sql}) w (pid, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r)"
    with cluster.connect() as session:
        assert exchanged(session, sql, least_rows=50) == ordinary(cluster, sql)
        assert "Ranges" in str(session.execute(f"EXPLAIN (COSTS off) {sql}").fetchall())


def rows_exchanged(session, sql):
    [[[plan]]] = session.execute(f"EXPLAIN (ANALYZE, FORMAT json) {sql}")
    return plan["Plan"]["Rows Exchanged"]


TWO_RANKS = """SELECT pid, a, b FROM (SELECT *, rank() OVER (PARTITION BY smoker ORDER BY {0}) a,
  {1} b FROM visits) r WHERE {2}"""


@pytest.mark.parametrize(
    "order", ["cost", "day DESC", "big NULLS FIRST", "odd", "dx DESC NULLS LAST", "md5(pid::text)"]
)
def test_rows_that_are_too_late_for_a_bounded_rank_are_not_exchanged(cluster, order):
    with cluster.connect() as session:
        for other, bound in [
            ("rank() OVER (PARTITION BY dx, sex ORDER BY {})", "a + b <= 100"),
            ("dense_rank() OVER (ORDER BY {}, age)", "greatest(2 * a, b) < 99"),
            ("sum(age) OVER (PARTITION BY dose ORDER BY {})", "a IN (1, 70)"),
        ]:
            sql = TWO_RANKS.format(order, other.format(order), bound)
            assert exchanged(session, sql) == ordinary(cluster, sql), sql
            assert rows_exchanged(session, sql) < 3000, sql  # Of 6,000.


@pytest.mark.parametrize(
    ("other", "bound"),
    [
        ("rank() OVER (PARTITION BY dx ORDER BY cost)", "a - b <= 9"),
        ("rank() OVER (PARTITION BY dx ORDER BY cost)", "0 * a + b <= 9 OR a < 3"),
        ("rank() OVER (PARTITION BY dx ORDER BY cost DESC NULLS LAST)", "a <= 9"),
        ("rank() OVER (PARTITION BY dx ORDER BY cost NULLS FIRST)", "a <= 9"),
        ("rank() OVER (PARTITION BY dx ORDER BY lab)", "a <= 9"),
        ("cume_dist() OVER (PARTITION BY dx ORDER BY cost)", "a <= 9"),
        ("count(*) OVER (PARTITION BY dx)", "a <= 9"),
        ("sum(minutes - 90) OVER (PARTITION BY dx ORDER BY cost)", "a + b <= 9"),
        ("dense_rank() OVER (PARTITION BY pid % 5 ORDER BY cost)", "b <= 9"),
        ("rank() OVER (PARTITION BY dx, clinic, sex ORDER BY cost)", "b <= 4"),
    ],
)
def test_later_rows_are_kept_where_something_needs_them(cluster, other, bound):
    sql = TWO_RANKS.format("cost", other, bound)
    with cluster.connect() as session:
        assert exchanged(session, sql) == ordinary(cluster, sql)


def test_a_grid_of_nodes_gives_the_same(make_cluster, monkeypatch):
    monkeypatch.setenv("SHELLCUBE_TREE_FROM_NODES", "2")
    grid = sql_table.fill(make_cluster(nodes=7, disks=1))
    with grid.connect() as session:
        for sql in EXCHANGED:
            assert exchanged(session, sql) == ordinary(grid, sql), sql
        grid.kill("node-3")
        for sql in EXCHANGED:
            assert exchanged(session, sql, least_rows=2) == ordinary(grid, sql), sql


def test_facts_stay_where_they_are_when_their_participants_come_back(cluster):
    with cluster.connect() as session:
        session.execute("SET shellcube.repartition_rows = 0")
        plan = "\n".join(line for (line,) in session.execute(f"EXPLAIN (COSTS off) {CONTROLS}"))
    assert re.search(r"Semi Join.*\n *Scan visits\n *Exchange To Entities", plan), plan


def test_a_cases_candidates_are_ranked_where_they_were_paired(cluster):
    sql = f"""{PEOPLE} SELECT sum(r * pid) FROM (
                SELECT b.pid, row_number() OVER (PARTITION BY a.pid ORDER BY b.pid) r
                FROM p a JOIN p b USING (sex, age) WHERE a.ill AND a.pid <> b.pid) c"""
    with cluster.connect() as session:
        assert exchanged(session, sql) == ordinary(cluster, sql)
        assert str(session.execute(f"EXPLAIN (COSTS off) {sql}").fetchall()).count("Exchange") == 2


def test_a_small_exchange_has_few_receivers(cluster):
    def shares(least_rows):
        with cluster.connect() as session:
            exchanged(session, CONTACTS, least_rows)
            [[[plan]]] = session.execute(f"EXPLAIN (ANALYZE, FORMAT json) {CONTACTS}")
        return plan["Plan"]["Shares"]

    assert shares(10) == 1
    assert shares(0) >= 32


def test_senders_group_their_own_rows(cluster):
    sql = """SELECT sum(n), sum(m) FROM (
               SELECT count(*) n, max(cost) m FROM visits GROUP BY sex, smoker) g"""
    with cluster.connect() as session:
        assert exchanged(session, sql) == ordinary(cluster, sql)
        [[[plan]]] = session.execute(f"EXPLAIN (ANALYZE, FORMAT json) {sql}")
    assert 6 <= plan["Plan"]["Rows Exchanged"] <= 6 * 24 < plan["Plan"]["Facts Selected"] / 10


def test_few_groups_are_not_exchanged(cluster):
    sql = "SELECT max(n) FROM (SELECT count(*) n FROM visits GROUP BY region, clinic, sex) g"
    with cluster.connect() as session:
        [[clinics]] = session.execute("SELECT count(DISTINCT clinic) FROM visits")
        session.execute(f"SET shellcube.repartition_rows = {3 * clinics + 3}")
        assert "Exchange" not in str(session.execute(f"EXPLAIN (COSTS off) {sql}").fetchall())


def test_a_sample_that_is_drawn_within_strata_goes_back_to_its_facts(cluster):
    sql = """SELECT sex, count(DISTINCT pid) FROM visits JOIN (
               SELECT pid, s, row_number() OVER (PARTITION BY s ORDER BY random()) n
               FROM (SELECT pid, min(sex) s FROM visits GROUP BY 1) p) r USING (pid)
             WHERE sex = s AND n % 1000 <= 7 GROUP BY 1"""
    with cluster.connect() as session:
        session.execute("SET shellcube.max_streamed_rows = 10")
        assert exchanged(session, sql) == ordinary(cluster, sql)


def test_a_union_of_unlike_types_is_grouped_on_the_nodes(cluster):
    sql = """SELECT sex, count(x), max(x) FROM (SELECT sex, age x FROM visits UNION ALL
               SELECT sex, (pid + 16777216)::real FROM visits UNION ALL
               SELECT 'none', lab FROM visits) u GROUP BY 1"""
    with cluster.connect() as session:
        session.execute("SET shellcube.max_streamed_rows = 10")
        assert sorted(session.execute(sql), key=repr) == ordinary(cluster, sql)


def test_a_cancel_reaches_every_stage(cluster):
    nodes = [f"node-{number}" for number in range(3)]
    with cluster.connect() as session, ThreadPoolExecutor() as pool:
        with point("exchange.stage_that_sends") as sending:
            answer = pool.submit(exchanged, session, CONTROLS)
            sending.reached()
            session.cancel()
            with pytest.raises(errors.QueryCanceled):
                answer.result()
        for node, gauge in itertools.product(nodes, ["memory_bytes", "pieces_bytes"]):
            wait_until(lambda n=node, g=gauge: metric(cluster, n, f"node_query_{g}") == 0)


def test_a_pass_that_is_crowded_out_is_neither_halved_nor_begun_again(cluster):
    def passes_run(*sqlstates):
        """The first tries fail with these, and None lets one run."""
        fates = iter(sqlstates)

        def decide(held):
            held.fail(fate) if (fate := next(fates, None)) else held.go()

        with cluster.connect() as session, point("exchange.pass", then=decide) as passes:
            assert exchanged(session, CONTACTS) == ordinary(cluster, CONTACTS)
        return len(passes.all) - len(list(filter(None, sqlstates)))

    too_large, crowded = ["53200"] * 3, ["53202"] * 3
    assert passes_run(*too_large, None, *crowded, None, *crowded) == passes_run(*too_large) > 2


def test_a_node_is_lost_between_two_exchanges(cluster):
    with cluster.connect() as session, ThreadPoolExecutor() as pool:
        with point("exchange.stage_that_sends") as sending:
            answer = pool.submit(exchanged, session, CONTROLS)
            pid = sending.reached().pid
            [lost] = (node["name"] for node in cluster.status()["nodes"] if node["pid"] == pid)
            cluster.kill(lost)
        assert answer.result() == ordinary(cluster, CONTROLS)
    cluster.start(lost)
    cluster.wait_until_healthy()


def test_a_full_join_of_lists_is_not_above_an_exchange(cluster):
    ones = "(SELECT 1 FROM visits GROUP BY 1)"
    sql = f"SELECT FROM visits LEFT JOIN {ones} a FULL JOIN {ones} b ON true ON true"
    with cluster.connect() as session:
        session.execute("SET shellcube.repartition_rows = 0")
        assert session.execute(sql).rowcount == len(ordinary(cluster, sql))


def test_ties_fall_alike_in_every_request(cluster):
    sql = """SELECT sum(n * pid) FROM (
               SELECT pid, row_number() OVER (PARTITION BY sex ORDER BY age) n FROM visits) r"""
    with cluster.connect() as session:
        assert len({exchanged(session, sql)[0] for _ in range(8)}) == 1


def test_rights_apply_to_both_sides(cluster):
    connect = add_analyst(cluster, "ana", "visits")
    cluster.run("policy add", "p", "--user", "ana", "--table", "visits", "--where", "region=north")
    north = "(SELECT * FROM plain.visits WHERE region = 'north') n"
    with connect() as session, add_analyst(cluster, "stranger")() as stranger:
        for sql in EXCHANGED:
            assert exchanged(session, sql) == ordinary(cluster, sql, north)
        for sql in LOOKED_UP:
            assert sorted(session.execute(sql), key=repr) == ordinary(cluster, sql, north)
        logged = {record["statement"] for record in audit_records(cluster, "ana")}
        assert logged >= {*EXCHANGED, *LOOKED_UP}
        cluster.run("policy add", "few", "--user", "ana", "--min-participants", 10)
        for sql, user in itertools.product(EXCHANGED + LOOKED_UP, [session, stranger]):
            with pytest.raises(errors.InsufficientPrivilege):
                user.execute(sql)


@pytest.fixture(scope="module")
def stays(cluster):
    """The file of a table whose rows no node could hold at once."""
    path = cluster.folder / "stays.parquet"
    rows = """SELECT i // 9 pid, (hash(i) % 900)::int ward, (hash(i, 1) % 5000)::int shift,
                 (hash(i, 2) >> 2)::bigint bill FROM range(3500000) r (i)"""
    duckdb.execute(f"COPY ({rows}) TO '{path}'")
    cluster.create(
        'table = "stays"\nentity = "pid bigint"\nmeasures = ["bill bigint"]\n'
        '[dimensions]\nward = ["ward integer"]\nshift = ["shift integer"]'
    )
    cluster.load("stays", "all", path)
    return path


def test_a_partition_may_be_far_larger_than_the_planner_expects(cluster, stays):
    sql = """SELECT sum(a % 1000), sum(b % 1000), sum(c % 1000), sum(d % 1000),
               sum(e * e), count(*) FILTER (WHERE f < 0.3), count(*) FILTER (WHERE g < 0.7) FROM (
             SELECT rank() OVER w a, sum(shift) OVER w b, count(nullif(shift, 7)) OVER w c,
               ntile(13) OVER w e, percent_rank() OVER w f, cume_dist() OVER w g,
               row_number() OVER (PARTITION BY shift % 700 ORDER BY bill) d FROM {} WINDOW
               w AS (PARTITION BY CASE WHEN ward > 800 THEN ward END ORDER BY bill DESC)) r"""
    right = duckdb.execute(sql.format(f"'{stays}'")).fetchall()
    assert cluster.query(sql.format("stays")) == right
    assert "Split If Large" in str(cluster.query(f"EXPLAIN {sql.format('stays')}"))


def test_a_rank_of_far_more_rows_than_expected_is_not_left_to_a_probe(cluster, stays):
    sql = """SELECT sum(n % 1000) FROM (SELECT rank() OVER (PARTITION BY ward ORDER BY bill) n
               FROM {} WHERE shift / 5000 = 0) r"""
    right = duckdb.execute(sql.replace("/", "//").format(f"'{stays}'")).fetchall()
    assert cluster.query(sql.format("stays")) == right
    assert "Exchange" in str(cluster.query(f"EXPLAIN {sql.format('stays')}"))


def test_bounded_ranks_of_far_more_rows_than_expected_are_cut_off(cluster, stays):
    sql = """SELECT count(*), sum(a), sum(b), sum(shift) FROM (SELECT shift,
               rank() OVER (PARTITION BY greatest(ward, 890) ORDER BY bill DESC) a,
               rank() OVER (PARTITION BY shift ORDER BY bill DESC) b
             FROM {} WHERE shift / 5000 = 0) r WHERE a + b <= 40"""
    right = duckdb.execute(sql.replace("/", "//").format(f"'{stays}'")).fetchall()
    with cluster.connect() as session:
        assert exchanged(session, sql.format("stays"), least_rows=10_000) == right
        assert rows_exchanged(session, sql.format("stays")) < 350_000  # Of 7 million.


def test_what_a_cutoff_leaves_is_split_if_no_node_can_hold_it(cluster, stays):
    sql = """SELECT sum(a), sum(a % 7 * shift), sum(b), sum(pid % 9 * ward) FROM (SELECT *,
               rank() OVER w a, sum(shift) OVER w b FROM {} WINDOW w AS (ORDER BY bill)) r
             WHERE a <= 1200000"""
    right = duckdb.execute(sql.format(f"'{stays}'")).fetchall()
    with cluster.connect() as session:
        assert exchanged(session, sql.format("stays"), least_rows=60_000) == right


def test_a_group_may_have_more_rows_than_a_node_can_hold(cluster, stays):
    sql = """SELECT count(*), max(n), max(s), sum(least), sum(kinds) FROM (
               SELECT count(*) n, sum(shift) FILTER (WHERE ward > 5) s, min(bill) AS least,
                 count(DISTINCT ward % 3) kinds FROM {} GROUP BY greatest(ward + shift, 5500)) g"""
    right = duckdb.execute(sql.format(f"'{stays}'")).fetchall()
    with cluster.connect() as session:
        assert exchanged(session, sql.format("stays")) == right


def test_rows_that_no_node_could_exchange_at_once_go_in_passes(cluster, stays):
    path = stays
    pairs = """SELECT count(*), count(DISTINCT b.pid) FROM {0} a JOIN {0} b USING (ward, shift)
               WHERE a.bill < b.bill"""
    assert (
        cluster.query(pairs.format("stays")) == duckdb.execute(pairs.format(f"'{path}'")).fetchall()
    )
    with cluster.connect() as session:
        session.execute("SET shellcube.result_cache = off")
        plan = str(session.execute(f"EXPLAIN ANALYZE {pairs.format('stays')}").fetchall())
    assert plan.count("exchange of rows") > 2, plan
    # Here it is an earlier stage that doesn't fit: one of keys, and one on the slices.
    ranked = "SELECT *, rank() OVER (PARTITION BY ward ORDER BY bill) n FROM {0}"
    for sql in (
        f"""SELECT sum(m) FROM (SELECT max(n) OVER (PARTITION BY shift) m FROM ({ranked}) r
                                WHERE n % 50 = 0 AND bill % 2 = pid % 2) s""",
        f"""SELECT count(*), max(c) FROM (SELECT b.shift, count(*) c FROM ({ranked}) a JOIN {{0}} b
              USING (pid) WHERE (a.bill / 2 + n) % 90 = b.ward GROUP BY b.shift, b.ward) s""",
    ):
        with cluster.connect() as session:
            right = duckdb.execute(sql.replace("/", "//").format(f"'{path}'")).fetchall()
            assert exchanged(session, sql.format("stays")) == right
    sql = "SELECT sum(n * ward) FROM (SELECT ward, row_number() OVER (ORDER BY bill) n FROM {}) r"
    assert cluster.query(sql.format("stays")) == duckdb.execute(sql.format(f"'{path}'")).fetchall()
    sql = """SELECT sum(n % 1000 * ward)
               FROM (SELECT ward, lag(bill{}) OVER (ORDER BY shift, bill) n FROM {}) r"""
    right = duckdb.execute(sql.format("", f"'{path}'")).fetchall()
    assert cluster.query(sql.format("", "stays")) == right
    with pytest.raises(errors.OutOfMemory, match="same keys"):
        cluster.query(sql.format(", 2", "stays"))


def test_more_tuples_are_counted_than_a_probe_could_list(cluster, stays):
    sql = "SELECT count(DISTINCT (ward, shift, bill::float8)) FROM {}"
    right = duckdb.execute(sql.format(f"'{stays}'")).fetchall()
    assert cluster.query(sql.format("stays")) == right


def test_the_nearest_of_all_is_found_in_one_request(cluster, stays):
    people = "WITH p AS (SELECT pid, min(bill) AS score FROM {} GROUP BY 1)"
    sql = f"""{people} SELECT sum((SELECT b.pid FROM p b WHERE b.score < a.score
                ORDER BY a.score - b.score LIMIT 1) % 1000 * pid) FROM p a"""
    right = f"""{people} SELECT sum(before % 1000 * pid)
                  FROM (SELECT pid, lag(pid) OVER (ORDER BY score) AS before FROM p)"""
    with cluster.connect() as session:
        got = exchanged(session, sql.format("stays"))
    assert got == duckdb.execute(right.format(f"'{stays}'")).fetchall()


def test_it_survives_a_lost_node_and_follows_a_withdrawal(cluster):
    cluster.run("withdraw", "--table", "visits", "--only", 1)
    cluster.query("DELETE FROM plain.visits WHERE pid = 1 RETURNING 1")
    cluster.kill("node-1")
    with cluster.connect() as session:
        assert exchanged(session, CONTACTS) == ordinary(cluster, CONTACTS)


@pytest.mark.parametrize("join", ["", "JOIN visits USING (pid)"])
@pytest.mark.parametrize(
    ("order", "grouping"),
    [
        ("md5(pid::text)", ""),
        ("cost / 3 DESC NULLS LAST, pid", ""),
        ("dx, md5(pid::text)", ""),
        ("md5(pid::text)", "GROUP BY pid"),
        ("avg(cost), pid", "GROUP BY pid"),
    ],
)
def test_the_first_few_ranks_need_no_exchange(cluster, order, grouping, join):
    sql = f"""SELECT sum(pid) FROM (SELECT pid, row_number() OVER (ORDER BY {order}) n
                                    FROM visits {grouping}) r {join} WHERE n <= 5"""
    with cluster.connect() as session:
        session.execute("SET shellcube.repartition_rows = 100")
        session.execute("SET shellcube.max_streamed_rows = 300")
        assert "Exchange" not in str(session.execute(f"EXPLAIN (COSTS off) {sql}").fetchall())
        assert session.execute(sql).fetchall() == ordinary(cluster, sql)
