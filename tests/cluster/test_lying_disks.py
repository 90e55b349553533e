"""Bytes that change with no error, and with no trace in a file's size or time, reach no answer."""

import contextlib
import os

from drawn_tables import declare, draw
from harness import wait_until

ROWS = 60_000
VALUES = [i * 7919 % 100003 for i in range(ROWS)]


def rot(file):
    written = os.stat(file.fileno())
    changed = bytearray(file.read())
    for at in range(len(changed) // 4, len(changed) // 2, 16):
        changed[at] ^= 1
    os.pwrite(file.fileno(), changed, 0)
    os.utime(file.fileno(), ns=(written.st_atime_ns, written.st_mtime_ns))


def wait_until_settled(cluster):
    def is_settled():
        status = cluster.status()
        busy = ("shards_to_compact", "slices_to_split", "misplaced_shards", "changes")
        return status["healthy"] and not any(status[key] for key in busy)

    wait_until(is_settled, 120)


def test_a_run_that_changes_after_its_first_use(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)
    declare(cluster, "t", "id bigint", ["m bigint"], ["site integer"])
    draw(cluster, "t", ROWS, "i % 50 AS id, (i % 3)::int AS site, i * 7919 % 100003 AS m")
    wait_until_settled(cluster)
    cluster.run("down", "--name", "node-0")
    with contextlib.ExitStack() as stack:
        # The node gets no lease on a file that a writer has open.
        paths = cluster.paths("node-0")[0].glob("files-v1/*-1-*-*-*-*")
        runs = [stack.enter_context(path.open("r+b")) for path in paths]
        cluster.start("node-0")
        wait_until_settled(cluster)
        with cluster.connect() as session:
            session.execute("SET shellcube.result_cache = off; SET shellcube.use_cubes = off")

            def ask():
                for _ in range(30):
                    assert session.execute("SELECT sum(m) FROM t").fetchone() == (sum(VALUES),)

            ask()
            for run in runs:
                rot(run)
            ask()
