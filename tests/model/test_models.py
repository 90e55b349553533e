"""Spin checks every interleaving of each model, and must find a bug once any one guard is gone."""

import shutil
import subprocess
from pathlib import Path

import pytest

from needs import needs

HERE = Path(__file__).parent
pytestmark = needs(shutil.which("spin"), "Debian's spin package")


def check(folder, model, *macros):
    """Returns the verifier's report."""
    defines = [f"-D{macro}" for macro in macros]
    for command in (
        ["spin", *defines, "-a", HERE / f"{model}.pml"],
        ["gcc", "-O2", "-w", "-DSAFETY", "-o", "pan", "pan.c"],
        ["./pan", "-E", "-m1000000"],
    ):
        done = subprocess.run(command, cwd=folder, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.mark.parametrize(
    "setup",
    [
        "witnesses OLD_DISK",
        "witnesses MASS_RESTART",
        "witnesses MASS_RESTART SPARE",
        "witnesses MASS_RESTART LATE_DISK",
        "witnesses TWO_EMPTY",
        "witnesses ALL_OLD",
        "witnesses REPLACE",
        "lineage",
        "clean_up",
        "disks",
        "old_catalog",
        "recovery",
    ],
)
def test_the_protocol_keeps_its_promises(tmp_path, setup):
    report = check(tmp_path, *setup.split())
    assert "errors: 0" in report, report
    assert "too small" not in report
    assert "Search not completed" not in report


@pytest.mark.parametrize(
    "setup",
    [
        "witnesses WITHOUT_PUBLISH_BEFORE_ACKNOWLEDGING",
        "witnesses WITHOUT_WRITE_BACK",
        "witnesses OLD_DISK WITHOUT_CATCH_UP",
        "witnesses OLD_DISK WITHOUT_STAMPS",
        "witnesses MASS_RESTART WITHOUT_DISK_QUORUM",
        "witnesses MASS_RESTART SPARE WITHOUT_DISK_QUORUM",
        "witnesses MASS_RESTART LATE_DISK WITHOUT_UNREAD",
        "witnesses TWO_EMPTY WITHOUT_LIMIT_ON_EMPTY",
        "witnesses TWO_EMPTY WITHOUT_REFUSAL",
        "witnesses ALL_OLD WITHOUT_ANNOUNCEMENT",
        "witnesses ALL_OLD WITHOUT_CANVASS",
        "witnesses REPLACE WITHOUT_JOINT_QUORUM",
        "witnesses REPLACE WITHOUT_PUBLISHED_PARENT",
        "lineage WITHOUT_IDS",
        "lineage WITHOUT_ENDORSEMENT",
        "lineage WITHOUT_PROMISES",
        "lineage WITHOUT_READ_QUORUM",
        "lineage WITHOUT_RECOVERING_PROMISES",
        "clean_up WITHOUT_STAGING_CHECK",
        "clean_up WITHOUT_PARENT_CHECK",
        "clean_up WITHOUT_BATCH_NAME_CHECK",
        "clean_up WITHOUT_HORIZON",
        "clean_up WITHOUT_RETAGGING",
        "clean_up WITHOUT_PUBLISH_BEFORE_CLEANING",
        "clean_up WITHOUT_PINS",
        "disks WITHOUT_UNREAD",
        "disks WITHOUT_ROSTER",
        "disks WITHOUT_TRACE",
        "disks WITHOUT_EVERY_NODE",
        "old_catalog WITHOUT_NOTICE",
        "old_catalog WITHOUT_TERM_CHECK",
        "old_catalog WITHOUT_RETAGGING",
        "old_catalog WITHOUT_LEAP",
        "old_catalog WITHOUT_FRESH_BASE",
        "recovery WITHOUT_ACCEPTED_HEAD",
        "recovery WITHOUT_ORDER_CHECK",
        "recovery WITHOUT_PENDING",
        "recovery WITHOUT_SUPERSEDED",
        "recovery WITHOUT_INCARNATION_CHECK",
    ],
)
def test_each_guard_is_needed(tmp_path, setup):
    report = check(tmp_path, *setup.split())
    assert "pan:1: assertion violated" in report, report
    assert "invalid array index" not in report
