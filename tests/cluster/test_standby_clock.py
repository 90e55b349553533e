"""No clock brings back what one cluster has removed from a batch that another loaded too."""

import shutil
import subprocess

import pytest

from backed_up import drop, facts, load, people
from needs import needs

pytestmark = needs(shutil.which("faketime"), "faketime")

RETRACT = "retract", "--table", "visits"
APPLY, IGNORE = (("--doubtful-retractions", choice) for choice in ("apply", "ignore"))


@pytest.fixture
def fail_back(make_cluster, tmp_path):
    """Both clusters load a batch. Gives the source, and the command that restores the standby."""

    def load_both(ahead):
        source, standby = (make_cluster(nodes=3, disks=1) for _ in range(2))
        load(source, "visits", "first", 1)
        source.run("backup", "--to", tmp_path / "source")
        standby.run("restore", "--from", tmp_path / "source")
        load(source, "visits", "wrong", 2)
        late = standby.command("load", "--table", "visits", "--batch", "wrong", facts(source, 2))
        skewed = "env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-m", "-f", ahead
        subprocess.run([*skewed, *late], check=True)
        standby.run("backup", "--to", tmp_path / "standby")
        return source, ("restore", "--from", tmp_path / "standby")

    return load_both


def test_a_retracted_batch_does_not_return_from_a_standby(fail_back):
    source, restore = fail_back("+0")
    source.run(*RETRACT, "--batch", "wrong")
    drop(source, "visits")
    source.run(*restore)
    assert people(source, "visits") == [1]


@pytest.mark.parametrize(
    ("which", "left"), [(("--batch", "wrong"), [1]), (("--where", "d = 'a'"), [])]
)
def test_the_operator_is_asked_if_its_clock_was_ahead(fail_back, which, left):
    source, restore = fail_back("+600")
    source.run(*RETRACT, *which)
    drop(source, "visits")
    assert "only the clocks" in source.refusal(*restore)
    assert "batch wrong of visits" in source.run(*restore, *IGNORE).stderr
    assert people(source, "visits") == [*left, 2]
    drop(source, "visits")
    source.run(*restore, *APPLY)
    assert people(source, "visits") == left


def test_so_they_are_for_a_correction(fail_back):
    source, restore = fail_back("+600")
    (better := source.folder / "better.csv").write_text("id,d,n\n2,a,5\n")
    source.load("visits", "better", better, "--replace-by", "d")
    drop(source, "visits")
    assert "batch better has corrected" in source.refusal(*restore)
    assert "brought back" in source.run(*restore, "--corrected-facts", "restore").stdout
    assert people(source, "visits") == [1, 2]
