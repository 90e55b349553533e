"""Compares random statements with an ordinary table, on local clusters that it starts and removes.

Prints each difference, shrunk, and exits with 1 if there was any.
"""

import argparse
import contextlib
import itertools
import secrets
import sys
import tempfile
import time
from pathlib import Path

from harness import Cluster

from . import rules
from .churn import churning
from .search import SEEDS_PER_TABLE, SETTINGS, Options, Tally, prepare, search


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m random_sql", description=__doc__)
    add = parser.add_argument
    add("--statements", type=int, default=10_000)
    add("--first-seed", type=int, help="by default, a fresh one")
    add("--seeds", type=int, nargs="+", help="replays only these")
    add("--connections", type=int, default=Options.connections)
    add("--rows", type=int, default=Options.rows, help="the number of facts")
    add(
        "--set",
        action="append",
        default=[],
        metavar="NAME=A,B",
        help="a setting of which each statement takes one value; may be repeated",
    )
    add("--without", nargs="+", default=[], choices=rules.FEATURES, metavar="FEATURE")
    add("--churn", action="store_true", help="replaces a batch and adds nodes meanwhile")
    add("--timeout", type=int, default=Options.timeout_s, help="seconds for each statement")
    add("--no-shrinking", action="store_true")
    return parser.parse_args()


@contextlib.contextmanager
def local_cluster(nodes=3):
    with tempfile.TemporaryDirectory(prefix="shellcube-random-") as folder:
        cluster = Cluster(Path(folder) / "cluster")
        try:
            cluster.up("--nodes", nodes, "--disks", 1, "--gateways", 1)
            yield cluster
        finally:
            cluster.run("down", check=False)
        assert not (crashes := cluster.crashes()), "\n".join(crashes)


def main():
    arguments = parse_arguments()
    extra = (setting.partition("=") for setting in arguments.set)
    options = Options(
        rows=arguments.rows,
        connections=arguments.connections,
        settings=SETTINGS | {name: values.split(",") for name, _, values in extra},
        without=tuple(arguments.without),
        shrinks=not arguments.no_shrinking,
        timeout_s=arguments.timeout,
    )
    first = arguments.first_seed
    if first is None:
        first = secrets.randbelow(10**6) * SEEDS_PER_TABLE
    seeds = arguments.seeds or range(first, first + arguments.statements)
    tally, started = Tally(), time.monotonic()
    for _, group in itertools.groupby(seeds, lambda seed: seed // SEEDS_PER_TABLE):
        group = list(group)
        print(f"-- Seeds {group[0]} to {group[-1]}", flush=True)
        with local_cluster() as cluster:
            prepare(cluster, group[0], options)
            with churning(cluster) if arguments.churn else contextlib.nullcontext():
                for trial in search(cluster, group, options):
                    tally.add(trial)
                    if trial.verdict.differs or arguments.seeds:
                        print(trial, flush=True)
    rate = len(seeds) / (time.monotonic() - started)
    print(
        f"{tally}\n\n{len(seeds)} statements, {rate:.0f} a second, {len(tally.differences)} differ"
    )
    return 1 if tally.differences else 0


if __name__ == "__main__":
    sys.exit(main())
