"""A short seeded run of the history checker, with every fault that this machine can inject."""

import os
import subprocess
import sys

from harness import BIN, ROOT
from history.check import check, report
from history.record import Record


def test_the_promises_hold_under_faults(tmp_path):
    folder = tmp_path / "record"
    options = ["--seed", "1", "--seconds", "60", "--clients", "48", "--rate", "300"]
    subprocess.run(
        [sys.executable, "-m", "history", "run", folder, "--program", BIN / "shellcube", *options],
        env=os.environ | {"PYTHONPATH": str(ROOT / "tools")},
        check=True,
    )
    violations = check(record := Record(folder))
    assert not violations, f"{report(record, violations)}\nThe record and logs are in {folder}."
    assert record.faults
    assert record.windows
    assert len({statement.epoch for statement in record.statements}) > 3
