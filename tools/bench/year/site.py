"""A small model of a large site: its cluster, and DuckDB's copy of the same facts."""

import resource
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

import duckdb
import psycopg

from bench.answers import difference
from bench.dataset import Dataset
from bench.system import UPKEEP, Shellcube

# DuckDB keeps only the columns that the checked statements name.
JUDGED = (
    "participant_id, region, clinic, drug_class, sex, diagnosis_chapter, age_band, "
    "visit_year, visit_month, visit_date, cost, duration_min"
)
WHOLE_TABLE = (
    "SELECT region, visit_month, count(*), count(DISTINCT participant_id), sum(cost) "
    "FROM visits GROUP BY 1, 2",
    "SELECT visit_year, count(*), sum(cost), max(duration_min) FROM visits GROUP BY 1",
    "SELECT drug_class, count(*), sum(duration_min), min(cost) FROM visits GROUP BY 1",
)
BUSY_CLIENTS = 8
BUSY_SQL = "SELECT region, count(DISTINCT participant_id), avg(cost) FROM visits GROUP BY 1"


def last_week(night: int) -> list[str]:
    """Questions about the seven days that end with that night."""
    days = f"DATE '2026-12-31' + {night - 6} AND DATE '2026-12-31' + {night}"
    return [
        f"SELECT {keys}, {totals} FROM visits WHERE visit_date BETWEEN {days} GROUP BY {keys}"
        for keys in ("region", "drug_class, sex", "diagnosis_chapter, age_band", "clinic")
        for totals in ("count(DISTINCT participant_id), avg(cost)", "count(*), sum(duration_min)")
    ]


def in_turns(*sides: tuple[Callable[[str], float], Sequence[str]], turns: int) -> list[float]:
    """The mean time of each side's statements. They alternate, since a machine's speed drifts."""
    totals = [0.0] * len(sides)
    for at in range(count := len(sides[0][1])):
        times = [[scan(statements[at]) for scan, statements in sides] for _ in range(turns)]
        for side, own in enumerate(zip(*times, strict=True)):
            totals[side] += median(own) / count
    return totals


class WrongAnswerError(Exception):
    pass


@dataclass
class Cost:
    seconds: float = 0
    cpu_s: float = 0  # Of the nodes, the controllers and the command.
    written: int = 0  # Bytes, by the nodes, to files and sockets alike.


class Site:
    def __init__(self, cluster: Shellcube, judge: duckdb.DuckDBPyConnection, data: Dataset) -> None:
        self.cluster = cluster
        self.judge = judge
        self.data = data
        self.checked = 0
        self.find_members()

    def find_members(self) -> None:
        status = self.cluster.status()
        self.url = status["gateways"][0]["url"]
        self.nodes = [node["pid"] for node in status["nodes"]]
        self.controllers = [controller["pid"] for controller in status["controllers"]]

    def generate(self, night: int) -> Path:
        """A folder with that night's files, in place of the last. Night 0 is the history."""
        folder = self.cluster.folder.parent / "night"
        shutil.rmtree(folder, ignore_errors=True)
        self.data.write(folder, "--night", night)
        return folder

    def connect(self, **settings: str) -> psycopg.Connection[Any]:
        settings["result_cache"] = "off"
        options = " ".join(f"-c shellcube.{name}={value}" for name, value in settings.items())
        return psycopg.connect(self.url, autocommit=True, options=options, prepare_threshold=None)

    def check(self, statements: Sequence[str], table: str = "visits", **settings: str) -> None:
        """Compares their answers, with and without cubes, with those of that table of DuckDB's."""
        for sql in statements:
            expected = self.judge.execute(sql.replace("FROM visits", f"FROM {table}")).fetchall()
            for use_cubes in "on", "off":
                with self.connect(use_cubes=use_cubes, **settings) as session:
                    fault = difference(session.execute(sql).fetchall(), expected)
                if fault:
                    raise WrongAnswerError(f"{sql}, with use_cubes {use_cubes}: {fault}")
                self.checked += 1

    def _cpu_s(self, pids: Sequence[int]) -> float:
        return sum(time.clock_gettime((~pid << 3) | 2) for pid in pids)  # Their CPU clocks.

    def io_bytes(self, name: str) -> int:
        """A counter of /proc/PID/io, over all nodes."""
        words = [Path(f"/proc/{pid}/io").read_text().split() for pid in self.nodes]
        return sum(int(own[own.index(f"{name}:") + 1]) for own in words)

    @contextmanager
    def _metered(self) -> Iterator[Cost]:
        members, cost = self.nodes + self.controllers, Cost()
        began, cpu_s, written = time.monotonic(), self._cpu_s(members), self.io_bytes("wchar")
        yield cost
        cost.seconds = time.monotonic() - began
        cost.cpu_s += self._cpu_s(members) - cpu_s
        cost.written = self.io_bytes("wchar") - written

    def change(self, command: str, *arguments: object) -> Cost:
        """Runs a command on the table. The cost ends with its acknowledgement."""
        with self._metered() as cost:
            before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
            self.cluster.command(command, "--table", "visits", *arguments)
            cost.cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before
        return cost

    def release(self, name: str, action: str = "create") -> None:
        program, folder = self.cluster.programs / "shellcube", self.cluster.folder
        subprocess.check_output([program, "release", action, "--cluster", folder, name])

    def restore(self, backup: Path) -> None:
        self.cluster.command("restore", "--from", backup)
        self.rest()

    def rest(self) -> Cost:
        """Waits for compaction, splits, layouts, cuboids and the purge."""

        def has_work(status: dict[str, Any]) -> bool:
            return any(map(status.get, UPKEEP)) or not status["purged"]

        with self._metered() as cost:
            while has_work(self.cluster.status()):
                time.sleep(0.2)
        return cost

    @contextmanager
    def scans(self, **settings: str) -> Iterator[Callable[[str], float]]:
        """Gives a way to run a statement without cubes, for the nodes' CPU time in ms."""
        with self.connect(use_cubes="off", **settings) as session:

            def scan(sql: str) -> float:
                before = self._cpu_s(self.nodes)
                session.execute(sql)
                return 1000 * (self._cpu_s(self.nodes) - before)

            yield scan

    @contextmanager
    def busy(self) -> Iterator[None]:
        """Keeps every node scanning."""
        started, done = threading.Barrier(BUSY_CLIENTS + 1, timeout=600), threading.Event()

        def ask() -> None:
            with self.connect(use_cubes="off") as session:
                session.execute(BUSY_SQL)
                started.wait()
                while not done.is_set():
                    session.execute(BUSY_SQL)

        with ThreadPoolExecutor(BUSY_CLIENTS) as pool:
            clients = [pool.submit(ask) for _ in range(BUSY_CLIENTS)]
            try:
                started.wait()
                yield
            finally:
                done.set()
                for client in clients:
                    client.result()
