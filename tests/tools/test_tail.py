"""The judgements of tools/tail, on records that are made up."""

import json
import math

import pytest

from tail import answers, breakdown, clients, report

SAMPLE = {"statements": [{"sql": "SELECT count(*) FROM visits", "ordered": False}]}
EXPECTED = {(0, 0): [(100,)], (1, 0): [(110,)]}
NIGHTS_AT = {1: 0, 2: 1}


@pytest.mark.parametrize(
    ("count", "epoch", "is_wrong"),
    [(100, 1, 0), (110, 2, 0), (100, 2, 1), (105, 1, 1), (110, 3, 1)],
)
def test_an_answer_must_be_that_of_its_own_epoch(tmp_path, count, epoch, is_wrong):
    answer = {"statement": 0, "digest": "d", "types": [20], "rows": [[str(count)]]}
    (tmp_path / "answers").write_text(f'{json.dumps(answer)}\n{{"cut sh')
    log = [{"statement": "0", "digest": "d", "epoch": str(epoch), "error": ""}] * 3
    checked, faults = answers.judge(SAMPLE, EXPECTED, NIGHTS_AT, log, tmp_path / "answers")
    assert (checked, len(faults)) == (3, 3 * is_wrong)


def runs(count, due, wait, error=""):
    run = {"due_us": due * 10**6, "done_us": (due + wait) * 10**6, "error": error, "class": "c"}
    return [run] * count


def test_a_bad_ten_seconds_shows_though_the_whole_row_hides_it():
    log = runs(1000, 101, 1) + runs(50, 112, 1) + runs(5, 113, 9) + runs(99, 95, 50)
    found = clients.figures(log, 100, 120)
    assert (found["p99_s"], found["worst_window_p99_s"], found["errors"]) == (1, 9, [])


@pytest.mark.parametrize(("failed", "unanswered"), [(2, 0), (0, 2)])
def test_a_failure_is_a_miss(failed, unanswered):
    log = runs(98, 101, 1) + runs(failed, 102, 0, "08006")
    found = clients.figures(log, 100, 120, unanswered)
    assert found["p99_s"] == math.inf
    assert not report.is_sound([found | {"checked": 9, "wrong": []}])


def samples(facts_a_second):
    rates = {"time": 1, "user": 0.6, "niced": 0.1, "kernel": 0.2, "idle": 0.1, "stolen": 0.05}
    rates |= {"disk_wait": 0.02, "process_s": 0.75, "thread_network_s": 0.05}
    rates |= {"node_scan_seconds_total": 0.5, "rows_scanned_total": facts_a_second}
    return [{name: rate * at for name, rate in rates.items()} for at in range(100, 201, 10)]


def test_a_phase_is_told_with_what_the_machines_did_and_why_the_last_was_last(tmp_path):
    (log := tmp_path / "load.log").write_text(
        "info: phase: step=build at=180 machines=3 open=0 half_s=20 most_s=30 all_s=70"
        " usual_work=4 last=node-2:70.0:6\n"
    )
    nodes = {"a": samples(1000), "b": samples(1000), "c": samples(400)}
    night = {"start": 100, "end": 200, "samples": {"node": nodes}}
    *_, row = breakdown.phases(night, list(breakdown.read_logs([log])), {"node-2": "c"})
    times, uses = "build | 10 | 3 | 20 | 30 | 70 | 0", "60 | 10 | 15 | 5 | 2 | 8"
    assert row == f"| {times} | {uses} | node-2: 1.5 of the work, 0.4 of the speed |"
