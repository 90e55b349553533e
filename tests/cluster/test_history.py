"""A short seeded run of the history checker, with every fault that this machine can inject."""

import os
import shutil
import subprocess
import sys

import pytest

from harness import BIN, ROOT
from history import blackout
from history.check import check, report
from history.record import Record
from needs import needs

pytestmark = pytest.mark.quiet


def run_and_check(folder, *options):
    command = [sys.executable, "-m", "history", "run", folder, "--program", BIN / "shellcube"]
    subprocess.run(
        [*command, "--seed", "1", "--clients", "48", "--rate", "300", *options],
        env=os.environ | {"PYTHONPATH": str(ROOT / "tools")},
        check=True,
    )
    violations = check(record := Record(folder))
    assert not violations, f"{report(record, violations)}\nThe record and logs are in {folder}."
    assert record.faults
    assert record.windows
    assert len({statement.epoch for statement in record.statements}) > 3


def test_the_promises_hold_under_faults(tmp_path):
    run_and_check(tmp_path / "record", "--seconds", "60")


@pytest.mark.parametrize("kind", blackout.KINDS)
def test_the_promises_hold_through_a_blackout(tmp_path, kind):
    run_and_check(tmp_path / "record", "--seconds", "20", "--faults", kind)


@needs(os.geteuid() == 0 and shutil.which("nft"), "root, nftables and iproute2, for partitions")
def test_the_promises_hold_through_a_partial_split(tmp_path):
    run_and_check(tmp_path / "record", "--seconds", "20", "--faults", "partial_split")
