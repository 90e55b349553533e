"""What a restore does depends on no clock."""

import shutil
import subprocess

import pytest

from backed_up import drop, facts, load, people
from needs import needs


@needs(shutil.which("faketime"), "faketime")
@pytest.mark.parametrize("ahead", ["+0", "+600", "-600"])
def test_a_retracted_batch_does_not_return_from_a_standby_unasked(make_cluster, tmp_path, ahead):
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
    restore = "restore", "--from", tmp_path / "standby"
    assert "batch wrong of visits was retracted" in source.refusal(*restore)
    assert source.query("SELECT to_regclass('visits')") == [(None,)]
    source.run(*restore, "--as-it-was")
    assert people(source, "visits") == [1, 2]
