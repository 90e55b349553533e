"""A quotient by a joined average has a small answer, however many values it reads."""

import pytest

from drawn_tables import declare, draw

RATIO = """SELECT avg(cost / expected) FROM bills
  JOIN (SELECT code, avg(cost) AS expected FROM bills GROUP BY 1) e USING (code)"""


def test_millions_of_different_dividends(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    declare(cluster, "bills", "id bigint", ["cost numeric(12,2)"], ["code integer"])
    cost = "(hash(i) % 100000000 / 100)::numeric(12,2)"
    columns = f"i // 20 AS id, {cost} AS cost, (i % 47)::int AS code"
    oracle = draw(cluster, "bills", 5_500_000, columns)
    [(ratio,)] = cluster.query(RATIO)
    assert float(ratio) == pytest.approx(oracle.execute(RATIO).fetchone()[0])
