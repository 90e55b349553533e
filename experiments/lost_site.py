"""Times a night, a lost site and its standby's takeover, through S3: journal/second-site.md.

Usage: PYTHONPATH=tests python experiments/lost_site.py [ROWS]
"""

import contextlib
import os
import secrets
import sys
import tempfile
import time
from pathlib import Path

from harness import Cluster, generate, wait_until
from object_store import BUCKET, object_store

TOTALS = "SELECT count(*), count(DISTINCT participant_id), sum(cost) FROM visits"


def timed(label: str, cluster: Cluster, name: str, *arguments: object) -> None:
    began, before = time.monotonic(), os.times()
    told = cluster.run(name, *arguments, timeout=1800)
    after = os.times()
    cpu = sum(after[2:4]) - sum(before[2:4])
    first = told.stdout.partition("\n")[0]
    print(f"{label}: {time.monotonic() - began:.1f} s, command's CPU {cpu:.1f} s; {first}")


def measure(rows: int, folder: Path, stack: contextlib.ExitStack) -> None:
    (folder / "store").mkdir()
    stack.enter_context(object_store(folder / "store"))
    source, standby = Cluster(folder / "source"), Cluster(folder / "standby")
    for cluster in source, standby:
        stack.callback(cluster.run, "down", check=False)
        cluster.up("--nodes", 5, "--disks", 1)
    (folder / "key").write_text(secrets.token_hex(32))
    place = f"s3://{BUCKET}/site", "--key-file", folder / "key"

    for batch, options in ("history", ()), ("night", ("--night", 1)):
        files = generate(folder / batch, rows, *options)
        source.create(folder / "history" / "schema.toml")
        timed(f"{batch}, load", source, "load", "--table", "visits", "--batch", batch, *files)
        wait_until(lambda: source.status()["shards_to_compact"] == 0, 600)
        timed(f"{batch}, backup", source, "backup", "--to", *place)
        timed(f"{batch}, refresh", standby, "restore", "--refresh", "--from", *place)
        assert standby.query(TOTALS) == source.query(TOTALS)

    [(leaver,)] = source.query("SELECT min(participant_id) FROM visits")
    timed("withdrawal", source, "withdraw", "--table", "visits", leaver)
    expected, status = source.query(TOTALS), source.status()
    roles = "nodes", "gateways", "controllers", "catalog"
    source.kill(*(member["name"] for role in roles for member in status[role]))
    lost = time.monotonic()
    timed("last refresh", standby, "restore", "--refresh", "--from", *place)
    timed("promotion", standby, "promote")
    assert standby.query(TOTALS) == expected
    print(f"from the loss to a right answer of the promoted site: {time.monotonic() - lost:.1f} s")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as running:
        Path(scratch).chmod(0o755)  # PostgreSQL may run under another account.
        measure(int(sys.argv[1]) if sys.argv[1:] else 10_000_000, Path(scratch), running)
