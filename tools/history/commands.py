"""Runs the `shellcube` program."""

import json
import subprocess
from pathlib import Path
from typing import Any


class Commands:
    def __init__(self, program: Path, cluster: Path) -> None:
        self.program = program
        self.cluster = cluster

    def spawn(self, name: str, *arguments: object, actor: str = "") -> subprocess.Popen[str]:
        """`actor` is "loader" or a member's name, for those who must tell processes apart."""
        words = [self.program, *name.split(), "--cluster", self.cluster, *arguments]
        return subprocess.Popen(
            list(map(str, words)),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            **self.options_for(actor),
        )

    def options_for(self, actor: str) -> dict[str, Any]:
        return {}

    def run(self, name: str, *arguments: object, actor: str = "", timeout_s: float = 180) -> str:
        """Returns its output, or raises a SubprocessError that has it."""
        with self.spawn(name, *arguments, actor=actor) as process:
            try:
                output = process.communicate(timeout=timeout_s)[0]
            except subprocess.TimeoutExpired:
                process.kill()
                output = process.communicate()[0] + f"(no end after {timeout_s} s)"
        if process.returncode != 0:
            raise subprocess.SubprocessError(f"shellcube {name} {arguments}: {output}")
        return output

    def status(self) -> dict[str, Any]:
        output = self.run("status", "--json")
        report: dict[str, Any] = json.JSONDecoder().raw_decode(output, output.index("{"))[0]
        return report
