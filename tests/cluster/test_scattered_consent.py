"""A row policy whose participants are millions, with a gap after each."""

import psycopg
import pytest

from analysts import add_analyst
from drawn_tables import declare, draw


@pytest.mark.xfail(
    strict=True, raises=psycopg.errors.OutOfMemory, reason="the participants are listed whole"
)
def test_small_nodes_answer_under_it(make_cluster):
    cluster = make_cluster(nodes=3, disks=1, options=["--memory-mib", 256, "--threads", 2])
    for table, rows, step in ("consent", 4_000_000, 2), ("visits", 1000, 1):
        declare(cluster, table, "id bigint", levels=["site integer"])
        draw(cluster, table, rows, f"{step} * i AS id, 1 AS site")
    connect = add_analyst(cluster, "ana", "visits")
    cluster.run("policy add", "consented", "--user", "ana", "--participants-in", "consent")
    with connect() as session:
        assert session.execute("SELECT count(*) FROM visits").fetchall() == [(500,)]
