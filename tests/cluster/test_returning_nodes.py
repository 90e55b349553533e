"""A gateway finds that a node is back, even if its statements don't need that node."""

import time

from harness import wait_until
from small_table import fill


def test_nodes_are_up_again_while_only_cubes_are_read(make_cluster):
    cluster = fill(make_cluster(nodes=8, disks=1))
    with cluster.connect() as session:
        session.execute("SET shellcube.result_cache = off")

        def down_after(sql):
            session.execute(sql)
            return session.execute("SELECT FROM shellcube.nodes WHERE state <> 'up'").rowcount

        for nodes in ["node-2", "node-6"], ["node-0", "node-4"]:
            cluster.kill(*nodes)
            wait_until(lambda: down_after("SELECT count(*) FROM visits WHERE cost > 1") == 2)
            time.sleep(4)  # So long is a node probed for the sake of a scan that passed it over.
            cluster.start(*nodes)
            wait_until(lambda: down_after("SELECT sex, sum(cost) FROM visits GROUP BY 1") == 0)
