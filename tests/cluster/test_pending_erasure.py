"""While erased facts are still in the runs, every form of query answers as if they were gone."""

from contextlib import closing

import pytest
from test_like_postgres import SCALE, SEED, load

from comparison import awkward
from comparison.fields import Profile
from comparison.forms import FORMS, make_queries
from comparison.judges import Session, fail_on_any, fault_in


@pytest.mark.parametrize(
    ("entity", "has_cubes"), [("bigint", True), ("bigint", False), (None, True)]
)
def test_answers_equal_an_ordinary_tables(make_cluster, tmp_path, entity, has_cubes):
    cluster, saved = make_cluster(nodes=3, disks=1), tmp_path / "backup"
    schema, files = awkward.write(tmp_path, "t", entity, extreme=False)
    rows = load(cluster, "t", schema, files)
    profile = Profile(schema, rows.database)
    cluster.run("backup", "--to", saved)
    # It takes a controller to purge the runs.
    cluster.kill(*(controller["name"] for controller in cluster.status()["controllers"]))
    if entity:
        rows.withdraw("who", "who % 7 = 0", tmp_path / "withdrawn.txt")
        cluster.run(
            "withdraw", "--table", "t", "--allow-unknown", "--file", tmp_path / "withdrawn.txt"
        )
    if not has_cubes:
        cluster.run("drop", "--table", "t")
        cluster.run("restore", "--from", saved)  # It marks them, and gives up the cubes.
        assert "they are purged" in cluster.refusal("optimize", "--table", "t")
    rows.retract(files[1].stem)
    cluster.run("retract", "--table", "t", "--batch", files[1].stem)
    [(facts,)] = cluster.query("SELECT count(*) FROM t")
    assert cluster.query("SELECT facts FROM shellcube.tables") == [(facts,)]

    queries = [
        query
        for form, patterns in FORMS.items()
        for query in make_queries(
            profile, form, max(4, len(patterns)) * SCALE, SEED, for_duckdb=False
        )
    ]
    with (
        closing(Session(cluster.url())) as ours,
        closing(Session(cluster.url()).shadow(rows)) as ordinary,
    ):
        fail_on_any(queries, lambda query: fault_in(query, ours, ordinary))
