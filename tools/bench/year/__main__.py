"""Loads a year night by night, and measures what upkeep and removals cost. Answers are checked.

A table of 1.5 billion facts that gains a tenth of that each night has 8,192 slices, and then
16,384. This one has 2 and then 4, with as many facts in each.
"""

import argparse
import json
import os
import shutil
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import duckdb

from bench.dataset import Dataset
from bench.system import Nodes, Observed, running_cluster
from bench.year import nights, report, trials
from bench.year.site import Site

SLICES = 4
ROWS = 1_500_000_000 * SLICES // 16_384


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="bench.year",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--bin", type=Path, default=Path("build/bin"), help="the folder of the build to measure")
    add("--work", type=Path, default=Path("build/bench/year"), help="for the cluster and figures")
    add("--rows", type=int, default=ROWS, help="in the history; a night has a tenth as many")
    add("--nights", type=int, default=365, help=f"{nights.FIRST_WEEK} or more")
    add("--seed", type=int, default=1, help="for the rows and the statements")
    add("--statements", type=int, default=600, help="that cuboids are learned from, each time")
    add("--learn-from", type=int, default=0, help="the first night with learned cuboids")
    add("--quick", action="store_true", help="check the trials' answers, and time none")
    add("--only", choices=["nights", "trials"], help="the trials start from the nights' backup")
    return parser


@contextmanager
def _site(options: argparse.Namespace, judge: Path | str, last_night: int) -> Iterator[Site]:
    programs, work = options.bin.resolve(), options.work.resolve()
    sizes = {"statements": options.statements, "nights": last_night}
    data = Dataset(programs, work, options.rows, options.seed, mix="hard", **sizes)
    with (
        duckdb.connect(judge) as database,
        running_cluster(programs, work, Observed(), programs, Nodes(3, learn=False)) as cluster,
    ):
        site = Site(cluster, database, data)
        yield site
        if site.checked:
            print(f"{site.checked} answers were right")


def main() -> None:
    parser = _parser()
    options = parser.parse_args()
    if options.nights < nights.FIRST_WEEK:
        parser.error(f"--nights must be {nights.FIRST_WEEK} or more")
    os.environ["SHELLCUBE_MOST_SLICES"] = str(SLICES)
    work = options.work
    work.mkdir(parents=True, exist_ok=True)
    backup, log, judge = work / "backup", work / "nights.jsonl", work / "facts.duckdb"
    first_week = work / "first-week"

    if options.only != "trials":
        for folder in backup, first_week:
            shutil.rmtree(folder, ignore_errors=True)
        with _site(options, judge, options.nights) as site, log.open("w", buffering=1) as lines:
            for night in nights.live(site, backup, options.learn_from):
                print(json.dumps(night), file=lines)
                print(f"night {night['night']}", end="\r", file=sys.stderr)
                if night["night"] == nights.FIRST_WEEK:
                    shutil.copytree(backup, first_week)
    year = [json.loads(line) for line in log.read_text().splitlines()]
    print(*report.of_nights(year), "", sep="\n", flush=True)

    if options.only != "nights":
        changed = shutil.copyfile(judge, work / "changed.duckdb")
        figures = {}
        with _site(options, changed, options.nights) as site:
            site.restore(backup)
            if not options.quick:
                with _site(options, ":memory:", nights.FIRST_WEEK) as early:
                    early.restore(first_week)
                    figures["weeks"] = trials.weeks(early, site)
            figures |= trials.run(site, options.quick)
        (work / "trials.json").write_text(json.dumps(figures, indent=2))
        if not options.quick:
            print(*report.of_aims(year, figures), sep="\n")


if __name__ == "__main__":
    main()
