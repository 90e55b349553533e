"""What an export holds beside its facts is never loaded as facts."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import test_misread_files as misread
from test_misread_files import infer_refusal

table, file = misread.table, misread.file

HEADER = "person_id,site,smoker\n"
FACTS = "P11,a,never\nP12,b,former\nP13,a,never\n"
COLUMNS = "person_id text", "site text", "smoker text"


@pytest.mark.parametrize(
    "rows",
    [
        "---------,----,------",
        "=,=,=",
        ":--,:-:,--:",
        "Participant,Study site,Do you smoke?",
        "Response,Where?,Smoking\n{ImportId:id},{ImportId:QID1},{ImportId:QID2}",
        "Number (8 digits),Study site,Do you smoke?",
        "varchar(8),text,text",
        "Person ID,Site,Smoker",
    ],
)
def test_a_second_header_is_refused(table, file, rows):
    path = file(f"{HEADER}{rows}\n{FACTS}")
    for said in table(*COLUMNS).refusal(path), infer_refusal(path):
        assert "(line 2)" in said


@pytest.mark.parametrize("row", ["Participant,Study site,Do you smoke?", HEADER.strip()])
def test_a_second_header_is_refused_in_parquet(table, file, row):
    columns = zip(*(line.split(",") for line in [row, *FACTS.split()]), strict=True)
    converted = dict(zip(HEADER.strip().split(","), map(list, columns), strict=True))
    assert "row 1" in table(*COLUMNS).refusal(file(converted))


def test_a_ruled_line_is_refused_anywhere(table, file):
    t = table(*COLUMNS)
    assert "(line 5)" in t.refusal(file(f"{HEADER}{FACTS}-----,,-----\n{FACTS}"))
    converted = {"person_id": ["-----", "P1"], "site": ["--", "a"], "smoker": ["--", "never"]}
    assert "row 1" in t.refusal(file(converted))


@pytest.mark.parametrize("row", ["other,c,", "pilot,c,current", "test case,New York,"])
def test_a_first_fact_that_is_unlike_the_rest_is_loaded(table, file, row):
    assert len(table(*COLUMNS).load(file(f"{HEADER}{row}\n{FACTS}"))) == 4


def test_a_first_fact_that_reads_as_a_header_can_be_loaded(table, file):
    path = file(f"{HEADER}pilot,main site,current\n{FACTS}")
    assert "--label 'pilot'" in table(*COLUMNS).refusal(path)
    assert len(table(*COLUMNS).load(path, "--label", "pilot")) == 4


@pytest.mark.parametrize("mark", ["(3 rows)", "EOF", "(3 rows affected)", "** End of file **"])
def test_a_footer_is_refused(table, file, mark):
    t = table(*COLUMNS)
    assert "(line 5)" in t.refusal(file(f"{HEADER}{FACTS}{mark},,\n"))
    converted = {"person_id": ["P1", mark], "site": ["a", None], "smoker": ["never", None]}
    assert "row 2" in t.refusal(file(converted))
    assert "footer" in infer_refusal(file(f"site\na\nb\n{mark}\n"))
    assert len(t.load(file(f"{HEADER}{FACTS}{mark},a,never\n"))) == 4


def test_a_header_is_refused_in_any_row_group(table, tmp_path):
    rows = [line.split(",") for line in (FACTS + HEADER + FACTS).split()]
    columns = dict(zip(HEADER.strip().split(","), zip(*rows, strict=True), strict=True))
    pq.write_table(pa.table(columns), tmp_path / "a", row_group_size=2)
    assert "row 4: the header is repeated" in table(*COLUMNS).refusal(tmp_path / "a")


def test_a_header_may_have_spaces_for_underscores(table, file):
    for contents in "Person ID,Home City\n1,a\n", {"Person ID": [1], "home city": ["a"]}:
        assert table("person_id bigint", "home_city text").load(file(contents)) == [(1, "a")]
    both = file("id,a b,a_b\n1,space,line\n")
    assert "two columns" in table("id bigint", "a_b text").refusal(both)
    assert table("id bigint", "a_b text", "a b text").load(both) == [(1, "line", "space")]


def part(job, task=0):
    return f"part-00000-tid-{job}-0b5e7d1c-{task}-c000.parquet"


@pytest.mark.parametrize(
    ("stray", "marks", "cause"),
    [
        (part(1), {"_started_1": ""}, "never committed"),
        (part(2, 1), {}, "never committed"),
        (part(1), {"_committed_3": json.dumps({"added": [], "removed": [part(1)]})}, "replaced"),
    ],
)
def test_only_what_databricks_committed_is_loaded(table, file, tmp_path, stray, marks, cause):
    file({"id": [1], "city": ["a"]}, part(2))
    committed = {"_started_2": "", "_committed_2": json.dumps({"added": [part(2)], "removed": []})}
    for name, text in (committed | marks).items():
        file(text, name)
    t, path = table(), file({"id": [2], "city": ["a"]}, stray)
    for said in t.refusal(tmp_path), t.refusal(path), infer_refusal(tmp_path):
        assert stray in said and cause in said
    path.unlink()
    assert t.load(tmp_path) == [(1, "a")]


@pytest.mark.parametrize(
    "stray",
    [
        *["_temporary/0/b.csv", "b.csv._COPYING_", "a.csv.bak", "a.csv~", "a.csv.TMP"],
        *["a (1).csv", "a - Copy.csv", "a copy 2.csv", "Copy of a.csv"],
    ],
)
def test_a_folder_that_is_not_finished_is_refused(table, file, tmp_path, stray):
    file("id,city\n1,a\n")
    file("id,city\n1,b\n", stray)
    assert stray.split("/")[0] in table().refusal(tmp_path)


def test_a_file_is_a_copy_only_beside_its_original_and_unless_it_is_named(table, file, tmp_path):
    copies = [file(f"id,city\n{n},a\n", f"a ({n}).csv") for n in (1, 2)]
    assert len(table().load(tmp_path)) == 2
    assert len(table().load(file("id,city\n0,a\n"), *copies)) == 3
