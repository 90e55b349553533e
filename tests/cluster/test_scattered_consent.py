"""A row policy whose participants are millions, with a gap after each."""

import psycopg
import pytest
from test_crowded_hash_tables import node_ticks

from analysts import add_analyst
from drawn_tables import declare, draw

pytestmark = pytest.mark.quiet


def under_consent(make_cluster, memory_mib, step):
    cluster = make_cluster(nodes=3, disks=1, options=["--memory-mib", memory_mib, "--threads", 2])
    for table, rows, gap in ("consent", 4_000_000, step), ("visits", 1000, 1):
        declare(cluster, table, "id bigint", levels=["site integer"])
        draw(cluster, table, rows, f"{gap} * i AS id, 1 AS site")
    connect = add_analyst(cluster, "ana", "visits")
    cluster.run("policy add", "consented", "--user", "ana", "--participants-in", "consent")
    return cluster, connect


@pytest.mark.xfail(
    strict=True, raises=psycopg.errors.OutOfMemory, reason="each request carries every range"
)
def test_small_nodes_answer_under_it(make_cluster):
    _, connect = under_consent(make_cluster, 256, step=2)
    with connect() as session:
        assert session.execute("SELECT count(*) FROM visits").fetchall() == [(500,)]


def test_the_smallest_nodes_answer_if_it_has_no_gaps(make_cluster):
    cluster, connect = under_consent(make_cluster, 128, step=1)
    before = node_ticks(cluster)
    with connect() as session:
        assert session.execute("SELECT count(*) FROM visits").fetchall() == [(1000,)]
    assert node_ticks(cluster) - before < 4000  # In crowded tables, listing them took 20,000.
