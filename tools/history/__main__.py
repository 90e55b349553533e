"""python -m history record | disturb | run | check. docs/internals/testing.md explains them."""

import argparse
import random
import shutil
import sys
import time
from pathlib import Path

from history import faults
from history.disturb import disturb, kinds_for, schedule
from history.lab import NODES, Lab, enter_namespaces
from history.nemesis import Nemesis
from history.notes import add_faults
from history.record import Fault, Log, Record
from history.recorder import Traffic, record
from history.writers import Writers


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m history")
    actions = parser.add_subparsers(dest="action", required=True)
    recording = actions.add_parser("record", help="records a cluster, while you inject the faults")
    running = actions.add_parser("run", help="records a new local cluster, under seeded faults")
    checking = actions.add_parser("check", help="checks a record; needs DuckDB")
    disturbing = actions.add_parser("disturb", help="injects one machine's share of seeded faults")
    for action in (recording, running, checking):
        action.add_argument("folder", type=Path, help="the record")
    for action in (recording, running, disturbing):
        action.add_argument("--program", type=Path, default=shutil.which("shellcube"))
        action.add_argument("--seed", type=int, default=1)
    for action in (recording, running):
        action.add_argument(
            "--seconds", type=float, default=600, help="or until FOLDER/stop exists"
        )
        action.add_argument("--clients", type=int, default=250)
        action.add_argument("--rate", type=float, default=1000, help="statements a second, at most")
        action.add_argument("--load-pause", type=float, default=1, help="mean seconds, per loader")
        action.add_argument("--saved-tables", type=int, default=0, help="that a team writes to")
    for action in (recording, disturbing):
        action.add_argument("--cluster", type=Path, required=True)
    recording.add_argument("--hit-loaders", action="store_true", help="kills and pauses them")
    disturbing.add_argument("out", type=Path, help="a file to list the faults in")
    disturbing.add_argument("--host", required=True, help="this machine's name in cluster.toml")
    disturbing.add_argument("--start", type=float, required=True, help="a Unix time")
    disturbing.add_argument("--seconds", type=float, required=True)
    disturbing.add_argument(
        "--whole-machine", action="store_true", help="also fills its disk and steps its clock"
    )
    checking.add_argument("--faults", type=Path, nargs="+", help="files that list every fault")
    running.add_argument("--faults", nargs="+", help="only these kinds")
    running.add_argument("--nodes", type=int, default=NODES, help=f"at least {NODES}")
    options = parser.parse_args()
    if options.action == "run" and options.nodes < NODES:
        parser.error(f"--nodes must be at least {NODES}, so that one can be drained.")
    if options.action != "check" and not options.program:
        parser.error("shellcube is not on the PATH. Give --program.")
    if options.action in ("record", "run") and options.folder.exists():
        parser.error(f"{options.folder} exists. Name a new folder.")
    return options


def hit_a_loader(lab: Lab, writers: Writers, log: Log, chance: random.Random) -> None:
    time.sleep(chance.uniform(2, 12))
    inject = chance.choice([faults.kill, faults.pause])
    fault = Fault(inject.__name__, "loader", log.now())
    with inject(faults.Aim(lab, writers, "loader", chance, [])) as detail:
        time.sleep(chance.choice([0.2, 1, 1, 3, 12]))
    if detail is not None:
        fault.end = log.now()
        log.write(fault)


def main() -> int:
    options = parse()
    if options.action == "disturb":
        lab = Lab(options.program, options.cluster, isolated=False)
        kinds = kinds_for(lab, options.whole_machine)
        steps = list(schedule(lab, kinds, options.seed, options.seconds))
        disturb(lab, kinds, options.host, options.start, steps, options.out)
        return 0
    folder = options.folder.resolve()
    if options.action == "check":
        from history.check import check, report

        made = Record(folder)
        if options.faults:
            add_faults(made, options.faults)
        violations = check(made)
        print(report(made, violations))
        return 1 if violations else 0

    traffic = Traffic(
        options.seed, options.clients, options.rate, options.load_pause, options.saved_tables
    )
    deadline = time.monotonic() + options.seconds

    def running() -> bool:
        return time.monotonic() < deadline and not (folder / "stop").exists()

    def wait(writers: Writers) -> None:
        print("recording", flush=True)
        chance = random.Random(f"loaders {options.seed}")
        while running():
            hit_a_loader(lab, writers, log, chance) if options.hit_loaders else time.sleep(0.2)

    if options.action == "record":
        log, lab = Log(folder), Lab(options.program, options.cluster, isolated=False)
        record(log, lab, traffic, wait)
    else:
        if isolated := enter_namespaces():
            faults.mark_connections()
        log = Log(folder)
        with Lab(options.program.resolve(), folder / "cluster", isolated, options.nodes) as lab:
            nemesis = Nemesis(lab, log, options.seed, options.faults)
            record(log, lab, traffic, lambda writers: nemesis.run(writers, running))
    print(f"recorded {folder}")
    return 0


sys.exit(main())
