"""Joins and windows on keys other than the participant stay on the nodes."""

import itertools

import duckdb
import pytest
from psycopg import errors

import sql_table
from analysts import add_analyst, audit_records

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


def exchanged(session, sql):
    session.execute("SET shellcube.repartition_rows = 0; SET shellcube.result_cache = off")
    plan = str(session.execute(f"EXPLAIN (COSTS off) {sql}").fetchall())
    assert "Exchange" in plan, plan
    return sorted(session.execute(sql), key=repr)


@pytest.mark.parametrize("sql", EXCHANGED, ids=range(len(EXCHANGED)))
def test_it_equals_an_ordinary_table(cluster, sql):
    with cluster.connect() as session:
        assert exchanged(session, sql) == ordinary(cluster, sql)
        session.execute("SET shellcube.piece_values = 100")
        assert exchanged(session, sql) == ordinary(cluster, sql)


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


def test_rows_that_no_node_could_exchange_at_once_go_in_passes(cluster):
    path = cluster.folder / "stays.parquet"
    stays = """SELECT i // 9 pid, (hash(i) % 900)::int ward, (hash(i, 1) % 5000)::int shift,
                 (hash(i, 2) >> 2)::bigint bill FROM range(3500000) r (i)"""
    duckdb.execute(f"COPY ({stays}) TO '{path}'")
    cluster.create(
        'table = "stays"\nentity = "pid bigint"\nmeasures = ["bill bigint"]\n'
        '[dimensions]\nward = ["ward integer"]\nshift = ["shift integer"]'
    )
    cluster.load("stays", "all", path)
    pairs = """SELECT count(*), count(DISTINCT b.pid) FROM {0} a JOIN {0} b USING (ward, shift)
               WHERE a.bill < b.bill"""
    assert (
        cluster.query(pairs.format("stays")) == duckdb.execute(pairs.format(f"'{path}'")).fetchall()
    )
    with cluster.connect() as session:
        session.execute("SET shellcube.result_cache = off")
        plan = str(session.execute(f"EXPLAIN ANALYZE {pairs.format('stays')}").fetchall())
    assert plan.count("exchange of rows") > 2, plan
    with pytest.raises(errors.OutOfMemory, match="same keys"):
        cluster.query(
            """SELECT sum(n) FROM (SELECT lag(bill) OVER (ORDER BY ward, shift) n FROM stays) r"""
        )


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
