"""A local Shellcube cluster, run through the commands that its users have."""

import csv
import hashlib
import json
import math
import os
import re
import subprocess
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from tempfile import NamedTemporaryFile, TemporaryDirectory
from typing import Any

from bench.answers import Row, from_text
from bench.dataset import Dataset, evict
from bench.density import NODE_BYTES, REPLICAS
from bench.peer_queue import Figures

UPKEEP = (
    "shards_to_compact",
    "cuboids_behind",
    "slices_to_split",
    "layouts_due",
    "under_replicated",
    "misplaced_shards",
    "changes",
)
NEVER_S = 10**6


@dataclass(frozen=True)
class Nodes:
    """A cluster's nodes, each with one thread and the memory of a machine with one core."""

    count: int
    learn: bool = True  # Whether the cluster may build cuboids for the statements that it sees.

    @property
    def options(self) -> list[object]:
        return ["--nodes", self.count, "--threads=1", "--memory-mib", NODE_BYTES // 2 >> 20]


@dataclass
class Observed:
    """Each different answer that a statement gave, by statement and digest, and how often."""

    answers: dict[tuple[int, str], list[Row]] = field(default_factory=dict)
    times: Counter[tuple[int, str]] = field(default_factory=Counter)
    errors: Counter[tuple[int | None, str]] = field(default_factory=Counter)
    unchecked: int = 0

    def total(self) -> int:
        return self.times.total() + self.errors.total() + self.unchecked

    def add(self, folder: Path, listed: float = math.inf) -> None:
        """Takes in a folder that shellcube-drive wrote.

        Only the first `listed` statements of an endless run are in the workload's file.
        """
        with (folder / "answers.jsonl").open() as lines:
            for answer in map(json.loads, lines):
                key = answer["statement"], answer["digest"]
                if key[0] < listed and key not in self.answers:
                    self.answers[key] = from_text(answer["types"], answer["rows"])
        with (folder / "log.csv").open(newline="") as lines:
            for run in csv.DictReader(lines):
                number = int(run["statement"])
                if run["error"]:
                    self.errors[number if number < listed else None, run["error"]] += 1
                elif (number, run["digest"]) in self.answers:
                    self.times[number, run["digest"]] += 1
                else:
                    self.unchecked += 1


class Shellcube:
    def __init__(
        self,
        programs: Path,
        folder: Path,
        observed: Observed,
        tools: Path,
        nodes: Nodes | None = None,
    ) -> None:
        self.nodes = nodes  # If None, five share the whole machine.
        self.programs = programs
        self.tools = tools  # Holds shellcube-drive, which may be of another build.
        self.folder = folder
        self.observed = observed

    def command(self, name: str, *arguments: object, **environment: str) -> str:
        words = [self.programs / "shellcube", name, "--cluster", self.folder, *arguments]
        return subprocess.check_output(
            [str(word) for word in words], text=True, env=os.environ | environment
        )

    def up(self, **environment: str) -> None:
        if self.nodes and not self.nodes.learn:
            environment["SHELLCUBE_LEARN_EVERY_S"] = str(NEVER_S)
        shape = self.nodes.options if self.nodes else ["--nodes=5"]
        is_new = not (self.folder / "cluster.toml").exists()
        self.command("up", *(shape if is_new else []), **environment)

    def status(self) -> dict[str, Any]:
        return dict(json.loads(self.command("status", "--json")))

    def url(self) -> str:
        return str(self.status()["gateways"][0]["url"])

    def load(self, batch: str, files: Sequence[Path]) -> float:
        """Gives the seconds until the batch was acknowledged."""
        started = time.monotonic()
        self.command("load", "--table", "visits", "--batch", batch, *files)
        return time.monotonic() - started

    def settle(self) -> None:
        """Waits until the controller has no work left, so that none is timed with the queries."""
        while any(map(self.status().get, UPKEEP)):
            time.sleep(0.2)

    def fill(self, data: Dataset) -> float:
        """Makes the table, unless an earlier run has. Gives the seconds that its batches took."""
        record = self.folder.parent / "load-seconds.txt"
        if not record.exists():
            batches = data.batches  # Generating them writes the schema.
            self.command("create", data.schema)
            seconds = 0.0
            for batch, files in batches.items():
                self.settle()
                seconds += self.load(batch, files)
            record.write_text(str(seconds))
        self.settle()
        return float(record.read_text())

    def optimize(self) -> float | None:
        """Gives the seconds taken, or None for a build that has no such command."""
        usage = subprocess.check_output([self.programs / "shellcube", "--help"], text=True)
        if not re.search(r"^ +optimize ", usage, re.MULTILINE):
            return None
        started = time.monotonic()
        self.command("optimize", "--table", "visits")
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
        text = re.sub(r"(?m)^memory_mib = .*\n", "", config.read_text())
        for role, share in ("node", 2 * text.count("role = 'node'")), ("gateway", 4):
            line = f"role = '{role}'\n"
            assert line in text
            text = text.replace(line, f"{line}memory_mib = {memory_bytes // share >> 20}\n")
        config.write_text(text)

    def drive(self, workload: dict[str, Any], *arguments: object) -> Figures:
        with NamedTemporaryFile("w") as file:
            json.dump(workload, file)
            file.flush()
            return self._drive(math.inf, "--workload", file.name, *arguments)

    def drive_endless(self, data: Dataset, listed: int, *arguments: object) -> Figures:
        """No statement repeats. The answers to the first `listed` are kept."""
        return self._drive(listed, *data.recipe, "--answers", listed, *arguments)

    def _drive(self, listed: float, *arguments: object) -> Figures:
        urls = " ".join(gateway["url"] for gateway in self.status()["gateways"])
        with TemporaryDirectory(dir=self.folder.parent) as out:
            words = [self.tools / "shellcube-drive", "--out", out, *arguments]
            subprocess.run(
                [str(word) for word in words],
                check=True,
                stdout=subprocess.DEVNULL,
                env=os.environ | {"SHELLCUBE_URLS": urls},
            )
            self.observed.add(Path(out), listed)
            summary = json.loads(Path(out, "summary.json").read_text())
        # A period only a few statements long is measured from the first send to the last answer.
        period_ms = (summary["end_us"] - summary["start_us"]) / 1000
        brief = (summary["whole_run"]["all"].get("p50_ms") or 0) > period_ms / 5
        brief |= not summary["classes"]["all"]["per_second"]
        return dict(summary["whole_run" if brief else "classes"])


@contextmanager
def running_cluster(
    programs: Path,
    beside: Path,
    observed: Observed,
    tools: Path,
    nodes: Nodes | None = None,
    keep: bool = False,
) -> Iterator[Shellcube]:
    """A cluster in the folder of the generated files, so on the peers' disk.

    It is new and is removed afterwards, unless it is to be kept for these programs' later runs.
    """
    with ExitStack() as stack:
        if keep:
            name = hashlib.sha256(repr((programs, nodes)).encode()).hexdigest()[:8]
            home = beside / f"kept-{name}"
            home.mkdir(exist_ok=True)
        else:
            home = Path(stack.enter_context(TemporaryDirectory(dir=beside)))
        home.chmod(0o755)  # PostgreSQL may run as another user.
        cluster = Shellcube(programs, home / "cluster", observed, tools, nodes)
        stack.callback(cluster.command, "down")
        cluster.up()
        yield cluster
