"""A local cluster with little memory, and sessions that misuse it."""

import contextlib
import json
import os
import subprocess
import threading
import time
import tomllib
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psycopg
from psycopg.pq import DiagnosticField

BIN = Path(os.environ.get("SHELLCUBE_BIN", Path(__file__).parents[2] / "build" / "bin"))


def run(program: str, *arguments: object) -> str:
    command = [str(BIN / program), *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def limit_gateway(cluster: Path, memory_mib: int) -> None:
    """It holds from the gateway's next start."""
    settings = cluster / "cluster.toml"
    gateway = "role = 'gateway'"
    settings.write_text(
        settings.read_text().replace(gateway, f"{gateway}\nmemory_mib = {memory_mib}")
    )


class Lab:
    """Three nodes and a gateway. A folder that has been used before keeps its cluster."""

    def __init__(self, folder: Path, rows: int, memory_mib: int) -> None:
        self.folder = folder
        self.rows = rows
        self._at = ["--cluster", folder / "cluster"]
        if not (folder / "cluster").exists():
            data = folder / "data"
            if not data.exists():
                run("shellcube-generate", "--out", data, "--rows", rows)
            run("shellcube", "up", *self._at, "--nodes", 3, "--memory-mib", memory_mib)
            run("shellcube", "create", *self._at, data / "schema.toml")
            files = sorted(data.glob("*.parquet"))
            run("shellcube", "load", *self._at, "--table", "visits", "--batch", "all", *files)
            self.close()
            limit_gateway(folder / "cluster", memory_mib)
        run("shellcube", "up", *self._at)
        status = json.loads(run("shellcube", "status", *self._at, "--json"))
        self.url: str = status["gateways"][0]["url"]
        self.pids = {m["name"]: m["pid"] for m in status["nodes"] + status["gateways"]}

    def close(self) -> None:
        run("shellcube", "down", *self._at)

    def held_mib(self) -> list[float]:
        """What each node and gateway has drawn on its account."""
        held = []
        for member in tomllib.loads((self.folder / "cluster/cluster.toml").read_text())["member"]:
            if member["role"] in ("node", "gateway"):
                with urllib.request.urlopen(
                    f"http://127.0.0.1:{member['metrics_port']}/metrics"
                ) as page:
                    [line] = [x for x in page if x.startswith(b"shellcube_memory_held_bytes")]
                held.append(float(line.split()[-1]) / 2**20)
        return held

    def drive(self, mix: str, *options: object) -> Any:
        """The summary of a run of ordinary clients, by class."""
        workload = self.folder / f"{mix}.json"
        if not workload.exists():
            workload.write_text(run("shellcube-workload", "--rows", self.rows, "--mix", mix))
        out = self.folder / "run"
        (out / "summary.json").unlink(missing_ok=True)
        with contextlib.suppress(subprocess.CalledProcessError):  # The summary counts failures.
            run(
                "shellcube-drive", "--workload", workload, "--url", self.url, "--out", out, *options
            )
        return json.loads((out / "summary.json").read_text())


class Session:
    def __init__(self, url: str) -> None:
        self.connection = psycopg.connect(url, autocommit=True)
        self.connection.execute("SET shellcube.result_cache = off")

    def outcome(self, sql: str) -> str:
        """The count of rows, or the SQLSTATE and message."""
        result = self.connection.pgconn.exec_(sql.encode())
        sqlstate = result.error_field(DiagnosticField.SQLSTATE)
        message = result.error_field(DiagnosticField.MESSAGE_PRIMARY) or b""
        return f"{sqlstate.decode()} {message.decode()}" if sqlstate else f"{result.ntuples} rows"


@contextlib.contextmanager
def repeating(url: str, statements: list[str]) -> Iterator[list[str]]:
    """A session repeats each statement without pause, and is cancelled at the end."""
    outcomes: list[str] = []
    stop = threading.Event()

    def repeat(session: Session, sql: str) -> None:
        while not stop.is_set():
            outcomes.append(session.outcome(sql))

    sessions = [Session(url) for _ in statements]
    threads = [
        threading.Thread(target=repeat, args=job) for job in zip(sessions, statements, strict=True)
    ]
    for thread in threads:
        thread.start()
    try:
        yield outcomes
    finally:
        stop.set()
        while any(thread.is_alive() for thread in threads):
            for session in sessions:
                session.connection.cancel_safe()
            time.sleep(0.05)
        for session in sessions:
            session.connection.close()
