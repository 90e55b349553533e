"""A command that removes facts acts only on keys that were really given, and have one reading."""

import itertools
import signal

import pytest
import test_misread_files as misread
from test_files_as_written import left_after, withdrawal_refusal
from test_load_faults import await_message
from test_order_of_arrival import succeed

from harness import free_port, wait_until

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


def test_a_list_may_be_named_twice(table, file):
    t = table()
    t.load(file("id,city\n1,a\n2,a\n"))
    listed = file("id\n1\n", "left/a.csv")
    assert left_after(t, "--file", listed, "--file", listed.parent) == [2]


def test_a_list_may_be_partitioned_by_its_ids(table, file, tmp_path):
    t = table()
    t.load(file("id,city\n1,a\n3,a\n"))
    file("form,why\n1,asked\n", "left/id=3/a.csv")
    assert left_after(t, "--file", tmp_path / "left") == [1]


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


@pytest.mark.parametrize("mark", ["?", "#N/A", "missing"])
def test_a_key_that_was_not_found_replaces_no_fact_that_has_null(table, file, mark):
    t = table("id bigint", "drug integer", "dose integer")
    rows = t.load(file("id,drug,dose\n1,,1\n"))
    words = "load", "--table", t.name, "--replace-by=drug", "--batch"
    correction = file(f"id,drug,dose\n1,{mark},2\n")
    assert "--null" in t.cluster.refusal(*words, "b", correction)
    assert rows_of(t) == rows
    t.cluster.run(*words, "b", correction, f"--null={mark}")
    assert rows_of(t) == [(1, None, 2)]
    t.cluster.run(*words, "c", file(f"id,drug,dose\n1,NA,{mark}\n"))
    assert rows_of(t) == [(1, None, None)]


def test_a_key_whose_name_is_exchanged_meanwhile_takes_no_other_facts(table, file):
    t = table("id bigint", "a integer", "b integer")
    rows = t.load(file("id,a,b\n1,1,1\n1,2,2\n"))
    declared = t.cluster.run("schema", "--table", t.name).stdout

    def load(batch, row, *options):
        path = file(f"id,a,b\n{row}\n", f"{row}.csv")
        return t.cluster.spawn("load", "--table", t.name, "--batch", batch, path, *options)

    holder = load("held", "2,0,0", "--part", "1/2", "--listen", f"127.0.0.1:{free_port()}")
    await_message(holder, "waiting for part 2")
    await_message(correction := load("fix", "1,1,2", "--replace-by=a"), "busy with")
    try:
        correction.send_signal(signal.SIGSTOP)
        succeed(load("held", "3,0,0", "--part", "2/2"), holder)
        for old, new in "ac", "ba", "cb":
            declared = declared.replace(f'"{old} ', f'"{new} ')
            t.cluster.run("alter", file(declared, "t.toml"), "--rename", f"{old}={new}")
    finally:
        correction.send_signal(signal.SIGCONT)
    assert "lost its turn" in correction.communicate(timeout=120)[1]
    assert rows_of(t)[:2] == sorted(rows)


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


def test_no_joined_or_wrapped_id_passes_for_withdrawn(pair, file):
    stored = ["A1", "A2", "B2|x", "C 3", "D-4", "00705", "Zo\u00e9", "943 476|5919"]
    (visits,) = pair(stored)
    words = "withdraw", "--table", visits.name
    for given in [
        *("A1,A2", "Z9 A1", "A1\nA2", "A1|Z9", "943 476|5919; 943 476|5870"),
        *('["A1","Z9"]', '="A1"', "Z9/A1", "<td>a2</td>", "A\u200e1", "A\u00a01", "\uff21\uff11"),
        *("C\u00a03", "D\u20134", "D-4-Z-9", "705", "00705.0", "705.0", "A1 A2", "ZOE\u0301"),
    ]:
        assert "no table has 1 id" in visits.cluster.refusal(*words, given)
    for text in (
        '{"id": "A1"}\n{"id": "Z9"}\n',
        "{\\rtf1\\ansi\n\\f0 Z9\\par\nA1}\n",
        "A1 by phone\n",
    ):
        assert "no table has" in visits.cluster.refusal(*words, "--file", file(text))
    assert len(rows_of(visits)) == len(stored)


def test_ids_that_resemble_others_are_barred_ahead_and_take_nobody(pair, file):
    (visits,) = pair(["A1", "1-23", "\u0416\u04301"])
    ahead = ["A11", "A1-2", "12-3", "\u042f\u043d1", "O'Neil, J", "A1/b"]
    visits.cluster.run("withdraw", "--table", visits.name, "--allow-unknown", *ahead)
    with visits.cluster.connect() as session:
        entity = session.execute(f"TABLE {visits.name}").description[0].name
    rows = file({entity: [*ahead, "B2"], "city": ["a"] * (len(ahead) + 1)})
    visits.cluster.load(visits.name, "later", rows, "--skip-withdrawn")
    assert {id for id, _ in rows_of(visits)} == {"A1", "1-23", "\u0416\u04301", "B2"}


def test_a_padded_id_is_barred_ahead_of_its_facts_in_both_spellings(pair, file):
    (visits,) = pair(["A1"])
    command = "withdraw", "--table", visits.name, "--file", file("B2 \n")
    visits.cluster.run(*command, "--allow-unknown")
    assert "no table has 1 id" in visits.cluster.refusal(*command)
    with visits.cluster.connect() as session:
        entity = session.execute(f"TABLE {visits.name}").description[0].name
    rows = file({entity: ["B2", "B2 ", "C3"], "city": ["a"] * 3})
    visits.cluster.load(visits.name, "later", rows, "--skip-withdrawn")
    assert rows_of(visits) == [("A1", "a"), ("C3", "a")]


def test_a_padded_list_that_was_used_before_still_withdraws(pair):
    visits, labs = pair(["Z9"], ["A1", "Z9"])
    for options in ["--only"], [], []:
        visits.cluster.run("withdraw", "--table", visits.name, *options, "A1 ")
    assert rows_of(labs) == [("Z9", "a")]


def test_a_refused_withdrawal_from_one_table_hides_no_twin_in_another(pair):
    visits, _ = pair(["Z9"], ["A1 "])
    for options in ["--only"], []:
        assert "'A1'" in visits.cluster.refusal("withdraw", "--table", visits.name, *options, "A1")


def test_a_purged_padded_id_never_comes_to_mean_its_twin(pair):
    visits, labs = pair(["A1", "A1 "], ["A1"])
    visits.cluster.run("withdraw", "--table", visits.name, "--only", "A1 ")
    wait_until(lambda: visits.cluster.status()["purged"], timeout=180)
    for _ in range(2):
        visits.cluster.run("withdraw", "--table", visits.name, "A1 ")
    assert rows_of(visits) == rows_of(labs) == [("A1", "a")]
