"""Joins on a dozen nodes, some of which hold only one table's part of a slice."""

import pytest
from test_composed_statements import CONNECTIONS, TIMEOUT_S, check
from test_joined_tables import BORROWED, CONTROLLERS

from composed_sql import tables
from composed_sql.search import search
from composed_sql.statements import PAIRS, small_statement
from joined_facts import JoinedFacts

FILTERED = """SELECT count(*), sum(amount) FROM visits
              WHERE person IN (SELECT person FROM people WHERE day < {})"""


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    facts = JoinedFacts(cluster := make_module_cluster(nodes=12, disks=1, options=["--threads", 1]))
    tables.fill(cluster, seed=1)
    facts.create("people")
    facts.load("people", "first", 1000)  # So few that each slice has other days.
    # Substitutes take the dead nodes' copies of what follows, and nothing is repaired.
    cluster.kill("node-9", "node-10", *CONTROLLERS)
    facts.create("visits")
    facts.load("visits", "first", 20_000)
    for id_type in tables.ID_TYPES:
        labs, entity = f"{id_type}_labs", f'entity = "pid {id_type}"'
        cluster.run("drop", "--table", labs)
        cluster.create(tables.SCHEMA.format(name=labs, entity=entity, level=""))
        # Its files must differ from the dropped table's, which the dead nodes still have.
        for batch in ["first"], ["second", "--replace", "first"]:
            cluster.load(labs, *batch, cluster.folder / f"{labs}.csv")
    # These two alone have both the earlier and the later tables of some slices.
    cluster.start("node-9", "node-10")
    cluster.kill("node-8", "node-11")
    return facts


def test_each_borrowed_slice_is_filtered_by_its_own_codes(facts):
    facts.check([FILTERED.format(day) for day in range(20, 400, 4)])
    assert facts.on_nodes(BORROWED) > 0


def test_composed_statements_equal_an_ordinary_tables(facts):
    small = map(small_statement, range(len(PAIRS)))
    of_both = [sql for sql in small if "_labs" in sql and "_visits" in sql]
    before = facts.on_nodes(BORROWED)
    trials = search(facts.cluster.url(), of_both[:: len(of_both) // 100], CONNECTIONS, TIMEOUT_S)
    assert check(trials) > 0.5
    assert facts.on_nodes(BORROWED) > before
