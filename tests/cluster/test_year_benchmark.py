"""A short form of the year's benchmark gives DuckDB's answers."""

import json
import subprocess
import sys

from harness import BIN, ROOT


def test_nights_and_their_removals_are_checked(tmp_path):
    options = f"--bin={BIN}", f"--work={tmp_path}", "--rows=20000", "--nights=8", "--statements=30"
    command = [sys.executable, "-m", "bench.year", *options, "--learn-from=7", "--quick"]
    done = subprocess.run(command, cwd=ROOT / "tools", capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    last = json.loads((tmp_path / "nights.jsonl").read_text().splitlines()[-1])
    assert (last["table"]["facts"], last["table"]["slices"]) == (36_000, 2)
    assert done.stdout.count("answers were right") == 2
