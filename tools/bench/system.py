"""A local Shellcube cluster, run through the commands that its users have."""

import csv
import json
import os
import subprocess
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from bench.answers import Row, from_text
from bench.dataset import evict
from bench.peer_queue import Figures

NODES = 5
REPLICAS = 3


@dataclass
class Observed:
    """Each different answer that a statement gave, by statement and digest, and how often."""

    answers: dict[tuple[int, str], list[Row]] = field(default_factory=dict)
    times: Counter[tuple[int, str]] = field(default_factory=Counter)
    errors: Counter[tuple[int, str]] = field(default_factory=Counter)

    def add(self, folder: Path) -> None:
        """Takes in a folder that shellcube-drive wrote."""
        with (folder / "answers.jsonl").open() as lines:
            for answer in map(json.loads, lines):
                key = answer["statement"], answer["digest"]
                if key not in self.answers:
                    self.answers[key] = from_text(answer["types"], answer["rows"])
        with (folder / "log.csv").open(newline="") as lines:
            for run in csv.DictReader(lines):
                tally = self.errors if run["error"] else self.times
                tally[int(run["statement"]), run["error"] or run["digest"]] += 1


class Shellcube:
    def __init__(self, programs: Path, folder: Path, observed: Observed) -> None:
        self.programs = programs
        self.folder = folder
        self.observed = observed

    def command(self, name: str, *arguments: object, **environment: str) -> str:
        words = [self.programs / "shellcube", name, "--cluster", self.folder, *arguments]
        return subprocess.check_output(
            [str(word) for word in words], text=True, env=os.environ | environment
        )

    def up(self, **environment: str) -> None:
        self.command("up", "--nodes", NODES, **environment)

    def status(self) -> dict[str, Any]:
        return dict(json.loads(self.command("status", "--json")))

    def load(self, batch: str, files: Sequence[Path]) -> float:
        """Gives the seconds until the batch was acknowledged."""
        started = time.monotonic()
        self.command("load", "--table", "visits", "--batch", batch, *files)
        return time.monotonic() - started

    def disks(self) -> list[dict[str, Any]]:
        return [disk for node in self.status()["nodes"] for disk in node["disks"]]

    def stored_bytes(self) -> int:
        return int(sum(disk["bytes"] for disk in self.disks()) // REPLICAS)

    def pids(self) -> dict[str, int]:
        status = self.status()
        return {member["name"]: member["pid"] for member in status["nodes"] + status["gateways"]}

    def stop_cold(self) -> None:
        self.command("down")
        evict(self.folder)

    def size_for(self, memory_bytes: int) -> None:
        """Gives the members the limits that they would choose on a machine with this much."""
        config = self.folder / "cluster.toml"
        text = config.read_text()
        for role, share in ("node", 2 * NODES), ("gateway", 4):
            line = f"role = '{role}'\n"
            assert line in text
            text = text.replace(line, f"{line}memory_mib = {memory_bytes // share >> 20}\n")
        config.write_text(text)

    def drive(self, workload: dict[str, Any], *arguments: object) -> Figures:
        urls = " ".join(gateway["url"] for gateway in self.status()["gateways"])
        with TemporaryDirectory() as scratch:
            out = Path(scratch)
            (out / "workload.json").write_text(json.dumps(workload))
            words = [self.programs / "shellcube-drive", "--workload", out / "workload.json"]
            subprocess.run(
                [str(word) for word in (*words, "--out", out, *arguments)],
                check=True,
                stdout=subprocess.DEVNULL,
                env=os.environ | {"SHELLCUBE_URLS": urls},
            )
            self.observed.add(out)
            summary = json.loads((out / "summary.json").read_text())
        # A period only a few statements long is measured from the first send to the last answer.
        period_ms = (summary["end_us"] - summary["start_us"]) / 1000
        brief = summary["whole_run"]["all"]["p50_ms"] > period_ms / 5
        return dict(summary["whole_run" if brief else "classes"])


@contextmanager
def fresh_cluster(programs: Path, schema: Path, observed: Observed) -> Iterator[Shellcube]:
    """An empty table on a new cluster beside the schema file, so on the same disk as the peers."""
    with TemporaryDirectory(dir=schema.parent) as scratch:
        Path(scratch).chmod(0o755)  # PostgreSQL may run as another user.
        cluster = Shellcube(programs, Path(scratch) / "cluster", observed)
        try:
            cluster.up()
            cluster.command("create", schema)
            yield cluster
        finally:
            cluster.command("down")
