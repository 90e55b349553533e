"""One build's cluster, as one host sees it."""

import json
import os
import shutil
import signal
import subprocess
from collections.abc import Iterable
from pathlib import Path
from typing import Any


class Site:
    def __init__(self, programs: Path, original: Path, folder: Path, logs: Path) -> None:
        """`folder` becomes a copy of the cluster folder `original`, and holds the data."""
        self.program = programs / "shellcube"
        self.folder = folder
        self.logs = logs
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        shutil.copytree(original, folder)
        logs.mkdir(parents=True, exist_ok=True)

    def spawn(self, log: str, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        words = [self.program, *name.split(), "--cluster", self.folder, *arguments]
        with (self.logs / f"{log}.log").open("ab") as output:
            return subprocess.Popen(
                list(map(str, words)),
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env=os.environ | {"SHELLCUBE_LOG_LEVEL": "info"},
            )

    def finish(self, log: str, process: subprocess.Popen[bytes]) -> None:
        if process.wait() != 0:
            said = (self.logs / f"{log}.log").read_text(errors="replace")
            raise RuntimeError(f"{log} failed: {said[-1000:]}")

    def command(self, name: str, *arguments: object) -> None:
        self.finish(name, self.spawn(name, name, *arguments))

    def status(self) -> dict[str, Any]:
        words = [str(self.program), "status", "--cluster", str(self.folder), "--json"]
        return dict(json.loads(subprocess.run(words, stdout=subprocess.PIPE).stdout))

    def start(self, members: Iterable[str]) -> None:
        for member in members:
            self.running[member] = self.spawn(member, "run", "--name", member)

    def signal(self, members: Iterable[str], number: signal.Signals) -> None:
        for member in members:
            self.running[member].send_signal(number)

    def kill(self, members: Iterable[str]) -> None:
        for member in members:
            self.running[member].kill()
            self.running.pop(member).wait()

    def check(self) -> None:
        for member, process in self.running.items():
            if process.poll() is not None:
                raise RuntimeError(f"{member} ended with {process.returncode}: see {self.logs}")

    def stop(self) -> None:
        self.signal(self.running, signal.SIGCONT)
        self.signal(self.running, signal.SIGINT)
        while self.running:
            self.running.popitem()[1].wait()
