"""`down` returns only once a gateway's PostgreSQL has ended too."""

import contextlib
import os
import signal

import pytest

from harness import children_of, wait_until, watch


@pytest.mark.parametrize("gateway_is_dead", [False, True])
def test_down_ends_a_paused_postgres(make_cluster, gateway_is_dead):
    cluster = make_cluster(nodes=3, disks=1)
    record = cluster.paths("gateway-0")[0] / "postgres/postmaster.pid"
    postmaster = int(record.read_text().split()[0])
    os.kill(postmaster, signal.SIGSTOP)
    processes = {pid: watch(pid) for pid in (postmaster, *children_of(postmaster))}
    try:
        for pid in processes:
            os.kill(pid, signal.SIGSTOP)
        if gateway_is_dead:
            gateway_has_ended = watch(gateway := cluster.pid("gateway-0"))
            os.kill(gateway, signal.SIGKILL)
            wait_until(gateway_has_ended)
        cluster.down()
        assert [pid for pid, has_ended in processes.items() if not has_ended()] == []
    finally:
        for pid, has_ended in processes.items():
            with contextlib.suppress(ProcessLookupError):
                if not has_ended():
                    os.kill(pid, signal.SIGCONT)
    cluster.up()
    assert cluster.query("SELECT 1") == [(1,)]
