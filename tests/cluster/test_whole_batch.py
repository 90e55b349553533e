"""A batch gets one verdict however it is cut into files and parts, and is known by its options."""

import contextlib
import datetime

import pytest
import test_misread_files as misread

table, file = misread.table, misread.file


@pytest.fixture
def start(shared_cluster):
    """Starts a part of batch a. Any that still waits is ended with the test."""
    with contextlib.ExitStack() as stack:

        def spawn(t, part, *arguments):
            words = "load", "--table", t.name, "--batch", "a", "--part", part, *arguments
            process = stack.enter_context(shared_cluster.spawn(*words, "--timeout", 120))
            stack.callback(process.kill)
            return process

        yield spawn


def outcome(process):
    said = "".join(filter(None, process.communicate()))
    return process.returncode, said


def values(t):
    return [v for (v,) in t.cluster.query(f"SELECT v FROM {t.name} ORDER BY id")]


@pytest.mark.parametrize(
    ("kind", "first", "second", "options", "loaded"),
    [
        ("integer", "1,0", "12.000", ["--decimal", "comma"], [1, 12000]),
        ("integer", "70", "-999", ["--null", "-999"], [70, None]),
    ],
)
def test_a_part_is_refused_on_anothers_evidence_and_runs_again_alone(
    table, file, start, kind, first, second, options, loaded
):
    t = table("id bigint", f"v {kind}")
    writer = start(t, "1/2", file({"id": [1], "v": [first]}, "1"))
    path = file({"id": [2], "v": [second]}, "2")
    status, said = outcome(start(t, "2/2", path))
    assert status != 0 and second in said and options[0] in said
    assert outcome(start(t, "2/2", path, *options))[0] == outcome(writer)[0] == 0
    assert values(t) == loaded
    assert outcome(start(t, "2/2", path, *options))[0] == 0
    assert "--replace" in outcome(start(t, "2/2", path))[1]


def test_every_part_that_has_a_recurring_sentinel_is_refused(table, file, start):
    t = table("id bigint", "v integer")
    parts = [
        start(t, f"{i}/3", file({"id": [i] * 5, "v": [*range(5 * i, 5 * i + 4), 999]}, str(i)))
        for i in (1, 2, 3)
    ]
    for status, said in map(outcome, parts):
        assert status != 0 and "--null 999" in said
    assert values(t) == []


def test_a_neighbour_in_another_part_makes_nines_real(table, file, start):
    t = table("id bigint", "v integer")
    second = start(t, "2/2", file("id,v\n2,-999\n", "2"))
    first = start(t, "1/2", file("id,v\n1,-800\n", "1"))
    assert outcome(second)[0] == 0 and outcome(first)[0] == 0
    assert values(t) == [-800, -999]


def test_a_total_of_several_files_is_refused(shared_cluster, file):
    shared_cluster.create("table='sums'\nmeasures=['cost integer']\n[dimensions]\nd=['d text']")
    files = file("d,cost\na,10\nb,25\n", "1"), file("d,cost\nc,6\n,41\n", "2")
    said = shared_cluster.refusal("load", "--table", "sums", "--batch", "a", *files)
    assert "2, row 2" in said and "--no-totals" in said


def test_a_column_has_one_date_order(table, file):
    t = table("id bigint", "v date")
    both = {"id": [1, 2], "v": ["13/01/2026", "01/13/2026"]}
    assert "--date-order" in t.refusal(file(both))
    assert "--date-order" in t.refusal(file("id,v\n1,13/01/2026\n2,01/13/2026\n"))
    sites = file("id,v\n1,13/01/2026\n", "uk"), file("id,v\n2,01/13/2026\n", "us")
    assert {day for _, day in t.load(*sites)} == {datetime.date(2026, 1, 13)}


def test_a_borrowed_format_yields_to_another_files_proof(table, file):
    t = table("id bigint", "born date", "seen date", more="[formats]\nseen = 'dmy'")
    borrower = file("id,born,seen\n1,27/02/1960,03/05/2024\n", "1")
    assert "'03/05/2024'" in t.refusal(borrower, file("id,born,seen\n2,,03/25/2024\n", "2"))


@pytest.mark.parametrize(
    "other",
    [
        "--date-order dmy",
        "--decimal comma",
        "--delimiter ,",
        "--encoding windows-1252",
        "--escapes",
        "--header 1",
        "--label x",
        "--no-quotes",
        "--no-totals",
        "--null a",
        "--trim",
    ],
)
def test_a_repeat_with_other_options_is_refused(table, file, other):
    t, path = table(), file("id,city\n1,a\n")
    for nulls in ["--null=x", "--null=y"], ["--null=y", "--null=x", "--skip-withdrawn"]:
        assert t.load(path, *nulls) == [(1, "a")]
    assert "--replace" in t.refusal(path, *nulls, *other.split())


def test_wrong_options_are_corrected_by_replacing(table, file):
    t, path = table("id bigint", "v date"), file("id,v\n1,01/02/2026\n")
    t.load(path, "--date-order", "mdy")
    assert "--replace" in t.refusal(path, "--date-order", "dmy")
    t.cluster.load(t.name, "b", path, "--replace", "a", "--date-order", "dmy")
    assert values(t) == [datetime.date(2026, 2, 1)]


def test_a_repeat_in_another_partition_is_refused(table, file):
    t = table("id bigint", "v integer")
    for folder in "v=1", "moved/v=01", "flat":
        assert t.load(file("id\n7\n", f"{folder}/a.csv")) == [(7, 1)]
    assert "--replace" in t.refusal(file("id\n7\n", "v=2/a.csv"))


def test_trim_applies_to_parquet_and_to_folders(table, file):
    t = table("trimmed_id text", "site text", "v text")
    t.cluster.run("withdraw", "--table", t.name, "--allow-unknown", "P7")
    path = file({"trimmed_id": ["P7  ", "P8  ", "P8"], "v": ["a", "UNK ", "UNK"]}, "site=x%20/a")
    rows = t.load(path, "--trim", "--skip-withdrawn", "--null", "UNK")
    assert rows == [("P8", "x", None)] * 2


def test_padding_in_parquet_is_noted(table, file):
    t = table()
    assert t.load(file({"id": [1], "city": ["a "]})) == [(1, "a ")]
    assert "--trim" in t.said


@pytest.mark.parametrize(
    "option", ["--encoding=latin1", "--delimiter=;", "--header=2", "--quotes", "--escapes"]
)
def test_an_option_for_csv_refuses_parquet(table, file, option):
    said = table().refusal(file({"id": [1], "city": ["a\\tb"]}), option)
    assert f"{option.split('=')[0]} doesn't apply" in said


@pytest.mark.parametrize(
    ("row", "column"), [("1.250|1.5||", "x"), ("||01/02/2026|01/31/2026", "d")]
)
def test_a_format_settles_nothing_against_a_column_that_has_none(
    shared_cluster, tmp_path, row, column
):
    shared_cluster.create(
        'table = "against"\nmeasures = ["x numeric(9,3)", "y numeric(9,3)"]\n'
        '[dimensions]\nd = ["d date"]\ne = ["e date"]\n[formats]\nx = "comma"\nd = "dmy"\n'
    )
    (path := tmp_path / "facts.csv").write_text(f"x|y|d|e\n{row}\n")
    said = shared_cluster.refusal("load", "--table", "against", "--batch", column, path)
    assert f"column {column} (" in said


@pytest.mark.parametrize("part", ["1/2", "2/2"])
def test_any_part_of_a_correction_can_be_tried_out(table, file, part):
    t = table()
    t.load(file("id,city\n1,a\n2,b\n"))
    words = "--table", t.name, "--batch", "b", "--dry-run", "--replace-by", "city", "--part", part
    assert "1 earlier row" in t.cluster.run("load", *words, file("id,city\n1,a\n")).stdout
