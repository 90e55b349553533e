"""Rows that go straight from an answer to the client have the bytes of an ordinary table's."""

import csv
import random
from decimal import Decimal

import psycopg
import pytest

SCHEMA = """
table = "t"
entity = "pid bigint"
measures = ["cost numeric(12,2)", "tiny numeric(18,13)", "dose numeric(6,3)",
            "big bigint", "days integer",
            "level double precision"]
[dimensions]
a = ["word text"]
b = ["seen date"]
c = ["flag boolean"]
d = ["step integer"]
"""
WORDS = ["a", "A", "ab", "b", "é", "Z z", "東", "it's", "x" * 300]
AGGREGATES = [
    "count(*)",
    "count(DISTINCT pid)",
    "count(days)",
    *(f"{name}({x})" for name in ("sum", "avg", "min") for x in ("cost", "tiny", "big", "days")),
    "avg(DISTINCT days)",
    "sum(level)",
    "avg(level)",
    "max(level)",
    "max(word)",
    "min(seen)",
    "sum(cost * 2)",
]
KEYS = [
    "word",
    "seen",
    "flag",
    "step",
    "dose",
    "pid",
    "upper(word)",
    'lower(word) COLLATE "und-x-icu"',
]


def facts(draw):
    def number(digits, scale=0):
        size = 10 ** draw.randint(0, digits)
        return f"{Decimal(draw.randrange(-size + 1, size)).scaleb(-scale):f}"

    for _ in range(6000):
        values = [
            number(12, 2),
            number(18, 13),
            draw.choice([number(18), 2**63 - 1]),
            number(9),
            draw.randint(-99, 99) / 4,
            draw.choice(WORDS),
            f"{draw.choice([1950, 2000, 2026])}-01-{draw.randint(10, 12)}",
            draw.choice(["true", "false"]),
            draw.randint(-3, 3),
            number(1, 3),
        ]
        yield [draw.randint(1, 2500), *(None if draw.random() < 0.1 else v for v in values)]


@pytest.fixture(scope="module")
def sessions(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    with (cluster.folder / "facts.csv").open("w", newline="") as file:
        file.write("pid,cost,tiny,big,days,level,word,seen,flag,step,dose\n")
        csv.writer(file, lineterminator="\n").writerows(facts(random.Random(1)))
    cluster.create(SCHEMA)
    cluster.load("t", "first", cluster.folder / "facts.csv")
    with cluster.connect() as ours, cluster.connect() as ordinary:
        ordinary.execute("CREATE SCHEMA plain; CREATE TABLE plain.t AS TABLE public.t")
        ordinary.execute("SET search_path = plain")
        yield ours, ordinary


def sent(session, sql, **options):
    cursor = session.execute(sql, **options)
    result = cursor.pgresult
    columns = range(result.nfields)
    rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    return cursor.statusmessage, [result.ftype(column) for column in columns], rows


def statement(draw):
    """Its order leaves no ties."""
    keys = draw.sample(KEYS, draw.randint(1, 4))
    aggregates = draw.sample(AGGREGATES, 4)
    is_rollup = draw.random() < 0.2
    order = draw.sample(AGGREGATES, draw.randint(0, 1)) + keys
    order += [f"GROUPING({', '.join(keys)})"] * is_rollup
    ways = ["", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
    return (
        f"SELECT {', '.join(keys[draw.randint(0, 1) :] + aggregates)} FROM t"
        f" GROUP BY {'ROLLUP' * is_rollup} ({', '.join(keys)})"
        f" ORDER BY {', '.join(by + draw.choice(ways) for by in order)}"
        + draw.choice(["", "", " LIMIT 7", " LIMIT 50 OFFSET 20", " OFFSET 9000", " LIMIT 0"])
    )


def test_sorted_rows_are_postgresqls(sessions):
    ours, ordinary = sessions
    draw = random.Random(2)
    for number in range(150):
        sql = statement(draw)
        assert sent(ours, sql, prepare=number % 2 == 0) == sent(ordinary, sql), sql


@pytest.mark.parametrize("keys", ["pid", "ROLLUP (word, step)", "()"])
def test_unsorted_rows_are_postgresqls(sessions, keys):
    shown = keys.removeprefix("ROLLUP").strip(" ()") or "1"
    sql = f"SELECT {shown}, {', '.join(AGGREGATES)} FROM t GROUP BY {keys}"
    ours, ordinary = (sorted(sent(session, sql)[2], key=repr) for session in sessions)
    assert ours == ordinary


@pytest.mark.parametrize(
    "setting", ["client_encoding = 'GB18030'", "datestyle = 'German'", "extra_float_digits = -13"]
)
def test_the_sessions_settings_shape_the_text(sessions, setting):
    sql = "SELECT word, seen, avg(level) FROM t GROUP BY 1, 2 ORDER BY 1, 2"
    outcomes = []
    for session in sessions:
        with session.transaction(force_rollback=True):
            session.execute(f"SET LOCAL {setting}")
            outcomes.append(sent(session, sql))
    assert outcomes[0] == outcomes[1]


def test_binary_rows_and_cursors_still_work(sessions):
    ours, ordinary = sessions
    sql = "SELECT word, count(*), avg(cost) FROM t GROUP BY 1 ORDER BY 1"
    assert sent(ours, sql, binary=True) == sent(ordinary, sql, binary=True)
    with ours.transaction():
        ours.execute(f"DECLARE c CURSOR FOR {sql}")
        forward = ours.execute("FETCH ALL c").fetchall()
        assert ours.execute("FETCH BACKWARD ALL c").fetchall() == forward[::-1]
    assert forward == ordinary.execute(sql).fetchall()


def test_an_error_in_a_row_leaves_the_session_usable(sessions):
    ours, _ = sessions
    with pytest.raises(psycopg.errors.NumericValueOutOfRange):
        ours.execute("SELECT pid, sum(big)::bigint FROM t GROUP BY 1")
    assert ours.execute("SELECT count(*) FROM t").fetchone() == (6000,)
