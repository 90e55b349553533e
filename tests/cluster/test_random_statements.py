"""Random statements of the whole grammar give what an ordinary table gives.

`python -m random_sql` runs more of them, and replays a seed: see CONTRIBUTING.md.
"""

import os
import re
from contextlib import closing
from dataclasses import replace

import pytest

from random_sql.judge import (
    CONSTANT_KEY,
    ILL_FORMED,
    NEEDLESS_ERROR,
    OTHER_CHOICE,
    OTHER_SPELLING,
    POSSIBLE_ERROR,
    SAME_ANSWER,
    TOO_SLOW,
    Judge,
)
from random_sql.lenient import as_outer_key, lenient_form
from random_sql.search import FROM_CUBES, SETTINGS, Options, Tally, prepare, search
from random_sql.shrink import shrink
from random_sql.statements import random_statement
from random_sql.tables import LARGE
from random_sql.tree import Node, labelled, node, phrase

SEEDS = range(3000)
STRATEGIES = ["auto", "all_groups", "first_values", "prune", "hashes", "exchange", "passes"]
PIECES = ["2000000"] * 7 + ["20"]
OPTIONS = Options(
    connections=min(4, len(os.sched_getaffinity(0))),
    settings=SETTINGS | {"shellcube.strategy": STRATEGIES, "shellcube.piece_values": PIECES},
    timeout_s=300,
)


@pytest.fixture(scope="module")
def prepared(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    prepare(cluster, SEEDS[0], OPTIONS)
    return cluster


@pytest.fixture(scope="module")
def judge(prepared):
    with closing(Judge(prepared.url(), OPTIONS.timeout_s)) as judge:
        yield judge


def test_random_statements_equal_an_ordinary_tables(prepared):
    tally = Tally()
    for trial in search(prepared, SEEDS, OPTIONS):
        tally.add(trial)
    print(tally)
    assert not tally.differences, "\n".join(map(str, tally.differences))
    assert not tally.verdicts[TOO_SLOW.kind]
    assert tally.verdicts[SAME_ANSWER.kind] > 0.8 * len(SEEDS)
    assert tally.verdicts[ILL_FORMED.kind] < 0.02 * len(SEEDS)
    assert tally.share_unstreamed() > 0.7


def test_so_do_those_on_a_table_with_fragments_and_cubes(make_cluster):
    # The judge can try few orders of so many facts, and so couldn't excuse every choice.
    left_out = "intervals times collations odd_floats scales errors domains infinities volatile"
    costly = "subqueries lateral outer_anywhere across exchanges recursion any_shape writes"
    options = replace(
        OPTIONS,
        rows=LARGE,
        settings=SETTINGS,
        shrinks=False,
        connections=2,
        without=tuple(f"{left_out} {costly}".split()),
    )
    cluster = make_cluster(nodes=3, disks=1)
    prepare(cluster, SEEDS[0], options)
    plan = cluster.query(
        "EXPLAIN ANALYZE SELECT count(*) FROM facts WHERE year = 2020 AND days > 3"
    )
    assert re.search("Fragments Skipped: [1-9]", str(plan))
    tally = Tally()
    # Few statements read a mini-cube, and every change to the grammar moves them.
    for first in range(0, 400, 40):
        for trial in search(cluster, SEEDS[first : first + 40], options):
            tally.add(trial)
        if tally.placements[FROM_CUBES]:
            break
    assert not tally.differences, "\n".join(map(str, tally.differences))
    assert tally.verdicts[SAME_ANSWER.kind] > 20 and tally.placements[FROM_CUBES], str(tally)


def quotient(before, after):
    rule = "(100 / {int})"
    failing = Node("int", ("(100 / ", node("int", "days"), ")"), lenient=lenient_form(rule, "int"))
    return phrase(before, failing, after)


TIES = "SELECT DISTINCT ON (year) year, clinic FROM facts"
COUNT = "SELECT count(*) FROM facts"
PAIRS = "SELECT pid, dx FROM facts"
LIST = "SELECT string_agg(dx, ','{}) FROM facts"

# A statement, one whose outcome poses as the fact table's, and what the judge must say.
POSED = [
    (f"{COUNT} WHERE smoker", COUNT, "wrong answer"),
    ("SELECT 1.0", "SELECT 1.00", "wrong answer"),
    ("SELECT 0::float8", "SELECT '-0'::float8", "wrong answer"),
    ("SELECT 0.3::float8 x", "SELECT 0.1::float8 + 0.2 x", SAME_ANSWER.kind),
    ("SELECT 0.3::float8 x", "SELECT 0.300001::float8 x", "wrong answer"),
    ("SELECT 1e-12::float8 x", "SELECT 2e-12::float8 x", "wrong answer"),
    ("SELECT 1 x", "SELECT 1::bigint x", "other columns"),
    ("SELECT dx FROM facts ORDER BY 1", "SELECT dx FROM facts ORDER BY 1 DESC", "wrong answer"),
    ("SELECT dx FROM facts", "SELECT dx FROM facts ORDER BY 1 DESC", SAME_ANSWER.kind),
    ("SELECT dx FROM facts", "SELECT DISTINCT dx FROM facts", "wrong answer"),
    (TIES, f"{TIES} ORDER BY 1, 2 DESC", OTHER_CHOICE.kind),
    (
        "SELECT odd FROM facts GROUP BY pid, odd",
        "SELECT (min(odd::text))::float8 odd FROM facts GROUP BY pid, facts.odd",
        OTHER_CHOICE.kind,
    ),
    (LIST.format(""), LIST.format(" ORDER BY dx"), OTHER_CHOICE.kind),
    (LIST.format(""), "SELECT 'GARBAGE' string_agg", "wrong answer"),
    (LIST.format(""), LIST.format("") + " WHERE smoker", "wrong answer"),
    (f"{PAIRS} LIMIT 2", f"{PAIRS} GROUP BY 1, 2 ORDER BY 2, 1 LIMIT 2", OTHER_CHOICE.kind),
    (f"{PAIRS} LIMIT 2", "SELECT pid, dx || '?' dx FROM facts LIMIT 2", "wrong answer"),
    (
        f"{PAIRS} LIMIT 2",
        f"SELECT a.pid, b.dx FROM facts a, facts b EXCEPT {PAIRS} LIMIT 2",
        "wrong answer",
    ),
    (TIES, f"{TIES} WHERE year > 2017", "wrong answer"),
    (
        "VALUES (interval '1 mon', 1.0), ('29 days 24:00', 1.00) ORDER BY 1, 2",
        "VALUES (interval '29 days 24:00', 1.00), ('1 mon', 1.0)",
        SAME_ANSWER.kind,
    ),
    ("UPDATE mine SET n = 1", "UPDATE mine SET n = 2", "wrong answer"),
    (quotient(f"{COUNT} WHERE days <> 0 AND ", " > 3"), "SELECT 1 / 0", "false error 22012"),
    (quotient("SELECT sum(", ") FROM facts"), "SELECT 'x'::text::int", "other error 22P02"),
    (
        quotient("SELECT sum(", ") FROM facts"),
        "SELECT sum(100 / nullif(days, 0)) FROM facts",
        "missed error 22012",
    ),
    (
        quotient(f"{COUNT} WHERE ", " > 3 AND days + 0 + 0 + 0 <> 0"),
        f"{COUNT} WHERE 100 / nullif(days, 0) > 3",
        NEEDLESS_ERROR.kind,
    ),
    (quotient("SELECT ", " FROM facts LIMIT 1"), "SELECT 1 / 0", POSSIBLE_ERROR.kind),
    ("SELECT 1", "SET LOCAL statement_timeout = 1; SELECT pg_sleep(60)", "timed out"),
    ("SELECT absent", "SELECT missing", ILL_FORMED.kind),
    ("SELECT absent", "SELECT 1", "not refused with 42703"),
]


@pytest.mark.parametrize(("statement", "poser", "kind"), POSED)
def test_the_judge_excuses_only_what_postgres_leaves_open(judge, statement, poser, kind):
    statement = phrase(statement)
    got, right = judge.ordinary.run(poser), judge.ordinary.run(statement.sql())
    assert judge.compare(statement, got, right).kind == kind


@pytest.mark.parametrize(
    "grouping", [labelled("g", " GROUP BY n"), " GROUP BY n", " GROUP BY DISTINCT n"]
)
def test_the_judge_excuses_a_spelling_only_if_a_part_shows_both(judge, grouping):
    values = "SELECT n FROM (VALUES (1, 1.0), (2, 1.00)) v (k, n)"
    statement = phrase(f"SELECT n FROM ({values} ORDER BY k) s", grouping)
    right = judge.ordinary.run(statement.sql())
    kinds = [
        judge.compare(statement, judge.ordinary.run(f"SELECT {n} n"), right).kind
        for n in ("1.00", "1.000", "1.01")
    ]
    assert kinds == [OTHER_SPELLING.kind, "wrong answer", "wrong answer"]


NO_FACT = "(SELECT * FROM facts WHERE pid + 0 = 2 OFFSET 0) f"


@pytest.mark.parametrize(
    ("sql", "kind"),
    [
        (
            f"SELECT FROM {NO_FACT} JOIN clinics USING (clinic) WHERE 1 / (district - 1) > 0",
            POSSIBLE_ERROR.kind,
        ),
        ("SELECT 1 / (district - 5) FROM clinics LIMIT 1", POSSIBLE_ERROR.kind),
        (
            f"SELECT (SELECT max(1 / (district - 1)) FROM clinics) FROM {NO_FACT}",
            "false error 22012",
        ),
        (
            "SELECT days FROM facts WHERE false INTERSECT SELECT 1 / (days - days) FROM facts",
            "false error 22012",
        ),
    ],
)
def test_the_judge_excuses_an_error_only_if_some_plan_or_order_raises_it(judge, sql, kind):
    got, right = judge.ordinary.run("SELECT 1 / 0"), judge.ordinary.run(sql)
    assert not right.error
    assert judge.compare(phrase(sql), got, right).kind == kind


def test_the_judge_sorts_an_outer_key_that_subtotals_make_null(judge):
    key = as_outer_key(node("int", "o.k"), node("id", "f.pid"))
    statement = phrase(
        *("SELECT c FROM (VALUES (1), (1)) o (k), LATERAL (SELECT ", key, " c FROM facts f "),
        *("GROUP BY ROLLUP (", key, ") ORDER BY c DESC LIMIT 1) s"),
    )
    right = judge.ordinary.run(statement.sql())
    kinds = [
        judge.compare(statement, judge.ordinary.run(f"SELECT {c} c FROM bands LIMIT 2"), right).kind
        for c in ("NULL::int", "2")
    ]
    assert kinds == [CONSTANT_KEY.kind, "wrong answer"]


def test_shrinking_keeps_only_what_matters(judge):
    def holds(statement):
        return "ROLLUP" in statement.sql() and not judge.ordinary.run(statement.sql()).error

    long = (s for s in map(random_statement, SEEDS) if len(s.sql()) > 900 and holds(s))
    for statement in (next(long) for _ in range(5)):
        small = shrink(statement, holds)
        assert holds(small)
        assert len(small.sql()) < len(statement.sql()) / 3, small.sql()
