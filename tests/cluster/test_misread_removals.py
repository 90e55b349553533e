"""A command that removes facts acts only on keys that were really given, and have one reading."""

import itertools

import pytest
import test_misread_files as misread
from test_files_as_written import left_after, withdrawal_refusal

from harness import wait_until

table, file = misread.table, misread.file

_entities = (f"padded_{n}" for n in itertools.count())


def rows_of(t):
    return t.cluster.query(f"SELECT * FROM {t.name} ORDER BY 1, 2")


@pytest.mark.parametrize(
    ("listed", "cause"),
    [
        ("id\twhy\n1.000\tasked\n", "--decimal"),
        ("id,why\n1.000,asked\n", "--decimal"),
        ("id;form\n1.000;2.1\n", "--decimal"),
        ("id\tdose\n1,000\t2,5\n", "--decimal"),
        ({"id": ["1.000"], "why": ["asked"]}, "--decimal"),
        ('id,why\n"1,000,001",asked\n', "one number or several"),
        ("id,why\n1 000,asked\n", "one number or several"),
        ({"id": [1, None], "why": ["asked", "moved"]}, "is no id"),
    ],
)
def test_a_doubtful_id_withdraws_nobody(table, file, listed, cause):
    t = table()
    rows = t.load(file("id,city\n1,a\n1000,a\n1000001,a\n"))
    assert cause in withdrawal_refusal(t, "--file", file(listed))
    assert rows_of(t) == rows


def test_an_id_is_read_as_an_option_or_its_own_column_says(table, file):
    t = table()
    t.load(file("id,city\n1,a\n2,a\n3,a\n1000,a\n2000,a\n"))
    assert left_after(t, "--decimal=comma", "--file", file("id;n\n1.000;1\n")) == [1, 2, 3, 2000]
    assert left_after(t, "--file", file("id,n\n1.000,1\n2000.000,1\n")) == [2, 3]
    assert left_after(t, "--file", file("id;n\n2,0;1\n")) == [3]


def test_a_mark_of_a_missing_id_withdraws_nobody(table, file):
    t = table("id text", "city text")
    t.load(file('id,city\n"NA",a\nJB,a\n'))
    listed = file("id,why\nNA,asked\n")
    assert "--label" in withdrawal_refusal(t, "--file", listed)
    assert left_after(t, "--label", "NA", "--file", listed) == ["JB"]


def test_a_list_may_be_a_folder_and_have_nested_columns(table, file, tmp_path):
    t = table()
    t.load(file("id,city\n1,a\n2,a\n3,a\n"))
    file("id\n1\n", "left/part-0.csv")
    file({"id": [2], "forms": [["a", "b"]]}, "left/part-1.parquet")
    unfinished = file("id\n3", "left/part-2.csv.tmp")
    assert "unfinished" in withdrawal_refusal(t, "--file", tmp_path / "left")
    unfinished.unlink()
    count = file("3\n", "left/rows.txt")
    assert "unlike other files" in withdrawal_refusal(t, "--file", tmp_path / "left")
    count.unlink()
    assert left_after(t, "--file", tmp_path / "left") == [3]


def test_a_folders_name_never_stands_for_the_listed_ids(table, file):
    assert "folder above it" in withdrawal_refusal(table(), "--file", file("1\n2\n", "id=3/left"))


@pytest.mark.parametrize(
    ("correction", "cause"),
    [
        ("id,durg,day,born\n1,1,2026-02-01,\n", "lacks column 'drug'"),
        ({"id": [1], "day": ["2026-02-01"]}, "lacks column 'drug'"),
        ("id,drug,day\n1.000,1,2026-02-01\n", "--decimal"),
        ("id\tdrug\tday\n1\t1.000\t2026-02-01\n", "--decimal"),
        ("id,drug,day,born\n1,1,01/02/2026,31/01/1960\n", "--date-order"),
    ],
)
def test_a_correction_needs_its_keys(table, file, correction, cause):
    t = table("id bigint", "drug integer", "day date", "born date")
    rows = t.load(file("id,drug,day,born\n1,1,2026-02-01,\n1,,2026-02-01,\n"))
    words = "--table", t.name, "--batch", "b", "--missing-null", "--skip-unknown"
    assert cause in t.cluster.refusal("load", *words, "--replace-by=drug,day", file(correction))
    assert set(rows_of(t)) == set(rows)


@pytest.mark.parametrize(
    "words",
    [
        ["load", "--batch", "b", "--replace", "", "b.csv"],
        ["load", "--batch=", "a.csv", "b.csv"],
        ["load", "--batch", "b", "--encoding", "", "b.csv"],
        ["withdraw", "--only", "", "P1"],
        ["infer", "--entity", "", "b.csv"],
    ],
)
def test_an_empty_value_is_an_error(table, file, tmp_path, words):
    t = table("id text", "city text")
    rows = t.load(file("id,city\nP1,a\n"))
    file("id,city\nP1,b\n", "b.csv")
    assert "empty value" in t.cluster.refusal(*words, "--table", t.name, cwd=tmp_path)
    assert rows_of(t) == rows


def test_an_empty_null_swallows_no_file(table, file):
    files = file({"id": [1], "city": [""]}, "a"), file({"id": [2], "city": ["b"]}, "b")
    assert table().load("--null=", *files) == [(1, None), (2, "b")]


@pytest.fixture
def pair(table, file):
    """Two tables about the same people, with the ids that are given for each."""

    def make(*ids):
        entity = next(_entities)
        tables = [table(f"{entity} text", "city text") for _ in ids]
        for t, own in zip(tables, ids, strict=True):
            t.load(file({entity: own, "city": ["a"] * len(own)}))
        return tables

    return make


def test_a_padded_list_that_was_used_before_still_withdraws(pair):
    visits, labs = pair(["Z9"], ["A1", "Z9"])
    for options in ["--only"], [], []:
        visits.cluster.run("withdraw", "--table", visits.name, *options, "A1 ")
    assert rows_of(labs) == [("Z9", "a")]


def test_an_earlier_withdrawal_from_one_table_hides_no_twin_in_another(pair):
    visits, _ = pair(["Z9"], ["A1 "])
    visits.cluster.run("withdraw", "--table", visits.name, "--only", "A1")
    assert "'A1 '" in visits.cluster.refusal("withdraw", "--table", visits.name, "A1")


def test_a_purged_padded_id_never_comes_to_mean_its_twin(pair):
    visits, labs = pair(["A1", "A1 "], ["A1"])
    visits.cluster.run("withdraw", "--table", visits.name, "--only", "A1 ")
    wait_until(lambda: visits.cluster.status()["purged"], timeout=180)
    for _ in range(2):
        visits.cluster.run("withdraw", "--table", visits.name, "A1 ")
    assert rows_of(visits) == rows_of(labs) == [("A1", "a")]
