"""The measurements. Each engine has the machine to itself while it is measured."""

import os
import statistics
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any

from bench import machine, peer_queue
from bench.dataset import Dataset
from bench.peer_queue import Figures
from bench.peers import CORES, Peer
from bench.reference import check
from bench.system import Observed, Shellcube, fresh_cluster

ONE_CLIENT_STATEMENTS = 25
GROWTH_STATEMENTS = 50
NIGHTS = 100
SWEEP_SHARES = (0.1, 0.3, 0.5, 0.7, 0.8, 0.9, 0.95)

Results = dict[str, Any]


@dataclass(frozen=True)
class Settings:
    data: Dataset
    sections: list[str]
    classes: list[str]
    clients: int
    duration_s: float
    tight_bytes: int


def _announce(engine: str, step: str) -> None:
    print(f"{time.strftime('%T')} {engine}: {step}", file=sys.stderr, flush=True)


def _drive(cluster: Shellcube, settings: Settings, share: float, *arguments: object) -> Figures:
    duration_s = settings.duration_s * share
    timing = ["--warm-up", duration_s / 5, "--duration", duration_s]
    return cluster.drive(settings.data.workload, "--clients", settings.clients, *timing, *arguments)


def _one_client_workload(settings: Settings) -> dict[str, Any]:
    workload = settings.data.sample(ONE_CLIENT_STATEMENTS)
    chosen = [
        session for session in workload["sessions"] if session["query_class"] in settings.classes
    ]
    return workload | {"sessions": chosen}


def _cost(cluster: Shellcube, settings: Settings, workload: dict[str, Any]) -> Results:
    """The CPU and memory that the mixed classes take, and the time of a mini-cube's answer."""
    cluster.drive(workload, "--once", "--clients", settings.clients)
    timing = ["--warm-up=0", "--duration", settings.duration_s]
    with machine.peak_memory(cluster.pids()) as peaks:
        answered, busy_s = cluster.observed.times.total(), machine.busy_seconds()
        mixed = cluster.drive(workload, "--clients", settings.clients, *timing)
        answered, busy_s = (
            cluster.observed.times.total() - answered,
            machine.busy_seconds() - busy_s,
        )
    alone = [
        "--clients=1",
        "--class=mini_cube",
        "--warm-up=0",
        "--duration",
        settings.duration_s / 5,
    ]
    return {
        "mixed": mixed,
        "cpu_ms": 1000 * busy_s / answered,
        "query_peaks": peaks,
        "mini_cube_ms": cluster.drive(workload, *alone)["all"]["p50_ms"],
    }


def measure_growth(settings: Settings) -> Results:
    """The same statements on a tenth of the rows, and on all of them."""
    workload = settings.data.sample(GROWTH_STATEMENTS)
    results: Results = {}
    for size, rows in ("tenth", settings.data.rows // 10), ("whole", settings.data.rows):
        data = replace(settings.data, rows=rows)
        files = data.history()
        os.sync()
        observed = Observed()
        _announce("shellcube", f"growth, at {rows:,} rows")
        with fresh_cluster(data.programs, data.schema, observed) as cluster:
            with machine.peak_memory(cluster.pids()) as peaks:
                found: Results = {"load_s": cluster.load("history", files), "load_peaks": peaks}
            found |= _cost(cluster, settings, workload) | {"bytes": cluster.stored_bytes()}
        results[size] = found | {"answers": check(observed, workload, files)}
    return results


def _tight_trial(settings: Settings, run: Callable[[], Figures]) -> Results:
    """`run` starts an engine that is stopped and cold, and drives it."""
    with machine.leaving_only(settings.tight_bytes) as held:
        read_bytes, started = machine.bytes_read(), time.monotonic()
        figures = run()
        rate = (machine.bytes_read() - read_bytes) / (time.monotonic() - started)
        return figures | {"read_bytes_per_second": rate, "within_memory": held()}


def _tight_shellcube(cluster: Shellcube, settings: Settings) -> Results:
    def run() -> Figures:
        cluster.up()
        timing = ["--warm-up", settings.duration_s, "--duration", 2 * settings.duration_s]
        return cluster.drive(settings.data.workload, "--clients", settings.clients, *timing)

    cluster.stop_cold()
    cluster.size_for(settings.tight_bytes)
    trial = _tight_trial(settings, run)
    return trial | {"disks_read_bytes": [disk["bytes_read"] for disk in cluster.disks()]}


def _tight_peer(peer: Peer, settings: Settings) -> Results:
    """The best of each way to store the rows, with a long queue and with a short one."""
    data, period_s = settings.data, settings.duration_s

    def run(at_once: int) -> Figures:
        peer.start(settings.tight_bytes)
        mixed, clients = data.workload["mixed"], settings.clients
        return peer_queue.run(peer, data.workload, mixed, clients, period_s, 2 * period_s, at_once)

    trials = {}
    for form in peer.smaller_forms(data.schema, data.history()):
        for at_once in max(1, CORES // 4), CORES:
            peer.stop_cold()
            trials[f"{form}, {at_once} at once"] = _tight_trial(settings, partial(run, at_once))
        peer.stop_cold()
        peer.start()
    best = max(
        trials.values(),
        key=lambda trial: (
            trial["within_memory"] and not trial["all"]["failed"],
            trial["all"]["per_second"],
        ),
    )
    return best | {"trials": trials}


def measure_shellcube(settings: Settings, observed: Observed) -> Results:
    data = settings.data
    files = data.history()
    os.sync()  # Otherwise the load's own syncs would wait for the generated files.
    with fresh_cluster(data.programs, data.schema, observed) as cluster:
        _announce("shellcube", "load")
        results: Results = {"load_s": cluster.load("history", files)}

        def mixed(*arguments: object) -> Figures:
            return _drive(cluster, settings, 1, *arguments)

        def alone() -> Figures:
            return {
                name: _drive(cluster, settings, 0.15, "--class", name)["all"]
                for name in settings.classes
            }

        def one_client() -> Figures:
            classes = ",".join(settings.classes)
            return cluster.drive(
                _one_client_workload(settings), "--once", "--clients=1", "--class", classes
            )

        def sweep() -> list[dict[str, float]]:
            peak = (results.get("mixed") or mixed())["all"]["per_second"]
            return [
                _drive(cluster, settings, 0.5, "--rate", peak * share)["all"]
                for share in SWEEP_SHARES
            ]

        def cold() -> Figures:
            cluster.stop_cold()
            cluster.up()
            timing = ["--warm-up=0", "--duration", settings.duration_s]
            return cluster.drive(data.workload, "--clients", settings.clients, *timing)

        def avx2() -> Figures:
            cluster.command("down")
            cluster.up(SHELLCUBE_SIMD="avx2")
            return mixed()

        steps: dict[str, Callable[[], object]] = {
            "mixed": mixed,
            "alone": alone,
            "one_client": one_client,
            "sweep": sweep,
            "cache": lambda: mixed("--cache"),
            "cold": cold,
            "avx2": avx2,
            "tight": lambda: _tight_shellcube(cluster, settings),  # Last: it leaves lower limits.
        }
        for section, measure in steps.items():
            if section in settings.sections:
                _announce("shellcube", section)
                results[section] = measure()
        results["bytes"] = cluster.stored_bytes()
    return results


def measure_nightly(settings: Settings) -> Results:
    """A tenth more rows in small batches, against the same rows loaded at once."""
    data = settings.data
    rows = data.rows // 10 // NIGHTS + 1
    with ThreadPoolExecutor(CORES) as pool:
        nights = list(pool.map(lambda night: data.night(night + 1, rows), range(NIGHTS)))
    files: list[Path] = data.history() + [file for night in nights for file in night]
    observed = Observed()
    _announce("shellcube", f"{NIGHTS} nightly batches")
    with fresh_cluster(data.programs, data.schema, observed) as cluster:
        cluster.load("history", data.history())
        loads_s = [cluster.load(f"night-{number}", night) for number, night in enumerate(nights, 1)]
        nightly = _drive(cluster, settings, 1)
    _announce("shellcube", "the same rows at once")
    with fresh_cluster(data.programs, data.schema, observed) as cluster:
        cluster.load("everything", files)
        at_once = _drive(cluster, settings, 1)
    return {
        "loads_s": loads_s,
        "first_loads_s": statistics.median(loads_s[:10]),
        "last_loads_s": statistics.median(loads_s[-10:]),
        "nightly": nightly,
        "at_once": at_once,
        "answers": check(observed, data.workload, files),
    }


def measure_peer(settings: Settings, peer: Peer) -> Results:
    data = settings.data
    files = data.history()
    _announce(peer.name, "load")
    load_s, stored_bytes = peer.load(data.schema, files)
    os.sync()  # Writing its files out would slow its queries.
    results: Results = {"load_s": load_s, "bytes": stored_bytes, "version": peer.version()}

    # A peer answers fewer statements a second, so it gets longer for the same precision.
    def run(classes: list[str], share: float, clients: int = settings.clients) -> Figures:
        duration_s = settings.duration_s * share
        return peer_queue.run(peer, data.workload, classes, clients, duration_s / 3, duration_s)

    def cold() -> Figures:
        peer.stop_cold()
        peer.start()
        return peer_queue.run(peer, data.workload, mixed, settings.clients, 0, settings.duration_s)

    mixed = data.workload["mixed"]
    steps: dict[str, Callable[[], object]] = {
        "mixed": lambda: run(mixed, 2),
        "alone": lambda: {name: run([name], 0.25)["all"] for name in settings.classes},
        "one_client": lambda: peer_queue.run_once(peer, _one_client_workload(settings)),
        "sweep": lambda: [run(mixed, 0.5, clients)["all"] for clients in (1, 4, 16, 64)],
        "cold": cold,
        "tight": lambda: _tight_peer(peer, settings),
    }
    for section, measure in steps.items():
        if section in settings.sections:
            _announce(peer.name, section)
            results[section] = measure()
    return results
