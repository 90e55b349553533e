"""A fact table `visits`, and an ordinary `plain.visits` of the same rows to judge it by."""

import contextlib

import psycopg

from harness import wait_until

PEOPLE = 2000
EACH = 5
SCHEMA = """
table = "visits"
entity = "id bigint"
measures = ["days integer"]

[dimensions]
code = ["code text"]
"""


def add_twins(cluster):
    cluster.create(SCHEMA)
    path = cluster.folder / "visits.csv"
    rows = (f"{p},{(p + i) % 7}x,{i}\n" for p in range(PEOPLE) for i in range(EACH))
    path.write_text("id,code,days\n" + "".join(rows))
    cluster.load("visits", "first", path)
    with cluster.connect() as session:
        session.execute("CREATE SCHEMA plain; CREATE TABLE plain.visits AS TABLE visits")
        session.execute("ANALYZE plain.visits")
    return cluster


def outcome(session, sql, **options):
    """The rows, or the SQLSTATE."""
    try:
        cursor = session.execute(sql, **options)
    except psycopg.Error as error:
        return error.sqlstate
    return cursor.fetchall() if cursor.description else []


def alike(cluster, steps):
    """What `steps` gives for a session, which must be the same on both tables."""
    results = []
    for schema in "plain", "public":
        with cluster.connect() as session:
            session.execute(f"SET search_path = {schema}, public")
            results.append(steps(session))
    assert results[1] == results[0], f"got {results[1]}, where PostgreSQL gives {results[0]}"
    return results[0]


def await_lock_wait(cluster, session):
    sql = f"SELECT 1 FROM pg_locks WHERE NOT granted AND pid = {session.info.backend_pid}"
    wait_until(lambda: cluster.query(sql))


@contextlib.contextmanager
def dropping(cluster, what):
    try:
        yield
    finally:
        with cluster.connect() as session:
            session.execute(f"DROP {what} CASCADE")
