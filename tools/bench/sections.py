"""The measurements. Each engine has the machine to itself while it is measured."""

import math
import os
import statistics
import sys
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import dataclass, replace
from functools import cache, partial
from pathlib import Path
from typing import Any

from bench import machine, peer_queue
from bench.dataset import Dataset, sessions_of
from bench.peer_queue import Figures
from bench.peers import Peer
from bench.reference import check
from bench.system import Nodes, Observed, Shellcube, running_cluster

ONE_CLIENT_STATEMENTS = 25
GROWTH_STATEMENTS = 50
COST_STATEMENTS = 20
COST_CLIENTS = 4  # Few, so that a peer has the memory for as many groups as facts.
LEAST_COST_S = 3  # Of CPU. The kernel counts it in hundredths of a second for each process.
NIGHTS = 100
SWEEP_SHARES = (0.1, 0.3, 0.5, 0.7, 0.8, 0.9, 0.95)

Results = dict[str, Any]


@dataclass(frozen=True)
class Settings:
    programs: Path  # The build that is measured.
    data: Dataset
    sections: list[str]
    classes: list[str]
    clients: int
    duration_s: float
    warm_up_s: float
    tight_bytes: int
    nodes: Nodes
    cores: int
    keep: bool

    def cluster(self, observed: Observed, keep: bool = False) -> AbstractContextManager[Shellcube]:
        data = self.data
        return running_cluster(
            self.programs, data.folder, observed, data.programs, self.nodes, keep
        )


def announce(engine: str, step: str) -> None:
    print(f"{time.strftime('%T')} {engine}: {step}", file=sys.stderr, flush=True)


def _timing(settings: Settings, share: float) -> list[object]:
    duration_s = settings.duration_s * share
    return ["--clients", settings.clients, "--warm-up", duration_s / 5, "--duration", duration_s]


def _drive(cluster: Shellcube, settings: Settings, share: float, *arguments: object) -> Figures:
    return cluster.drive(settings.data.workload, *_timing(settings, share), *arguments)


def _one_client_workload(settings: Settings) -> dict[str, Any]:
    return settings.data.sample(ONE_CLIENT_STATEMENTS, settings.classes)


def _warm_up(cluster: Shellcube, settings: Settings) -> float | None:
    """Lets the cluster learn from other statements of the mix. Gives the seconds to optimize."""
    other = settings.data.for_warming_up()
    unobserved = Shellcube(cluster.programs, cluster.folder, Observed(), cluster.tools)
    timing = ["--clients", settings.clients, "--warm-up=0", "--duration", settings.warm_up_s]
    if settings.data.workload["in_turn"]:
        unobserved.drive_endless(other, 0, *timing)
    else:
        unobserved.drive(other.workload, "--answers=0", *timing)
    return cluster.optimize() if settings.nodes.learn else None


def _spend(cluster: Shellcube, data: Dataset, drive: Callable[[], Figures]) -> Figures:
    """Adds the CPU that a statement takes under "all": of the nodes, and of them and a gateway."""
    pids, earlier = cluster.pids(), cluster.observed.total()
    before = machine.cpu_seconds(pids)
    figures = drive()
    after = machine.cpu_seconds(pids)
    count = cluster.observed.total() - earlier  # With those of the warm-up.
    each_ms = {name: 1000 * (after[name] - before[name]) / count for name in pids}
    figures["all"] |= {
        "cpu_ms": sum(each_ms.values()),
        "cpu_ns": 1e6 * sum(each_ms.values()) / data.facts,
        "node_cpu_ms": sum(ms for name, ms in each_ms.items() if name.startswith("node")),
    }
    return figures


def _class_cost(cluster: Shellcube, data: Dataset, name: str) -> dict[str, float]:
    sample = data.sample(COST_STATEMENTS, [name])

    def spend(passes: int) -> dict[str, float]:
        workload = sample | {"sessions": sample["sessions"] * passes}
        options = ["--once", "--clients", COST_CLIENTS, "--class", name]
        return _spend(cluster, data, partial(cluster.drive, workload, *options))["all"]

    cost = spend(1)
    total_s = cost["cpu_ms"] * cost["count"] / 1000
    return cost if total_s >= LEAST_COST_S else spend(math.ceil(LEAST_COST_S / max(total_s, 0.1)))


def _costs(cluster: Shellcube, settings: Settings) -> Figures:
    """Under "all", every client takes part in running each statement of the mix once."""
    data = settings.data
    whole = partial(cluster.drive, data.workload, "--once", "--clients", settings.clients)
    costs = {"all": _spend(cluster, data, whole)["all"]}
    return costs | {name: _class_cost(cluster, data, name) for name in settings.classes}


def _peer_spend(peer: Peer, data: Dataset, workload: dict[str, Any], clients: int) -> Figures:
    """Runs each statement of the workload's mix once, and adds their CPU to the figures."""
    classes = workload["mixed"]
    before_s = time.process_time()
    figures = peer_queue.run(peer, workload, classes, clients, 0, None)
    spent_s = time.process_time() - before_s
    asked = sum(len(session["statements"]) for session in sessions_of(workload, classes))
    figures["all"]["cpu_ns"] = 1e9 * spent_s / (asked * data.facts)
    return figures


def _cost(cluster: Shellcube, settings: Settings, workload: dict[str, Any]) -> Results:
    """The CPU and memory that the mixed classes take, and the time of a mini-cube's answer."""
    once = partial(cluster.drive, workload, "--once", "--clients", settings.clients)
    once()
    timing = ["--warm-up=0", "--duration", settings.duration_s]
    with machine.peak_memory(cluster.pids()) as peaks:
        cpu_ms = _spend(cluster, settings.data, once)["all"]["cpu_ms"]
        mixed = cluster.drive(workload, "--clients", settings.clients, *timing)
    alone = cluster.drive(workload, "--once", "--clients=1", "--class=mini_cube")
    return {
        "mixed": mixed,
        "cpu_ms": cpu_ms,
        "query_peaks": peaks,
        "mini_cube_ms": alone["all"]["p50_ms"],
    }


def measure_growth(settings: Settings) -> Results:
    """The same statements on a tenth of the rows, and on all of them."""
    workload = replace(settings.data, mix="mixed").sample(GROWTH_STATEMENTS)  # It has mini_cube.
    results: Results = {}
    for size, rows in ("tenth", settings.data.rows // 10), ("whole", settings.data.rows):
        data = replace(settings.data, rows=rows)
        files = data.files()
        os.sync()
        observed = Observed()
        announce("shellcube", f"growth, at {data.facts:,} rows")
        with settings.cluster(observed) as cluster:
            with machine.peak_memory(cluster.pids()) as peaks:
                found: Results = {"load_s": cluster.fill(data), "load_peaks": peaks}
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
    for form in peer.smaller_forms(data.schema, data.files()):
        for at_once in max(1, peer.concurrency // 4), peer.concurrency:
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


def measure_shellcube(settings: Settings, engine: str, observed: Observed) -> Results:
    data = settings.data
    os.sync()  # Otherwise the load's own syncs would wait for the generated files.
    with settings.cluster(observed, settings.keep) as cluster:
        announce(engine, "load")
        results: Results = {"load_s": cluster.fill(data)}
        if settings.warm_up_s > 0:
            announce(engine, "warm-up")
            results["optimize_s"] = _warm_up(cluster, settings)

        def unrepeated() -> Figures:
            sessions = sessions_of(data.workload, data.workload["mixed"])
            listed = sum(len(session["statements"]) for session in sessions)
            drive = partial(cluster.drive_endless, data, listed, *_timing(settings, 1))
            return _spend(cluster, data, drive)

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
            "unrepeated": unrepeated,  # First, while the cluster has seen none of its statements.
            "mixed": mixed,
            "cost": lambda: _costs(cluster, settings),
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
                announce(engine, section)
                results[section] = measure()
        results["bytes"] = cluster.stored_bytes()
    return results


def measure_nightly(settings: Settings) -> Results:
    """A tenth more rows in small batches, against the same rows loaded at once."""
    data = settings.data
    nights = data.each_night(NIGHTS, data.facts // 10 // NIGHTS + 1)
    files = data.files() + [file for night in nights for file in night]
    observed = Observed()
    announce("shellcube", f"{NIGHTS} nightly batches")
    with settings.cluster(observed) as cluster:
        cluster.fill(data)
        loads_s = [cluster.load(f"night-{number}", night) for number, night in enumerate(nights, 1)]
        nightly = _drive(cluster, settings, 1)
    announce("shellcube", "the same rows at once")
    with settings.cluster(observed) as cluster:
        cluster.command("create", data.schema)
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
    announce(peer.name, "load")
    load_s, stored_bytes = peer.load(data.schema, data.files())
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

    @cache
    def in_turn() -> Figures:
        other = data.for_warming_up().workload
        peer_queue.run(peer, other, mixed, settings.clients, 0, settings.duration_s / 2)
        return _peer_spend(peer, data, data.workload, settings.clients)

    def cost(name: str) -> dict[str, float]:
        sample = data.sample(COST_STATEMENTS, [name]) | {"mixed": [name]}
        return _peer_spend(peer, data, sample, COST_CLIENTS)["all"]

    mixed = data.workload["mixed"]
    steps: dict[str, Callable[[], object]] = {
        "mixed": in_turn if data.workload["in_turn"] else lambda: run(mixed, 2),
        "cost": lambda: {"all": in_turn()["all"]} | {name: cost(name) for name in settings.classes},
        "alone": lambda: {name: run([name], 0.25)["all"] for name in settings.classes},
        "one_client": lambda: peer_queue.run_once(peer, _one_client_workload(settings)),
        "sweep": lambda: [run(mixed, 0.5, clients)["all"] for clients in (1, 4, 16, 64)],
        "cold": cold,
        "tight": lambda: _tight_peer(peer, settings),
    }
    for section, measure in steps.items():
        if section in settings.sections:
            announce(peer.name, section)
            results[section] = measure()
    return results
