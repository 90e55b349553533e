"""The studies of the day mix have DuckDB's answers."""

import json
import subprocess

from bench import reference
from bench.dataset import Dataset, sessions_of
from bench.system import Observed
from harness import BIN

STUDIES = ["own_function", "id_list", "saved_cohort", "person_averages", "matching"]
STUDIES += ["small_cells", "stratified_sample", "two_ranks"]


def test_each_study_is_answered_rightly(cluster, tmp_path):
    data = Dataset(BIN, tmp_path, rows=60_000, seed=3, mix="day", statements=3200)
    files = data.history()
    cluster.create(data.schema)
    cluster.load("visits", "history", *files)
    workload = data.workload | {"sessions": sessions_of(data.workload, STUDIES)}
    (tmp_path / "studies.json").write_text(json.dumps(workload))
    options = ["--url", cluster.url(), "--once", "--clients=3", "--out", tmp_path / "out"]
    drive = [BIN / "shellcube-drive", "--workload", tmp_path / "studies.json", *options]
    subprocess.run(drive, check=True, stdout=subprocess.DEVNULL)
    (observed := Observed()).add(tmp_path / "out")
    verdict = reference.check(observed, workload, files)
    assert (verdict["wrong"], verdict["failed"]) == (0, 0)
    assert verdict["checked"] == len(workload["sessions"]) >= 4 * len(STUDIES)
