"""Generated files and their workload."""

import hashlib
import json
import os
import random
import subprocess
import tempfile
import tomllib
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any


@dataclass(frozen=True)
class Dataset:
    programs: Path
    root: Path  # Files made here are kept for later runs.
    rows: int
    seed: int

    def _run(self, program: str, *arguments: object) -> str:
        command = [self.programs / program, "--rows", self.rows, "--seed", self.seed, *arguments]
        return subprocess.check_output([str(word) for word in command], text=True)

    @cached_property
    def folder(self) -> Path:
        """Named after a sample of the rows, so that a changed generator never meets old files."""
        with tempfile.TemporaryDirectory() as scratch:
            part = f"1/{self.rows // 500 + 1}"
            sample = self._run(
                "shellcube-generate", "--out", scratch, "--format=csv", "--part", part
            )
            fingerprint = hashlib.sha256(Path(sample.strip()).read_bytes()).hexdigest()[:8]
        folder = self.root.resolve() / f"{self.rows}-{self.seed}-{fingerprint}"
        folder.mkdir(parents=True, exist_ok=True)
        return folder

    def _generate(self, name: str, *arguments: object) -> list[Path]:
        listing = self.folder / f"{name}.txt"
        if not listing.exists():
            listing.write_text(self._run("shellcube-generate", "--out", self.folder, *arguments))
        return sorted(Path(line) for line in listing.read_text().splitlines())

    def history(self) -> list[Path]:
        return self._generate("history")

    def night(self, number: int, rows: int) -> list[Path]:
        return self._generate(f"night-{number}-{rows}", "--night", number, "--night-rows", rows)

    @property
    def schema(self) -> Path:
        return self.folder / "schema.toml"

    @cached_property
    def workload_file(self) -> Path:
        path = self.folder / "workload.json"
        path.write_text(self._run("shellcube-workload"))
        return path

    @cached_property
    def workload(self) -> dict[str, Any]:
        return dict(json.loads(self.workload_file.read_text()))

    @property
    def classes(self) -> list[str]:
        return list(dict.fromkeys(session["query_class"] for session in self.workload["sessions"]))

    def sample(self, size: int) -> dict[str, Any]:
        """The workload with only `size` statements of each class, each a session of its own."""
        sessions = []
        for name in self.classes:
            own = [
                session for session in self.workload["sessions"] if session["query_class"] == name
            ]
            statements = [statement for session in own for statement in session["statements"]]
            for statement in random.Random(self.seed).sample(
                statements, min(size, len(statements))
            ):
                sessions.append({"query_class": name, "weight": 1, "statements": [statement]})
        return self.workload | {"sessions": sessions}


def evict(folder: Path) -> None:
    """Drops the folder's files from the page cache. No process may have them mapped."""
    for path in filter(Path.is_file, folder.rglob("*")):
        with path.open("rb") as file:
            os.fdatasync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def declared_columns(schema: Path) -> dict[str, str]:
    """The SQL type of each column in a schema file."""
    table = tomllib.loads(schema.read_text())
    declared = [table["entity"]] if "entity" in table else []
    declared += [level for levels in table["dimensions"].values() for level in levels]
    declared += table["measures"]
    return {name: sql_type for name, _, sql_type in (text.partition(" ") for text in declared)}
