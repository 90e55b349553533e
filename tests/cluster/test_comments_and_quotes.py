"""A comment is never a fact, a fact is never a comment, and stray quotes hide no rows."""

import pytest
import test_misread_files as misread
from test_files_as_written import left_after, withdrawal_refusal
from test_misread_files import infer, infer_refusal

table, file, inferred = misread.table, misread.file, misread.inferred

COLUMNS = "patient_id text", "ward text", "age integer"
HEADER = "patient_id,ward,age\n"
ROWS = "P1,north,41\nP2,south,42\nP3,north,43\n"
FACTS = [("P1", "north", 41), ("P2", "south", 42), ("P3", "north", 43)]
DESCRIBED = (
    "#Patient id,Ward,Age\n#Given at enrolment,Where seen,In years\n#STRING,STRING,NUMBER\n#1,1,1\n"
)

COMMENTED = {
    "descriptions": DESCRIBED + HEADER + ROWS,
    "under a title": "Clinical data\n" + DESCRIBED + HEADER + ROWS,
    "in quotes": '"#Patient, by number",Ward,Age\n#1,1,1\n' + HEADER + ROWS,
    "long": "".join(f"# Note {n}, of many\n" for n in range(400)) + "#\n\n" + HEADER + ROWS,
    "padded by a spreadsheet": "# Exported on 3 May,,\n#,,\n" + HEADER + ROWS,
    "an open quote": '# Wards,"north\n' + HEADER + ROWS,
    "marked header": "#" + HEADER + ROWS,
    "marked header and a space": "# " + HEADER + ROWS,
    "marked header under comments": "##format=1\n" * 90 + "#" + HEADER + ROWS,
    "among the rows": HEADER + "# First night\n" + ROWS.replace("P3", '## A 2" gap\n#\nP3'),
    "at the end": HEADER + ROWS + "# 3 rows, in all",
}


@pytest.mark.parametrize(("delimiter", "end"), [(",", "\n"), ("\t", "\r\n")])
@pytest.mark.parametrize("layout", COMMENTED)
def test_comments_change_no_result(table, file, layout, delimiter, end):
    path = file(COMMENTED[layout].replace(",", delimiter).replace("\n", end))
    t = table(*COLUMNS)
    assert t.load(path) == FACTS
    assert "Skipped" in t.said or layout.startswith("marked header")
    clean = file(HEADER + ROWS, "clean/a.csv")
    schemas = (infer(each).stdout.splitlines() for each in (path, clean))
    found, wanted = ([line for line in lines if not line.startswith("#")] for lines in schemas)
    assert found == wanted != []


@pytest.mark.parametrize(
    "line", ["#P4,east,44", "#STRING,STRING,", "# Second night,,", "#cut short", '# a,"b,c,d']
)
@pytest.mark.parametrize("earlier", [0, 200_000])
def test_a_line_that_could_be_a_row_needs_an_option(table, file, line, earlier):
    path = file(HEADER + "P1,north,41\n" * earlier + f"{line}\n" + ROWS)
    said = table(*COLUMNS).refusal(path)
    assert "--comments" in said or "quote" in said
    assert f"line {earlier + 2})" in said
    assert len(table(*COLUMNS).load(path, "--comments")) == earlier + 3


def test_a_comment_in_a_skipped_column_is_no_fact(table, file):
    path = file("why,id,city\nnew,1,a\n#old,2,b\n")
    assert "--comments" in table().refusal(path, "--skip-unknown")
    assert "--comments" in infer_refusal(path)
    assert table().load(path, "--skip-unknown", "--comments") == [(1, "a")]
    assert table().load(path, "--skip-unknown", "--no-comments") == [(1, "a"), (2, "b")]


def test_a_wrong_header_line_loads_no_comments(file):
    assert "--comments" in infer_refusal(file(DESCRIBED + HEADER + ROWS), "--header", "1")


@pytest.mark.parametrize(
    ("rows", "cities"),
    [
        ("#1001,1\n#1002,2\n", ["#1001", "#1002"]),
        ('"#1",1\nb,2\n', ["#1", "b"]),
        ('"a\n# b",1\n# Note\nc,2\n', ["a\n# b", "c"]),
        ("#N/A,1\n#REF!,2\n# Note\nc,3\n", [None, "#REF!", "c"]),
    ],
)
def test_values_may_begin_with_the_mark(table, file, rows, cities):
    path = file("city,id\n" + rows)
    for options in [[], ["--comments"]][: 1 if "#1001" in rows else 2]:
        assert [city for _, city in table().load(path, "--null=#N/A", *options)] == cities


def test_a_column_may_be_named_with_the_mark(table, file):
    assert table("id bigint", "# text").load(file("#,id\nx,1\n")) == [(1, "x")]
    assert table("id bigint", "#city text").load(file("#city,id\nx,1\n")) == [(1, "x")]


@pytest.mark.parametrize("below", ["", "b,3\n"])
def test_sorted_rows_are_no_comments(table, file, below):
    assert "above the header" in table().refusal(file("#1001,1\n#1002,2\ncity,id\n" + below))


def test_infer_takes_no_row_for_the_header(file):
    assert "--header 2" in infer_refusal(file("#name,city\nAnn,Oslo\nBob,Rome\n"))


def test_a_row_of_types_is_found_under_one_of_descriptions(table, file):
    path = file(HEADER + "Code,Place,\nstring,string,\n" + ROWS.replace("P", ""))
    assert "second header" in table(*COLUMNS).refusal(path)


def test_the_only_column_gets_no_null_from_a_comment(shared_cluster, file):
    shared_cluster.create("table = 'only_cities'\n[dimensions]\nd = ['city text']")
    shared_cluster.load("only_cities", "a", file("city\na\n# Note\nb\n"))
    assert shared_cluster.query("TABLE only_cities ORDER BY 1") == [("a",), ("b",)]


@pytest.mark.parametrize(("entity", "p"), [("bigint", ""), ("text", "P")])
@pytest.mark.parametrize("header", ["", "id\n", "#id\n"])
def test_a_list_of_ids_may_have_comments(table, file, entity, p, header):
    t = table(f"id {entity}", "city text")
    t.load(file(f"id,city\n{p}1,a\n{p}2,a\n{p}3,a\n"))
    assert "--comments" in withdrawal_refusal(t, "--file", file(f"{header}{p}1\n#{p}2\n"))
    listed = file(f"# Left in May, by letter\n{header}{p}1\n# Left in June\n{p}3\n")
    assert [str(id) for id in left_after(t, "--file", listed)] == [f"{p}2"]


@pytest.mark.parametrize("skipped", [False, True])
@pytest.mark.parametrize(
    "rows",
    [
        '1,a,10,"\n2,b,20,x\n3,c\n4,d,40,x\n5,e,50,"\n',
        '1,a,10,"Stiff\n3,c\n5,e,50,2"\n',
        '1,a,10,"Stiff\n2,b,20,x,y\n5,e,50,2"\n',
        '1,a,10,"Stiff, sore\n2,b,20,x\n5,2"\n',
        '1,a,10,"\n3,c\n5,"\n',
    ],
)
def test_a_ragged_row_between_stray_quotes_hides_none(table, file, rows, skipped):
    path = file(f"id,d,n,note\n{rows}6,f,60,x\n")
    columns = ["id bigint", "d text", "n integer", "note text"][: 3 if skipped else 4]
    assert "several rows" in table(*columns).refusal(path, "--skip-unknown")
    assert "several rows" in infer_refusal(path)


@pytest.mark.parametrize(
    "note",
    ["12 High St\nFlat 3\nSpringfield, IL", "Seen\nwell, rested\nand sent home", "\nIndented\n"],
)
def test_prose_with_commas_loads(table, file, note):
    assert table().load(file(f'id,city\n1,"{note}"\n2,b\n')) == [(1, note), (2, "b")]
