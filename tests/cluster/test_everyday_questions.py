"""Everyday questions match DuckDB, and bring the gateway only a small part of the facts."""

import re

import duckdb
import pytest

from comparison import everyday

FACTS = 300_000


@pytest.fixture(scope="module")
def judge(shared_cluster):
    database = duckdb.connect()
    everyday.create(database, everyday.TABLES, FACTS, seed=1)
    everyday.load(shared_cluster, database, everyday.TABLES)
    return database


@pytest.fixture
def session(shared_cluster, judge):
    with shared_cluster.connect() as connection:
        yield connection


def explain(session, sql, options="ANALYZE"):
    return "\n".join(line for [line] in session.execute(f"EXPLAIN ({options}) {sql}"))


def rows_from(table, plan):
    return sum(map(int, re.findall(rf"Table: {table}\n.*? Rows to Gateway: (\d+)", plan, re.S)))


@pytest.mark.parametrize("name", everyday.QUESTIONS)
def test_a_question_stays_on_the_nodes(session, judge, name):
    sql = everyday.QUESTIONS[name]
    right = judge.execute(sql).fetchall()
    assert right
    assert everyday.are_alike(session.execute(sql).fetchall(), right)
    assert rows_from("visits", explain(session, sql)) < FACTS / 20


@pytest.mark.parametrize(
    ("name", "table", "most"),
    [
        ("star", "sites", 400),
        ("with", "code_map", 4000),
        ("filtered snowflake", "code_map", 1000),
        ("vocabulary", "concepts", 9000),
        ("vocabulary in a view", "concepts", 9000),
        ("titles of a top", "concepts", 9000),
    ],
)
def test_only_the_rows_that_can_match_are_gathered(session, name, table, most):
    assert 0 < rows_from(table, explain(session, everyday.QUESTIONS[name])) < most


@pytest.mark.parametrize(
    "side",
    [
        "SELECT code, count(*) FROM visits GROUP BY 1",
        "SELECT sex, count(*) FROM visits GROUP BY 1",
        "SELECT clinic, seen_year, count(*) FROM visits GROUP BY 1, 2",
        "SELECT trust, count(*) FROM visits JOIN sites USING (site) GROUP BY 1",
        "SELECT code, cost FROM visits WHERE seen < '2016-02-01' AND sex = 'F'",
        "SELECT category FROM categories",
    ],
)
def test_postgres_plans_a_join_by_about_the_right_sizes(session, side):
    # Under ANALYZE, the rows that are shown are those that the plan was made by.
    sql = f"SELECT * FROM ({side}) s (key) FULL JOIN (VALUES ('a'), ('b')) v (key) USING (key)"
    scan = r"(?:Custom|Foreign) Scan.* rows=(\d+) .* rows=([\d.]+)"
    planned, found = map(float, re.search(scan, explain(session, sql)).groups())
    assert found / 2 < planned < found * 2
