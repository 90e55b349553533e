"""However a run of CI ends, its last lines say what failed."""

import subprocess

import pytest

from harness import ROOT


def run(folder, steps):
    script = f"set -euo pipefail; source '{ROOT}/.ci/steps.sh' logs; {steps}"
    done = subprocess.run(["bash", "-c", script], cwd=folder, capture_output=True, text=True)
    return done.returncode, done.stdout.splitlines()


@pytest.mark.parametrize(
    "line",
    [
        "FAILED tests/cluster/test_a.py::test_b - AssertionError",
        "\t 17 - net.RpcTest.Answers (Failed)",
        "src/net/rpc.cc:3:1: error: unused variable [clang-diagnostic-unused-variable]",
        "SUMMARY: ThreadSanitizer: data race rpc.cc:3",
        "Failed: the tutorial, on unpacked",
    ],
)
def test_a_failure_is_named_after_later_steps_have_passed(tmp_path, line):
    (tmp_path / "output").write_text(line + "\n" + "more\n" * 100)
    steps = "set +e; step early sh -c 'cat output; exit 3' & wait; step late echo fine"
    status, lines = run(tmp_path, steps)
    assert (status, lines[-3:]) == (1, ["== What failed in early", line, "Failed: early"])


def test_a_step_that_ends_the_run_shows_the_end_of_its_log(tmp_path):
    status, lines = run(tmp_path, "step build sh -c 'echo no compiler; exit 2'; step later true")
    assert status == 1
    assert lines[-3:] == ["no compiler", "== What failed in build", "Failed: build"]


def test_a_run_that_is_stopped_names_the_step_that_was_running(tmp_path):
    status, lines = run(tmp_path, "step first true; step stuck kill $$")
    assert (status, lines[-1]) == (1, "Failed: stuck")


def test_a_run_that_passes_shows_its_totals(tmp_path):
    status, lines = run(tmp_path, "step tests echo '== 12 passed in 3.10s =='")
    assert (status, lines[-1]) == (0, "== 12 passed in 3.10s ==")
