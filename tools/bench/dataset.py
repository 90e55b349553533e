"""Generated files and their workload."""

import json
import subprocess
import tomllib
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any


@dataclass(frozen=True)
class Dataset:
    programs: Path
    folder: Path
    rows: int
    seed: int

    def _run(self, program: str, *arguments: object) -> str:
        command = [
            self.programs / program,
            "--rows",
            self.rows,
            "--seed",
            self.seed,
            *arguments,
        ]
        return subprocess.check_output([str(word) for word in command], text=True)

    def _generate(self, name: str, *arguments: object) -> list[Path]:
        listing = self.folder / f"{name}.txt"
        if not listing.exists():
            listing.write_text(
                self._run("shellcube-generate", "--out", self.folder, *arguments)
            )
        return sorted(Path(line) for line in listing.read_text().splitlines())

    def history(self) -> list[Path]:
        return self._generate("history")

    def night(self, number: int, rows: int) -> list[Path]:
        return self._generate(
            f"night-{number}-{rows}", "--night", number, "--night-rows", rows
        )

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
        return list(
            dict.fromkeys(
                session["query_class"] for session in self.workload["sessions"]
            )
        )


def declared_columns(schema: Path) -> dict[str, str]:
    """The SQL type of each column in a schema file."""
    table = tomllib.loads(schema.read_text())
    declared = [table["entity"]] if "entity" in table else []
    declared += [level for levels in table["dimensions"].values() for level in levels]
    declared += table["measures"]
    return {
        name: sql_type
        for name, _, sql_type in (text.partition(" ") for text in declared)
    }
