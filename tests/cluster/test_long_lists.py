"""A participant's list of some hundreds of codes is within the nodes' limit."""

import random

import pytest

from drawn_tables import declare

PATHS = """SELECT codes, count(*) FROM (
             SELECT string_agg(code, '' ORDER BY day) AS codes FROM {} GROUP BY id) p GROUP BY 1"""


@pytest.mark.parametrize("length", [50, 900, 1340])
def test_lists_that_all_differ_are_answered(shared_cluster, tmp_path, length):
    table, chance = f"lists_of_{length}", random.Random(1)
    declare(shared_cluster, table, "id bigint", ["day integer"], ["code text"])
    paths = ["".join(chance.choices("abcde", k=length)) for _ in range(30)]
    rows = (f"{i},{day},{code}\n" for i, path in enumerate(paths) for day, code in enumerate(path))
    (tmp_path / "facts.csv").write_text("id,day,code\n" + "".join(rows))
    shared_cluster.load(table, "first", tmp_path / "facts.csv")
    assert dict(shared_cluster.query(PATHS.format(table))) == dict.fromkeys(paths, 1)
