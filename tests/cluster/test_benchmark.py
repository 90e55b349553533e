"""The benchmark's programs work together, and their checks catch a wrong answer."""

import csv
import json
import subprocess
import sys

import duckdb
import pytest

from bench import parts
from bench.dataset import Dataset
from bench.reference import check
from bench.system import Observed
from harness import BIN, ROOT, generate

ROWS = 20_000


def test_benchmark_checks_every_class(tmp_path):
    options = ["--rows", ROWS, "--clients", 8, "--duration", 1, "--engines", "shellcube,duckdb"]
    options += ["--sections", "mixed,one_client,sweep", "--bin", BIN, "--work", tmp_path]
    command = [sys.executable, "-m", "bench", *map(str, options)]
    done = subprocess.run(command, cwd=ROOT / "tools", capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    results = json.loads((tmp_path / "results.json").read_text())
    assert results["answers"]["checked"] > 25 * len(results["classes"])
    assert set(results["engines"]["shellcube"]["one_client"]) == {"all", *results["classes"]}
    assert (tmp_path / "latency.svg").read_text().count("<polyline") == 4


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


def test_a_planted_wrong_answer_is_caught(driven):
    data, _, run = driven
    observed = observe(run)
    assert check(observed, data.workload, data.history())["wrong"] == 0
    rows = next(rows for rows in observed.answers.values() if rows)
    rows[0] = (*rows[0][:-1], -1)
    assert check(observed, data.workload, data.history())["wrong"] == 1


def test_answers_can_be_checked_a_part_at_a_time(driven, tmp_path, monkeypatch):
    data, _, run = driven
    for part in 1, 2:
        generate(tmp_path / str(part) / "facts", ROWS, "--part", f"{part}/2", "--by-participant")
        monkeypatch.chdir(tmp_path / str(part))
        duckdb.connect().execute(parts.script(data.sample(10), 40))
    assert parts.check(data.workload, observe(run), tmp_path, 2) == (40, [])

    generate(tmp_path / "2" / "facts", ROWS, "--part", "2/2", "--by-participant", "--seed", 2)
    duckdb.connect().execute(parts.script(data.sample(10), 40))
    assert len(parts.check(data.workload, observe(run), tmp_path, 2)[1]) > 30
