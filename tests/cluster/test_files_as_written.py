"""A file loads as it is written, or is refused with the cause. No row or id is lost in silence."""

import contextlib
import datetime
from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pytest
import test_misread_files as misread
from test_misread_files import infer, infer_refusal

from drawn_tables import declare
from harness import wait_until

table, file, inferred = misread.table, misread.file, misread.inferred

HEADER = "id,site,cost,copay\n"
COLUMNS = "site text", "cost integer", "copay integer"


@pytest.mark.parametrize("entity", ["bigint", "text"])
@pytest.mark.parametrize(
    "above",
    ["id,site,cost\n", "1,a,5,\n", "1,a,5\n", "1,,,\n", "1\n", "1,a,five,\n", "Visits\n1,,,7\n"],
)
def test_rows_above_the_header_are_no_title(table, file, entity, above):
    path = file(f"{above}{HEADER}2,b,6,1\n")
    assert "above the header" in table(f"id {entity}", *COLUMNS).refusal(path)


@pytest.mark.parametrize("entity", ["bigint", "text"])
@pytest.mark.parametrize(
    "above",
    ["Visits\n", "Visits of 2026,,,\n", "Visits, by site\n", "# 1,a\n", "Source,registry\n"],
)
def test_titles_are_skipped(table, file, entity, above):
    assert len(table(f"id {entity}", *COLUMNS).load(file(f"{above}{HEADER}2,b,6,1\n"))) == 1


def test_a_line_that_names_the_delimiter_is_skipped(table, file):
    assert table("id text", "city text").load(file("sep=,\nid,city\nP1,a\n")) == [("P1", "a")]


def left_after(t, *arguments):
    t.cluster.run("withdraw", "--only", "--table", t.name, *arguments)
    return [id for id, _ in t.cluster.query(f"SELECT * FROM {t.name} ORDER BY 1")]


def withdrawal_refusal(t, *arguments):
    return t.cluster.refusal("withdraw", "--only", "--table", t.name, *arguments)


@pytest.mark.parametrize(
    ("entity", "listed", "cause"),
    [
        ("bigint", "101\n102\nid\n103\n", "above the header"),
        ("bigint", "101,\nid,why\n103,x\n", "above the header"),
        ("bigint", "101\nid,why\n103,x\n", "above the header"),
        ("text", "007\nid\nP001\n", "above the header"),
        ("text", "alice\nid\nzoe\n", "above the header"),
        ("text", 'id,why\nP1,"\nP2,"\n', "several rows"),
        ("text", '"\nP2\n"\n', "several rows"),
        ("text", "id,why\n,asked\nP2,asked\n", "is no id"),
        ("text", "id,id\nP1,P2\n", "two columns"),
        ("bigint", "1.2346E8\n", "rounded"),
        ("bigint", {"id": pa.array([20000001.0], pa.float32())}, "rounded"),
    ],
)
def test_no_listed_id_is_skipped_or_changed(table, file, entity, listed, cause):
    t = table(f"id {entity}", "city text")
    assert cause in withdrawal_refusal(t, "--file", file(listed))


@pytest.mark.parametrize("header", ["", "id\n"])
def test_listed_ids_keep_the_spaces_and_quotes_that_were_loaded(table, file, header):
    t = table("id text", "city text")
    t.load(file({"id": ["P1  ", "P2  ", "P3", "P3 ", 'O"1'], "city": ["a"] * 5}, "a.parquet"))
    listed = file(f'{header}P1  \nP3 \n"O""1"\n')
    for _ in range(2):
        assert left_after(t, "--file", listed) == ["P2  ", "P3"]
    assert "no table has 1 id: 'P2'" in withdrawal_refusal(t, "--file", file(f"{header}P2\n"))
    assert "no table has 1 id: 'P2'" in withdrawal_refusal(t, "P2")


@pytest.mark.parametrize("header", ["", "id\n", "Those who left\nid\n"])
def test_stray_spaces_in_a_list_are_dropped(table, file, header):
    t = table("id text", "city text")
    t.load(file("id,city\nP1,a\nP2,a\nP3,a\n"))
    assert left_after(t, "--file", file(f"{header}P1 \r\n  \r\n P2\r\n")) == ["P3"]
    assert left_after(t, "--file", file(f'{header}  "P3"\n')) == []


def test_null_applies_to_parquet(table, file):
    day = datetime.date(2026, 1, 5)
    columns = {
        "id": [1, 2],
        "site": ["UNK", "b"],
        "day": [datetime.date(1900, 1, 1), day],
        "answer": [-1, 3],
        "cost": [float("nan"), 7.0],
        "dose": ["NA", "2"],
    }
    t = table("id bigint", "site text", "day date", "answer text", "cost integer", "dose integer")
    nulls = [word for null in ("UNK", "19000101", "-1", "NaN", "NA") for word in ("--null", null)]
    assert t.load(file(columns), *nulls) == [(1, *[None] * 5), (2, "b", day, "3", 7, 2)]


def test_a_null_with_a_leading_zero_is_no_number(table, file):
    path = file("id,day,died\n1,00000000,0\n2,00000000,09\n3,00000000,9\n")
    t = table("id bigint", "day date", "died integer")
    rows = t.load(path, "--null", "00000000", "--null", "09")
    assert rows == [(1, None, 0), (2, None, None), (3, None, 9)]


@pytest.mark.parametrize("blank", ["\r\n", ",\r\n", '"",""\n', ",\n" * 1_200_000], ids=len)
def test_files_of_blank_rows_are_no_repeats(table, file, blank):
    quiet = [file(f"id,city\n{blank}", name) for name in ("b.csv", "c.csv")]
    assert table().load(file("id,city\n1,a\n"), *quiet) == [(1, "a")]


def test_a_blank_row_in_a_partition_is_skipped(table, file):
    path = file("id,n\n1,2\n,\n", "city=a/x.csv")
    assert table("id bigint", "n integer", "city text").load(path) == [(1, 2, "a")]


@pytest.mark.parametrize("rounded", ["1.2346E8", "1.235E11", "1E8", "1.23e+07", "1.23e+08"])
def test_ids_that_sas_or_stata_rounded_are_refused(table, file, rounded):
    assert "rounded" in table().refusal(file(f"id,city\n1,a\n{rounded},b\n"))


def test_ids_that_r_or_java_shortened_are_exact(table, file):
    rows = table().load(file("id,city\n1.0E7,a\n1.23e+08,a\n123000001,a\n"))
    assert [id for id, _ in rows] == [10_000_000, 123_000_000, 123_000_001]


def test_quotes_after_a_space_are_undoubled(table, file):
    assert table().load(file('id, city\n1, "5"" needle"\n')) == [(1, '5" needle')]


@pytest.mark.parametrize("delimiter", ",;")
def test_two_quotes_never_swallow_one_row(table, file, delimiter):
    path = file('id,city,n\n1,",20\n2,",35\n'.replace(",", delimiter))
    assert "--no-quotes" in table("id bigint", "city text", "n integer").refusal(path)


def test_a_column_has_one_decimal_mark(table, file):
    def costs():
        return table("id bigint", "cost integer")

    def tabs(rows):
        return file("id\tcost\n" + "1\t2.000\n" * rows + "2\t2.000,00\n")

    assert set(costs().load(tabs(100_010))) == {(1, 2000), (2, 2000)}
    assert "--decimal" in costs().refusal(tabs(300_000))
    strings = file({"id": [1, 2], "cost": ["2.000", "2.000,00"]}, "a.parquet")
    assert "--decimal" in costs().refusal(strings)
    assert costs().load(strings, "--decimal", "comma") == [(1, 2000), (2, 2000)]
    assert "--decimal" in costs().refusal(file("id\tcost\n1\t2.000\n", "b.csv"), tabs(0))
    assert costs().load(file("id\n1\n", "cost=2.500/a.csv"), "--decimal", "comma") == [(1, 2500)]


@pytest.mark.parametrize("hidden", [".city=a.old", "_city=a"])
def test_a_partition_that_was_set_aside_is_skipped(table, file, tmp_path, hidden):
    file("id,city\n1,a\n", "city=a/0.csv")
    file("id,city\n9,a\n", f"{hidden}/0.csv")
    t = table()
    assert t.load(tmp_path) == [(1, "a")]
    for said in t.said, infer(tmp_path, "--entity", "id").stderr:
        assert f"Skipped {tmp_path / hidden}" in said


@pytest.mark.parametrize("name", ["visit_number", "month", "visit_dt"])
def test_infer_never_merges_codes(file, name):
    def codes(*written, to="a.csv"):
        return file(f"person_id,city,{name}\n" + "".join(f"1,a,{c}\n" for c in written), to)

    assert "'2.1' and '2.10'" in infer_refusal(codes("2.1", "2.2", "2.10"))
    assert "'2.1' and '2.100'" in infer_refusal(codes("2.1"), codes("2.100", to="b.csv"))


def test_text_proves_nothing_about_other_columns(inferred, file):
    found = inferred(file('person_id,symptoms,gravity\n1,"1,2",1.005\n2,"1,2,3",1.020\n'))
    assert found["gravity"] == ("measure numeric(18,3)", [Decimal("1.005"), Decimal("1.020")])
    said = infer(file("person_id,day,remark\n1,01/02/2026,13/02/2026\n2,01/03/2026,late\n"))
    assert "--date-order" in said.stdout


@pytest.mark.parametrize(
    ("scale", "value"),
    [(18, "40.25"), (9, "9300000000.5"), (10, "12.5"), (18, "10.000000000000000001")],
)
def test_infer_gives_wide_decimals_a_type_that_loads(inferred, file, scale, value):
    costs = pa.array([Decimal(value)], pa.decimal128(38, scale))
    kind, (loaded,) = inferred(file({"person_id": [1], "city": ["a"], "cost": costs}))["cost"]
    assert loaded == (float(value) if len(value) > 18 else Decimal(value)), kind


@pytest.mark.parametrize("kind", ["bigint", "integer", "text", "date"])
def test_a_large_float_is_no_id_code_or_date(table, file, kind):
    path = file({"id": [1], "n": pa.array([20260131.0], pa.float32())})
    assert "rounded" in table("id bigint", f"n {kind}").refusal(path)


def test_a_large_float_is_an_amount_in_its_shortest_form(shared_cluster, file):
    shared_cluster.create('table="f"\nmeasures=["n numeric(16,2)"]\n[dimensions]\nd=["d text"]')
    amounts = pa.array([1.1e10, 123456792.0], pa.float32())
    shared_cluster.load("f", "a", file({"d": ["a", "b"], "n": amounts}))
    assert shared_cluster.query("SELECT n FROM f ORDER BY d") == [(11 * 10**9,), (123456790,)]


@pytest.mark.parametrize(
    "contents",
    [
        "id,day\n1,-2000-03-24\n",
        "id,day\n1,24/03/-2000\n",
        {"id": [1], "day": pa.array([-125_274_038_400_000], pa.timestamp("ms"))},
    ],
)
def test_a_negative_year_is_refused(table, file, contents):
    assert "not a date" in table("id bigint", "day date").refusal(file(contents))


def test_an_id_that_only_a_refused_part_had_is_purged(shared_cluster, table, file):
    def on_disk():
        found = False
        for path in shared_cluster.folder.glob("**/files-v1/*"):
            with contextlib.suppress(FileNotFoundError):
                found |= b"only-in-the-refused-part" in path.read_bytes()
        return found

    t = table("id text", "n integer")
    part = "load", "--table", t.name, "--batch", "a", "--part"
    first = shared_cluster.spawn(*part, "1/2", file("id,n\nP1,1\n", "1.csv"))
    bad = file("id,n\nP2,2\nonly-in-the-refused-part,-9999\n")
    assert "-9999" in shared_cluster.refusal(*part, "2/2", bad)
    shared_cluster.run(*part, "2/2", file("id,n\nP2,2\n"))
    first.communicate()
    assert first.returncode == 0 and on_disk()
    assert left_after(t, "only-in-the-refused-part") == ["P1", "P2"]
    wait_until(lambda: not on_disk(), what="the purge")


@pytest.mark.parametrize("word", ["101,102,103", "101 102", "101.102.103", "101,0"])
def test_several_ids_are_never_read_as_one(table, file, word):
    t = table()
    assert "one number or several" in withdrawal_refusal(t, word)
    assert "one number or several" in withdrawal_refusal(t, "--file", file(f'"{word}"\n'))


def test_brackets_and_joined_lists_change_no_id(table, file):
    t = table("id text", "city text")
    t.load(file("id,city\n[P1],[NULL]\nP1,a\nP2,a\nP3,a\n"), "--null", "[NULL]")
    assert left_after(t, "[P1]", "--file", file("\ufeffP2\n\ufeffP3\n")) == ["P1"]


@pytest.mark.parametrize("again", ["month=1/day=2026-01-05", "month=01/day=20260105", None])
def test_a_partition_is_known_by_its_values(shared_cluster, table, file, tmp_path, again):
    first = "site=a/month=01/day=2026-01-05"
    t = table("id bigint", "month integer", "day date")
    t.load(file("id\n1\n", f"{first}/a.csv"))
    if not again:
        schema = shared_cluster.run("schema", "--table", t.name).stdout
        shared_cluster.run("alter", file(f'{schema}\nsite = ["site text"]\n', "wider.toml"))
    load = "load", "--table", t.name, "--batch", "b"
    repeat = file("id\n1\n", f"{again or first}/b.csv")
    assert "already loaded" in shared_cluster.refusal(*load, repeat)
    shared_cluster.run(*load, file("id\n1\n", "site=a/month=2/day=2026-01-05/b.csv"))


@pytest.mark.parametrize("value", [pd.Timedelta(days=3), pd.Period("2026-01")])
def test_a_count_of_time_with_no_unit_is_refused(table, tmp_path, value):
    pd.DataFrame({"id": [1], "stay": [value]}).to_parquet(tmp_path / "a")
    assert "can't be loaded" in table("id bigint", "stay bigint").refusal(tmp_path / "a")


@pytest.mark.parametrize("type", ["integer", "date", "boolean"])
@pytest.mark.parametrize("blank", ["", " "])
def test_a_blank_parquet_string_is_null_only_if_told(table, file, type, blank):
    t, path = table("id bigint", f"v {type}"), file({"id": [1, 2], "v": [None, blank]})
    said = t.refusal(path)
    assert "row 2, column v" in said and "--null" in said
    assert t.load(path, "--null", blank) == [(1, None), (2, None)]


@pytest.mark.parametrize("null", ["0001-01-01", "01/01/0001", "0001-01-01 00:00:00"])
def test_a_null_date_matches_however_it_is_written(table, file, null):
    path = file("id,day\n1,0001-01-01\n2,0001-01-01 00:00:00\n3,00010101\n4,2026-01-05\n")
    rows = table("id bigint", "day date").load(path, "--null", null)
    assert [day for _, day in rows] == [None, None, None, datetime.date(2026, 1, 5)]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16"])
@pytest.mark.parametrize("end", ["a\x1a", '"a"\x1a', "a\r\n\x1a", "a\r\n\x1a\x1a"])
def test_a_final_ctrl_z_is_no_text(table, file, end, encoding):
    t = table("id text", "city text")
    path = file(f"id,city\r\nP1,b\x1a\r\nP2,{end}".encode(encoding))
    assert t.load(path) == [("P1", "b\x1a"), ("P2", "a")]
    assert left_after(t, "--file", file("P1\x1a".encode(encoding))) == ["P2"]


@pytest.mark.parametrize(
    ("type", "folder", "contents"),
    [
        ("text", "v=a", "id,v\n1,a\n2,b\n"),
        ("text", "v=b/v=a", "id,v\n1,a\n2,\n"),
        ("text", "v=__HIVE_DEFAULT_PARTITION__", {"id": [1, 2], "v": [None, "a"]}),
        ("integer", "v=2026", {"id": [1, 2], "v": [2026, 2025]}),
        ("integer", "v=2026", "id,v\n1,2026\n2,NA\n"),
        ("date", "v=2026-01-05", "id,v\n1,20260105\n2,20260106\n"),
    ],
)
def test_a_file_that_disagrees_with_its_folder_is_refused(table, file, type, folder, contents):
    said = table("id bigint", f"v {type}").refusal(file(contents, f"{folder}/a"))
    assert "row 2" in said and "disagrees with its folder" in said


@pytest.mark.parametrize(
    ("type", "folder", "contents", "value"),
    [
        ("text", "v=a%2Fb", "id,v\n1,a/b\n,\n", "a/b"),
        ("text", "v=01", {"id": [1], "v": [1]}, "1"),
        ("text", "v=NULL", "id,v\n1,\n", None),
        ("text", "v=__HIVE_DEFAULT_PARTITION__", {"id": [1], "v": [""]}, ""),
        ("text", "id=1", "id,v\n1,a\n,\n", "a"),
        ("integer", "v=01", "id,v\n1,1\n", 1),
        ("integer", "v=__HIVE_DEFAULT_PARTITION__", "id,v\n1,NA\n", None),
        ("date", "v=05", "id,v\n1,2026-01-05\n", datetime.date(2026, 1, 5)),
    ],
)
def test_a_file_may_repeat_its_folders_value(table, file, type, folder, contents, value):
    assert table("id bigint", f"v {type}").load(file(contents, f"{folder}/a")) == [(1, value)]


def test_infer_takes_no_place_for_a_boolean(file):
    path = file("person_id,country,province,smoker\n1,NO,ON,NO\n2,NO,ON,YES\n")
    schema = infer(path).stdout
    assert all(column in schema for column in ("country text", "province text", "smoker boolean"))


def table_of(table, type):
    """A fraction can only be a measure."""
    if not type.startswith(("double", "numeric")):
        return table("id bigint", f"v {type}")
    t = table()
    t.name += "_of_fractions"
    declare(t.cluster, t.name, "id bigint", [f"v {type}"], ["site text"])
    return t


def narrow(number):
    return {"id": [1], "v": pa.array([number], pa.float32())}


@pytest.mark.parametrize(
    ("type", "folder", "contents", "options", "value"),
    [
        ("double precision", "0.1", narrow(0.1), [], 0.10000000149011612),
        ("double precision", "1e+20", narrow(1e20), [], 1.0000000200408773e20),
        ("double precision", "0.10000000149011612", "id,v\n1,0.1\n", [], 0.1),
        ("double precision", "0.3", {"id": [1], "v": [0.1 + 0.2]}, [], 0.1 + 0.2),
        ("double precision", "0", {"id": [1], "v": [-0.0]}, [], 0),
        ("text", "0.10000000149011612", narrow(0.1), [], "0.1"),
        ("text", "__HIVE_DEFAULT_PARTITION__", narrow(float("nan")), [], "nan"),
        ("numeric(9,3)", "1.234", "id;v\n1;1,234\n", ["--decimal", "comma"], Decimal("1.234")),
        ("integer", "-999.0", "id,v\n1,-999\n", ["--null=-999"], None),
        ("integer", "__HIVE_DEFAULT_PARTITION__", "id,v\n1,-999.0\n", ["--null=-999"], None),
        ("double precision", "-999.0", {"id": [1], "v": [-999.0]}, ["--null=-999"], None),
        ("text", "-999.0", {"id": [1], "v": [-999.0]}, ["--null=-999"], None),
        ("date", "19000101", "id,v\n1,1900-01-01\n", ["--null", "1900-01-01"], None),
        ("date", "NULL", "id,v\n1,19000101\n", ["--null", "1900-01-01"], None),
        ("boolean", "False", {"id": [1], "v": [False]}, ["--null", "false"], None),
        ("date", "05", "id,v\n1,2026-01-05\n", ["--null", "5"], datetime.date(2026, 1, 5)),
    ],
)
def test_a_folder_may_spell_a_float_or_a_null_otherwise(
    table, file, type, folder, contents, options, value
):
    path = file(contents, f"site=a/v={folder}/a")
    assert [row[-1] for row in table_of(table, type).load(path, *options)] == [value]


@pytest.mark.parametrize(
    ("folder", "contents"),
    [
        ("0.2", narrow(0.1)),
        ("0.1", {"id": [1], "v": [0.1000000001]}),
        ("16777217", {"id": [1], "v": [16777216.0]}),
        ("5", "id,v\n1,-999.0\n"),
        ("-999.0", "id,v\n1,5\n"),
    ],
)
def test_another_float_or_a_null_still_disagrees(table, file, folder, contents):
    t, path = table_of(table, "double precision"), file(contents, f"site=a/v={folder}/a")
    assert "disagrees with its folder" in t.refusal(path, "--null=-999")


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
@pytest.mark.parametrize("first", ["P1", '"P1"'])
def test_a_joined_files_mark_is_no_text(table, file, encoding, first):
    def joined(*parts):
        return file(b"".join(part.encode(encoding) for part in parts))

    t = table("id text", "city text")
    path = joined("id,city\r\n", f"{first},a\r\nP2,b\r\n", "", f"{first},a\r\n", ",\r\n")
    assert t.load(path) == [("P1", "a"), ("P1", "a"), ("P2", "b")]
    assert left_after(t, "--file", joined("id\r\n", f"{first}\r\n")) == ["P2"]


def test_a_mark_that_hid_a_quote_is_refused(table, file):
    path = file('id,city\n"P1",a\n\ufeff"P2,b"\n')
    assert "byte-order mark" in table("id text", "city text").refusal(path)


def test_a_point_in_parquets_text_is_doubted_beside_a_comma(table, file):
    t = table("id bigint", "cost integer", "steps integer")
    path = file({"id": [1], "cost": ["1.234,00"], "steps": ["12.000"]})
    assert "column steps: '12.000'" in t.refusal(path)
    assert t.load(path, "--decimal", "comma") == [(1, 1234, 12000)]
