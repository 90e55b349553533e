"""Random queries give the values, types and errors that an ordinary PostgreSQL table gives."""

import os
from contextlib import closing

import pytest

from comparison import awkward
from comparison.fields import Profile
from comparison.forms import FORMS, Query, make_queries
from comparison.judges import DuckDbJudge, Session, fail_on_any, fault_in
from harness import generate

SEED = os.environ.get("SHELLCUBE_QUERY_SEED", "1")
SCALE = int(os.environ.get("SHELLCUBE_QUERY_SCALE", "1"))

# The entity's type, and whether values reach the ends of their types.
AWKWARD_TABLES = {
    "text_entity": ("text", False),
    "no_entity": (None, False),
    "extremes": ("bigint", True),
}


def load(cluster, name, schema, files):
    """Makes each file a batch. Gives a judge that holds the same rows."""
    cluster.create(schema)
    rows = DuckDbJudge(name, schema)
    for file in sorted(files):
        cluster.load(name, file.stem, file)
        rows.add(file.stem, [file])
    return rows


@pytest.fixture(scope="module", params=["visits", *AWKWARD_TABLES])
def table(shared_cluster, tmp_path_factory, request):
    """Its profile, a session on it, and a session on an ordinary table of the same rows."""
    name, folder = request.param, tmp_path_factory.mktemp("facts")
    if name == "visits":
        schema, files = folder / "schema.toml", generate(folder, 4000, "--file-rows", 3000)
    else:
        schema, files = awkward.write(folder, name, *AWKWARD_TABLES[name])
    rows = load(shared_cluster, name, schema, files)
    ours, ordinary = Session(shared_cluster.url()), Session(shared_cluster.url()).shadow(rows)
    yield Profile(schema, rows.database), ours, ordinary
    ours.close()
    ordinary.close()


@pytest.mark.parametrize("form", FORMS)
def test_answers_equal_an_ordinary_tables(table, form):
    profile, ours, ordinary = table
    count = (12 if profile.name == "visits" else 24) * SCALE
    queries = make_queries(profile, form, count, f"{SEED} {profile.name}", for_duckdb=False)
    assert queries or not profile.entity
    fail_on_any(queries, lambda query: fault_in(query, ours, ordinary))


def test_answers_equal_an_ordinary_tables_as_facts_change(shared_cluster, tmp_path):
    schema, files = awkward.write(tmp_path, "changing", "bigint", extreme=False)
    rows = load(shared_cluster, "changing", schema, files)
    profile = Profile(schema, rows.database)  # Filters also name members that have gone.

    def compare(stage):
        queries = [
            query
            for form, patterns in FORMS.items()
            for query in make_queries(
                profile, form, max(4, len(patterns)) * SCALE, f"{SEED} {stage}", for_duckdb=False
            )
        ]
        with (
            closing(Session(shared_cluster.url())) as ours,
            closing(Session(shared_cluster.url()).shadow(rows)) as ordinary,
        ):
            fail_on_any(queries, lambda query: fault_in(query, ours, ordinary))

    rows.withdraw("who", "who % 7 = 0", tmp_path / "withdrawn.txt")
    shared_cluster.run(
        "withdraw", "--table", "changing", "--allow-unknown", "--file", tmp_path / "withdrawn.txt"
    )
    compare("withdrawal")

    rows.retract(files[1].stem)
    shared_cluster.run("retract", "--table", "changing", "--batch", files[1].stem)
    compare("retraction")


def test_the_comparison_notices_streaming_and_wrong_answers(table):
    profile, ours, ordinary = table
    streamed = Query(f"SELECT count(*) FROM {profile.name} WHERE clock_timestamp() IS NOT NULL")
    assert fault_in(streamed, ours, ordinary).startswith("not pushed down")
    differs = Query(f"SELECT count(*), pg_backend_pid() FROM {profile.name}")
    assert fault_in(differs, ours, ordinary).startswith("unexpected row")
