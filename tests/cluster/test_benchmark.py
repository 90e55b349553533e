"""The benchmark's programs work together, and their checks catch a wrong answer."""

import csv
import json
import os
import signal
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import duckdb
import pytest

from bench import machine
from bench.answers import difference
from bench.dataset import Dataset
from bench.reference import check
from bench.system import Observed
from harness import BIN, ROOT, children_of, generate, wait_until
from tail import answers

ROWS = 20_000


def run_benchmark(work, *options, density="day-one"):
    options += ("--density", density, "--nodes", 3, "--cores", machine.CORES)
    options += ("--rows", ROWS, "--clients", 8, "--tools", BIN, "--work", work)
    command = [sys.executable, "-m", "bench", *map(str, options)]
    done = subprocess.run(command, cwd=ROOT / "tools", capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return json.loads((work / density / "results.json").read_text()), done.stdout


def test_benchmark_checks_every_class(tmp_path):
    options = ["--duration=1", "--engines=shellcube,duckdb", "--sections=mixed,one_client,sweep"]
    results, _ = run_benchmark(tmp_path, "--mix=mixed", "--warm-up=0.2", *options)
    assert results["answers"]["checked"] > 25 * len(results["classes"])
    assert set(results["engines"]["shellcube"]["one_client"]) == {"all", *results["classes"]}
    assert (tmp_path / "day-one" / "latency.svg").read_text().count("<polyline") == 4


def test_two_builds_take_turns_on_the_hard_mix(tmp_path):
    options = ["--duration=0.5", "--engines=shellcube,duckdb", "--shape=shuffled"]
    options += ["--statements=200", "--classes=wide_top,unique_top", f"--baseline={BIN}"]
    results, printed = run_benchmark(tmp_path, *options)
    for key in "answers", "baseline_answers":
        assert results[key]["different"] > 50
    assert list(results["engines"]) == ["shellcube", "baseline", "duckdb"]
    for engine in results["engines"].values():
        assert engine["cost"]["unique_top"]["cpu_ns"] > 0
    # A peer is asked each statement exactly once.
    assert 200 <= results["engines"]["duckdb"]["mixed"]["all"]["count"] < 210
    assert "CPU ns a fact" in printed


def test_a_year_of_nights_is_loaded_once_and_checked(tmp_path):
    options = ["--engines=shellcube", "--sections=cost", "--classes=none", "--statements=10"]
    options += ["--warm-up=0", "--no-learning", "--keep"]
    first, _ = run_benchmark(tmp_path, *options, density="year-end")
    again, printed = run_benchmark(tmp_path, *options, density="year-end")
    assert again["engines"]["shellcube"]["load_s"] == first["engines"]["shellcube"]["load_s"]
    assert again["answers"]["checked"] == again["engines"]["shellcube"]["cost"]["all"]["count"] > 9
    assert printed.splitlines()[-1].endswith("ms of the nodes' CPU a statement")
    nights = f"FROM '{tmp_path}/*/*.parquet' SELECT count(*), count(*) FILTER (visit_year = 2027)"
    facts, this_year = duckdb.execute(nights).fetchone()
    assert 0.9 * ROWS < this_year < facts == again["facts"] <= ROWS


def test_studies_are_measured_and_checked(tmp_path):
    options = ["--duration=0.5", "--engines=shellcube,duckdb", "--sections=study"]
    results, printed = run_benchmark(tmp_path, *options, "--statements=1")
    study = results["study"]
    assert study["answers"]["checked"] >= study["questions"]["study"] >= 70
    for engine in "shellcube", "duckdb":
        assert study["engines"][engine]["study"]["failed"] == 0
    assert "study p99 ms" in printed


def test_growth_and_tight_memory_are_measured(tmp_path):
    # More than the machine has, so that none is held back from the tests beside this one.
    gib = 2 * machine.available_bytes() // 2**30 + 4
    options = ["--duration=0.2", "--engines=shellcube,duckdb", "--sections=growth,tight"]
    options += ["--mix=mixed"]
    results, printed = run_benchmark(tmp_path, *options, f"--tight-gib={gib}")
    tenth, whole = results["growth"]["tenth"], results["growth"]["whole"]
    assert 0 < tenth["bytes"] < whole["bytes"]
    assert tenth["answers"]["checked"] > 0 < whole["answers"]["checked"]
    for engine in results["engines"].values():
        assert engine["tight"]["within_memory"]
        assert engine["tight"]["all"]["per_second"] > 0
    assert "CPU ms a query" in printed and "disks served" in printed


@pytest.mark.skipif(len(Path("/proc/swaps").read_text().splitlines()) > 1, reason="swap is on")
def test_memory_is_held_back_and_a_lost_holder_is_noticed(monkeypatch):
    monkeypatch.setattr(machine, "available_bytes", lambda: 1100 << 20)
    others = set(children_of(os.getpid()))
    with machine.leaving_only(1000 << 20) as held:
        (holder,) = set(children_of(os.getpid())) - others
        with machine.peak_memory({"holder": holder}) as peaks:
            wait_until(lambda: peaks["holder"] >= 100 << 20, 10)
        assert held()
        os.kill(holder, signal.SIGKILL)
        wait_until(lambda: not held(), 10)


@pytest.fixture(scope="module")
def driven(shared_cluster, tmp_path_factory):
    """A dataset, its epoch, and the folder of a run that asked each of a few statements once."""
    data = Dataset(BIN, tmp_path_factory.mktemp("driven"), ROWS, 1)
    files = data.history()
    shared_cluster.create(data.schema)
    epoch = shared_cluster.load("visits", "history", *files)
    sample = data.folder / "sample.json"
    sample.write_text(json.dumps(data.sample(10)))
    command = [BIN / "shellcube-drive", "--workload", sample, "--url", shared_cluster.url()]
    subprocess.run(
        [*command, "--once", "--epochs", "--clients=4", "--out", data.folder / "run"], check=True
    )
    return data, epoch, data.folder / "run"


def observe(run):
    observed = Observed()
    observed.add(run)
    return observed


def test_log_has_each_statements_epoch(driven):
    _, epoch, run = driven
    with (run / "log.csv").open() as lines:
        assert [line["epoch"] for line in csv.DictReader(lines)] == [str(epoch)] * 40


@pytest.mark.parametrize("rate", [0, 100])
def test_an_endless_run_starts_as_the_file_does(driven, shared_cluster, tmp_path, rate):
    data = replace(driven[0], mix="hard", statement_seed=5, statements=30)
    command = [BIN / "shellcube-drive", *data.recipe, "--url", shared_cluster.url(), "--rate", rate]
    command += ["--clients=2", "--warm-up=0", "--duration=1", "--interval=0.25", "--answers=30"]
    subprocess.run([*map(str, command), "--out", tmp_path], check=True)
    observed = Observed()
    observed.add(tmp_path, 30)
    counts = check(observed, data.workload, data.history())
    assert (counts["wrong"], counts["failed"]) == (0, 0)
    assert counts["checked"] == counts["different"] > 0

    with (tmp_path / "intervals.csv").open() as lines:
        intervals = [line for line in csv.DictReader(lines) if line["class"] == "all"]
    assert [line["from_s"] for line in intervals] == ["0", "0.25", "0.5", "0.75"]
    summary = json.loads((tmp_path / "summary.json").read_text())
    assert sum(int(line["count"]) for line in intervals) == summary["classes"]["all"]["count"]


@pytest.mark.parametrize(("options", "setting"), [([], "off"), (["--cache"], "on")])
def test_the_result_cache_is_off_unless_asked_for(shared_cluster, tmp_path, options, setting):
    workload = {"format": 1, "mixed": ["a"], "statements": [{"sql": "SHOW shellcube.result_cache"}]}
    workload["sessions"] = [{"query_class": "a", "weight": 1, "statements": [0]}]
    (tmp_path / "workload.json").write_text(json.dumps(workload))
    command = [BIN / "shellcube-drive", "--workload", tmp_path / "workload.json", "--out", tmp_path]
    command += ["--url", shared_cluster.url(), "--once", "--clients=1", *options]
    subprocess.run(command, check=True)
    assert list(observe(tmp_path).answers.values()) == [[(setting,)]]


def test_a_planted_wrong_answer_is_caught(driven):
    data, _, run = driven
    observed = observe(run)
    assert check(observed, data.workload, data.history())["wrong"] == 0
    rows = next(rows for rows in observed.answers.values() if rows)
    rows[0] = (*rows[0][:-1], -1)
    assert check(observed, data.workload, data.history())["wrong"] == 1


def test_answers_can_be_checked_a_part_at_a_time(driven, shared_cluster, tmp_path):
    data, *_ = driven
    chosen = [n for n, statement in enumerate(data.workload["statements"]) if statement["partial"]]
    sample = data.workload | {"sessions": [{"statements": [n]} for n in chosen[:40]]}

    def answer(*options):
        generate(folder := tmp_path / str(len(list(tmp_path.iterdir()))), ROWS, *options)
        return answers.answer_part(sample, {0: sorted(folder.glob("*.parquet"))})

    def wrong(*parts):
        merged = answers.merge(sample, parts, range(1))[1]
        assert merged.keys() == whole.keys()
        return sum(
            bool(difference(ours[number], rows, sample["statements"][number]["ordered"]))
            for (_, number), rows in merged.items()
        )

    whole = answers.merge(sample, [everything := answer()], range(1))[1]
    ours = {n: shared_cluster.query(sample["statements"][n]["sql"]) for _, n in whole}
    first, second = (answer("--part", f"{part}/2", "--by-participant") for part in (1, 2))
    assert (len(whole) > 30, wrong(everything), wrong(first, second)) == (True, 0, 0)
    assert wrong(first, answer("--part", "2/2", "--by-participant", "--seed", 2)) > 25
