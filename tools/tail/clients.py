"""Clients who never pause, and what they saw."""

import csv
import math
import os
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

WINDOW_S = 10
LONGEST_WAIT_S = 120  # For the statements that are running when a row ends.

Run = dict[str, str]  # A line of shellcube-drive's log.


class Clients:
    def __init__(
        self, tools: Path, urls: Sequence[str], count: int, out: Path, *arguments: object
    ) -> None:
        self.count = count
        self.out = out
        out.mkdir(parents=True)
        words = [tools / "shellcube-drive", "--clients", count, "--out", out, "--duration", 10**6]
        with (out / "drive.log").open("wb") as output:
            self._process = subprocess.Popen(
                list(map(str, [*words, *arguments])),
                stdout=output,
                stderr=output,
                env=os.environ | {"SHELLCUBE_URLS": " ".join(urls)},
            )

    def log(self) -> list[Run]:
        path = self.out / "log.csv"
        whole = path.read_text().split("\n")[:-1] if path.exists() else []
        return list(csv.DictReader(whole))

    def check(self) -> None:
        if self._process.poll() is not None:
            raise RuntimeError(f"the clients ended: {(self.out / 'drive.log').read_text()[-1000:]}")

    def await_start(self) -> None:
        while not self.log():
            self.check()
            time.sleep(0.2)

    def await_statements(self, before: float) -> int:
        """Waits for those that began before that time, and gives how many never ended."""
        while True:
            self.check()
            past = {run["client"] for run in self.log() if int(run["done_us"]) > before * 1e6}
            if len(past) == self.count or time.time() > before + LONGEST_WAIT_S:
                return self.count - len(past)
            time.sleep(0.5)

    def stop(self) -> None:
        self._process.kill()
        self._process.wait()


def _percentile(waits: Sequence[float], part: float = 0.99) -> float:
    return sorted(waits)[math.ceil(part * len(waits)) - 1] if waits else math.inf


def figures(log: Sequence[Run], start: float, end: float, unanswered: int = 0) -> dict[str, Any]:
    """Of the statements that began in the period. A failure ranks above every answer."""
    waits = [math.inf] * unanswered
    windows: list[list[float]] = [[] for _ in range(max(int((end - start) / WINDOW_S), 1))]
    errors = ["no answer"] * unanswered
    for run in log:
        due, done = int(run["due_us"]) / 1e6, int(run["done_us"]) / 1e6
        if start <= due < end:
            waits.append(math.inf if run["error"] else done - due)
            windows[min(int((due - start) / WINDOW_S), len(windows) - 1)].append(waits[-1])
            errors += [f"{run['class']}: {run['error']}"] if run["error"] else []
    answered = list(filter(math.isfinite, waits))
    return {
        "per_second": len(answered) / (end - start),
        "mean_s": sum(answered) / len(answered) if answered else math.inf,
        "p50_s": _percentile(waits, 0.5),
        "p99_s": _percentile(waits),
        "worst_window_p99_s": max(map(_percentile, windows)),
        "errors": errors,
    }
