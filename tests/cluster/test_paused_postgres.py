"""`down` returns only once a gateway's PostgreSQL has ended too."""

import contextlib
import os
import signal

import pytest

from harness import children_of, has_ended, wait_until


@pytest.mark.parametrize("gateway_is_dead", [False, True])
def test_down_ends_a_paused_postgres(make_cluster, gateway_is_dead):
    cluster = make_cluster(nodes=3, disks=1)
    record = cluster.paths("gateway-0")[0] / "postgres/postmaster.pid"
    postmaster = int(record.read_text().split()[0])
    os.kill(postmaster, signal.SIGSTOP)
    processes = [postmaster, *children_of(postmaster)]
    try:
        for pid in processes:
            os.kill(pid, signal.SIGSTOP)
        if gateway_is_dead:
            os.kill(gateway := cluster.pid("gateway-0"), signal.SIGKILL)
            wait_until(lambda: has_ended(gateway))
        cluster.down()
        assert [pid for pid in processes if not has_ended(pid)] == []
    finally:
        for pid in processes:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
    cluster.up()
    assert cluster.query("SELECT 1") == [(1,)]
