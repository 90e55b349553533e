"""Another owner's disk takes the place of a node's, just after the node has checked its own."""

import pytest
from test_late_disks import exchange

from harness import wait_until
from held_up import held_up, needs_strace


@needs_strace
@pytest.mark.parametrize("written", ["/witness.", ".partial"])
def test_a_write_that_has_begun_leaves_it_as_it_was(make_cluster, written):
    cluster = make_cluster(nodes=3, disks=1)
    cluster.wait_until_healthy()
    [disk], foreign = cluster.paths("node-0"), cluster.folder / "foreign"
    (foreign / "files-v1").mkdir(parents=True)
    before = {"owner-another": b"", "witness": b"theirs"}
    for name, content in before.items():
        (foreign / name).write_bytes(content)

    with held_up(cluster.pid("node-0"), "openat", delay="300ms") as trace:
        if "witness" in written:
            (disk / "witness").unlink()  # It is then written again.
        with cluster.spawn("user add", "ana") as change:
            wait_until(lambda: written in trace())
            exchange(disk, foreign)
            change.kill()
    wait_until(lambda: "for another node" in cluster.log("node-0"))
    cluster.down()
    assert {path.name: path.read_bytes() for path in disk.rglob("*") if path.is_file()} == before
