"""`status` is healthy only when any two nodes can go without stopping queries."""

from small_table import TOTALS, fill, load_small, totals

CONTROLLERS = ("controller-0", "controller-1", "controller-2")


def test_queries_go_on_without_two_nodes_once_healthy_after_a_load_with_substitutes(make_cluster):
    cluster = fill(make_cluster(disks=1))
    cluster.wait_until_healthy()
    cluster.kill("node-0", "node-1")
    load_small(cluster, "second")
    cluster.start("node-0", "node-1")
    cluster.wait_until_healthy()
    cluster.kill(*CONTROLLERS, "node-2", "node-4")
    with cluster.connect() as session:
        session.execute("SET shellcube.use_cubes = off")
        assert session.execute(TOTALS).fetchall() == totals(2)
