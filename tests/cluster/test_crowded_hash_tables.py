"""The rows that a pass selects are no harder to group than any others."""

from pathlib import Path

import pytest

from drawn_tables import declare, draw

pytestmark = pytest.mark.quiet

NODES = [f"node-{i}" for i in range(3)]
REPEATED = """SELECT {0}, count(*) FROM facts GROUP BY 1 HAVING count(*) > 1 ORDER BY 1"""


def node_ticks(cluster):
    """Of CPU, so a busy machine doesn't matter."""
    stats = (Path(f"/proc/{cluster.pid(node)}/stat").read_text() for node in NODES)
    return sum(int(ticks) for stat in stats for ticks in stat.rpartition(") ")[2].split()[11:13])


def test_passes_by_a_measure_take_no_quadratic_time(make_cluster):
    cluster = make_cluster(len(NODES), disks=1, options=["--threads", 1, "--memory-mib", 1024])
    declare(cluster, "facts", "id bigint", ["cents bigint", "wide bigint"], ["ward integer"])
    cents = "(hash(i) % 500000000)::bigint"
    columns = f"i AS id, {cents} AS cents, {cents} * 1000003 AS wide, 1 AS ward"
    oracle = draw(cluster, "facts", 2_000_000, columns)
    ticks = {}
    with cluster.connect() as session:
        session.execute("SET shellcube.strategy = passes")
        for key in "wide", "cents":
            sql, before = REPEATED.format(key), node_ticks(cluster)
            assert session.execute(sql).fetchall() == oracle.execute(sql).fetchall()
            ticks[key] = node_ticks(cluster) - before
    # Both keys make the same groups.
    assert ticks["cents"] < 4 * ticks["wide"] + 100, ticks
