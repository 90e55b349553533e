"""A short chain of choices, as for codes that mean "missing", works over any number of values."""

import pytest

from drawn_tables import declare, draw


def nested(form, depth, expression):
    for level in range(depth):
        expression = form.format(expression, level + 1)
    return expression


EXPRESSIONS = {
    "control: seven NULLIFs": nested("nullif({}, -{})", 7, "x"),
    "eight NULLIFs": nested("nullif({}, -{})", 8, "x"),
    "control: three replacements": nested("coalesce(nullif({}, {}), y)", 3, "x"),
    "four replacements": nested("coalesce(nullif({}, {}), y)", 4, "x"),
}


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    declare(cluster, "big", "id bigint", ["x integer", "y integer"], ["g integer"])
    columns = "i // 20 id, (i % 5)::int g, i::int x, (hash(i) % 1000)::int y"
    return cluster, draw(cluster, "big", 2_200_000, columns)


@pytest.mark.parametrize("expression", EXPRESSIONS.values(), ids=EXPRESSIONS)
def test_it_has_no_limit_on_inputs(facts, expression):
    cluster, oracle = facts
    sql = f"SELECT sum({expression}) FROM big"
    assert cluster.query(sql) == oracle.execute(sql).fetchall()
