"""Counts a night's bytes, packets, connections and CPU time, on local nodes with a part each.

    PYTHONPATH=tools:tests python experiments/night/traffic.py FOLDER --nodes 16 --rows 100000

It needs root, for a network of its own. SHELLCUBE_BIN chooses the programs. See
journal/night-moves-less.md.
"""

import argparse
import json
import resource
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness import Cluster, generate
from history.lab import enter_namespaces

LOADERS = 60_001  # Their group.
RULES = """table inet count {{
  counter staged {{}}
  counter fetched {{}}
  counter between_nodes {{}}
  counter loaders_connections {{}}
  counter other_connections {{}}
  chain out {{
    type filter hook output priority 0
    meta skgid {loaders} ct mark set 1
    ct mark 1 ct direction original tcp dport {ports} counter name staged
    ct mark 1 ct direction reply tcp sport {ports} counter name fetched
    ct mark 0 meta l4proto tcp ct original proto-dst {ports} counter name between_nodes
    tcp flags == syn ct mark 1 counter name loaders_connections
    tcp flags == syn ct mark 0 counter name other_connections
  }}
}}"""


def cpu_seconds(pids: list[int]) -> tuple[float, ...]:
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split() for pid in pids]
    ended = resource.getrusage(resource.RUSAGE_CHILDREN)
    running = (sum(int(one[place]) for one in fields) / 100 for place in (11, 12))
    return (*running, ended.ru_utime, ended.ru_stime)


@contextmanager
def counting(title: str, pids: list[int], nodes: int) -> Iterator[None]:
    subprocess.run(["nft", "reset counters"], check=True, stdout=subprocess.DEVNULL)
    before, began = cpu_seconds(pids), time.monotonic()
    yield
    spent = [(now - then) / nodes for now, then in zip(cpu_seconds(pids), before, strict=True)]
    print(f"{title}, {time.monotonic() - began:.1f} s. For each node:")
    print("  user + system: watched {:.2f} + {:.2f} s, ended {:.2f} + {:.2f} s".format(*spent))
    for entry in json.loads(subprocess.check_output(["nft", "-j", "list counters"]))["nftables"]:
        if count := entry.get("counter"):
            megabytes, packets = count["bytes"] / nodes / 1e6, count["packets"] / nodes
            print(f"  {count['name']:20} {megabytes:7.2f} MB {packets:8.1f} packets", flush=True)


def measure(cluster: Cluster, options: argparse.Namespace) -> None:
    nodes, facts = options.nodes, options.folder / "facts"
    pids = [node["pid"] for node in cluster.status()["nodes"]]
    ports = {int(node["address"].rpartition(":")[2]) for node in cluster.status()["nodes"]}
    subprocess.run(["nft", RULES.format(loaders=LOADERS, ports=ports)], check=True)
    history = generate(facts, nodes * options.rows)
    cluster.create(facts / "schema.toml")
    cluster.load("visits", "history", *history)
    night = ["--night", 1, "--night-rows", nodes * options.rows, "--by-participant"]
    shares = [f"{part + 1}/{nodes}" for part in range(nodes)]
    files = {
        one: generate(facts, 10 * nodes * options.rows, *night, "--part", one) for one in shares
    }

    def start(share: str) -> subprocess.Popen[bytes]:
        words = ["--table=visits", "--batch=night", "--part", share, *files[share]]
        command = cluster.command("load", *words)
        quiet = subprocess.DEVNULL
        return subprocess.Popen(command, group=LOADERS, stdout=quiet, stderr=quiet)

    parts = []
    if options.wait:
        parts = [start(share) for share in shares[:-1]]
        time.sleep(options.wait)
        with counting("Parts that wait for the last", [part.pid for part in parts], nodes):
            time.sleep(options.wait)
    with counting("The night", pids, nodes):
        parts += [start(share) for share in shares[len(parts) :]]
        if options.pause:
            time.sleep(options.pause)
            cluster.pause("node-3")
        assert not any([part.wait() for part in parts])
    cluster.resume("node-3")
    assert cluster.query("SELECT count(*) FROM visits") == [(2 * nodes * options.rows,)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--rows", type=int, default=100_000, help="for each node")
    parser.add_argument("--wait", type=float, help="seconds for which to watch parts that wait")
    parser.add_argument("--pause", type=float, help="seconds into the night, to pause a node")
    options = parser.parse_args()
    if not enter_namespaces():
        sys.exit("this needs root, nftables and iproute2")
    cluster = Cluster(options.folder / "cluster")
    try:
        cluster.up("--nodes", options.nodes, "--threads", 1, "--disks", 1, "--memory-mib", 2048)
        measure(cluster, options)
    finally:
        cluster.down()


if __name__ == "__main__":
    main()
