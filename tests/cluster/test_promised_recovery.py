"""A recovery dies together with every node that has promised it."""

import contextlib

import pytest
from test_lost_disks import CONTROLLERS

from backed_up import SCHEMA, load, people
from harness import wait_until
from held_up import held_up, needs_strace


@needs_strace
@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="the batch is undone"),
    reason="the other nodes keep no trace of the proposal",
)
def test_it_undoes_no_later_batch(make_cluster):
    cluster = make_cluster(nodes=18, disks=1)
    cluster.wait_until_healthy()
    witnesses = [node["name"] for node in cluster.status()["nodes"] if node["witness"]]
    cluster.kill(*CONTROLLERS)
    cluster.create(SCHEMA.format("visits"))
    states = list(cluster.folder.glob("data/node-*/*/files-v1/0-0-0-*"))
    latest = max(states, key=lambda path: path.stat().st_mtime_ns).name
    holders = sorted(path.parts[-4] for path in states if path.name == latest)
    quick, slow, *away = sorted(witnesses, key=lambda name: (name != holders[0], name in holders))
    cluster.kill(*away)

    def promised():
        return [path.stem for path in cluster.folder.glob("run/*.promises")]

    with (
        held_up(cluster.pid(slow), "fsync", [cluster.folder / "run"]),
        cluster.spawn("recover", "--accept-loss") as recovery,
    ):
        try:
            wait_until(lambda: len(promised()) == 7 and {quick, slow} <= set(promised()))
        finally:
            recovery.kill()
        cluster.pause(*(dead := promised()))
    cluster.kill(*dead)
    cluster.start(*away, *CONTROLLERS)
    load(cluster, "visits", "later", 1)
    cluster.start(*dead)
    with contextlib.suppress(AssertionError):  # They finish the recovery only after a while.
        wait_until(lambda: (cluster.status()["epoch"] or 0) >= 10**6, timeout=30)
    cluster.wait_until_healthy()
    assert people(cluster, "visits") == [1], "the batch is undone"
