"""A participant's list of some hundreds of codes is within the nodes' limit."""

import random

import psycopg
import pytest

from drawn_tables import declare

LONGEST = """SELECT max(length(codes)) FROM (
               SELECT string_agg(code, '' ORDER BY day) AS codes FROM {} GROUP BY id) p"""
OPEN = pytest.mark.xfail(
    strict=True, raises=psycopg.errors.ConnectionFailure, reason="the request can't be parsed"
)


@pytest.mark.parametrize("length", [50, pytest.param(900, marks=OPEN)])
def test_lists_that_all_differ_are_answered(shared_cluster, tmp_path, length):
    table, chance = f"lists_of_{length}", random.Random(1)
    declare(shared_cluster, table, "id bigint", ["day integer"], ["code text"])
    rows = (f"{i},{day},{chance.choice('abcde')}\n" for i in range(30) for day in range(length))
    (tmp_path / "facts.csv").write_text("id,day,code\n" + "".join(rows))
    shared_cluster.load(table, "first", tmp_path / "facts.csv")
    assert shared_cluster.query(LONGEST.format(table)) == [(length,)]
