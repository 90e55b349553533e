"""Up to 0.4.0, a compressed file was listed by its packed bytes. Its copies load only on demand."""

import bz2
import gzip

import pytest
from test_backup_folder import run_by

from harness import LATEST
from needs import needs_latest

pytestmark = needs_latest

LEVELS = (
    "measures = ['cost numeric(9,2)', 'lab float8']\n[dimensions]\nd = ['site text', 'day date']"
)


def night(day, ids):
    rows = (f"{id},s{id % 3},2026-01-{day:02},{id}.50,{id / 8 if id % 2 else ''}\n" for id in ids)
    return ("id,site,day,cost,lab\n" + "".join(rows)).encode()


FIRST, SECOND, THIRD = night(1, range(100)), night(2, range(50, 90)), night(3, range(30))
FEW_KINDS = b"site\n" + b"a\nb\n" * 20


@pytest.fixture(scope="module")
def upgraded(make_module_cluster, tmp_path_factory):
    cluster, folder = make_module_cluster(start=False), tmp_path_factory.mktemp("packed")
    present = cluster.program
    run_by(cluster, LATEST / "bin/shellcube")

    def load(table, batch, *contents):
        paths = [folder / f"{table}-{batch}-{n}.csv.gz" for n in range(len(contents))]
        for path, content in zip(paths, contents, strict=True):
            path.write_bytes(gzip.compress(content))
        cluster.load(table, batch, *paths)

    for table, entity in ("t", "bigint"), ("u", "text"), ("changed", "bigint"):
        cluster.create(f"table = '{table}'\nentity = 'id {entity}'\n{LEVELS}")
        load(table, "both", FIRST, SECOND)
        load(table, "third", THIRD)
    cluster.create("table = 'counts'\n[dimensions]\nd = ['site text']")
    load("counts", "old", FEW_KINDS)
    return run_by(cluster, present)


def refusal(cluster, table, *arguments):
    return cluster.refusal("load", "--table", table, "--batch", "copy", *arguments)


@pytest.mark.parametrize("table", ["t", "u"])
@pytest.mark.parametrize("pack", [bytes, bz2.compress])
def test_one_file_of_an_old_batch_is_known_among_new_ones(upgraded, tmp_path, table, pack):
    (tmp_path / "a.csv").write_bytes(night(4, range(100)))
    (tmp_path / "b.csv").write_bytes(pack(SECOND))
    for options in [], ["--dry-run"]:
        said = refusal(upgraded, table, tmp_path, *options)
        assert "b.csv seems to be already loaded, in batch 'both'" in said
    assert upgraded.query(f"SELECT count(*) FROM {table}") == [(170,)]


def test_a_copy_is_known_after_changes_and_loads_on_demand(upgraded, tmp_path):
    (copy := tmp_path / "a.csv").write_bytes(THIRD)
    (first := tmp_path / "b.csv").write_bytes(FIRST)
    (new := tmp_path / "c.csv").write_bytes(FIRST.replace(b".50", b".51"))
    upgraded.run("withdraw", "--table", "changed", "--only", "0")
    skip = "--skip-withdrawn"
    assert "'third'" in refusal(upgraded, "changed", copy, skip)
    assert "'third'" in refusal(upgraded, "changed", copy, skip, "--replace", "both")
    upgraded.load("changed", "new", new, skip)
    upgraded.load("changed", "fixed", first, skip, "--replace", "both")
    upgraded.load("changed", "twice", copy, skip, "--again")
    assert upgraded.query("SELECT count(*) FROM changed") == [(2 * 99 + 2 * 29,)]


def test_rows_that_recur_are_a_copy_only_if_they_are_as_many(upgraded, tmp_path):
    (path := tmp_path / "a.csv").write_bytes(FEW_KINDS)
    assert "batch 'old'" in refusal(upgraded, "counts", path)
    path.write_bytes(FEW_KINDS + b"a\n")
    upgraded.load("counts", "new", path)
    assert upgraded.query("SELECT count(*) FROM counts") == [(81,)]
