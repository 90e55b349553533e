"""Clean-up doesn't take a new catalog's lack of pins for a lack of readers."""

import time

from test_controller import CATALOG

from small_table import TOTALS, fill, totals


def test_a_transaction_keeps_its_files(make_cluster):
    cluster = fill(make_cluster())
    cluster.wait_until_healthy()
    with cluster.connect() as session:
        session.execute("SET shellcube.result_cache = off; SET shellcube.use_cubes = off")
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert session.execute(TOTALS).fetchall() == totals()
        cluster.run("withdraw", "--table", "visits", "--allow-unknown", *range(500))
        time.sleep(28)  # Clean-up has known the latest version for longer than a pin lasts.

        # The pauses make the leader read the pins before the gateway records its own.
        leader = cluster.status()["leader"]
        cluster.pause(leader, "gateway-0")
        try:
            cluster.kill(*CATALOG)
            cluster.run("reset-catalog")
            cluster.run("start", "--name", *CATALOG)
            cluster.resume(leader)
            time.sleep(6)
        finally:
            cluster.resume(leader, "gateway-0")
        assert session.execute(TOTALS).fetchall() == totals()
