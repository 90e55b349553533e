"""Times `shellcube export` of a generated table against DuckDB's COPY of the same facts.

Usage: compare.py FOLDER ROWS, with SHELLCUBE_BIN set and PYTHONPATH=tests. It gives wall time,
and the CPU time of every process that takes part, which a busy machine disturbs less.
"""

import os
import resource
import shutil
import sys
import time
from pathlib import Path

import duckdb

from harness import Cluster, children_of, generate


def cpu_seconds(pid):
    """With that of its children, running or ended."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except FileNotFoundError:
        return 0
    own = sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
    return own + sum(map(cpu_seconds, children_of(pid)))


def report(name, work, output, pids=()):
    def spent():
        ours = [resource.getrusage(who) for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN)]
        return sum(use.ru_utime + use.ru_stime for use in ours) + sum(map(cpu_seconds, pids))

    output.unlink(missing_ok=True)
    cpu, start = spent(), time.monotonic()
    work()
    wall = time.monotonic() - start
    size, load = output.stat().st_size / 1e9, os.getloadavg()[0]
    print(f"{name}: {wall:.1f} s, {spent() - cpu:.0f} s of CPU, {size:.2f} GB, load {load:.0f}")


def main(folder, rows):
    output, cluster = folder / "out.parquet", Cluster(folder / "cluster")
    files = generate(folder / "facts", rows)
    with duckdb.connect(config={"memory_limit": "40GB", "preserve_insertion_order": False}) as peer:
        facts = peer.read_parquet(list(map(str, files)))
        report("DuckDB", lambda: facts.to_parquet(str(output)), output)
    output.unlink()
    cluster.up("--nodes", 3, "--disks", 1)
    try:
        cluster.create(folder / "facts" / "schema.toml")
        cluster.load("visits", "all", *files)
        shutil.rmtree(folder / "facts")
        status = cluster.status()
        pids = [member["pid"] for member in status["nodes"] + status["gateways"]]
        export = ("export", "--table", "visits", "--to", output)
        for _ in range(3):
            report("Shellcube", lambda: cluster.run(*export), output, pids)
        totals = "SELECT count(*), sum(cost), count(DISTINCT participant_id), max(site) FROM {}"
        exported = duckdb.read_parquet(str(output)).query("out", totals.format("out")).fetchall()
        assert exported == cluster.query(totals.format("visits"))
    finally:
        cluster.down()


main(Path(sys.argv[1]), int(sys.argv[2]))
