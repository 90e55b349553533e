"""Joins between fact tables, while the tables are in line and while they are not."""

import pytest
from test_controller import wait_until_settled

from harness import wait_until
from joined_facts import JoinedFacts
from query_facts import check_under_faults, metric

CONTROLLERS = [f"controller-{i}" for i in range(3)]
BORROWED = "node_borrowed_bytes_total"
JOINS = [
    "SELECT v.code, count(*), sum(l.amount), count(DISTINCT v.person) FROM visits v "
    "JOIN labs l ON l.person = v.person AND l.day > v.day GROUP BY 1 ORDER BY 1",
    "SELECT count(*), sum(amount) FROM labs l WHERE NOT EXISTS "
    "(SELECT 1 FROM visits v WHERE v.person = l.person AND v.day < l.day - 100)",
    "SELECT count(*), count(v.day), count(l.day) FROM visits v FULL JOIN labs l USING (person)",
    "SELECT count(*), sum(c.k) FROM cohort c WHERE NOT EXISTS "
    "(SELECT 1 FROM visits v WHERE v.person = c.person AND v.day < 50 * c.k)",
]


def save_cohort(facts):
    sql = """CREATE TABLE cohort AS
        SELECT g AS person, g % 7 AS k FROM generate_series(-20000, 20000) AS s(g)"""
    with facts.connect() as connection:
        connection.execute(sql)
    facts.oracle.execute(sql)


def two_tables(cluster, rows=8000):
    facts = JoinedFacts(cluster)
    for table, kind, count in [("visits", "bigint", rows), ("labs", "integer", rows // 2)]:
        facts.create(table, kind)
        facts.load(table, "first", count)
    save_cohort(facts)
    return facts


def check_in_line(facts):
    def borrows_nothing():
        wait_until_settled(facts.cluster)
        before = facts.on_nodes(BORROWED)
        facts.check(JOINS)
        return facts.on_nodes(BORROWED) == before

    # Slices that have just split get their new homes a moment later.
    wait_until(borrows_nothing, 120)


@pytest.fixture(scope="module")
def facts(shared_cluster):
    return two_tables(shared_cluster)


def test_tables_about_the_same_people_are_joined_where_they_are(facts):
    check_in_line(facts)
    assert facts.on_nodes("node_supplied_rows_total") > 0


def test_either_table_may_be_empty_or_nearly_so(facts):
    facts.create("rare")
    statements = [
        "SELECT count(*), count(v.day), count(r.day) FROM rare r FULL JOIN visits v USING (person)",
        "SELECT count(*), count(r.day) FROM visits v LEFT JOIN rare r USING (person)",
    ]
    facts.check(statements)
    facts.load("rare", "few", 3)
    facts.check(statements)


def test_a_join_reads_every_table_at_one_epoch(facts):
    before = facts.expected(JOINS[:1])[JOINS[0]]
    with facts.cluster.connect() as caching, facts.connect() as pinning:
        pinning.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        for connection in (caching, pinning):
            assert connection.execute(JOINS[0]).fetchall() == before
        facts.load("labs", "second", 500)
        facts.check(JOINS, caching)
        facts.cluster.run("withdraw", "--table", "labs", "--allow-unknown", "--only", *range(40))
        facts.oracle.execute("DELETE FROM labs WHERE person < 40")
        facts.check(JOINS, caching)
        assert pinning.execute(JOINS[0]).fetchall() == before


def test_tables_with_text_ids_are_joined_though_they_number_them_differently(facts):
    for table, count in [("samples", 3000), ("assays", 2000)]:
        facts.create(table, "text")
        facts.load(table, "first", count)
    statements = [
        "SELECT s.code, count(*), sum(a.amount) FROM samples s JOIN assays a "
        "ON a.person = s.person AND a.day > s.day GROUP BY 1 ORDER BY 1",
        "SELECT count(*), count(s.day), count(a.day) FROM samples s "
        "FULL JOIN assays a USING (person)",
    ]
    for sql, rows in facts.expected(statements).items():
        assert facts.cluster.query(sql) == rows


def test_joins_go_on_through_splits_moves_a_lost_node_and_repair(make_cluster, monkeypatch):
    monkeypatch.setenv("SHELLCUBE_TREE_FROM_NODES", "2")
    facts = two_tables(cluster := make_cluster(nodes=5, disks=1))
    cluster.kill("node-4")
    facts.load("labs", "to substitutes", 1000)
    faults = [
        lambda: cluster.start("node-4"),
        lambda: cluster.run("node add", "--count", 2, "--no-wait"),
        lambda: wait_until_settled(cluster),
        lambda: cluster.kill("node-1"),
        lambda: cluster.run("node remove", "node-1"),
        lambda: wait_until_settled(cluster),
    ]
    check_under_faults(facts, faults, facts.expected(JOINS), clients=4, each=2)
    assert metric(cluster, "node-0", "node_query_branches_total") > 0
    check_in_line(facts)


def test_tables_out_of_line_are_exact_with_two_nodes_down_and_come_into_line(
    make_cluster, tmp_path
):
    facts = JoinedFacts(small := make_cluster(nodes=3, disks=1))
    facts.create("labs")
    facts.load("labs", "first", 4000)
    small.run("backup", "--to", tmp_path / "backup")
    small.down()
    # With no controller, the restored table keeps half as many slices as a new one gets.
    facts.cluster = cluster = make_cluster(nodes=6, disks=1)
    cluster.kill(*CONTROLLERS)
    cluster.run("restore", "--from", tmp_path / "backup")
    facts.create("visits")
    facts.load("visits", "first", 8000)
    save_cohort(facts)
    cluster.kill("node-0", "node-2")
    facts.check(JOINS)
    # A node that has lost one table's files still has the other's.
    for run in cluster.paths("node-2")[0].glob("files-v1/1-1-*"):
        run.unlink()
    cluster.start("node-2")
    wait_until(lambda: facts.check(JOINS) or facts.on_nodes(BORROWED) > 0)
    cluster.up()
    check_in_line(facts)
