"""Composed statements give an ordinary table's answer, with any pass off and under any strategy.

`python -m composed_sql` runs more of them: see CONTRIBUTING.md.
"""

import os
import re
from contextlib import closing
from pathlib import Path

import pytest

from analysts import add_analyst
from composed_sql import tables
from composed_sql.search import Comparer, Failure, search
from composed_sql.self_joins import self_joins
from composed_sql.statements import PAIRS, deep_statement, rare_statement, small_statement
from query_facts import metric

CONNECTIONS = min(4, len(os.sched_getaffinity(0)))
TIMEOUT_S = 300
WRITTEN = dict(
    re.findall(r"\n\n-- (.*)\n([^;]*);", Path(__file__).with_name("composed.sql").read_text())
)


@pytest.fixture(scope="module")
def filled(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    tables.fill(cluster, seed=0)
    return cluster


@pytest.fixture(scope="module")
def comparer(filled):
    with closing(Comparer(filled.url(), TIMEOUT_S)) as comparer:
        yield comparer


def check(trials):
    """Returns the share of them that leave nothing to PostgreSQL."""
    trials = list(trials)
    assert not (wrong := [str(trial) for trial in trials if trial.wrong]), "\n".join(wrong)
    # PostgreSQL refuses only a full join that has no plain equality.
    assert {t.right.sqlstate for t in trials if isinstance(t.right, Failure)} <= {"0A000"}
    assert sum(trial.runs > 0 for trial in trials) >= 0.75 * len(trials)
    return sum(trial.is_pushed for trial in trials) / len(trials)


@pytest.mark.parametrize("name", WRITTEN)
def test_a_written_statement(comparer, name):
    pushed = check(comparer.compare(tables.named(WRITTEN[name], ids)) for ids in tables.ID_TYPES)
    assert pushed == 1 or not name.endswith("on the nodes")


def test_every_form_inside_every_other(filled):
    statements = map(small_statement, range(len(PAIRS)))
    assert check(search(filled.url(), statements, CONNECTIONS, TIMEOUT_S)) > 0.6


def test_every_small_join_on_the_participant(filled):
    assert check(search(filled.url(), self_joins(), CONNECTIONS, TIMEOUT_S)) == 1


def test_deeper_statements(filled):
    statements = map(deep_statement, range(200))
    assert check(search(filled.url(), statements, CONNECTIONS, TIMEOUT_S)) > 0.5


def test_recursions_and_joins_with_no_equality(filled):
    statements = map(rare_statement, range(80))
    assert check(search(filled.url(), statements, CONNECTIONS, TIMEOUT_S)) > 0.25


def test_a_dozen_nodes_that_borrow_slices(make_cluster):
    cluster = make_cluster(nodes=12, disks=1)
    tables.fill(cluster, seed=1, labs_apart=True)
    statements = [sql for sql in map(small_statement, range(len(PAIRS))) if "int_labs" in sql]
    check(search(cluster.url(), statements[:150], CONNECTIONS, TIMEOUT_S))
    running = [node["name"] for node in cluster.status()["nodes"] if node["pid"]]
    assert any(metric(cluster, node, "node_borrowed_bytes_total") for node in running)


def test_a_pair_is_compared_only_with_a_lists_rows_of_its_id_or_of_none(filled):
    sql = """SELECT count(*) FROM @visits
             WHERE (pid, lower(code)) NOT IN (SELECT pid, code FROM @episodes)"""
    plan = str(filled.query(f"EXPLAIN (COSTS off) {tables.named(sql, 'bigint')}"))
    assert plan.count("Own Table By Entity") == 2
    assert re.search(r"Own Table where \(NOT \(\w+ IS NOT NULL", plan), plan


def test_a_clock_time_that_a_zone_skips_is_compared_as_its_instant(filled):
    sql = """SELECT count(*) FROM {0} o WHERE EXISTS (
               SELECT FROM {0} v WHERE v.pid = o.pid
               AND timestamp '2024-03-10 02:50' + v.cost % 2 * interval '20 min'
                   > timestamptz '2024-03-10 03:30' + o.cost * interval '1 min')"""
    with filled.connect(options="-c timezone=America/New_York") as session:
        got, right = (
            session.execute(sql.format(table)).fetchall()
            for table in ("bigint_visits", "plain.bigint_visits")
        )
    assert got == right


def test_a_pairs_function_is_not_evaluated_for_each_row_of_a_list(filled):
    calls = []
    with filled.connect() as session:
        session.execute("""
            CREATE FUNCTION pg_temp.loud(text) RETURNS text STABLE LANGUAGE plpgsql
              AS $$ BEGIN RAISE NOTICE 'called'; RETURN upper($1); END $$;
            CREATE TEMPORARY TABLE list AS SELECT n, 'A' code FROM generate_series(1, 500) n""")
        session.add_notice_handler(calls.append)
        session.execute("""SELECT count(*) FROM text_visits
                           WHERE (cost, pg_temp.loud(code)) NOT IN (TABLE list)""")
    assert 0 < len(calls) < 500


def test_a_participants_sorted_groups_are_not_gathered(filled):
    sql = tables.named(WRITTEN["the first of each participant's sorted groups"], "bigint")
    assert filled.query(f"EXPLAIN (COSTS off) {sql}")[0] == ("Custom Scan (Shellcube)",)


def test_a_sort_key_does_not_grow_with_each_subquery(filled):
    rows = "TABLE bigint_people"
    for step in range(13):
        cost = f"CASE WHEN cost > {step} THEN cost - 1 ELSE cost END AS cost"
        rows = f"SELECT pid, {cost} FROM ({rows}) s OFFSET 0"
    visits = "(SELECT count(*) FROM bigint_visits v WHERE v.pid = w.pid)"
    with filled.connect() as session:
        session.execute(f"SELECT cost, {visits} FROM ({rows}) w ORDER BY 1")
        status = Path(f"/proc/{session.info.backend_pid}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) < 300_000


def test_a_guest_may_ask_for_a_cohort_across_tables_of_text_ids(filled):
    connect = add_analyst(filled, "guest", "text_visits", "text_labs")
    filled.run("policy add", "few", "--user", "guest", "--min-participants", 2)
    sql = """SELECT count(DISTINCT pid) FROM text_visits WHERE pid IN (
               SELECT pid FROM text_visits a
               WHERE (SELECT count(*) FROM text_labs b WHERE b.pid = a.pid) > 1)"""
    with connect() as session:
        assert session.execute(sql).fetchall() == filled.query(sql)
