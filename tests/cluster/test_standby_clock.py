"""Two clusters that haven't restored each other's changes order them by their clocks."""

import shutil
import subprocess

import pytest

from backed_up import drop, facts, load, people
from needs import needs


@needs(shutil.which("faketime"), "faketime")
@pytest.mark.parametrize(
    "ahead",
    [
        "+0",
        pytest.param(
            "+600",
            marks=pytest.mark.xfail(
                strict=True,
                raises=pytest.RaisesExc(AssertionError, match=r"^assert \[1, 2\] == \[1\]"),
                reason="bugs/fast-standby-revives-a-batch.md",
            ),
        ),
    ],
)
def test_a_retracted_batch_does_not_return_from_a_standby(make_cluster, tmp_path, ahead):
    source, standby = (make_cluster(nodes=3, disks=1) for _ in range(2))
    load(source, "visits", "first", 1)
    source.run("backup", "--to", tmp_path / "source")
    standby.run("restore", "--from", tmp_path / "source")
    load(source, "visits", "wrong", 2)
    late = standby.command("load", "--table", "visits", "--batch", "wrong", facts(source, 2))
    skewed = "env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-m", "-f", ahead
    subprocess.run([*skewed, *late], check=True)
    standby.run("backup", "--to", tmp_path / "standby")
    source.run("retract", "--table", "visits", "--batch", "wrong")
    drop(source, "visits")
    source.run("restore", "--from", tmp_path / "standby")
    assert people(source, "visits") == [1]
