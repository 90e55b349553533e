"""No file's facts are counted twice unless the operator says so."""

import shutil

import pytest

from typed_table import COLUMNS, TypedTable, make_rows, write_csv, write_parquet

ROWS = {name: make_rows(50, seed) for seed, name in enumerate("abcd")}


@pytest.fixture
def files(tmp_path):
    return {
        name: (write_csv if name < "c" else write_parquet)(tmp_path / name, rows)
        for name, rows in ROWS.items()
    }


@pytest.fixture
def table(shared_cluster, files):
    table = TypedTable(shared_cluster)
    table.load("first", files["a"], files["b"], files["c"])
    return table


def test_loaded_files_are_refused_under_any_name(table, files, tmp_path):
    files["copy"] = shutil.copy(files["b"], tmp_path / "copy")
    for names in (["c", "b", "a"], ["a"], ["d", "c"], ["copy"]):
        given = [files[name] for name in names]
        for options in ([], ["--dry-run"]):
            told = table.refusal("load", "--batch", "second", *options, *given)
            assert "was already loaded, in batch 'first'" in told
    table.assert_holds(ROWS["a"] + ROWS["b"] + ROWS["c"])

    table.load("second", "--again", files["a"], files["d"])
    table.run("retract", "--batch", "first")
    assert "in batch 'second'" in table.refusal("load", "--batch", "third", files["a"])
    table.load("third", files["b"])
    table.assert_holds(ROWS["a"] + ROWS["b"] + ROWS["d"])


def test_a_copy_within_a_batch_is_refused(table, files, tmp_path):
    copy = shutil.copy(files["d"], tmp_path / "d (1)")
    assert f"{copy} has the same bytes as {files['d']}" in table.refusal(
        "load", "--batch", "second", files["d"], copy
    )


def test_another_parts_files_are_checked_too(table, files):
    second = table.spawn_load("second", "--part", "2/2", files["a"])
    try:
        told = table.refusal("load", "--batch", "second", "--part", "1/2", files["d"])
    finally:
        second.kill()
        second.communicate()
    assert f"{files['a']} was already loaded" in told
    table.assert_holds(ROWS["a"] + ROWS["b"] + ROWS["c"])


def test_empty_files_and_other_partitions_are_not_repeats(shared_cluster, tmp_path):
    table = TypedTable(shared_cluster)
    at = COLUMNS.index("year")
    header, *rows = [(*row[:at], *row[at + 1 :]) for row in [COLUMNS, *ROWS["a"]]]
    for year in (2025, 2026):
        (folder := tmp_path / f"year={year}").mkdir()
        write_csv(folder / "part-0.csv", rows, header)
        empty = write_csv(tmp_path / "empty.csv", []), write_parquet(tmp_path / "empty", [])
        table.load(str(year), folder, *empty)
    assert "in batch '2026'" in table.refusal("load", "--batch", "more", folder)
    assert dict(table.query("SELECT year, count(*) FROM {} GROUP BY 1")) == {2025: 50, 2026: 50}


def test_a_restored_table_knows_its_files(make_cluster, files, tmp_path):
    table = TypedTable(make_cluster(nodes=3, disks=1))
    table.load("first", files["a"], files["b"])
    table.cluster.run("backup", "--to", tmp_path / "backup")
    table.run("drop")
    table.cluster.run("restore", "--from", tmp_path / "backup")
    assert "in batch 'first'" in table.refusal("load", "--batch", "second", files["b"])
