"""Compares composed statements with ordinary tables, on a local cluster that it starts and removes.

Prints each that differs under any plan, and exits with 1 if there was any.
"""

import argparse
import secrets
import sys
from collections import Counter

from random_sql.__main__ import local_cluster

from . import tables
from .search import search
from .statements import deep_statement, rare_statement, small_statement


def main():
    parser = argparse.ArgumentParser(prog="python -m composed_sql", description=__doc__)
    add = parser.add_argument
    add("--statements", type=int, default=10_000)
    add("--first-seed", type=int, default=secrets.randbelow(10**9), help="also seeds the tables")
    add("--deep", action="store_true", help="nests up to four forms, in place of every pair")
    add("--rare", action="store_true", help="pairs each form with a recursion or a search")
    add("--nodes", type=int, default=3)
    add("--node-down", action="store_true", help="kills a node once the tables are loaded")
    add("--connections", type=int, default=4)
    add("--timeout", type=int, default=60, help="seconds for each run of a statement")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.statements)
    make = deep_statement if arguments.deep else small_statement
    statements = map(rare_statement if arguments.rare else make, seeds)
    print(f"-- Seeds {seeds[0]} to {seeds[-1]}", flush=True)
    runs = differences = 0
    exchanges = Counter()
    with local_cluster(arguments.nodes) as cluster:
        tables.fill(cluster, seeds[0])
        if arguments.node_down:
            cluster.kill("node-1")
        for trial in search(cluster.url(), statements, arguments.connections, arguments.timeout):
            runs += trial.runs
            exchanges[trial.exchanges] += 1
            if trial.wrong:
                differences += 1
                print(trial, flush=True)
    print("Statements by the most exchanges of a plan:", dict(sorted(exchanges.items())))
    print(f"{len(seeds)} statements, {runs} runs, {differences} differ")
    return 1 if differences else 0


if __name__ == "__main__":
    sys.exit(main())
