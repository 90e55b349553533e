"""A cohort's first rows of a sorted view are picked on the nodes."""

import pytest

from drawn_tables import declare, draw

VIEW = "(SELECT * FROM visits ORDER BY serial, days) s"
COHORT = "pid IN (SELECT pid FROM visits WHERE days = 3)"


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    cluster = make_module_cluster(nodes=3, disks=1)
    declare(cluster, "visits", "pid bigint", ["days integer"], ["serial integer"])
    draw(cluster, "visits", 2000, "i % 200 AS pid, (i % 90)::int AS days, i::int AS serial")
    return cluster


@pytest.mark.parametrize("source", [VIEW, "visits"])
def test_no_facts_are_streamed(facts, source):
    with facts.connect() as session:
        session.execute("SET shellcube.max_streamed_rows = 150")
        sql = f"SELECT serial FROM {source} WHERE {COHORT} ORDER BY serial LIMIT 3"
        assert session.execute(sql).fetchall() == [(3,), (13,), (23,)]


@pytest.mark.parametrize("order", ["days, serial DESC", "days, pid DESC, serial", "days, -serial"])
def test_the_views_further_keys_settle_ties(facts, order):
    sql = f"""SELECT serial FROM (SELECT * FROM visits ORDER BY {order}) s WHERE {COHORT}
        ORDER BY days LIMIT 30 OFFSET 2"""
    whole = f"SELECT serial FROM visits WHERE {COHORT} ORDER BY {order} LIMIT 30 OFFSET 2"
    assert facts.query(sql) == facts.query(whole)
