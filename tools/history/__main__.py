"""python -m history record | run | check. docs/promises.md explains them."""

import argparse
import shutil
import sys
import time
from pathlib import Path

from history.commands import Commands
from history.lab import Lab, enter_namespaces
from history.nemesis import Nemesis
from history.record import Log, Record
from history.recorder import Traffic, record
from history.writers import Writers


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m history")
    actions = parser.add_subparsers(dest="action", required=True)
    recording = actions.add_parser("record", help="records a cluster, while you inject the faults")
    running = actions.add_parser("run", help="records a new local cluster, under seeded faults")
    checking = actions.add_parser("check", help="checks a record; needs DuckDB")
    for action in (recording, running, checking):
        action.add_argument("folder", type=Path, help="the record")
    for action in (recording, running):
        action.add_argument("--program", type=Path, default=shutil.which("shellcube"))
        action.add_argument(
            "--seconds", type=float, default=600, help="or until FOLDER/stop exists"
        )
        action.add_argument("--seed", type=int, default=1)
        action.add_argument("--clients", type=int, default=250)
        action.add_argument("--rate", type=float, default=1000, help="statements a second, at most")
        action.add_argument("--load-pause", type=float, default=1, help="mean seconds, per loader")
    recording.add_argument("--cluster", type=Path, required=True)
    running.add_argument("--faults", nargs="+", help="only these kinds")
    options = parser.parse_args()
    if options.action != "check" and not options.program:
        parser.error("shellcube is not on the PATH. Give --program.")
    if options.action != "check" and options.folder.exists():
        parser.error(f"{options.folder} exists. Name a new folder.")
    return options


def main() -> int:
    options = parse()
    folder = options.folder.resolve()
    if options.action == "check":
        from history.check import check, report

        violations = check(made := Record(folder))
        print(report(made, violations))
        return 1 if violations else 0

    traffic = Traffic(options.seed, options.clients, options.rate, options.load_pause)
    deadline = time.monotonic() + options.seconds

    def running() -> bool:
        return time.monotonic() < deadline and not (folder / "stop").exists()

    def wait(_: Writers) -> None:
        print("recording", flush=True)
        while running():
            time.sleep(0.2)

    if options.action == "record":
        record(Log(folder), Commands(options.program, options.cluster), traffic, wait)
    else:
        isolated = enter_namespaces()
        log = Log(folder)
        with Lab(options.program.resolve(), folder / "cluster", isolated) as lab:
            nemesis = Nemesis(lab, log, options.seed, options.faults)
            record(log, lab, traffic, lambda writers: nemesis.run(writers, running))
    print(f"recorded {folder}")
    return 0


sys.exit(main())
