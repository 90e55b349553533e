"""Compares composed statements with ordinary tables, on a local cluster that it starts and removes.

Prints each that differs under any plan, and exits with 1 if there was any.
"""

import argparse
import secrets
import sys

from random_sql.__main__ import local_cluster

from . import tables
from .search import search
from .statements import deep_statement, small_statement


def main():
    parser = argparse.ArgumentParser(prog="python -m composed_sql", description=__doc__)
    add = parser.add_argument
    add("--statements", type=int, default=10_000)
    add("--first-seed", type=int, default=secrets.randbelow(10**9), help="also seeds the tables")
    add("--deep", action="store_true", help="nests up to four forms, in place of every pair")
    add("--connections", type=int, default=4)
    add("--timeout", type=int, default=60, help="seconds for each run of a statement")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.statements)
    statements = map(deep_statement if arguments.deep else small_statement, seeds)
    print(f"-- Seeds {seeds[0]} to {seeds[-1]}", flush=True)
    runs = differences = 0
    with local_cluster() as cluster:
        tables.fill(cluster, seeds[0])
        for trial in search(cluster.url(), statements, arguments.connections, arguments.timeout):
            runs += trial.runs
            if trial.wrong:
                differences += 1
                print(trial, flush=True)
    print(f"{len(seeds)} statements, {runs} runs, {differences} differ")
    return 1 if differences else 0


if __name__ == "__main__":
    sys.exit(main())
