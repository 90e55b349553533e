"""etcd revokes leases that were renewed, just as clean-up reads the pins."""

import threading
import time

from backed_up import facts, load
from harness import wait_until
from tapped_catalog import reads_of, tapped

PIN_LIFETIME_S = 20


def test_a_transaction_keeps_its_files(make_cluster, tmp_path):
    cluster = make_cluster(start=False)
    with (
        tapped(cluster, tmp_path, ["node,gateway", "node", "node"]) as tap,
        cluster.connect() as db,
    ):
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
                tap.revoke_leases_under("/cluster/pins/")
            rounds.append(time.monotonic())

        tap.before_request = watch
        wait_until(lambda: rounds and rounds[-1] > rounds[0] + 3, 120, "the next clean-up")
        assert db.execute("SELECT id FROM t ORDER BY 1").fetchall() == [(1,), (2,)]
