"""Random queries of every form on the full-width table give DuckDB's answers as its facts change.

SHELLCUBE_QUERY_SEED and SHELLCUBE_QUERY_SCALE give other and more queries.
"""

import os
from contextlib import closing

import pytest

from bench.machine import CORES
from comparison.fields import Profile
from comparison.forms import FORMS, make_queries
from comparison.judges import DuckDbJudge, Session, fail_on_any, fault_in, paths
from harness import generate

ROWS = 400_000 if CORES >= 8 else 150_000  # Enough for several fragments in a slice.
SEED = os.environ.get("SHELLCUBE_QUERY_SEED", "1")
SCALE = int(os.environ.get("SHELLCUBE_QUERY_SCALE", "1"))
QUERIES_PER_FORM = {"history": 30, "nights": 24, "withdrawal": 9, "retraction": 9}
QUERIES_PER_SLOW_FORM = {"long_numerics": 3}


class Biobank:
    """Makes each change to the cluster and to DuckDB alike."""

    def __init__(self, cluster, folder):
        self.cluster, self.folder = cluster, folder
        self.history_files = generate(folder, ROWS)
        self.judge = DuckDbJudge("visits", folder / "schema.toml")
        cluster.create(folder / "schema.toml")
        self.stages = iter(QUERIES_PER_FORM)
        self.stage = None

    def advance_to(self, stage):
        while self.stage != stage:
            self.stage = next(self.stages)
            getattr(self, self.stage)()
            self.profile = Profile(self.folder / "schema.toml", self.judge.database)

    def _load(self, batch, files):
        self.cluster.load("visits", batch, *files)
        self.judge.add(batch, files)

    def history(self):
        self._load("history", self.history_files)

    def nights(self):
        for night, rows in (1, ROWS // 10), (2, 500), (3, 7000):
            files = generate(self.folder, ROWS, "--night", night, "--night-rows", rows)
            self._load(f"night-{night}", files)

    def withdrawal(self):
        listing = self.folder / "withdrawn.txt"
        self.judge.withdraw("participant_id", "participant_id % 7 = 0", listing)
        self.cluster.run("withdraw", "--table", "visits", "--allow-unknown", "--file", listing)

    def retraction(self):
        self.cluster.run("retract", "--table", "visits", "--batch", "night-3")
        self.judge.retract("night-3")


@pytest.fixture(scope="module")
def changing(shared_cluster, tmp_path_factory):
    return Biobank(shared_cluster, tmp_path_factory.mktemp("facts"))


@pytest.fixture
def session(shared_cluster):
    with closing(Session(shared_cluster.url())) as session:
        yield session


@pytest.fixture(scope="module", params=QUERIES_PER_FORM)
def biobank(changing, request):
    changing.advance_to(request.param)
    return changing


@pytest.mark.parametrize("form", FORMS)
def test_answers_equal_duckdbs(biobank, session, form):
    count = QUERIES_PER_SLOW_FORM.get(form, QUERIES_PER_FORM[biobank.stage]) * SCALE
    queries = make_queries(biobank.profile, form, count, f"{SEED} {biobank.stage}")
    assert len(queries) == count
    fail_on_any(queries, lambda query: fault_in(query, session, biobank.judge))


def test_cube_path_equals_assembly_path(biobank, session):
    queries = make_queries(biobank.profile, "one_dimension", 240 * SCALE, f"{SEED} cubes")
    cubed = [query for query in queries if paths(session.plan(query)) == ["cube"]]
    assert len(cubed) >= 18 * SCALE  # At this size, few cubes fit their budget.
    assert paths(session.plan(cubed[0], "SET LOCAL shellcube.use_cubes = off")) == ["assembly"]
    fail_on_any(cubed, lambda query: fault_in(query, session, biobank.judge))
