"""Measures what ruinous statements do to a cluster and its other clients."""

import argparse
import operator
import time
from contextlib import closing
from pathlib import Path

from ruin.lab import Lab, Session, repeating
from ruin.statements import KNOWN
from ruin.watch import cpu_seconds, peaks, resident_mib

SECTIONS = ["alone", "cancel", "beside", "classes"]


def alone(lab: Lab, options: argparse.Namespace) -> None:
    for name in options.statements:
        session = Session(lab.url)
        with peaks(lab.pids) as most, closing(session.connection):
            session.outcome("SET statement_timeout = '60s'")
            began = time.monotonic()
            outcome = session.outcome(KNOWN[name])
            took = time.monotonic() - began
        mib = "/".join(f"{peak:.0f}" for peak in most.values())
        print(f"{name}: {took:.1f} s, peaks {mib} MiB, {outcome[:150]}")


def cancel(lab: Lab, options: argparse.Namespace) -> None:
    """What the members still use from 200 ms after a timeout, at worst over several timeouts."""

    def cpu() -> float:
        return sum(map(cpu_seconds, lab.pids.values()))

    for name in options.statements:
        late = busy = held = drawn = 0.0
        timeouts = 0
        for timeout_ms in (100, 300, 1000, 3000):
            session = Session(lab.url)
            with closing(session.connection):
                session.outcome(f"SET statement_timeout = {timeout_ms}")
                before = {pid: resident_mib(pid) for pid in lab.pids.values()}
                drawn_before = lab.held_mib()
                deadline = time.monotonic() + timeout_ms / 1000
                if not session.outcome(KNOWN[name]).startswith("57014"):
                    break
                timeouts += 1
                late = max(late, time.monotonic() - deadline)
                time.sleep(0.2)
                held = max(held, *(resident_mib(pid) - mib for pid, mib in before.items()))
                used = cpu()
                drawn = max(drawn, *map(operator.sub, lab.held_mib(), drawn_before))
                time.sleep(0.3)
                busy = max(busy, cpu() - used)
        print(
            f"{name}: {timeouts} timeouts, error {late * 1000:.0f} ms late; after 200 ms more, "
            f"{busy * 1000:.0f} ms of CPU, {drawn:.0f} MiB in use and {held:.0f} resident"
        )


def beside(lab: Lab, options: argparse.Namespace) -> None:
    def others() -> tuple[float, int]:
        load = ["--clients", options.clients, "--duration", options.seconds]
        summary = lab.drive(options.mix, *load)["classes"]["all"]
        return summary["p99_ms"], summary["failed"]

    others()  # Warms the caches.
    for name in options.statements:
        quiet, _ = others()
        line = f"{name}: quiet p99 {quiet:.1f} ms"
        for sessions in (1, 10):
            with peaks(lab.pids) as most, repeating(lab.url, [KNOWN[name]] * sessions):
                p99, failures = others()
            line += (
                f"; x{sessions} {p99 / quiet:.2f}x {failures} failed {max(most.values()):.0f} MiB"
            )
        print(line, flush=True)


def classes(lab: Lab, options: argparse.Namespace) -> None:
    """Each class's p50/p99 in ms, with no ruinous statement."""
    lab.drive(options.mix, "--clients", 16, "--duration", options.seconds)
    most = 0.0
    for load in options.loads:
        # A count of clients in a closed loop, or a share of the greatest rate that those reached.
        how = ["--rate", most * float(load[:-1]) / 100] if "%" in load else ["--clients", load]
        summary = lab.drive(options.mix, *how, "--warm-up", 3, "--duration", options.seconds)
        figures = summary["classes"]
        most = max(most, figures["all"]["per_second"])
        each = " ".join(
            f"{name} {of['p50_ms']:.0f}/{of['p99_ms']:.0f}"
            for name, of in figures.items()
            if of["count"]
        )
        whole = figures["all"]
        print(f"{load}: {whole['per_second']:.0f}/s, {whole['failed']} failed, {each}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m ruin", description=__doc__)
    parser.add_argument("folder", type=Path, help="for the facts and the cluster, which are kept")
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--memory-mib", type=int, default=3000, help="of each node and the gateway")
    parser.add_argument("--sections", nargs="+", choices=SECTIONS, default=SECTIONS)
    parser.add_argument("--statements", nargs="+", choices=list(KNOWN), default=list(KNOWN))
    parser.add_argument("--mix", default="hard", help="the other clients' workload")
    parser.add_argument("--clients", type=int, default=8, help="beside the ruinous statements")
    parser.add_argument("--loads", nargs="+", default=["250", "8", "80%"], help="clients or rates")
    parser.add_argument("--seconds", type=float, default=10, help="of each run of those clients")
    options = parser.parse_args()
    with closing(Lab(options.folder.resolve(), options.rows, options.memory_mib)) as lab:
        for section in (alone, cancel, beside, classes):
            if section.__name__ in options.sections:
                print(f"== {section.__name__}")
                section(lab, options)


if __name__ == "__main__":
    main()
