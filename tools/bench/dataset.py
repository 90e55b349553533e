"""Generated files and their workload."""

import hashlib
import json
import os
import random
import subprocess
import tempfile
import tomllib
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import groupby, pairwise
from pathlib import Path
from typing import Any

NIGHTS_IN_HISTORY = 10  # So many nights have as many rows as the first batch.
# Each batch has five sixths of the nights that are left. Compaction then merges no two, and leaves
# the tiers of runs that loading each night by itself would.
TIER_RATIO = 6


def batch_ends(nights: int) -> list[int]:
    """The last night of each batch, with the history as night 0."""
    ends = [0]
    while ends[-1] < nights:
        ends.append(nights - (nights - ends[-1]) // TIER_RATIO)
    return ends


@dataclass(frozen=True)
class Dataset:
    programs: Path
    root: Path  # Files made here are kept for later runs.
    rows: int  # In the first batch.
    seed: int
    shape: str = "ordered"
    mix: str = "mixed"
    statement_seed: int | None = None  # The table's seed if None.
    statements: int = 2500
    nights: int = 0

    @property
    def facts(self) -> int:
        return self.rows + self.nights * (self.rows // NIGHTS_IN_HISTORY)

    @property
    def _table(self) -> list[object]:
        return ["--rows", self.rows, "--seed", self.seed, "--shape", self.shape]

    @property
    def _seed_of_statements(self) -> int:
        return self.seed if self.statement_seed is None else self.statement_seed

    @property
    def recipe(self) -> list[object]:
        """The options that name this workload to shellcube-workload or shellcube-drive."""
        statements = ["--mix", self.mix, "--statement-seed", self._seed_of_statements]
        return [*self._table, "--nights", self.nights, *statements]

    def for_warming_up(self) -> "Dataset":
        """The same table, with other statements."""
        return replace(self, statement_seed=self._seed_of_statements ^ (1 << 62))

    def _run(self, program: str, *arguments: object) -> str:
        command = [self.programs / program, *arguments]
        return subprocess.check_output([str(word) for word in command], text=True)

    def write(self, folder: Path | str, *arguments: object) -> str:
        return self._run("shellcube-generate", *self._table, "--out", folder, *arguments)

    @cached_property
    def folder(self) -> Path:
        """Named after a sample of the rows, so that a changed generator never meets old files."""
        with tempfile.TemporaryDirectory() as scratch:
            part = f"1/{self.rows // 500 + 1}"
            sample = self.write(scratch, "--format=csv", "--part", part)
            fingerprint = hashlib.sha256(Path(sample.strip()).read_bytes()).hexdigest()[:8]
        folder = self.root.resolve() / f"{self.rows}-{self.seed}-{fingerprint}"
        folder.mkdir(parents=True, exist_ok=True)
        return folder

    def _generate(self, name: str, *arguments: object) -> list[Path]:
        listing = self.folder / f"{name}.txt"
        if not listing.exists():
            listing.write_text(self.write(self.folder, *arguments))
        return sorted(Path(line) for line in listing.read_text().splitlines())

    def history(self) -> list[Path]:
        return self._generate("history")

    def each_night(self, nights: int, rows: int) -> list[list[Path]]:
        options = ["--night=1", "--last-night", nights, "--night-rows", rows]
        files = self._generate(f"nights-{nights}-{rows}", *options) if nights else []
        return [list(own) for _, own in groupby(files, lambda file: file.name.partition("-")[0])]

    @cached_property
    def batches(self) -> dict[str, list[Path]]:
        """The table's files, by batch, in the order of loading."""
        batches = {"history": self.history()}
        nights = self.each_night(self.nights, self.rows // NIGHTS_IN_HISTORY)
        for first, last in pairwise(batch_ends(self.nights)):
            batches[f"to-night-{last}"] = [file for night in nights[first:last] for file in night]
        return batches

    def files(self) -> list[Path]:
        return [file for files in self.batches.values() for file in files]

    @property
    def schema(self) -> Path:
        return self.folder / "schema.toml"

    @cached_property
    def workload(self) -> dict[str, Any]:
        text = self._run("shellcube-workload", *self.recipe, "--statements", self.statements)
        return dict(json.loads(text))

    @property
    def classes(self) -> list[str]:
        return list(dict.fromkeys(session["query_class"] for session in self.workload["sessions"]))

    def sample(self, size: int, classes: Sequence[str] | None = None) -> dict[str, Any]:
        """The workload with only `size` statements of each class, each a session of its own."""
        sessions = []
        for name in classes or self.classes:
            own = sessions_of(self.workload, [name])
            statements = [statement for session in own for statement in session["statements"]]
            for statement in random.Random(self.seed).sample(
                statements, min(size, len(statements))
            ):
                sessions.append({"query_class": name, "weight": 1, "statements": [statement]})
        return self.workload | {"sessions": sessions}


def sessions_of(workload: dict[str, Any], classes: Sequence[str]) -> list[dict[str, Any]]:
    return [session for session in workload["sessions"] if session["query_class"] in classes]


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
