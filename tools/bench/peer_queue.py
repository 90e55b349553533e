"""Closed-loop clients in front of a peer, which is let run only a few statements at once."""

import math
import random
import threading
import time
from collections import defaultdict, deque
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate, islice
from typing import Any

import duckdb

from bench.dataset import sessions_of
from bench.peers import Peer

Figures = dict[str, dict[str, float]]  # By class and "all", as in shellcube-drive's summary.


def _at_random(sessions: list[dict[str, Any]], seed: int) -> Iterator[dict[str, Any]]:
    chooser = random.Random(seed)
    weights = list(accumulate(session["weight"] for session in sessions))
    while True:
        yield chooser.choices(sessions, cum_weights=weights)[0]


def _client(sessions: Iterator[dict[str, Any]]) -> Iterator[tuple[str, int]]:
    for session in sessions:
        for statement in session["statements"]:
            yield session["query_class"], statement


def _describe(latencies_s: list[float], answered: float, duration_s: float) -> dict[str, float]:
    latencies_s.sort()
    figures = {"count": len(latencies_s), "failed": 0, "per_second": answered / duration_s}
    for name, quantile in (("p50_ms", 0.5), ("p99_ms", 0.99), ("p999_ms", 0.999), ("max_ms", 1)):
        if latencies_s:
            figures[name] = 1000 * latencies_s[math.ceil(quantile * len(latencies_s)) - 1]
    return figures


def run(
    peer: Peer,
    workload: dict[str, Any],
    classes: Sequence[str],
    clients: int,
    warm_up_s: float,
    duration_s: float | None,
    at_once: int | None = None,
) -> Figures:
    """Latency includes the wait in the queue, for statements that end after the warm-up.

    A statement that runs across either end of the period counts in proportion, so that short
    periods give a fair throughput. Those still queued at the end are dropped, in the peer's favour.
    One that runs out of memory counts as failed, and its client goes on.

    With no duration, each session runs once, and the period ends when the queue first runs dry.
    """
    sessions = sessions_of(workload, classes)
    setup = [step for name in classes for step in workload["setup"].get(name, [])]
    concurrency = min(clients, at_once or peer.concurrency)
    waiting: deque[tuple[Iterator[tuple[str, int]], float]] = deque()
    finished: list[tuple[str, float, float, float]] = []
    failed: list[int] = []
    period: list[float] = []

    def begin() -> None:
        now = time.monotonic()
        period.extend([now + warm_up_s, now + warm_up_s + (duration_s or math.inf)])
        in_turn = iter(sessions)
        for number in range(clients):
            client = _client(_at_random(sessions, number) if duration_s else in_turn)
            if duration_s:  # Clients start at different points of their sessions.
                client = islice(client, number % 7, None)
            waiting.append((client, now))

    ready = threading.Barrier(concurrency, action=begin, timeout=120)

    def serve() -> None:
        with peer.connect(concurrency) as execute:
            for step in setup:
                execute(step)
            ready.wait()
            while (started := time.monotonic()) < period[1] or not duration_s:
                try:
                    client, due = waiting.popleft()
                except IndexError:
                    period[1] = min(period[1], time.monotonic())
                    return
                if (asked := next(client, None)) is None:
                    continue
                name, statement = asked
                try:
                    execute(workload["statements"][statement])
                    finished.append((name, due, started, time.monotonic()))
                except duckdb.OutOfMemoryException:
                    failed.append(statement)
                waiting.append((client, time.monotonic()))

    with ThreadPoolExecutor(concurrency) as pool:
        for worker in [pool.submit(serve) for _ in range(concurrency)]:
            worker.result()

    latencies: dict[str, list[float]] = defaultdict(list)
    answered: dict[str, float] = defaultdict(float)
    for name, due, started, done in finished:
        if done > period[0]:
            for key in "all", name:
                latencies[key].append(done - due)
                within_s = max(0, min(done, period[1]) - max(started, period[0]))
                answered[key] += within_s / (done - started)
    figures = {
        key: _describe(latencies[key], answered[key], period[1] - period[0])
        for key in ("all", *latencies)
    }
    figures["all"]["failed"] = len(failed)
    return figures


def run_once(peer: Peer, workload: dict[str, Any]) -> Figures:
    """One client runs each statement once, with every core to itself."""
    latencies: dict[str, list[float]] = defaultdict(list)
    with peer.connect(1) as execute:
        for steps in workload["setup"].values():
            for step in steps:
                execute(step)
        for session in workload["sessions"]:
            for statement in session["statements"]:
                started = time.monotonic()
                execute(workload["statements"][statement])
                latencies[session["query_class"]].append(time.monotonic() - started)
    return {name: _describe(times, len(times), sum(times)) for name, times in latencies.items()}
