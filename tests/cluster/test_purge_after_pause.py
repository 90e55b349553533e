"""The purge waits for a transaction whose gateway was paused until its pin lapsed."""

from test_gateway_files import holding, holds, loaded_with

from harness import wait_until
from query_facts import wait_for_clean_up

WHO = "someone-who-left"


def test_the_purge_waits_for_a_transaction_whose_pin_came_too_late(make_cluster):
    cluster = make_cluster(3, disks=1)
    loaded_with(cluster, "notes", WHO)
    disks = [cluster.paths(f"node-{n}")[0] for n in range(3)]

    def nodes_have_it():
        return any(holds(file, WHO) for disk in disks for file in disk.glob("f*/*"))

    with cluster.connect() as idle:
        idle.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        idle.execute("SELECT count(*) FROM notes")
        cluster.pause("gateway-0")
        try:
            cluster.run("withdraw", "--table", "notes", WHO)
            wait_until(lambda: not nodes_have_it(), timeout=120)
        finally:
            cluster.resume("gateway-0")
        wait_for_clean_up(cluster, rounds=3)
        assert not (cluster.status()["purged"] and holding(cluster, WHO))
    wait_until(lambda: cluster.status()["purged"], timeout=120)
    wait_until(lambda: not holding(cluster, WHO), timeout=10)
