"""etcd revokes leases that were renewed, just as clean-up reads the pins."""

import threading
import time

import pytest

from backed_up import facts, load
from harness import wait_until
from tapped_catalog import reads_of, tapped

PIN_LIFETIME_S = 20


@pytest.mark.parametrize("pause_s", [0, 12])
def test_a_transaction_keeps_its_files(make_cluster, tmp_path, pause_s):
    cluster = make_cluster(start=False)
    with (
        tapped(cluster, tmp_path, ["node,gateway", "node", "node"]) as tap,
        cluster.connect() as db,
    ):
        if pause_s:  # So that the same one is elected again.
            cluster.kill(*(one["name"] for one in cluster.status()["controllers"][1:]))
        load(cluster, "t", "old", 1, 2)
        db.execute("SET shellcube.result_cache = off; BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert db.execute("SELECT count(*) FROM t").fetchall() == [(2,)]
        cluster.run("load", "--table", "t", "--batch", "new", "--replace", "old", facts(cluster, 3))
        revoked, rounds = threading.Event(), []
        # Until then, clean-up would wait for a gateway that has no pins.
        due = time.monotonic() + PIN_LIFETIME_S + 15

        def watch(request):
            reads = [key.partition("/cluster/")[2] for key in reads_of(request)]
            if reads != ["pins/"] or time.monotonic() < due:
                return
            if not revoked.is_set():
                revoked.set()
                if pause_s:  # It can't record its pins again so soon, and every lease goes.
                    cluster.pause("gateway-0")
                    threading.Timer(pause_s, cluster.resume, ["gateway-0"]).start()
                    tap.revoke_leases_under("/cluster/leader")
                tap.revoke_leases_under("/cluster/pins/")
            rounds.append(time.monotonic())

        tap.before_request = watch
        wait_until(
            lambda: rounds and rounds[-1] > rounds[0] + 3 + pause_s, 120, "the next clean-up"
        )
        assert db.execute("SELECT id FROM t ORDER BY 1").fetchall() == [(1,), (2,)]
