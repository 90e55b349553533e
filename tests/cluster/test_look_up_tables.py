"""A loaded table that is gathered for a join is read as any other: by right, and at one epoch."""

import itertools
import re

import pytest
from psycopg.errors import InsufficientPrivilege

from analysts import add_analyst, audit_records
from twin_tables import EACH, PEOPLE, add_twins

SCHEMA = 'table = "{}"\n[dimensions]\ncode = ["code text"]\nkind = ["kind text"]\n'
# The first allows a code to repeat, and the second is planned by whether any does.
PEOPLE_BY_KIND = "SELECT kind, count(DISTINCT id) FROM visits JOIN {} m USING (code) GROUP BY 1"
ROLLUP = "SELECT kind, count(DISTINCT id) FROM visits JOIN {} m USING (code) GROUP BY ROLLUP (1)"
JOINS = [
    PEOPLE_BY_KIND,
    ROLLUP,
    PEOPLE_BY_KIND.replace("JOIN", "LEFT JOIN"),
    PEOPLE_BY_KIND.replace("JOIN", "RIGHT JOIN"),
    "SELECT id, kind FROM visits JOIN {} m USING (code) WHERE id < 9",
    PEOPLE_BY_KIND.replace("JOIN", "FULL JOIN"),
    "SELECT count(*) FROM visits WHERE code IN (SELECT code FROM {} m WHERE kind <> 'odd')",
    """SELECT (SELECT max(kind) FROM {} m WHERE m.code = c), count(DISTINCT id)
       FROM (SELECT code AS c, id FROM visits) s GROUP BY 1""",
    f"WITH w AS (SELECT * FROM {{}} m) {PEOPLE_BY_KIND.format('w')}",
]
MAP = [("0x", "even"), ("1x", "odd"), ("2x", "even"), ("9x", "unused")]
OVERLAPPING = [*MAP, ("1x", "small"), ("2x", "small")]
batches = {}


@pytest.fixture(scope="module")
def cluster(shared_cluster):
    return add_twins(shared_cluster)


def replace(cluster, table, rows):
    loaded = batches.setdefault(table, [])
    options = ["--replace", loaded[-1]] if loaded else []
    loaded.append(f"map{len(loaded)}")
    path = cluster.folder / "map.csv"
    path.write_text("code,kind\n" + "".join(f"{code},{kind}\n" for code, kind in rows))
    cluster.run("load", "--table", table, "--batch", loaded[-1], *options, path)


@pytest.fixture
def table(cluster):
    name = f"map{len(batches)}"
    cluster.create(SCHEMA.format(name))
    replace(cluster, name, MAP)
    return name


def ask(session, sql, table, **options):
    return sorted(session.execute(sql.format(table), **options), key=repr)


def right(cluster, sql, rows, where="true"):
    ordinary = sql.replace("visits", f"(SELECT * FROM plain.visits WHERE {where}) v")
    values = f"(SELECT * FROM (VALUES {', '.join(map(repr, rows))}) r (code, kind))"
    with cluster.connect() as session:
        return ask(session, ordinary, values)


@pytest.mark.parametrize("lacks_map", [True, False])
def test_a_join_needs_a_grant_on_each_side(cluster, table, lacks_map):
    with add_analyst(cluster, f"half_{table}", "visits" if lacks_map else table)() as session:
        for sql, prefix in itertools.product(JOINS, ["", "EXPLAIN "]):
            with pytest.raises(InsufficientPrivilege):
                ask(session, prefix + sql, table)


def test_policies_narrow_both_sides_and_hide_their_sizes(cluster, table):
    connect = add_analyst(cluster, "narrow", "visits", table)
    for name, where in ("visits", "code=0x,1x,3x"), (table, "kind=even,unused"):
        cluster.run("policy add", name, "--user", "narrow", "--table", name, "--where", where)
    with connect() as session:
        for sql in JOINS:
            shown = [row for row in MAP if row[1] != "odd"]
            assert ask(session, sql, table) == right(cluster, sql, shown, "code ~ '[013]'")
        assert "Pushed Join" in str(ask(session, f"EXPLAIN {ROLLUP}", table))
        session.execute("SET shellcube.disabled_passes = gather_tables")
        plan = ask(session, "EXPLAIN SELECT * FROM visits FULL JOIN {} USING (code)", table)
        assert re.findall(r"Foreign Scan.*?rows=(\d+)", str(plan)) == ["1000000"] * 2


def test_a_user_of_masked_counts_cannot_join(cluster, table):
    connect = add_analyst(cluster, "guest", "visits", table)
    cluster.run("policy add", "counts", "--user", "guest", "--min-participants", 10)
    with connect() as session:
        for sql in JOINS:
            with pytest.raises(InsufficientPrivilege):
                ask(session, sql, table)


def test_the_audit_log_has_each_join_and_each_check_of_keys(cluster, table):
    with add_analyst(cluster, "watched", "visits", table)() as session:
        for sql in JOINS:
            ask(session, sql, table)
    records = audit_records(cluster, "watched")
    assert all("epoch" in record for record in records)
    joins = [record["statement"] for record in records if "reads" not in record]
    assert joins == [sql.format(table) for sql in JOINS]
    checks = {(record["statement"], record["reads"]) for record in records if "reads" in record}
    assert (ROLLUP.format(table), f"{table} (code, kind)") in checks


def test_a_release_and_a_transaction_keep_the_old_map(cluster, table):
    replace(cluster, table, OVERLAPPING)
    cluster.run("release create", "before")
    with cluster.connect() as pinned, cluster.connect() as released, cluster.connect() as latest:
        pinned.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT shellcube.epoch()")
        released.execute("SET shellcube.release = before")
        replace(cluster, table, MAP)
        for sql in JOINS:
            old = right(cluster, sql, OVERLAPPING)
            assert ask(pinned, sql, table) == ask(released, sql, table) == old
            assert ask(latest, sql, table) == right(cluster, sql, MAP) != old


def test_a_prepared_join_follows_a_map_that_gains_repeats(cluster, table):
    with cluster.connect() as session:
        for rows in MAP, OVERLAPPING, MAP:
            replace(cluster, table, rows)
            for sql in JOINS:
                assert ask(session, sql, table, prepare=True) == right(cluster, sql, rows)


def test_a_condition_that_folds_away_empties_every_map(cluster, table):
    replace(cluster, table, OVERLAPPING)
    sql = """SELECT FROM (SELECT to_char(n, '9') AS shown, lower(NULL) AS nothing
                          FROM (SELECT count(*) AS n FROM visits GROUP BY id) p) v
             JOIN {0} a ON true JOIN {0} b ON v.nothing = b.code
             GROUP BY coalesce(v.shown, b.kind)"""
    assert cluster.query(sql.format(table)) == []


def test_lateral_look_ups_follow_a_sorted_map(cluster, table):
    sql = f"""SELECT m.code FROM (SELECT code FROM {table} ORDER BY 1 DESC) m,
        LATERAL (SELECT FROM visits v WHERE v.code = m.code AND id < 9 ORDER BY days) v"""
    for form in sql, sql.replace("ORDER BY days", "OFFSET 0"):
        codes = cluster.query(form)
        assert len(set(codes)) == 3
        assert codes == sorted(codes, reverse=True)


def test_a_map_that_may_not_be_gathered_is_joined_by_partial_groups(cluster, table):
    sql = "SELECT count(*), count(kind) FROM visits LEFT JOIN {} m USING (code)"
    with cluster.connect() as session:
        session.execute("SET shellcube.max_streamed_rows = 1")
        [(facts, _)] = answer = ask(session, sql, table)
    assert facts == PEOPLE * EACH
    assert answer == right(cluster, sql, MAP)
