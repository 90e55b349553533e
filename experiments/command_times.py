"""Times loads, backups and small statements on a new cluster: journal/cost-of-0.4.1.md.

Usage: python command_times.py BIN
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psycopg

ROWS = 10_000_000
STATEMENTS = 2000


def run(*command: object) -> str:
    words = list(map(str, command))
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout


def measure(programs: Path, folder: Path) -> dict[str, float]:
    seconds = {}

    def shellcube(name: str, *arguments: object) -> str:
        return run(programs / "shellcube", name, "--cluster", folder / "cluster", *arguments)

    def timed(label: str, name: str, *arguments: object) -> None:
        run("sync")
        start = time.monotonic()
        shellcube(name, *arguments)
        seconds[label] = time.monotonic() - start

    run(programs / "shellcube-generate", "--out", folder / "history", "--rows", ROWS)
    run(programs / "shellcube-generate", "--out", folder / "night", "--rows", ROWS, "--night", 1)
    try:
        shellcube("up")
        shellcube("create", folder / "history" / "schema.toml")
        for batch in ("history", "night"):
            files = (folder / batch).glob("*.parquet")
            timed(f"load {batch}", "load", "--table", "visits", "--batch", batch, *files)
            timed(f"backup {batch}", "backup", "--to", folder / "backup")
        url = json.loads(shellcube("status", "--json"))["gateways"][0]["url"]
        with psycopg.connect(url, autocommit=True) as connection:
            start = time.monotonic()
            for _ in range(STATEMENTS):
                counted = connection.execute("SELECT count(*) FROM visits").fetchall()
                assert counted == [(ROWS + ROWS // 10,)]
            seconds["counts"] = time.monotonic() - start
    finally:
        shellcube("down")
    return seconds


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        Path(scratch).chmod(0o755)  # PostgreSQL may run under another account.
        for label, taken in measure(Path(sys.argv[1]).absolute(), Path(scratch)).items():
            print(f"{label}: {taken:.2f} s")
