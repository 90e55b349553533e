"""Prints, as a Markdown table, the CPU that each form in forms.toml costs beside its plain query.

    costs.py CLUSTER [PATTERN]

CLUSTER is a local cluster that holds the generator's `visits`. PATTERN chooses forms by name.
"""

import json
import re
import statistics
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from string import Template
from typing import Any

import psycopg

CLIENTS = 4
ROUNDS = 3
PROGRAM = Path(__file__).parents[2] / "build/bin/shellcube"
PLAN = tomllib.loads(Path(__file__).with_name("forms.toml").read_text())

Session = psycopg.Connection[tuple[Any, ...]]


def cpu_seconds(pids: list[int]) -> float:
    """Linux numbers the clock of a process's CPU time in this way."""
    return sum(time.clock_gettime((~pid << 3) | 2) for pid in pids)


class Meter:
    def __init__(self, cluster: str) -> None:
        command = [str(PROGRAM), "status", "--json", "--cluster", cluster]
        status = json.loads(subprocess.run(command, check=True, capture_output=True).stdout)
        url = status["gateways"][0]["url"]
        self.sessions: list[Session] = [
            psycopg.connect(url, autocommit=True) for _ in range(CLIENTS)
        ]
        for session in self.sessions:
            session.execute(PLAN["setup"])
        self.pids = [member["pid"] for member in status["nodes"] + status["gateways"]]
        self.pids += [session.info.backend_pid for session in self.sessions]
        self.names: dict[str, str] = {}
        for name, sql in PLAN["names"].items():
            [(self.names[name],)] = self.sessions[0].execute(sql).fetchall()

    def cost_ms(self, pattern: str) -> float:
        """Of one statement, when every client runs it under every filter."""
        texts = [Template(pattern).substitute(self.names, weak=weak) for weak in PLAN["filters"]]

        def run(session: Session) -> None:
            for text in texts:
                session.execute(text.encode(), prepare=False)

        before = cpu_seconds(self.pids)
        with ThreadPoolExecutor(CLIENTS) as pool:
            list(pool.map(run, self.sessions))
        return 1000 * (cpu_seconds(self.pids) - before) / (CLIENTS * len(texts))


def main(cluster: str, chosen: str = "") -> None:
    meter = Meter(cluster)
    print("| Class | Form | ms | Plain, ms | Ratio |\n|---|---|---|---|---|")
    for kind, name, *pair in PLAN["forms"]:
        if not re.search(chosen, f"{kind} {name}"):
            continue
        try:
            rounds = [[meter.cost_ms(pattern) for pattern in pair] for _ in range(ROUNDS)]
        except psycopg.errors.ProgramLimitExceeded:
            print(f"| {kind} | {name} | refused | | |", flush=True)
            continue
        form, plain = map(statistics.median, zip(*rounds, strict=True))
        print(f"| {kind} | {name} | {form:.1f} | {plain:.1f} | {form / plain:.1f} |", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
